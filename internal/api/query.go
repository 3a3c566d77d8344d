package api

import (
	"errors"
	"fmt"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
)

const (
	defaultPageSize   = 50
	maxPageSize       = 1000
	maxRepeatedValues = 16
)

// parseQuery parses the query string of GET /api/v1/traces.
func parseQuery(rawQuery string) (model.Query, error) {
	parameters, err := url.ParseQuery(rawQuery)
	if err != nil {
		return model.Query{}, newInvalidError("parse query string: %v", err)
	}
	return buildQuery(parameters)
}

// buildQuery ignores empty values. It rejects an unknown or repeated parameter, which would otherwise change the search
// silently.
func buildQuery(parameters url.Values) (model.Query, error) {
	query := model.Query{Limit: defaultPageSize}
	for name, values := range parameters {
		maxCount := 1
		if name == "trigger" || name == "service" || name == "attribute" {
			maxCount = maxRepeatedValues
		}
		if len(values) > maxCount {
			return query, newInvalidError("parameter %s has %d values, expected at most %d", name, len(values), maxCount)
		}
		for _, value := range values {
			if value == "" {
				continue
			}
			if err := applyParameter(&query, name, value, parameters.Get("service")); err != nil {
				return query, newInvalidError("parameter %s=%q: %v", name, value, err)
			}
		}
	}
	return query, nil
}

func applyParameter(query *model.Query, name, value, service string) (err error) {
	switch name {
	case "from":
		query.From, err = parseTime(value)
	case "to":
		query.To, err = parseTime(value)
	case "min_duration":
		query.MinDuration, err = parseDuration(value)
	case "max_duration":
		query.MaxDuration, err = parseDuration(value)
	case "status":
		query.Status, err = parseStatus(value)
	case "page_token":
		query.After, err = parsePageToken(value)
	case "confirmed_loss":
		if query.ConfirmedLoss = new(value == "true"); value != "true" && value != "false" {
			return errors.New("expected true or false")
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
	switch name {
	case "trigger":
		return model.AppendTerm(terms, model.TermTrigger, value), nil
	case "service":
		return model.AppendTerm(terms, model.TermService, value), nil
	case "operation":
		if service == "" {
			return nil, errors.New("requires the parameter service")
		}
		return model.AppendTerm(terms, model.TermOperation, service+model.TermSeparator+value), nil
	case "attribute":
		if !strings.Contains(value, "=") {
			return nil, errors.New("expected KEY=VALUE")
		}
		return model.AppendTerm(terms, model.TermAttribute, strings.Replace(value, "=", model.TermSeparator, 1)), nil
	case "has_error":
		if value != "true" {
			return nil, errors.New("expected true")
		}
		return model.AppendTerm(terms, model.TermError, ""), nil
	}
	return nil, errors.New("unknown parameter")
}

func parseTime(text string) (time.Time, error) {
	value, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return value, errors.New("expected an RFC 3339 time such as 2027-01-08T10:00:00Z")
	}
	return value, nil
}

func parseDuration(text string) (time.Duration, error) {
	value, err := time.ParseDuration(text)
	if err != nil || value < 0 {
		return 0, errors.New("expected a duration such as 250ms or 1.5s")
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

func formatPageToken(last *model.TraceHeader) string {
	return fmt.Sprintf("%d_%s", last.AcceptedAtUnixMicro, last.TraceID)
}

func parsePageToken(token string) (*model.Cursor, error) {
	timeText, idText, _ := strings.Cut(token, "_")
	acceptedAt, timeError := strconv.ParseInt(timeText, 10, 64)
	id, idError := model.ParseTraceID(idText)
	if timeError != nil || idError != nil {
		return nil, errors.New("expected the next_page_token of an earlier response")
	}
	return &model.Cursor{AcceptedAtUnixMicro: acceptedAt, TraceID: id}, nil
}
