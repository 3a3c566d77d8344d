package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/system/tuning/budget"
)

func TestRefusalOfALargeTraceNamesIt(t *testing.T) {
	node, id := &Node{config: Config{Budget: budget.New(128 << 20)}}, model.TraceID{1}
	_, err := node.visitLargeTrace(t.Context(), 0, id, 1<<30, nil)
	require.ErrorIs(t, err, budget.ErrExhausted)
	require.ErrorContains(t, err, id.String())
}
