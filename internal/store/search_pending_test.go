package store

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/coverage"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
	"github.com/dalmora-pay/retrace/internal/store/pagereader"
	"github.com/dalmora-pay/retrace/internal/store/tablesearch"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

// fixedPendingTraces implements tablesearch.PendingTraces.
type fixedPendingTraces []model.PendingHistory

func (p fixedPendingTraces) IteratePendingHistories(yield func([]model.PendingHistory) bool) {
	slices.Chunk([]model.PendingHistory(p), 70)(yield)
}

// setLiveManifest gives a revision the manifest of a trace whose period is the instant at.
func setLiveManifest(revision *model.Revision, at time.Duration) {
	stored := manifest.Manifest{Status: model.StatusComplete, IsLive: true, Hosts: make([]manifest.Host, hostsPerTrace)}
	stored.Facts = manifest.Facts{Start: at, End: at, TriggeredAt: at, FedAt: at, WrittenAt: at, DueFrom: at, WaitStart: at}
	stored.Write(revision)
}

func newProof(at time.Duration) manifest.Proof {
	return manifest.Proof{AcknowledgedAt: at, ReadUntil: at, VerifiedUntil: at}
}

func newSilence(host string, since time.Duration) coverage.Silence {
	exception := manifest.Exception{Host: host, Reason: model.ReasonUnreachable, Proof: newProof(since), To: manifest.MaxTime}
	return coverage.Silence{Host: host, IsListed: true, Exceptions: []manifest.Exception{exception}}
}

// updateCoverage commits at now that the hosts have proved the traces up to verifiedUntil.
func (c *testCluster) updateCoverage(now, verifiedUntil time.Duration, silences ...coverage.Silence) {
	update := &coverage.Update{Watermark: coverage.Watermark{Proof: newProof(verifiedUntil), Time: now}, Silences: silences}
	update.Handover.Written = newProof(now)
	stored := coverage.Range{End: c.getLeaderShard().GetEndPosition()}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.coverage = cmp.Or(c.coverage, new(coverage.Log)).Apply(now, stored, update)
}

// Every row says complete. A silent host, the watermark and pending triggers give most traces another status.
func TestSearchSelectsTracesByTheStatusOfARead(t *testing.T) {
	const silentSince, verifiedUntil = 50 * time.Minute, 120 * time.Minute
	cluster, stored := startCluster(t, Config{}, useSmallLimits), newTraceGenerator(10).generateTraces(150)
	shard, asRead := cluster.getLeaderShard(), slices.Clone(stored)
	var pending fixedPendingTraces
	for index := range stored {
		at := time.Duration(index+1) * time.Minute
		if setLiveManifest(&stored[index], at); index%10 == 9 {
			cluster.storeSegments(10, stored[index-9:index+1]...)
			cluster.updateCoverage(at, min(at, silentSince))
		}
		switch status := &asRead[index].Header.Status; {
		case index%4 == 0 || at > verifiedUntil:
			*status = model.StatusCollecting
		case at > silentSince:
			*status = model.StatusIncomplete
		default:
			*status = model.StatusComplete
		}
	}
	cluster.updateCoverage(151*time.Minute, verifiedUntil, newSilence("b", silentSince))
	for index := 0; index < len(stored); index += 4 {
		cluster.setPendingTrigger(stored[index].Header.TraceID, model.Trigger{Name: "again"})
		pending = append(pending, model.PendingHistory{TraceID: stored[index].Header.TraceID, FinishedBefore: shard.GetEndPosition()})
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
			require.True(t, len(expected) > 0 || status == model.StatusComplete && query.From.Equal(middle))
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

func TestSearchReadsOnlyThePendingTracesThatMayHaveTheStatus(t *testing.T) {
	cluster, stored := startCluster(t, Config{}, useSmallLimits), newTraceGenerator(10).generateTraces(3)
	firstRound, lateSpan, newTrigger := stored[0].Header.TraceID, stored[1].Header.TraceID, stored[2].Header.TraceID
	cluster.storeSegments(1, stored...)
	shard := cluster.getLeaderShard()
	cluster.setPendingTrigger(firstRound, model.Trigger{Name: "slow"})
	cluster.setPendingTrigger(lateSpan, model.Trigger{})
	cluster.setPendingTrigger(newTrigger, model.Trigger{Name: "again"})
	histories := []model.PendingHistory{{TraceID: firstRound}, {TraceID: lateSpan, FinishedBefore: shard.GetEndPosition()}, {TraceID: newTrigger, FinishedBefore: shard.GetEndPosition()}}
	for status, expected := range map[model.Status][]model.TraceID{model.StatusCollecting: {newTrigger}, model.StatusIncomplete: nil} {
		search := shard.newSearcher(tablesearch.Request{Query: model.Query{Status: status}}, pagereader.Reader{State: shard.getCatalog()})
		testutil.WaitUntil(t, "the index has the traces", func() bool {
			actual, _, err := search.SelectFinished(histories)
			return err == nil && slices.Equal(expected, actual)
		})
	}
}
