package redaction

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
)

func TestRedactorKeepsNoCopyOfALargeSpan(t *testing.T) {
	redactor, padding := newRedactor(t), strings.Repeat(" ", 4<<20)
	span := otlptest.NewSpan(1, "sk_live_1", otlptest.NewAttribute("padding", padding))
	_, redacted := redactor.Redact(otlptest.NewSource("shop"), otlptest.Marshal(span))
	require.Greater(t, len(redacted), len(padding))
	require.Less(t, cap(redactor.span), len(padding))
}
