package api

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/query"
	"github.com/dalmora-pay/retrace/internal/traceql"
)

// jaegerSearch is Jaeger's TraceQueryParameters: one span has to satisfy all conditions, and its start the time range.
// Names and values are literal.
type jaegerSearch struct {
	request    query.SearchRequest
	conditions []string
	// audited has the parameters without span content.
	audited url.Values
}

// jaegerIntrinsics are the tags that package jaegerjson derives from a string field of a span.
var jaegerIntrinsics = map[string]traceql.FieldKind{
	"otel.status_description": traceql.FieldStatusMessage, "otel.scope.name": traceql.FieldScopeName,
	"otel.scope.version": traceql.FieldScopeVersion, "event": traceql.FieldEventName,
}

// jaegerEnumerations has the conditions of the tags that package jaegerjson derives from the status and the kind.
var jaegerEnumerations = map[[2]string]string{
	{"error", "true"}: "status = error", {"otel.status_code", "ERROR"}: "status = error", {"otel.status_code", "OK"}: "status = ok",
	{"span.kind", "internal"}: "kind = internal", {"span.kind", "server"}: "kind = server", {"span.kind", "client"}: "kind = client",
	{"span.kind", "producer"}: "kind = producer", {"span.kind", "consumer"}: "kind = consumer",
}

// buildJaegerSearch calls apply with each parameter that is not empty. Only those in repeatableNames may have several values.
func buildJaegerSearch(parameters url.Values, repeatableNames []string, apply func(s *jaegerSearch, name, value string) error) (*jaegerSearch, error) {
	s := &jaegerSearch{audited: url.Values{}}
	s.request.Traces.Limit = defaultPageSize
	s.request.Timeout = defaultSearchTime
	for _, name := range slices.Sorted(maps.Keys(parameters)) {
		values := slices.DeleteFunc(parameters[name], func(value string) bool { return value == "" })
		if len(values) > 1 && !slices.Contains(repeatableNames, name) {
			return nil, newInvalidError("parameter %s has %d values, expected at most 1", name, len(values))
		}
		for _, value := range values {
			if err := apply(s, name, value); err != nil {
				return nil, newInvalidError("parameter %s=%q: %v", name, value, err)
			}
		}
	}
	return s, s.finish()
}

func (s *jaegerSearch) finish() error {
	filter := &s.request.Filter
	if !filter.SpanTo.IsZero() && filter.SpanFrom.After(filter.SpanTo) {
		return newInvalidError("the start %s is after the end %s", filter.SpanFrom.Format(time.RFC3339), filter.SpanTo.Format(time.RFC3339))
	}
	if len(s.conditions) > 2*maxRepeatedValues {
		return newInvalidError("the search has %d conditions, expected at most %d", len(s.conditions), 2*maxRepeatedValues)
	}
	if len(s.conditions) > 0 {
		filter.Queries = []string{formatFilter(s.conditions)}
	} else { // That also finds the traces that have no span.
		filter.Traces.From = filter.SpanFrom
		filter.Traces.To = filter.SpanTo
	}
	return nil
}

// applyParameter takes a parameter of /api/traces.
func (s *jaegerSearch) applyParameter(name, value string) error {
	switch name {
	case "service":
		s.setService(value)
	case "operation":
		s.setOperation(value)
	case "minDuration":
		return s.addDuration("min_duration", ">=", value)
	case "maxDuration":
		return s.addDuration("max_duration", "<=", value)
	case "limit":
		return s.setLimit(value)
	case "start", "end":
		microseconds, err := strconv.ParseInt(value, 10, 64)
		if err != nil || microseconds < 0 || time.UnixMicro(microseconds).Year() > 9000 {
			return errors.New("expected Unix microseconds")
		}
		s.setTime(name == "start", time.UnixMicro(microseconds))
	case "tags":
		return s.addTags(value)
	case "tag":
		key, text, _ := strings.Cut(value, ":")
		return s.addTag(key, text)
	case "lookback", "prettyPrint", "raw": // They select no traces in Jaeger either.
	default:
		return errors.New("unknown parameter")
	}
	return nil
}

func (s *jaegerSearch) setService(name string) {
	s.audited.Add("service", name)
	s.conditions = append(s.conditions, formatNameEquality(traceql.FieldService, name))
	s.request.Traces.Terms = model.AppendTerm(s.request.Traces.Terms, model.TermService, model.ShortenTermValue([]byte(name)))
}

func (s *jaegerSearch) setOperation(name string) {
	s.audited.Add("operation", "omitted")
	s.conditions = append(s.conditions, formatNameEquality(traceql.FieldName, name))
}

func (s *jaegerSearch) addDuration(auditedName, operator, text string) error {
	duration, err := client.ParseDuration(text)
	if duration > 0 {
		s.audited.Add(auditedName, text)
		s.conditions = append(s.conditions, fmt.Sprintf("duration %s %dns", operator, duration))
	}
	return err
}

func (s *jaegerSearch) setLimit(text string) error {
	if text == "0" {
		return nil
	}
	s.audited.Add("limit", text)
	return applyParameter(&s.request.Traces, "limit", text, "")
}

func (s *jaegerSearch) setTime(isStart bool, bound time.Time) {
	name, target := "to", &s.request.SpanTo
	if isStart {
		name, target = "from", &s.request.SpanFrom
	}
	*target = bound.UTC()
	s.audited.Add(name, target.Format(time.RFC3339Nano))
}

func (s *jaegerSearch) addTags(text string) error {
	var tags map[string]string
	if json.Unmarshal([]byte(text), &tags) != nil {
		return errors.New("expected a JSON object of strings")
	}
	for _, key := range slices.Sorted(maps.Keys(tags)) {
		if err := s.addTag(key, tags[key]); err != nil {
			return err
		}
	}
	return nil
}

func (s *jaegerSearch) addTag(key, value string) error {
	name, isOwn := strings.CutPrefix(key, "retrace.")
	if isOwn && slices.Contains([]string{"trigger", "status", "gap", "confirmed_loss"}, name) {
		s.audited.Add(name, value)
		if name == "trigger" {
			value = `"` + value + `"`
		}
		return applyParameter(&s.request.Traces, name, value, "")
	}
	s.audited.Add("attribute", key)
	alternatives := []string{traceql.FormatAttributeEquality(key, value)}
	if kind, isDerived := jaegerIntrinsics[key]; isDerived {
		alternatives = append(alternatives, traceql.FormatComparison(traceql.Field{Kind: kind}, "=", value))
	}
	if condition, isDerived := jaegerEnumerations[[2]string{key, value}]; isDerived {
		alternatives = append(alternatives, condition)
	}
	if key == "error" && value == "false" {
		alternatives = []string{"status != error"}
	}
	s.conditions = append(s.conditions, "("+strings.Join(alternatives, " || ")+")")
	return nil
}
