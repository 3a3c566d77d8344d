package buffer

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
)

func TestWaitingPinLeavesUnderTheLatestRedaction(t *testing.T) {
	id := makeTraceID(1)
	createSpan := func(spanID, token string) []byte {
		return marshalMessage(&tracepb.Span{
			TraceId: id[:], SpanId: []byte(spanID), Name: "charge " + token, Attributes: []*commonpb.KeyValue{makeAttribute("token", token)},
		})
	}
	for _, name := range []string{"grant", "restart", "later span", "unknown redaction"} {
		t.Run(name, func(t *testing.T) {
			hash, canRedact := uint64(1), true
			f := newFixture(t, func(o *Options) {
				o.GetRedactionHash, o.CanRedact = func() uint64 { return hash }, func() bool { return canRedact }
				o.Redact = func(source *otlp.Source, span []byte) (*otlp.Source, []byte) {
					if hash == 1 {
						return source, span
					}
					return source, bytes.ReplaceAll(span, []byte("secret"), []byte("******"))
				}
			})
			f.SetIndexedAttributes([]string{"token"})
			f.AddSpan(f.source, id, createSpan("12345678", "secret"), model.InputStock)
			f.requireSilentDeferral(id)
			f.evictEverything()
			hash = 2
			expected := [][]byte{createSpan("12345678", "******")}
			switch name {
			case "restart":
				f.restartBuffer()
				f.SetIndexedAttributes([]string{"token"})
			case "later span":
				f.AddSpan(f.source, id, createSpan("23456789", "secret"), model.InputStock)
				expected = append(expected, createSpan("23456789", "******"))
				f.requireSilentDeferral()
			case "unknown redaction":
				canRedact = false
				require.Empty(t, f.requestPin(id).Data)
				canRedact = true
			}
			report := f.pinTrace(id)
			requireSpans(t, expected, report.Data)
			require.Zero(t, report.Flags&model.ReportPinCapacity)
			require.EqualValues(t, len(expected), report.SeenSpanCount)
			require.EqualValues(t, len(bytes.Join(expected, nil)), report.SpanBytes)
			require.NotContains(t, string(report.Terms), "secret")
			require.True(t, report.Terms.Contains(model.TermAttribute, []byte("token"+model.TermSeparator+"******")))
			require.True(t, report.Terms.Contains(model.TermService, otlp.GetServiceName(f.source)))
			f.releaseReport(report, true)
			require.Zero(t, f.GetStatus().PinCount)
		})
	}
}
