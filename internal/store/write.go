package store

import (
	"context"
	"fmt"
	"time"

	"github.com/dalmora-pay/retrace/internal/store/allocation"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/history"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/segment"
)

// minStripeBytes is the span data from which a segment gets a stripe. Below it, the saved space is not worth one more
// fsync on each of several nodes.
const minStripeBytes = 12 << 10

// Write makes the builder's revisions durable, and returns the command that commits them. It discards those of deleted
// traces.
//
// Sequences count from 1 in each term, without gaps. Writes may run concurrently. The caller retries a failed Write
// with the same arguments, and commits the commands in sequence order and only in that term. A revision's predecessors
// must be committed. The builder must not be empty, and may be reset once Write has returned.
func (s *Shard) Write(ctx context.Context, term, sequence uint64, builder *segment.Builder) (_ []byte, err error) {
	startTime := time.Now()
	timer := phaseTimer{startTime}
	s.allocator.StartSequence(term, sequence)
	budget := carryBudget{term: term, sequence: sequence}
	defer budget.releasePermit()
	encoded := builder.GetEncoded()
	if encoded == nil {
		encoded, err = s.encodeSegment(ctx, term, sequence, builder, &budget, &timer)
		timer.endPhase(s.node.metrics.encodeSeconds)
	}
	if err == nil {
		err = s.allocator.AssignLocation(ctx, term, sequence, encoded)
		timer.endPhase(s.node.metrics.orderSeconds)
	}
	if err == nil {
		err = s.node.CheckLocation()
	}
	if err == nil {
		err = s.backend.Write(ctx, encoded)
		timer.endPhase(s.node.metrics.packSeconds)
	}
	if err != nil {
		s.node.metrics.writeFailures.Inc()
		s.node.access.isDue.Store(true)
		return nil, fmt.Errorf("write segment %d of term %d in shard %s: %w", sequence, term, s.label, err)
	}
	s.node.metrics.writtenBytes.Add(float64(encoded.Length + encoded.Commit.GetStripeBytes()))
	s.node.metrics.stripeBytes.Add(float64(encoded.Commit.GetStripeBytes()))
	s.node.metrics.writeSeconds.Observe(time.Since(startTime).Seconds())
	encoded.Commit.Pack, encoded.Commit.Extent, encoded.Commit.WrittenAtUnixMicro = encoded.Pack, encoded.GetExtent(), s.clock.GetTime().UnixMicro()
	return catalog.EncodeAppend(encoded.Commit), nil
}

// encodeSegment first makes the segment's stripe durable, if it gets one. Otherwise the span data stays in the segment.
func (s *Shard) encodeSegment(
	ctx context.Context, term, sequence uint64, builder *segment.Builder, budget *carryBudget, timer *phaseTimer,
) (_ *segment.Segment, err error) {
	s.discardDeletedTraces(builder)
	var retainedPack catalog.PackID
	if sequence != allocation.ImportSequence {
		markInheritedLosses(builder)
		if retainedPack, err = s.carryEarlierRevisions(ctx, builder, budget); err != nil {
			return nil, err
		}
	}
	var stripe catalog.Stripe
	var layout catalog.Layout
	compress := !s.node.config.DisableCompression
	if s.node.bucket == nil && !s.node.config.DisableErasureCoding && builder.CountPayloadBytes() >= minStripeBytes && s.blobs.CanWrite() {
		payloads := builder.EncodePayloads(compress)
		timer.endPhase(s.node.metrics.encodeSeconds)
		stripe, layout = s.blobs.WriteStripe(ctx, term, payloads)
		timer.endPhase(s.node.metrics.stripeSeconds)
	}
	encoded := builder.EncodeWithStripe(compress, stripe)
	encoded.Commit.Layout, encoded.Commit.RetainedPack = layout, retainedPack
	return encoded, nil
}

// markInheritedLosses applies to the revisions of a leader, which detects no storage loss itself.
func markInheritedLosses(builder *segment.Builder) {
	var revision model.Revision
	for index := range builder.Count() {
		if builder.GetRevision(index, &revision); history.MarkInheritedLoss(&revision) {
			builder.Replace(index, &revision, nil)
		}
	}
}
