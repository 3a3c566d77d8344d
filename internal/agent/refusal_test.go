package agent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
	"github.com/dalmora-pay/retrace/internal/settings"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestLateSpansThatAFullRingRefusesAreLossesOfTheirTraces(t *testing.T) {
	const firstNumber, watchedCount = 20_000, 300 // More than one batch of the receiver.
	config := newConfig(t)
	a := startAgent(t, config)
	p, process := &a.pipeline, startLibraryProcess(t, config)
	fillRing(t, a, process)
	var feed model.Feed
	var spans [][]byte
	for number := firstNumber; number <= firstNumber+watchedCount; number++ {
		if spans = append(spans, otlptest.Marshal(otlptest.NewSpan(number, "late"))); number < firstNumber+watchedCount {
			feed.Keys = feed.Keys.Append(otlptest.NewTraceID(number).FeedKey())
		}
	}
	p.runLocked(func() {
		a.receiveSettingsLocked(settings.NewDefault())
		p.SetCluster("cluster", 1)
		p.HandleFeed(&feed, func(*model.Report) {}, new(model.FeedAck))
	})
	releaseGate := p.gate.Hold()
	process.writeTraces(10_000, 1000)
	testutil.WaitUntil(t, "the ring is full", p.isFull.Load)
	p.freePagesDeadline.Store(new(time.Now()))
	require.ErrorContains(t, dialHTTP(t, a).finishRequest(encodeHTTPExport(otlptest.NewRequest("shop", spans...))), "503")
	releaseGate()

	hasRefusal := func(number int) (found bool) {
		p.runLocked(func() {
			report := p.Pin(&model.PinRequest{TraceID: otlptest.NewTraceID(number), TriggerIndex: 1})
			found = report.Flags&(model.ReportRecordsDropped|model.ReportSpansDropped) == model.ReportRecordsDropped
		})
		return found
	}
	for number := firstNumber; number < firstNumber+watchedCount; number++ {
		testutil.WaitUntil(t, "a watched trace has an unconfirmed loss", func() bool { return hasRefusal(number) })
	}
	require.False(t, hasRefusal(firstNumber+watchedCount))
}
