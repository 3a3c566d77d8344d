package store

import (
	"context"

	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/peer"
	"github.com/dalmora-pay/retrace/internal/store/s3"
)

// inspectionRoundCount is the count of maintenance intervals between two inspections of a damaged pack in a bucket.
const inspectionRoundCount = 200

// inspectBucketDamage also tells the other replicas, because the alert for lost data needs missing bytes on all of them.
func (s *Shard) inspectBucketDamage() error {
	bucket, isS3 := s.backend.(*s3.Backend)
	if !isS3 {
		return nil
	}
	found, err := bucket.InspectDamage(s.ctx, s.getCatalog(), inspectionRoundCount*s.node.maintenanceInterval)
	if len(found) > 0 {
		s.logger.Error("the bucket has no valid object for some segments: restore it, or run `retrace admin force-recovery --accept-data-loss`",
			"pack", found[0].Pack, "offset", found[0].Extent.Start, "length", found[0].Extent.Length(), "range_count", len(found))
		peer.QueryAll[struct{}](s.ctx, peer.PollTimeout, s.peers, s.peers.ListPeers(), "/suspect-segments", found)
	}
	return err
}

func (s *Shard) serveSuspectSegments(_ context.Context, suspects []catalog.Loss) (struct{}, error) {
	if bucket, isS3 := s.backend.(*s3.Backend); isS3 {
		bucket.AddSuspects(suspects...)
	}
	return struct{}{}, nil
}

// countBucketDamage is no part of backend.CountMissingBytes, because no replica could become ready by waiting for those bytes.
func (s *Shard) countBucketDamage(state *catalog.Catalog) int64 {
	if bucket, isS3 := s.backend.(*s3.Backend); isS3 {
		return bucket.CountDamagedBytes(state)
	}
	return 0
}
