package rules

import (
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/agent/memlimit"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
)

const tenRulesPath = "testdata/ten-rules.yaml"

func TestLoad(t *testing.T) {
	if rules, err := Load(tenRulesPath); err != nil || len(rules) != 10 {
		t.Errorf("expected 10 rules, actual %d and error %v", len(rules), err)
	}
	if rules, err := Parse([]byte("rules: []\n---\n")); err != nil || len(rules) != 0 {
		t.Errorf("expected no rules, actual %d and error %v", len(rules), err)
	}
}

func TestErrorNamesTheLine(t *testing.T) {
	const header = "rules:\n  - name: first\n    error: true\n  - name: second\n"
	for text, expected := range map[string]string{
		"":                                                        `line 1: expected a list`,
		header:                                                    `line 4: rule "second": has no condition`,
		header + "    eror: true":                                 `line 5: field eror not found`,
		header + "    error: false":                               `line 5: rule "second": error must be true`,
		header + "    duration_above: 500":                        "line 5: cannot unmarshal !!int `500` into a duration with a unit",
		header + "    repeated_calls: '3'":                        `into a whole number, which has no quotes`,
		header + "    trace_id_ratio: .nan":                       `line 5: rule "second": trace_id_ratio must be`,
		header + "    latency_percentile: 0.99":                   `line 5: rule "second": latency_percentile must be`,
		header + "    error: true\n    service:":                  `line 6: value is missing`,
		header + "    error: true\n---\nrules: []":                `line 6: expected one YAML document`,
		header + "    error: true\n  - name: first":               `line 6: rule "first": name is used`,
		header + "    attribute:\n      key: k\n      matches: (": `line 7: rule "second": attribute.matches is invalid`,
		header + "    attribute:\n      key: k\n      matches: |\n        a\n": `line 7: rule "second": attribute.matches ends with`,
		header + "    attribute: {key: k, matches: '^\\pL{1000}'}":             `line 5: rule "second": attribute.matches is invalid: it has`,
		header + "    error: true\n    related: {links: 101}":                  `line 6: rule "second": related.links must be`,
		header + "    where: '{ status = }'":                                   `line 5: rule "second": where is invalid: TraceQL line 1, column 12`,
		header + "    where: ''":                                               `line 5: rule "second": where is invalid`,
		header + "    where: { status = error }":                               `line 5: cannot unmarshal !!map into text: put a filter in braces between single quotes`,
		header + "    where: '{ true } >> { true }'":                           `pipelines are not supported here`,
		header + "    where: '{ trace:duration > 1s }'":                        `line 5: rule "second": where is invalid`,
		header + "    where: '{ name =~ `\\pL{1000}` }'":                       `where is invalid: regular expression: it has`,
		header + "    repeated_calls: 2\n    latency_percentile: 99":           `line 4: rule "second": has more than one`,
	} {
		if _, err := Parse([]byte(text)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("expected %q, actual %v", expected, err)
		}
	}
}

// FuzzParseRules checks that every accepted file compiles and runs.
func FuzzParseRules(f *testing.F) {
	f.Add("rules: [&a {name: a, latency_percentile: 50, related: {last_requests: 2}}, {<<: *a, name: b, attribute: {key: k, min: 1}}]")
	span := otlptest.GenerateHTTPSpans(1, 1)[0]
	f.Fuzz(func(t *testing.T, text string) {
		rules, err := Parse([]byte(text))
		if err != nil {
			return
		}
		evaluator := NewEvaluator(NewDispatcher(prometheus.NewRegistry(), memlimit.NewBudget(0).HasFreeMemory, isMutedName), 16<<20)
		require.NoError(t, evaluator.SetRules(rules))
		evaluator.EvaluateSpan(time.Now(), NewSource(otlptest.NewSource("service")), span, &otlp.SpanFields{Kind: otlp.SpanKindClient})
		if evaluator.GetRuleCount() != len(rules) {
			t.Fatalf("expected %d rules, actual %d", len(rules), evaluator.GetRuleCount())
		}
	})
}
