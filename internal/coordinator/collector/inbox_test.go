package collector

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/coordinator/hub"
	"github.com/dalmora-pay/retrace/internal/network/wire"
	"github.com/dalmora-pay/retrace/internal/system/wait"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestInboxIsBoundedWhileMemoryIsShort(t *testing.T) {
	const reportCount = 100
	for memoryLoad, expectedMaxCount := range map[float64]int{0.5: reportCount, 1: 4} {
		testutil.RunWithFakeClock(t, func(t *testing.T) {
			options := &Options{GetMemoryLoad: func() float64 { return memoryLoad }}
			collector := &Collector{inbox: &inbox{wake: wait.NewSignal()}, intake: &intake{options: options}, stopped: t.Context().Done()}
			reports := []hub.Message{{Message: wire.Message{Type: wire.TypeReport, Body: make([]byte, 256<<10)}}}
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
