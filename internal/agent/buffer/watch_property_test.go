package buffer

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
)

// watchOracle is a leader that knows which spans of triggered traces the host was given.
type watchOracle struct {
	*fixture
	position uint64
	unstored map[model.TraceID]map[string]bool
	// accountedCounts holds, by trace and summary ID, the count of spans that reports have delivered or declared lost.
	accountedCounts map[model.TraceID]map[uint64]uint32
	hasLoss         map[model.TraceID]bool
}

func (o *watchOracle) collectTrace(id model.TraceID) {
	if o.unstored[id] == nil {
		o.Release(&model.Release{TraceID: id, Discard: true})
		return
	}
	report := o.pinForTrigger(id, o.position)
	for _, span := range decodeSpans(o.t, report.Data) {
		delete(o.unstored[id], string(span))
	}
	if report.Flags&(model.ReportOverwritten|model.ReportPinCapacity) != 0 || report.EvictedSpanCount > o.accountedCounts[id][report.SummaryID] {
		o.hasLoss[id] = true
	}
	o.accountedCounts[id][report.SummaryID] = report.SeenSpanCount
	o.releaseReport(report, true)
}

// exchangeFeed sends a section. If isLost, the host's answers never arrive.
func (o *watchOracle) exchangeFeed(isLost bool, ids ...model.TraceID) {
	o.position++
	ack, reports := o.sendFeed(model.FeedHeader{From: o.position - 1, To: o.position}, ids...)
	for _, report := range reports {
		ack.Matches = append(ack.Matches, report.TraceID)
	}
	for _, id := range ack.Matches {
		if !isLost {
			o.collectTrace(id)
		}
	}
	o.arena.WaitForDisk(time.Minute)
}

func TestEveryLateSpanIsDeliveredOrReportedLost(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random, ids := rand.New(rand.NewPCG(seed, 1)), make([]model.TraceID, 30_000)
			o := watchOracle{
				fixture: newFixture(t), unstored: map[model.TraceID]map[string]bool{},
				accountedCounts: map[model.TraceID]map[uint64]uint32{}, hasLoss: map[model.TraceID]bool{},
			}
			for index := range ids {
				ids[index] = makeTraceID(uint64(index))
				o.unstored[ids[index]], o.accountedCounts[ids[index]] = map[string]bool{}, map[uint64]uint32{}
			}
			o.exchangeFeed(false, ids...)
			for step := range uint64(30) {
				switch o.advanceTime(time.Duration(random.IntN(12_000)) * time.Millisecond); random.IntN(6) {
				case 0:
					o.restartBuffer()
				case 1:
					o.evictEverything()
				case 2, 3:
					o.exchangeFeed(random.IntN(2) == 0)
				default:
					for _, id := range ids[random.IntN(20_000):][:[]int{10, 500, 10_000}[random.IntN(3)]] {
						span := makeSpan(id, step, 50, false)
						o.unstored[id][string(span)] = true
						o.AddSpan(o.source, id, span, model.InputStock)
					}
				}
			}
			for range 50 {
				o.advanceTime(time.Second)
				o.exchangeFeed(false)
			}
			for id, spans := range o.unstored {
				require.True(t, len(spans) == 0 || o.hasLoss[id], "trace %v lacks %d spans", id, len(spans))
			}
			require.Zero(t, o.GetUnansweredCount())
			require.Zero(t, o.GetStatus().PinCount)
			require.Empty(t, o.collectReports(model.LateWindow)) // A pin that outlived its summary keeps its counts until then.
			o.requireNoPins()
		})
	}
}
