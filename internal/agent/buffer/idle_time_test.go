package buffer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
)

// A drained host leaves the fleet as of the start of its idle time.
func TestIdleTimeOfALibraryHostStartsAfterItsDowntime(t *testing.T) {
	f := newFixture(t)
	f.addSpanOfKind(model.InputLibrary)
	f.advanceTime(time.Minute)
	f.CheckStall(0)
	f.runFor(10 * time.Second)
	require.InDelta(t, 10, f.GetIdleTime().Seconds(), 1)
}
