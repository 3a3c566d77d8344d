package collect_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
)

// The leader that stored the revision had another wall clock, but the same shard time.
func TestWallClockErrorDoesNotNarrowThePeriod(t *testing.T) {
	for name, test := range map[string]struct{ clockError, lossAt time.Duration }{
		"later start": {20 * time.Second, 60500 * time.Millisecond}, "earlier end": {-40 * time.Second, 62 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			s := newFixedSchedule(t, model.InputLibrary)
			s.root.isKilled = true
			s.root = s.addVisit(s.a, nil, 60*time.Second, 61*time.Second)
			s.scheduleAt(59*time.Second, func() { s.b.setConnected(false) })
			s.scheduleAt(test.lossAt, func() { s.b.dropInput(100 * time.Millisecond) })
			s.runUntil(63 * time.Second)
			s.trigger("a")
			s.requireTrace(15*time.Second, "incomplete with 1 spans, b unreachable")

			revision := &s.revisions[len(s.revisions)-1]
			stored, err := manifest.Read(revision)
			require.NoError(t, err)
			stored.StoredAtUnixMicro += test.clockError.Microseconds()
			stored.Triggers[0].AcceptedAtUnixMicro += test.clockError.Microseconds()
			stored.Write(revision)
			s.runFor(20 * time.Second)
			s.b.setConnected(true)
			s.runFor(10 * time.Second)
			s.requireListed("b", model.ReasonSpansDropped)
		})
	}
}
