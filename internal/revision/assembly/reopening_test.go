package assembly

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
)

func TestExpiredTraceWithOnlyANamelessTriggerIsNotFound(t *testing.T) {
	trace, err := new(Assembler).Describe(t.Context(), model.TraceID{1}, model.StoredTrace{Pending: []model.Trigger{{Host: "a"}}})
	require.NoError(t, err)
	require.Nil(t, trace)
}
