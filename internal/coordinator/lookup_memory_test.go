package coordinator

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/system/tuning/budget"
)

func TestRefusalOfALargeTraceNamesIt(t *testing.T) {
	node, id := &Node{config: Config{Budget: budget.New(64 << 10)}}, model.TraceID{1} // The heap alone exceeds that.
	ctx, cancel := context.WithCancel(t.Context())                                    // Ends the wait for memory.
	cancel()
	for _, byteCount := range []int64{20 << 10, 1 << 30} { // At once, and in parts.
		_, err := node.visitLargeTrace(ctx, 0, id, byteCount, nil)
		require.ErrorIs(t, err, budget.ErrExhausted)
		require.ErrorContains(t, err, id.String())
	}
}
