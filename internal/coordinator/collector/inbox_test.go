package collector

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/coordinator/hub"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/wire"
	"github.com/dalmora-pay/retrace/internal/system/wait"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func newIdleCollector(t *testing.T, memoryLoad float64) *Collector {
	options := &Options{GetMemoryLoad: func() float64 { return memoryLoad }}
	return &Collector{inbox: &inbox{wake: wait.NewSignal()}, intake: &intake{options: options}, stopped: t.Context().Done()}
}

func encodeReportMessages(report *model.Report) (messages []hub.Message) {
	for messageType, body := range wire.Messages(wire.AppendReport(nil, report)) {
		messages = append(messages, hub.Message{Message: wire.Message{Type: messageType, Body: body}})
	}
	return messages
}

func TestInboxBoundsInlineDataWithoutDelayingItsReader(t *testing.T) {
	const reportCount, inlineBytes = 800, 32 << 10
	for memoryLoad, expectedDataCount := range map[float64]int{0.5: reportCount, 1: 32} {
		testutil.RunWithFakeClock(t, func(t *testing.T) { // A wait would be a deadlock.
			collector := newIdleCollector(t, memoryLoad)
			for number := range reportCount {
				collector.HandleMessages(encodeReportMessages(&model.Report{PinID: uint64(number), EndOffset: inlineBytes, Data: make([]byte, inlineBytes)}))
			}
			fetched := encodeReportMessages(&model.Report{EndOffset: inlineBytes + 1, Data: make([]byte, inlineBytes+1)})
			collector.HandleMessages(fetched)
			events := collector.inbox.takeEvents(nil)
			require.Equal(t, reportCount+1, len(events)) //nolint:testifylint // Len would print the bodies.
			require.Equal(t, fetched[0], events[reportCount].message)
			for number, queued := range events[:reportCount] {
				var report model.Report
				require.NoError(t, wire.DecodeReport(queued.message.Body, &report))
				require.EqualValues(t, number, report.PinID)
				require.Equal(t, number < expectedDataCount, len(report.Data) > 0, "number=%d memory_load=%v", number, memoryLoad)
				require.EqualValues(t, inlineBytes, int(report.DataOffset)+len(report.Data))
			}
		})
	}
}

func TestInboxIsBoundedWhileMemoryIsShort(t *testing.T) {
	const reportCount = 96
	for memoryLoad, expectedMaxCount := range map[float64]int{0.5: reportCount, 1: 8} {
		testutil.RunWithFakeClock(t, func(t *testing.T) {
			collector, reports := newIdleCollector(t, memoryLoad), encodeReportMessages(&model.Report{Terms: make([]byte, 256<<10)})
			go func() {
				for range reportCount {
					collector.HandleMessages(reports)
				}
			}()
			for takenCount := 0; takenCount < reportCount; takenCount += expectedMaxCount {
				synctest.Wait()
				require.Equal(t, expectedMaxCount, len(collector.inbox.takeEvents(nil))) //nolint:testifylint // Len would print the bodies.
			}
		})
	}
}
