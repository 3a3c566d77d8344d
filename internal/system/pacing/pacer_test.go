package pacing

import (
	"testing"
	"time"
)

func TestPacerDelaysOnlyWhileBusy(t *testing.T) {
	pacer, now := Pacer{BusyPerSecond: 100, Phase: 7 * time.Millisecond}, time.Unix(1000, 0)
	for _, step := range []struct {
		perSecond int
		expected  time.Duration
	}{{0, 0}, {99, 0}, {100, pacer.Phase}, {50, pacer.Phase}, {49, 0}, {99, 0}} {
		now = now.Add(time.Second)
		pacer.AddItems(step.perSecond)
		if actual := pacer.GetDelay(now); actual != step.expected {
			t.Errorf("delay at %d items per second is %v, expected %v", step.perSecond, actual, step.expected)
		}
	}
}
