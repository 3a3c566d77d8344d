package buffer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/agent/summary"
	"github.com/dalmora-pay/retrace/internal/model"
)

func TestUnknownQueueLagStartsWithThePreviousProcessOrItsBacklog(t *testing.T) {
	for _, previousLag := range []time.Duration{0, 20 * time.Second} {
		f := newFixture(t)
		f.advanceTime(time.Minute)
		if previousLag > 0 {
			f.RecordQueueLag(previousLag)
		}
		stoppedAt := f.clock.Now
		f.options.WaitForRelease = func() error { return nil }
		f.restartBuffer()
		f.RecordQueueLag(model.UnlimitedAge)
		age := f.header.stalls.GetEarliestWriteTime(f.clock.Now).GetAge(stoppedAt)
		require.Equal(t, max(previousLag, 2*summary.MinStall), age.Round(100*time.Millisecond))
	}
}
