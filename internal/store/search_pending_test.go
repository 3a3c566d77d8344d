package store

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
)

// fixedPendingTraces implements PendingTraces.
type fixedPendingTraces struct {
	histories []model.PendingHistory
	statuses  map[model.TraceID]model.Status
	readCount int
	// hasOnlyLateSpans says that no pending trigger has a name.
	hasOnlyLateSpans bool
}

func (p *fixedPendingTraces) IteratePendingHistories(yield func([]model.PendingHistory) bool) {
	slices.Chunk(p.histories, 70)(yield)
}

func (p *fixedPendingTraces) MayTriggersCause(model.TraceID, model.Status) bool {
	return !p.hasOnlyLateSpans
}

func (p *fixedPendingTraces) GetStatus(revisions []model.Revision) model.Status {
	p.readCount++
	header := &revisions[len(revisions)-1].Header
	if status, isPending := p.statuses[header.TraceID]; isPending {
		return status
	}
	return header.Status
}

func TestSearchSelectsPendingTracesByTheStatusOfARead(t *testing.T) {
	cluster, generator := startCluster(t, Config{}, useSmallLimits), newTraceGenerator(10)
	stored, shard := generator.generateTraces(150), cluster.getLeaderShard()
	stored = append(stored, generator.reviseTraces(stored)...)
	cluster.storeSegments(20, stored...)
	pending := &fixedPendingTraces{statuses: map[model.TraceID]model.Status{}}
	for index := 0; index < 150; index += 2 {
		id := stored[index].Header.TraceID
		pending.histories = append(pending.histories, model.PendingHistory{TraceID: id, FinishedBefore: shard.GetEndPosition()})
		pending.statuses[id] = []model.Status{model.StatusCollecting, model.StatusIncomplete}[index/2%2]
	}
	asRead := slices.Clone(stored)
	for index := range asRead {
		asRead[index].Header.Status = pending.GetStatus(asRead[index : index+1])
	}
	middle := time.UnixMicro(stored[75].Header.AcceptedAtUnixMicro)
	for _, query := range []model.Query{
		{}, {From: middle}, {To: middle}, {MinDuration: 500 * time.Millisecond}, {Terms: model.AppendTerm(nil, model.TermTrigger, "trigger-1")}, {SlowestFirst: true},
	} {
		for _, status := range []model.Status{0, model.StatusCollecting, model.StatusComplete, model.StatusIncomplete} {
			query.Status, query.After, query.Limit = status, nil, 7
			var actual []model.TraceHeader
			expected := searchReference(asRead, query)
			slices.SortFunc(expected, func(a, b model.TraceHeader) int { return query.GetCursor(&a).Compare(query.GetCursor(&b)) })
			for {
				page, err := shard.SearchWithin(t.Context(), query, nil, pending)
				require.NoError(t, err)
				if actual = append(actual, page...); len(page) < query.Limit {
					break
				}
				query.After = new(query.GetCursor(&page[len(page)-1]))
			}
			require.NotEmpty(t, expected)
			require.Equal(t, describeStatuses(expected), describeStatuses(actual), "query %+v", query)
		}
	}
}

func describeStatuses(headers []model.TraceHeader) (descriptions []string) {
	for _, header := range headers {
		descriptions = append(descriptions, header.TraceID.String()+" "+header.Status.String())
	}
	return descriptions
}

func TestSearchReadsNoPendingTraceInItsFirstRound(t *testing.T) {
	cluster, stored := startCluster(t, Config{}, useSmallLimits), newTraceGenerator(10).generateTraces(40)
	pending, shard := &fixedPendingTraces{}, cluster.getLeaderShard()
	for index := range stored {
		stored[index].Header.Status = model.StatusCollecting
		pending.histories = append(pending.histories, model.PendingHistory{TraceID: stored[index].Header.TraceID, FinishedBefore: shard.GetEndPosition()})
	}
	cluster.storeSegments(20, stored...)
	results, err := shard.SearchWithin(t.Context(), model.Query{Status: model.StatusIncomplete}, nil, pending)
	require.NoError(t, err)
	require.Empty(t, results)
	require.Zero(t, pending.readCount)
}

func TestSearchReadsOnlyThoseTracesWithLateSpansWhoseStatusMayHold(t *testing.T) {
	cluster, generator := startCluster(t, Config{}, useSmallLimits), newTraceGenerator(10)
	stored, shard := generator.generateTraces(40), cluster.getLeaderShard()
	for index := range stored {
		stored[index].Header.Status = model.StatusComplete
	}
	stored[0].Header.Status = model.StatusIncomplete
	cluster.storeSegments(10, stored...)
	streamingID := stored[0].Header.TraceID
	pending := &fixedPendingTraces{statuses: map[model.TraceID]model.Status{streamingID: model.StatusIncomplete}, hasOnlyLateSpans: true}
	for index := range stored {
		pending.histories = append(pending.histories, model.PendingHistory{TraceID: stored[index].Header.TraceID, FinishedBefore: shard.GetEndPosition()})
	}
	for _, revision := range stored[:20] {
		next := generator.generateNextRevision(revision.Header)
		next.Header.Status = model.StatusCollecting
		cluster.storeSegments(1, next)
	}
	results, err := shard.SearchWithin(t.Context(), model.Query{Status: model.StatusIncomplete}, nil, pending)
	require.NoError(t, err)
	require.Equal(t, []string{streamingID.String() + " incomplete"}, describeStatuses(results))
	require.Equal(t, 1, pending.readCount)
}
