package api

import (
	"errors"
	"fmt"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/model"
)

const (
	defaultPageSize   = 50
	maxPageSize       = 1000
	maxRepeatedValues = 16
)

var errInvalidPageToken = errors.New("expected the next_page_token of an earlier response")

// buildQuery ignores empty values and space around a value. It rejects an unknown or repeated parameter, which would otherwise change the search
// silently.
func buildQuery(parameters url.Values) (model.Query, error) {
	query := model.Query{Limit: defaultPageSize}
	for name, values := range parameters {
		if err := checkValueCount(name, values); err != nil {
			return query, err
		}
		for _, value := range values {
			if value = strings.TrimSpace(value); value == "" {
				continue
			}
			if err := applyParameter(&query, name, value, getParameter(parameters, "service")); err != nil {
				return query, newInvalidError("parameter %s=%q: %v", name, value, err)
			}
		}
	}
	return query, checkRanges(&query)
}

func checkValueCount(name string, values []string) error {
	maxCount := 1
	if name == "trigger" || name == "service" || name == "attribute" || name == "q" {
		maxCount = maxRepeatedValues
	}
	if len(values) > maxCount {
		return newInvalidError("parameter %s has %d values, expected at most %d", name, len(values), maxCount)
	}
	return nil
}

// getParameter returns the first value of a parameter that is not empty, without the space around it, or "".
func getParameter(parameters url.Values, name string) string {
	for _, value := range parameters[name] {
		if value = strings.TrimSpace(value); value != "" {
			return value
		}
	}
	return ""
}

func checkRanges(query *model.Query) error {
	if !query.To.IsZero() && query.From.After(query.To) {
		return newInvalidError("from=%s is after to=%s", query.From.Format(time.RFC3339), query.To.Format(time.RFC3339))
	}
	if query.MaxDuration > 0 && query.MinDuration > query.MaxDuration {
		return newInvalidError("min_duration=%s is above max_duration=%s", query.MinDuration, query.MaxDuration)
	}
	if query.After != nil && query.After.Duration > 0 && !query.SlowestFirst {
		return newInvalidError("page_token belongs to a search with order=slowest")
	}
	return nil
}

func applyParameter(query *model.Query, name, value, service string) (err error) {
	switch name {
	case "from":
		query.From, err = parseTime(value)
	case "to":
		query.To, err = parseTime(value)
	case "min_duration":
		query.MinDuration, err = client.ParseDuration(value)
	case "max_duration":
		query.MaxDuration, err = client.ParseDuration(value)
	case "status":
		query.Status, err = parseStatus(value)
	case "gap":
		query.Gap, err = parseGap(value)
	case "q", "read_time": // They concern spans. See buildSearch.
	case "failing_span":
		if value != "true" {
			return errors.New("expected true")
		}
	case "page_token":
		query.After, query.EndPositions, err = parsePageToken(value)
	case "confirmed_loss":
		if query.ConfirmedLoss = new(value == "true"); value != "true" && value != "false" {
			return errors.New("expected true or false")
		}
	case "order":
		if query.SlowestFirst = value == client.OrderSlowest; value != client.OrderSlowest && value != client.OrderNewest {
			return errors.New("expected newest or slowest")
		}
	case "limit":
		if query.Limit, err = strconv.Atoi(value); err != nil || query.Limit < 1 || query.Limit > maxPageSize {
			return fmt.Errorf("expected an integer from 1 to %d", maxPageSize)
		}
	default:
		query.Terms, err = appendSearchTerm(query.Terms, name, value, service)
	}
	return err
}

func appendSearchTerm(terms model.Terms, name, value, service string) (model.Terms, error) {
	appendTerm := func(kind model.TermKind, parts ...string) (model.Terms, error) {
		return model.AppendTerm(terms, kind, buildTermValue(parts...)), nil
	}
	switch name {
	case "trigger":
		return appendTerm(model.TermTrigger, value)
	case "service":
		return appendTerm(model.TermService, value)
	case "operation":
		if service == "" {
			return nil, errors.New("requires the parameter service")
		}
		return appendTerm(model.TermOperation, service, value)
	case "attribute":
		key, text, found := strings.Cut(value, "=")
		if !found {
			return nil, errors.New("expected KEY=VALUE")
		}
		return appendTerm(model.TermAttribute, key, text)
	case "has_error":
		if value != "true" {
			return nil, errors.New("expected true")
		}
		return model.AppendTerm(terms, model.TermError, ""), nil
	}
	return nil, errors.New("unknown parameter")
}

func buildTermValue(parts ...string) []byte {
	for index, part := range parts {
		parts[index] = parseValue(part)
	}
	return model.ShortenTermValue([]byte(strings.Join(parts, model.TermSeparator)))
}

// unquoteValue removes one pair of double quotes, which protect the space or the quotes around a value.
func unquoteValue(value string) string {
	if len(value) >= 2 && value[0] == '"' && value[len(value)-1] == '"' {
		return value[1 : len(value)-1]
	}
	return value
}

// parseValue removes the space around value, and then the quotes.
func parseValue(value string) string { return unquoteValue(strings.TrimSpace(value)) }

func parseTime(text string) (time.Time, error) {
	value, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return value, errors.New("expected an RFC 3339 time such as 2027-01-08T10:00:00Z")
	}
	return value, nil
}

func parseStatus(text string) (model.Status, error) {
	for _, status := range []model.Status{model.StatusCollecting, model.StatusComplete, model.StatusIncomplete} {
		if text == status.String() {
			return status, nil
		}
	}
	return 0, errors.New("expected collecting, complete or incomplete")
}

func parseGap(text string) (model.Gap, error) {
	for _, gap := range []model.Gap{model.GapNone, model.GapSuspected, model.GapConfirmed} {
		if text == gap.String() {
			return gap, nil
		}
	}
	return 0, errors.New("expected none, suspected or confirmed")
}

// formatPageToken encodes model.Query.After and model.Query.EndPositions.
func formatPageToken(last model.Cursor, endPositions []int64) string {
	token := fmt.Appendf(nil, "%d_%s_%d", last.AcceptedAtUnixMicro, last.TraceID, last.Duration)
	for _, position := range endPositions {
		token = fmt.Appendf(token, "_%x", position)
	}
	return string(token)
}

func parsePageToken(token string) (after *model.Cursor, endPositions []int64, err error) {
	fields := strings.Split(token, "_")
	if len(fields) < 3 {
		return nil, nil, errInvalidPageToken
	}
	acceptedAt, timeError := strconv.ParseInt(fields[0], 10, 64)
	id, idError := model.ParseTraceID(fields[1])
	duration, durationError := strconv.ParseUint(fields[2], 10, 63)
	if errors.Join(timeError, durationError, idError) != nil {
		return nil, nil, errInvalidPageToken
	}
	for _, field := range fields[3:] {
		position, err := strconv.ParseUint(field, 16, 63)
		if err != nil {
			return nil, nil, errInvalidPageToken
		}
		endPositions = append(endPositions, int64(position))
	}
	return &model.Cursor{Duration: time.Duration(duration), AcceptedAtUnixMicro: acceptedAt, TraceID: id}, endPositions, nil
}
