package clock

import (
	"testing"
	"time"

	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestClockCorrectsOnlyTimestampsThatHaveTheOffset(t *testing.T) {
	for _, offset := range []time.Duration{time.Hour, -time.Hour} {
		for _, localOffset := range []time.Duration{0, offset} {
			testutil.RunWithFakeClock(t, func(t *testing.T) {
				start := time.Now()
				c := New(start.Add(time.Minute-localOffset), offset)
				c.WaitUntil(t.Context(), time.Second)
				if expected, actual := 61*time.Second, time.Since(start); actual != expected {
					t.Errorf("local offset %v: expected a wait of %v, actual %v", localOffset, expected, actual)
				}
				if actual := c.ConvertTimestamp(time.Now()); actual != time.Second {
					t.Errorf("local offset %v: expected scenario time 1s, actual %v", localOffset, actual)
				}
			})
		}
	}
}
