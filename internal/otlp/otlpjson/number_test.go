package otlpjson

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
)

func TestIntegerNotations(t *testing.T) {
	const format = `{"resourceSpans":[{"scopeSpans":[{"spans":[{"traceId":"00000000000000000000000000000001","spanId":"0000000000000001",
		"kind":2.0,"flags":2.57e2,"startTimeUnixNano":1.79e18,"endTimeUnixNano":"1.790000000000000001E+18","attributes":[{"key":"k","value":{"intValue":%s}}]}]}]}]}`
	for text, expected := range map[string]any{
		"1000.0": 1000, `"-1e3"`: -1000, "9007199254740993.0": 9007199254740993, "1.7976931348623157e+308": math.MaxFloat64,
		`"18446744073709551616"`: float64(1 << 64), "1.5": nil, "1e999999999": nil, `"4/2"`: nil,
	} {
		request, err := ConvertInPlace(fmt.Appendf(nil, format, text), 1<<20, func(model.TraceID, error) {})
		if require.Equal(t, expected == nil, err != nil, text); err != nil {
			continue
		}
		var data tracepb.TracesData
		require.NoError(t, proto.Unmarshal(request, &data))
		span := data.ResourceSpans[0].ScopeSpans[0].Spans[0]
		require.Equal(t, []uint64{2, 257, 1.79e18, 1.79e18 + 1}, []uint64{uint64(span.Kind), uint64(span.Flags), span.StartTimeUnixNano, span.EndTimeUnixNano})
		require.True(t, proto.Equal(otlptest.NewAttribute("k", expected), span.Attributes[0]), "%s gives %v", text, span.Attributes[0])
	}
}
