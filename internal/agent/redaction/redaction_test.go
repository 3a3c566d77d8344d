package redaction

import (
	"bytes"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"

	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
)

func newRedactor(t testing.TB) *Redactor {
	redactor, err := New(Config{Keys: []string{"user.email", "*password*"}, Patterns: []string{`sk_live_\w+`, `token=\S+`}, CardNumbers: true})
	if err != nil {
		t.Fatal(err)
	}
	return redactor
}

func TestRedactText(t *testing.T) {
	redactor := newRedactor(t)
	for text, expected := range map[string]string{
		"4111111111111111":                         "[REDACTED]",
		"card 5555-5555-5555-4444.":                "card [REDACTED].",
		"amex3782 822463 10005":                    "amex[REDACTED]",
		"7 4111 1111 1111 1111 12/29":              "7 [REDACTED] 12/29",
		"pan%3D%204111%201111%201111%201111%22":    "pan%3D%20[REDACTED]%22",
		"4111111111111111,4012888888881881":        "[REDACTED],[REDACTED]",
		"a sk_live_x1 b":                           "a [REDACTED] b",
		"token=4111 1111 1111 1111 end":            "[REDACTED] end",
		"\xff4111111111111111":                     "\xff[REDACTED]",
		`\u00225555555555554444\u0022`:             `\u0022[REDACTED]\u0022`,
		"167.45999999999998 0.8474337369372327":    "167.45999999999998 0.8474337369372327",
		"20270415070155":                           "20270415070155",
		"19f53289854043416b1a3bf044febc151485368f": "19f53289854043416b1a3bf044febc151485368f",
		"4111111111111112":                         "4111111111111112",
		"41111111111111110000000":                  "41111111111111110000000",
		"1800000000000000007":                      "1800000000000000007",
		"id=abcdef4111111111111111abcdefabcd":      "id=abcdef4111111111111111abcdefabcd",
		"id=41111111-1111-1111-abcd-abcdefabcdef":  "id=41111111-1111-1111-abcd-abcdefabcdef",
	} {
		if actual := string(redactor.redactText([]byte(text))); actual != expected {
			t.Errorf("%q: expected %q, actual %q", text, expected, actual)
		}
	}
}

// newSensitiveSpan puts text, number and keyedValue in every position that can hold them.
func newSensitiveSpan(text string, number, keyedValue any) (*otlp.Source, []byte) {
	attributes := []*commonpb.KeyValue{
		otlptest.NewAttribute("kept", "value"), otlptest.NewAttribute("user.email.verified", true),
		otlptest.NewAttribute("User.Email", keyedValue), otlptest.NewAttribute("note", text),
		otlptest.NewAttribute("number", number), otlptest.NewAttribute("body", []byte(text)),
		otlptest.NewAttribute("list", []any{text, number, 7, otlptest.NewAttribute("db.password", keyedValue)}),
	}
	span := otlptest.NewSpan(1, text, attributes...)
	span.Status = &tracepb.Status{Message: text}
	span.Events = []*tracepb.Span_Event{{Name: text, Attributes: attributes}}
	span.Links = []*tracepb.Span_Link{{Attributes: attributes}}
	return otlptest.NewSource("service", attributes...), otlptest.Marshal(span)
}

func TestRedactCoversEveryPosition(t *testing.T) {
	redactor := newRedactor(t)
	expectedSource, expectedSpan := newSensitiveSpan("pay "+Placeholder, Placeholder, Placeholder)
	for _, keyedValue := range []any{"a@example.com", 5, []any{"x"}} {
		actualSource, actualSpan := redactor.Redact(newSensitiveSpan("pay 4111111111111111", 4111111111111111, keyedValue))
		if !bytes.Equal(expectedSpan, actualSpan) || !reflect.DeepEqual(expectedSource, actualSource) {
			t.Errorf("expected %q and %q, actual %q and %q", expectedSource, expectedSpan, actualSource, actualSpan)
		}
	}
}

func FuzzRedactKeepsSpansValid(f *testing.F) {
	source, span := newSensitiveSpan("4111%201111-1111 1111", 4111111111111111, "x")
	f.Add(span)
	redactor := newRedactor(f)
	f.Fuzz(func(t *testing.T, span []byte) {
		var expected, actual otlp.SpanFields
		if otlp.ValidateSpan(span, &expected) != nil {
			return
		}
		_, redacted := redactor.Redact(source, span)
		// The Rewriter also normalizes the encoding.
		require.Equal(t, redactor.rewriter.AppendSpan(nil, span), new(otlp.Rewriter).AppendSpan(nil, redacted))
		if err := otlp.ValidateSpan(redacted, &actual); err != nil || actual.TraceID != expected.TraceID || actual.SpanID != expected.SpanID {
			t.Fatalf("expected %+v, actual %+v and error %v", expected, actual, err)
		}
	})
}

func BenchmarkRedact(b *testing.B) {
	const email = `[\w.+-]+@[\w-]+\.[\w.]+`
	patterns := []string{email, `sk_live_\w+`, `\b\d{3}-\d{2}-\d{4}\b`, `\b[A-Z]{2}\d{2}[A-Z0-9]{11,30}\b`, `(?i)bearer \S+`}
	source, spans := otlptest.NewSource("service"), otlptest.GenerateHTTPSpans(1, 1024)
	addAttribute := func(value string) [][]byte {
		suffix := &tracepb.Span{Attributes: []*commonpb.KeyValue{otlptest.NewAttribute("body", value)}}
		return [][]byte{slices.Concat(spans[0], otlptest.Marshal(suffix))}
	}
	for _, test := range []struct {
		name   string
		config Config
		spans  [][]byte
	}{
		{"keys", Config{Keys: []string{"user.email", "*password*"}}, spans},
		{"cards", Config{CardNumbers: true}, spans},
		{"cards_email", Config{CardNumbers: true, Patterns: patterns[:1]}, spans},
		{"cards_five_patterns", Config{CardNumbers: true, Patterns: patterns}, spans},
		{"cards_email_match", Config{CardNumbers: true, Patterns: patterns[:1]}, addAttribute("ada@example.com")},
		{"cards_email_match_in_64KB", Config{CardNumbers: true, Patterns: patterns[:1]}, addAttribute(strings.Repeat(`{"sku":"A-1042"},`, 3800) + "ada@example.com")},
	} {
		b.Run(test.name, func(b *testing.B) {
			redactor, err := New(test.config)
			require.NoError(b, err)
			b.ReportAllocs()
			for index := 0; b.Loop(); index++ {
				redactor.Redact(source, test.spans[index%len(test.spans)])
			}
		})
	}
}
