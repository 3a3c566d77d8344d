package redaction

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"

	"github.com/dalmora-pay/retrace/internal/model/breadcrumb"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
)

func TestServiceNameIsNotRedacted(t *testing.T) {
	for _, config := range []Config{{Keys: []string{"*name*"}}, {Patterns: []string{"pay"}}} {
		redactor, err := New(config)
		require.NoError(t, err)
		source, _ := redactor.Redact(otlptest.NewSource("payments"), otlptest.Marshal(otlptest.NewSpan(1, "span")))
		require.Equal(t, "payments", string(otlp.GetServiceName(source)))
	}
}

func TestBreadcrumbInTheTraceStateIsNotRedacted(t *testing.T) {
	redactor, err := New(Config{Patterns: []string{`[0-9a-f]{32}`}})
	require.NoError(t, err)
	secret := strings.Repeat("ab", 16)
	for _, isMessage := range []bool{false, true} {
		member := "retrace=" + breadcrumb.NewKey("cluster").Format(breadcrumb.Exact{CallID: 1, Caller: 2, IsMessage: isMessage})
		for _, traceState := range []string{member, "a=" + secret + ", " + member + ",b=" + secret, "retrace=" + secret} {
			span := otlptest.NewSpan(1, secret)
			span.TraceState = traceState
			_, redacted := redactor.Redact(otlptest.NewSource("shop"), otlptest.Marshal(span))
			require.NoError(t, proto.Unmarshal(redacted, span))
			require.Equal(t, strings.ReplaceAll(traceState, secret, Placeholder), span.TraceState)
			require.Equal(t, Placeholder, span.Name)
		}
	}
}

func TestValueThatIsTooCostlyToSearchIsReplacedWhole(t *testing.T) {
	for _, testCase := range []struct{ pattern, text, expected string }{
		{`[0-9]`, strings.Repeat("1", 1<<20), Placeholder},
		{`[0-9]`, strings.Repeat("1 and ", 1<<19), Placeholder},
		{`(?i)token(?:.*secret\S+)?`, strings.Repeat("token ", 3000), Placeholder},
		{`\w+@\w+\.com`, strings.Repeat(`{"email": "a@example.com"},`, 10_000), strings.Repeat(`{"email": "[REDACTED]"},`, 10_000)},
	} {
		redactor, err := New(Config{Patterns: []string{testCase.pattern, "sk_live_[a-z]+"}})
		require.NoError(t, err)
		span := otlptest.NewSpan(1, testCase.text)
		span.Status = &tracepb.Status{Message: "key sk_live_abc is invalid"}
		_, redacted := redactor.Redact(otlptest.NewSource("shop"), otlptest.Marshal(span))
		require.NoError(t, proto.Unmarshal(redacted, span))
		if span.Name != testCase.expected {
			t.Errorf("%s: expected %d bytes, actual %d: %.50s", testCase.pattern, len(testCase.expected), len(span.Name), span.Name)
		}
		require.Equal(t, "key [REDACTED] is invalid", span.Status.Message, testCase.pattern)
	}
}

func TestLargeValueWithManyCheapMatchesKeepsItsOtherText(t *testing.T) {
	note := `,"note":"` + strings.Repeat("x", 460) + `"},`
	for _, expression := range []string{`"email":".*?"`, `\B"email":".*?"`} {
		for _, recordCount := range []int{200, 2000} {
			redactor, err := New(Config{Patterns: []string{expression}})
			require.NoError(t, err)
			span := otlptest.NewSpan(1, strings.Repeat(`{"email":"user@example.com"`+note, recordCount))
			_, redacted := redactor.Redact(otlptest.NewSource("shop"), otlptest.Marshal(span))
			require.NoError(t, proto.Unmarshal(redacted, span))
			require.True(t, span.Name == strings.Repeat("{"+Placeholder+note, recordCount), "%s, record_count=%d: %.50s", expression, recordCount, span.Name)
		}
	}
}
