package collect_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/wire"
	"github.com/dalmora-pay/retrace/internal/otlp"
)

func TestFailoverKeepsTheDeadlineOfTheOldestTrigger(t *testing.T) {
	s := newFixedSchedule(t, model.InputStock)
	s.hasClientSpans = true
	s.addCall(simulatedCall{caller: s.root, sentAt: requestStart}, s.b) // It has no callee.
	s.triggerAfterRequest()
	s.runFor(25 * time.Second)
	s.trigger("a")
	s.runFor(3 * time.Second)
	s.electLeader()
	s.requireTrace(12*time.Second, "incomplete with 2 spans, a call_unresolved")
}

func TestHostThatKeepsSendingSpansDelaysNeitherAcceptanceNorStatus(t *testing.T) {
	s := newFixedSchedule(t, model.InputStock)
	s.a.extraDelay = 300 * time.Millisecond
	for index := range 450 {
		s.scheduleAt(time.Duration(index)*100*time.Millisecond, func() {
			s.a.addSpan(s.id, requestStart, simulatedSpan{id: uint64(100 + index), parent: s.root.spanID, kind: otlp.SpanKindInternal, padding: 2000})
		})
	}
	s.runUntil(3 * time.Second)
	require.Less(t, s.triggerUntilAnswered(model.OutcomeAcceptedUnstored), 1700*time.Millisecond)
	s.runUntil(43 * time.Second)
	require.Equal(t, model.StatusIncomplete, s.manifest.Status)
	s.requireTrace(20*time.Second, "complete with 451 spans")
}

func (s *fixedSchedule) deliverReport(host *simulatedHost, report model.Report) {
	for _, body := range wire.Messages(wire.AppendReport(nil, &report)) {
		require.NoError(s.t, s.engine.HandleReport(s.now, s.tracker.GetHost(host.Name), host.incarnation, body))
	}
}

func TestDataOfAnAnswerAfterTheTimeoutIsStored(t *testing.T) {
	s := newFixedSchedule(t, model.InputLibrary)
	s.b.setConnected(false)
	s.triggerAfterRequest()
	s.requireTrace(20*time.Second, "incomplete with 1 spans, b unreachable")
	data := encodeSpanBlock(s.id, simulatedSpan{id: 2, parent: s.root.spanID, padding: 100_000})
	s.deliverReport(s.b, model.Report{
		TraceID: s.id, TriggerIndex: s.state.GetFeed().GetPosition(), PinID: 1, Flags: model.ReportAnswer, SummaryID: 1, SeenSpanCount: 1, EndOffset: uint64(len(data)), Data: data,
	})
	s.requireTrace(5*time.Second, "incomplete with 2 spans, b unreachable")
}

// The first block is compressed far better than the others, and the trace has 61,000 bytes.
func TestCompressionRatioOfEarlierBlocksDoesNotReachTheSizeCap(t *testing.T) {
	s := newFixedSchedule(t, model.InputStock)
	s.maxTraceBytes = 62_000
	s.electLeader()
	s.triggerAfterRequest()
	s.runFor(time.Second)
	report := model.Report{TraceID: s.id, TriggerIndex: s.state.GetFeed().GetPosition(), PinID: 1, SummaryID: 1, SpanBytes: 50_000}
	for index := range uint32(11) {
		report.Data = encodeSpanBlock(s.id, simulatedSpan{id: uint64(2 + index), parent: s.root.spanID, padding: 1000})
		report.Version, report.SeenSpanCount, report.SpanBytes = index, index+1, report.SpanBytes+1000
		report.DataOffset, report.EndOffset = report.EndOffset, report.EndOffset+uint64(len(report.Data))
		s.deliverReport(s.b, report)
	}
	s.requireTrace(20*time.Second, "complete with 12 spans")
}
