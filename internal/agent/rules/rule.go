// Package rules triggers traces from the content of their spans, so that services need no trigger call.
//
// Load reads a rule file. An Evaluator tests each span against the rules at ingest, in fixed memory and with no
// allocation per span. A Dispatcher submits the resulting triggers and retries those that are refused.
//
// Every host gets the rules of all services, and must pay only for those that can match its spans. So a rule that names services is
// compiled when the first of them sends a span, and an index selects the rules for a span by its name, attribute values, status and
// duration. Invariant: the index omits no rule whose conditions would match the span or add it to a statistic. See journal/rule-index.md.
package rules

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dalmora-pay/retrace/internal/agent/pattern"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
)

const (
	defaultMaxPerSecond = 100
	maxRepeatedCalls    = 255
	minRareShare        = 1e-6
)

// Rule is one entry of a rule file (docs/rules.md). It matches a span that passes all its filters and conditions.
type Rule struct {
	Name string `yaml:"name"`

	// Filters.
	Service   string `yaml:"service"`
	Operation string `yaml:"operation"`
	SpanKind  string `yaml:"span_kind"`

	// Conditions on the span alone. Where is a TraceQL span filter.
	Where            *string         `yaml:"where"`
	Error            *bool           `yaml:"error"`
	DurationAbove    *time.Duration  `yaml:"duration_above"`
	TraceIDRatio     *float64        `yaml:"trace_id_ratio"`
	Attribute        *AttributeMatch `yaml:"attribute"`
	TriggerAttribute *bool           `yaml:"trigger_attribute"`

	// Conditions that compare the span with earlier spans. A rule has at most one.
	LatencyPercentile *float64       `yaml:"latency_percentile"`
	RareAttribute     *RareAttribute `yaml:"rare_attribute"`
	RepeatedCalls     *int           `yaml:"repeated_calls"`

	MaxPerSecond *float64      `yaml:"max_per_second"`
	DryRun       bool          `yaml:"dry_run"`
	Related      model.Related `yaml:"related"`
}

// AttributeMatch tests a span attribute. With only a Key, it tests that the attribute is present.
type AttributeMatch struct {
	Key     string   `yaml:"key"`
	Equals  *string  `yaml:"equals"`
	Matches string   `yaml:"matches"`
	Min     *float64 `yaml:"min"`
	Max     *float64 `yaml:"max"`
}

// RareAttribute matches a value that at most MaxShare of the recent spans with this Key have.
type RareAttribute struct {
	Key      string  `yaml:"key"`
	MaxShare float64 `yaml:"max_share"`
}

var spanKinds = map[string]otlp.SpanKind{
	"internal": otlp.SpanKindInternal, "server": otlp.SpanKindServer, "client": otlp.SpanKindClient,
	"producer": otlp.SpanKindProducer, "consumer": otlp.SpanKindConsumer,
}

// validate returns the first invalid field, as a dotted path, and what is wrong with it. The path is empty for a
// problem of the whole rule, and problem is empty for a valid rule.
func (rule *Rule) validate(isStored bool) (path, problem string) {
	if err := model.ValidateTriggerName(rule.Name); err != nil {
		return "name", fmt.Sprintf("must have 1 to %d bytes", model.MaxTriggerNameBytes)
	}
	attribute, rare := rule.Attribute, rule.RareAttribute
	if attribute != nil {
		if _, err := pattern.MeasureSize(attribute.Matches); err != nil && (!isStored || !errors.Is(err, pattern.ErrTooLarge)) {
			return "attribute.matches", "is invalid: " + err.Error()
		}
	}
	if err := checkSpanFilter(rule.Where); err != nil {
		return "where", "is invalid: " + err.Error()
	}
	statefulCount := countTrue(rule.LatencyPercentile != nil, rare != nil, rule.RepeatedCalls != nil)
	statelessCount := countTrue(rule.Where != nil, rule.Error != nil, rule.DurationAbove != nil, rule.TraceIDRatio != nil, attribute != nil, rule.TriggerAttribute != nil)
	relatedRange := fmt.Sprintf("must be from 0 to %d", model.MaxRelatedTraces)
	for _, check := range []struct {
		failed        bool
		path, problem string
	}{
		{rule.SpanKind != "" && spanKinds[rule.SpanKind] == 0, "span_kind", "must be internal, server, client, producer or consumer"},
		{rule.Error != nil && !*rule.Error, "error", "must be true or absent"},
		{rule.TriggerAttribute != nil && !*rule.TriggerAttribute, "trigger_attribute", "must be true or absent"},
		{isOutside(rule.DurationAbove, 0, model.UnlimitedAge), "duration_above", "must be a positive duration, such as 500ms"},
		{isOutside(rule.TraceIDRatio, 0, 1), "trace_id_ratio", "must be from 0 to 1"},
		{attribute != nil && attribute.Key == "", "attribute.key", "is required"},
		{attribute != nil && strings.HasSuffix(attribute.Matches, "\n"), "attribute.matches", `ends with a line break: use "|-" or quotes`},
		{attribute != nil && !isStored && strings.Contains(attribute.Matches, "\b"), "attribute.matches", `contains a backspace: write \b in single quotes`},
		{attribute != nil && attribute.Min != nil && attribute.Max != nil && *attribute.Min > *attribute.Max, "attribute.min", "must not exceed max"},
		{isOutside(rule.LatencyPercentile, 50, 99.999), "latency_percentile", "must be from 50 to 99.999"},
		{rare != nil && rare.Key == "", "rare_attribute.key", "is required"},
		{rare != nil && isOutside(&rare.MaxShare, minRareShare, 0.5), "rare_attribute.max_share", "must be from 0.000001 to 0.5"},
		{isOutside(rule.RepeatedCalls, 2, maxRepeatedCalls), "repeated_calls", fmt.Sprintf("must be from 2 to %d", maxRepeatedCalls)},
		{isOutside(rule.MaxPerSecond, 1e-6, 1e6), "max_per_second", "must be from 0.000001 to 1000000"},
		{isOutside(&rule.Related.Links, 0, model.MaxRelatedTraces), "related.links", relatedRange},
		{isOutside(&rule.Related.LastRequests, 0, model.MaxRelatedTraces), "related.last_requests", relatedRange},
		{statefulCount > 1, "", "has more than one of latency_percentile, rare_attribute and repeated_calls"},
		{statefulCount+statelessCount == 0, "", "has no condition: set where, error, duration_above, latency_percentile, " +
			"attribute, rare_attribute, repeated_calls, trace_id_ratio or trigger_attribute"},
	} {
		if check.failed {
			return check.path, check.problem
		}
	}
	return "", ""
}

func checkSpanFilter(text *string) error {
	filter, err := parseSpanFilter(text)
	if err == nil {
		_, err = measureExpressions(slices.Concat(filter.ofService, filter.ofOperation, filter.others)...)
	}
	return err
}

// recordsHistory reports whether the rule needs the earlier requests of spans other than entry spans, which are always recorded.
func (rule *Rule) recordsHistory() bool {
	return rule.Related.LastRequests > 0 && rule.SpanKind != "server" && rule.SpanKind != "consumer"
}

func (rule *Rule) countTextBytes() int {
	byteCount := len(rule.Name) + len(rule.Service) + len(rule.Operation)
	if rule.Where != nil {
		byteCount += len(*rule.Where)
	}
	return byteCount
}

// isOutside reports whether value is set and is NaN or outside [low, high].
func isOutside[Number int | float64 | time.Duration](value *Number, low, high Number) bool {
	isInside := value == nil || *value >= low && *value <= high
	return !isInside
}

func countTrue(values ...bool) (count int) {
	for _, value := range values {
		if value {
			count++
		}
	}
	return count
}
