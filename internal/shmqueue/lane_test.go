package shmqueue_test

import (
	"context"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/shmqueue/queuetest"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func (p *producer) writeVisitEvent(trace byte, kind model.EventKind) {
	p.WriteEvent(&model.Event{TraceID: model.TraceID{trace}, Kind: kind, VisitID: uint64(trace), Visit: model.Visit{Flags: model.VisitRoot}})
}

// writeVisits writes visits of 1,000 bytes for the traces 1 to visitCount.
func (p *producer) writeVisits(visitCount byte) {
	for trace := range visitCount {
		p.writeVisitEvent(trace+1, model.EventVisitStart)
		p.writeSpans(trace+1, 1, 1000)
		p.writeVisitEvent(trace+1, model.EventVisitEnd)
	}
}

// closeWithoutFlush releases the queue as a kill does.
func (p *producer) closeWithoutFlush(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_ = p.Close(ctx)
}

// startSmallAgent gives its queue space for 33 of those visits, and its lane for 94 starts.
func startSmallAgent(t *testing.T) *queuetest.Agent {
	agent := queuetest.NewAgent(t, "host")
	agent.Options.BudgetBytes = 64 << 10
	return agent.Start()
}

func collectTraceIDs(events []model.Event) map[model.TraceID]bool {
	ids := map[model.TraceID]bool{}
	for _, event := range events {
		ids[event.TraceID] = true
	}
	return ids
}

func TestBacklogOfOpenVisitsHoldsNoOtherTraceBack(t *testing.T) {
	agent := startSmallAgent(t)
	startProducer(t, agent, 64<<20).writeVisits(100)
	records := agent.Drain()
	require.Less(t, len(records.Spans), 100)
	require.Len(t, records.FilterEvents(model.EventVisitStart), 100)
	require.Zero(t, records.BacklogAge)
	checkSpans(t, agent.WaitForSpans(100), 100)
	require.Empty(t, agent.Drain().Drops)
}

func TestExitWithBacklogAbortsExactlyItsVisits(t *testing.T) {
	agent := startSmallAgent(t)
	p := startProducer(t, agent, 64<<20)
	p.writeVisits(40)
	p.closeWithoutFlush(t)
	records := waitForQueueDeletion(t, agent)
	ended, aborted := collectTraceIDs(records.FilterEvents(model.EventVisitEnd)), collectTraceIDs(records.FilterEvents(model.EventVisitAbort))
	for trace := range byte(40) {
		require.NotEqual(t, ended[model.TraceID{trace + 1}], aborted[model.TraceID{trace + 1}], "trace %d", trace+1)
	}
	require.NotEmpty(t, aborted)
	require.Empty(t, records.Drops)
}

func TestDropsMarkExactlyTheirTraces(t *testing.T) {
	agent := startSmallAgent(t)
	startProducer(t, agent, 0).writeVisits(60)
	records := agent.Drain()
	require.NotEmpty(t, records.DroppedIDs)
	require.Empty(t, records.Drops)
	for index, id := range records.DroppedIDs {
		require.Equal(t, model.TraceID{byte(len(records.Spans) + index + 1)}, id)
	}
	require.Equal(t, 60, len(records.Spans)+len(records.DroppedIDs))
	require.Equal(t, 60, len(records.FilterEvents(model.EventVisitEnd))+len(records.FilterEvents(model.EventVisitEndDropped)), "no visit stays open")
}

func TestDropBeyondTheLaneIsLossOfAllTraces(t *testing.T) {
	agent := startSmallAgent(t)
	startProducer(t, agent, 0).writeVisits(255)
	require.Len(t, agent.Drain().Drops, 1)
}

func TestDropBeyondTheLaneIsAnOverflow(t *testing.T) {
	agent := queuetest.NewAgent(t, "host").Start()
	client := queuetest.ConnectNamed(t, agent.Options.SocketPath)
	client.WriteWord(queuetest.LossSinceOffset, uint32(time.Now().UnixMilli()))
	client.WriteWord(queuetest.LossCountOffset, 1)
	require.Equal(t, 1, agent.Drain().OverflowCount)

	agent = startSmallAgent(t)
	startProducer(t, agent, 0).writeVisits(255)
	require.Equal(t, 1, agent.Drain().OverflowCount)
}

// slowSink calls afterSpan as a service that writes during a pass.
type slowSink struct {
	queuetest.Records
	afterSpan func()
}

func (sink *slowSink) AddSpan(source *otlp.Source, id model.TraceID, span []byte) {
	sink.Records.AddSpan(source, id, span)
	sink.afterSpan()
}

func TestLaneIsReadDuringALongPass(t *testing.T) {
	agent := queuetest.NewAgent(t, "host").Start()
	client := queuetest.ConnectNamed(t, agent.Options.SocketPath)
	spanCount := 0
	for client.WriteFrame(0, encodeSpan(make([]byte, 200))) {
		spanCount++
	}
	const laneSizeOffset = 16
	require.Greater(t, spanCount*len(encodeStart(1)), int(client.ReadUint32(laneSizeOffset)))
	sink := &slowSink{afterSpan: func() {
		require.True(t, client.WriteFrame(queuetest.LaneIndex, encodeStart(1)), "the lane is full")
	}}
	agent.DrainTo(sink)
	require.Len(t, sink.Spans, spanCount)
	require.Len(t, append(sink.Events, agent.Drain().Events...), spanCount)
}

func TestBacklogBeyondTheLaneIsReportedUntilEveryStartHasArrived(t *testing.T) {
	agent := startSmallAgent(t)
	startProducer(t, agent, 64<<20).writeVisits(255)
	testutil.WaitUntil(t, "every start arrives", func() bool {
		records := agent.Drain()
		hasAllStarts := len(records.FilterEvents(model.EventVisitStart)) == 255
		require.True(t, hasAllStarts || records.BacklogAge > 0)
		return hasAllStarts && records.BacklogAge == 0
	})
	require.Empty(t, agent.Drain().Drops)
}

func TestExitWithBacklogBeyondTheLaneIsLossOfAllTraces(t *testing.T) {
	agent := startSmallAgent(t)
	p := startProducer(t, agent, 64<<20)
	p.writeVisits(255)
	p.closeWithoutFlush(t)
	require.NotEmpty(t, waitForQueueDeletion(t, agent).Drops)
}

func TestExitAbortsThousandsOfOpenVisitsAndNoEndedOne(t *testing.T) {
	const visitCount = 6000
	agent := queuetest.NewAgent(t, "host")
	agent.Options.BudgetBytes = 32 << 20
	p, random := startProducer(t, agent.Start(), 0), rand.New(rand.NewPCG(1, 2))
	events, expected := make([]model.Event, visitCount), map[model.TraceID]bool{}
	for index := range events {
		id := model.TraceID{1, byte(index), byte(index >> 8)}
		events[index] = model.Event{TraceID: id, Kind: model.EventVisitStart, VisitID: random.Uint64(), Visit: model.Visit{Flags: model.VisitRoot}}
		p.WriteEvent(&events[index])
	}
	for index, event := range events {
		if event.Kind = model.EventVisitEnd; index%2 == 0 {
			p.WriteEvent(&event)
		} else {
			expected[event.TraceID] = true
		}
	}
	p.closeWithoutFlush(t)
	aborted := collectTraceIDs(waitForQueueDeletion(t, agent).FilterEvents(model.EventVisitAbort))
	for id := range aborted {
		require.True(t, expected[id], "trace %s has ended", id)
	}
	require.Greater(t, len(aborted), len(expected)*98/100, "only a full bucket forgets a visit")
}

func TestFullBacklogDropsSpansBeforeBreadcrumbs(t *testing.T) {
	agent := startSmallAgent(t)
	p := startProducer(t, agent, 16<<10)
	p.writeVisits(70)
	require.NotZero(t, p.GetDroppedCount())
	testutil.WaitUntil(t, "every end arrives", func() bool { return len(agent.Drain().FilterEvents(model.EventVisitEnd)) == 70 })
}
