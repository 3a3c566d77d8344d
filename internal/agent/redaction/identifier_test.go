package redaction

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model/breadcrumb"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
)

const cardLikeID = "4111111111111111"

func isAttributeKept(redactor *Redactor, key string, value any) bool {
	span := otlptest.Marshal(otlptest.NewSpan(1, "name", otlptest.NewAttribute(key, value)))
	_, redacted := redactor.Redact(otlptest.NewSource("service"), span)
	return bytes.Equal(span, redacted)
}

func TestOnlyLabeledIDsAreExemptFromCardRedaction(t *testing.T) {
	redactor, hash := newRedactor(t), strings.Repeat("a1", 16)
	exact := breadcrumb.Exact{ParentSpanID: [8]byte{0x41, 0x11, 0x11, 0x11, 0x11, 0x11, 0x11, 0x11}, CallID: 0x4111111111111111, Caller: 1}
	for _, test := range []struct {
		key            string
		value          any
		expectedIsKept bool
	}{
		{"parent.span_id", cardLikeID, true},
		{"traceId", cardLikeID, true},
		{"http.request.header.x-b3-spanid", []any{cardLikeID}, true},
		{"log", "span_id=" + cardLikeID + " done", true},
		{"log", `{"spanId": "` + cardLikeID + `"}`, true},
		{"header", "00-" + hash + "-" + cardLikeID + "-01", true},
		{"header", "a=b,retrace=" + breadcrumb.NewKey("cluster").Format(exact), true},
		{"card_id", cardLikeID, false},
		{"span_id.card", cardLikeID, false},
		{"span_id", "4111 1111 1111 1111", false},
		{"span_id", "378282246310005", false},
		{"span_id", 4111111111111111, false},
		{"span_id", otlptest.NewAttribute("card", cardLikeID), false},
		{"password.span_id", cardLikeID, false},
		{"log", "span_id=1 pan=" + cardLikeID, false},
		{"log", "pan_id=" + cardLikeID, false},
		{"cache.key", hash + "-" + cardLikeID, false},
	} {
		require.Equal(t, test.expectedIsKept, isAttributeKept(redactor, test.key, test.value), "%s=%v", test.key, test.value)
	}
}

func TestPatternsApplyToLabeledIDs(t *testing.T) {
	redactor, err := New(Config{Patterns: []string{`\d{16}`}, CardNumbers: true})
	require.NoError(t, err)
	require.False(t, isAttributeKept(redactor, "span_id", cardLikeID))
}
