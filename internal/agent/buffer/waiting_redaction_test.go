package buffer

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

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

func TestLargeWaitingPinIsRedactedInStepsThatSurviveARestart(t *testing.T) {
	const spanCount, spanBytes = 600, 20_000
	id, hash, redactedCount := makeTraceID(1), uint64(1), 0
	createSpan := func(index int, token string) []byte {
		name := token + strings.Repeat("x", spanBytes)
		return marshalMessage(&tracepb.Span{TraceId: id[:], SpanId: fmt.Appendf(nil, "%08d", index), Name: name})
	}
	f := newFixture(t, func(o *Options) {
		o.GetRedactionHash = func() uint64 { return hash }
		o.Redact = func(source *otlp.Source, span []byte) (*otlp.Source, []byte) {
			if hash == 1 {
				return source, span
			}
			redactedCount++
			return source, bytes.ReplaceAll(span, []byte("secret"), []byte("******"))
		}
	})
	var expected [][]byte
	for index := range spanCount {
		f.AddSpan(f.source, id, createSpan(index, "secret"), model.InputLibrary)
		f.advanceTime(time.Second)
		f.requireSilentDeferral(id)
		expected = append(expected, createSpan(index, "******"))
	}
	hash = 2
	require.Empty(t, f.requestPin(id).Data)
	require.Positive(t, redactedCount)
	require.Less(t, redactedCount, spanCount)
	f.restartBuffer()
	report := f.pinTrace(id)
	require.ElementsMatch(t, expected, decodeSpans(t, report.Data))
	require.Equal(t, spanCount, redactedCount)
	require.Zero(t, report.Flags&model.ReportPinCapacity)
	f.releaseReport(report, true)
	require.Zero(t, f.arena.GetUsedBytes())
}
