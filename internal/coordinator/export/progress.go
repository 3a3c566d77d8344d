package export

import (
	"context"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/dalmora-pay/retrace/internal/store/catalog"
)

// maxAcceptanceCount bounds the acceptances that one shard keeps. Beyond it, a resend repeats accepted spans.
const maxAcceptanceCount = 16 * catalog.MaxRefusalCount

// acceptance is a request of which the destination has accepted spans. The digest covers all its bytes, so it matches no
// request with other spans or another status.
type acceptance struct {
	digest    uint64
	isPartial bool // At least one of its halves has an acceptance.
}

// resendProgress lets a resend omit the spans that earlier resends of its trace have delivered.
type resendProgress struct {
	isRepeated bool // The refusal has had an earlier resend.
	previous   []acceptance
	current    []acceptance
}

// resumeRequest is attemptRequest for the spans of r that no earlier resend has delivered. r has at most one trace.
func (d *delivery) resumeRequest(ctx context.Context, r request) (err error) {
	if len(r.parts) == 0 {
		return nil
	}
	progress, digest, id := d.progress, xxh3.Hash(r.data), r.parts[0].id
	acceptanceCount, refusedCount := len(progress.current), d.refusedCounts[id]
	switch index := slices.IndexFunc(progress.previous, func(earlier acceptance) bool { return earlier.digest == digest }); {
	case index < 0:
		err = d.attemptRequest(ctx, r)
	case progress.previous[index].isPartial:
		err = d.deliverHalves(ctx, r)
	}
	switch {
	case err != nil:
	case d.refusedCounts[id] == refusedCount:
		progress.current = append(progress.current[:acceptanceCount], acceptance{digest: digest})
	case len(progress.current) > acceptanceCount:
		progress.current = append(progress.current, acceptance{digest: digest, isPartial: true})
	}
	return err
}

func (s *shardExport) loadProgress(refusal catalog.Refusal) *resendProgress {
	s.refusalMutex.Lock()
	defer s.refusalMutex.Unlock()
	previous, isRepeated := s.acceptances[refusal]
	return &resendProgress{isRepeated: isRepeated, previous: previous}
}

func (s *shardExport) saveProgressLocked(refusal catalog.Refusal, progress *resendProgress) {
	if s.acceptances == nil {
		s.acceptances = map[catalog.Refusal][]acceptance{}
	}
	count := len(progress.current) - len(s.acceptances[refusal])
	for _, acceptances := range s.acceptances {
		count += len(acceptances)
	}
	if count <= maxAcceptanceCount {
		s.acceptances[refusal] = slices.Clone(progress.current)
	} else {
		s.acceptances[refusal] = progress.previous
	}
}
