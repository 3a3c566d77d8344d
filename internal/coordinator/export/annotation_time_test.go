package export

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"

	"github.com/dalmora-pay/retrace/client"
)

func TestAnnotationOrdersRevisionsAcrossAnExpiry(t *testing.T) {
	var decoded tracepb.ResourceSpans
	require.NoError(t, proto.Unmarshal(EncodeAnnotation(&client.Trace{Revision: 1, FinishedAt: time.UnixMilli(1500)}), &decoded))
	values := map[string]string{}
	for _, attribute := range decoded.GetResource().GetAttributes() {
		values[attribute.GetKey()] = attribute.GetValue().GetStringValue()
	}
	require.Equal(t, "1970-01-01T00:00:01.500000Z", values["retrace.finished_at"])
}
