package export

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/client"
)

func TestAnnotationOfACollectingTraceHasNoFinishTime(t *testing.T) {
	require.NotContains(t, string(EncodeAnnotation(&client.Trace{Status: client.StatusCollecting})), "retrace.finished_at")
}
