package api

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/httpapi"
	"github.com/dalmora-pay/retrace/internal/query"
)

func parseParameters(request *http.Request) (url.Values, error) {
	parameters, err := url.ParseQuery(request.URL.RawQuery)
	if err != nil {
		return nil, newInvalidError("parse query string: %v", err)
	}
	return parameters, nil
}

func (e endpoints) listTraces(writer http.ResponseWriter, request *http.Request) error {
	parameters, err := parseParameters(request)
	if err != nil {
		return err
	}
	search, err := buildSearch(parameters)
	if err != nil {
		return err
	}
	httpapi.SetAuditObject(request, describeSearch(parameters))
	traces, startTime := &search.Traces, time.Now()
	if traces.SlowestFirst && traces.EndPositions == nil { // A later revision may change the sort key of a trace.
		if traces.EndPositions, err = e.Backend.ListEndPositions(request.Context()); err != nil {
			return err
		}
	}
	pageSize := traces.Limit
	traces.Limit++ // One more result shows whether another page exists.
	result, err := e.findMatches(request.Context(), search)
	if err != nil {
		return err
	}
	if traces.SlowestFirst && result.TimedOutAt != nil {
		return newSearchTimeoutError(search.Timeout, *result.TimedOutAt)
	}
	page := buildPage(traces, result, pageSize, startTime)
	if getParameter(parameters, "failing_span") != "" {
		e.addFailingSpans(request.Context(), page.Traces)
	}
	stream := e.newStream(writer, request, jsonContentType)
	return stream.finishResponse(e.Budget.RunTask(request.Context(), func() error { return json.NewEncoder(stream).Encode(page) }))
}

// addFailingSpans leaves out those that it cannot read soon. The results are right without them, and a trace's own page reports why.
func (e endpoints) addFailingSpans(ctx context.Context, summaries []client.Summary) {
	const maxSpanCount, timeout = 10_000, 2 * time.Second // One larger trace could take all of that time.
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var ids []model.TraceID
	summariesByID := make(map[model.TraceID]*client.Summary)
	for index := range summaries {
		if summary := &summaries[index]; summary.HasError && summary.SpanCount <= maxSpanCount {
			ids = append(ids, summary.TraceID)
			summariesByID[summary.TraceID] = summary
		}
	}
	_ = e.Backend.ForEachTrace(ctx, ids, func(id model.TraceID, stored model.StoredTrace) error {
		summariesByID[id].FailingSpan, _ = query.FindFailingSpan(ctx, e.Budget, id, stored)
		return ctx.Err()
	})
}

func buildPage(traces *model.Query, result query.SearchResult, pageSize int, startTime time.Time) client.Page {
	matches, last := result.Matches, result.TimedOutAt
	if len(matches) > pageSize {
		matches = matches[:pageSize]
		last = &matches[pageSize-1].Cursor
	}
	page := client.Page{Traces: make([]client.Summary, len(matches)), TimedOut: result.TimedOutAt != nil, CoveredFrom: traces.From.UTC(), CoveredTo: traces.To.UTC()}
	page.DeferredTraces = result.DeferredCount
	for index, match := range matches {
		page.Traces[index] = match.Summary
	}
	if traces.To.IsZero() {
		page.CoveredTo = startTime.UTC()
	}
	if traces.After != nil && !traces.SlowestFirst {
		page.CoveredTo = convertCursorTime(*traces.After)
	}
	if last != nil {
		page.NextPageToken = formatPageToken(*last, traces.EndPositions)
	}
	if last != nil && !traces.SlowestFirst {
		page.CoveredFrom = convertCursorTime(*last)
	}
	return page
}

// convertCursorTime returns the earliest time from which on every trace precedes cursor.
func convertCursorTime(cursor model.Cursor) time.Time {
	const lastRepresentableTime = 253402300799_000000 // JSON has no later year than 9999.
	return time.UnixMicro(min(max(cursor.AcceptedAtUnixMicro, 0), lastRepresentableTime) + 1).UTC()
}

// findMatches reads spans only if search has a query. The stored headers answer any other.
func (e endpoints) findMatches(ctx context.Context, search query.SearchRequest) (result query.SearchResult, err error) {
	if len(search.Queries) > 0 {
		if search.LostSpanQuery != nil {
			search.LostSpanQuery.EndPositions = search.Traces.EndPositions
		}
		return query.Search(ctx, e.Backend, search)
	}
	headers, err := e.Backend.Search(ctx, search.Traces)
	for index := range headers {
		result.Matches = append(result.Matches, query.NewMatch(&search.Traces, &headers[index]))
	}
	return result, err
}

func newSearchTimeoutError(timeout time.Duration, lastRead model.Cursor) error {
	return newInvalidError("the search has read the traces back to %s in %s, and there are more: start the time range at or after that time, or add a filter",
		convertCursorTime(lastRead).Format(time.RFC3339), timeout)
}

func (e endpoints) listServices(writer http.ResponseWriter, request *http.Request) error {
	return e.writeTermList(writer, request, "services", model.TermService, "")
}

func (e endpoints) listOperations(writer http.ResponseWriter, request *http.Request) error {
	service := strings.TrimSpace(request.URL.Query().Get("service"))
	if service == "" {
		return newInvalidError("the parameter service is required")
	}
	return e.writeTermList(writer, request, "operations", model.TermOperation, unquoteValue(service)+model.TermSeparator)
}

func (e endpoints) writeTermList(writer http.ResponseWriter, request *http.Request, name string, kind model.TermKind, prefix string) error {
	list, err := e.listTermSuffixes(request, kind, prefix)
	if err == nil {
		httpapi.WriteJSON(writer, http.StatusOK, map[string]any{name: list.Values, "truncated": list.Truncated})
	}
	return err
}

// listTermSuffixes returns what follows prefix in each stored term of a kind. Values is not nil.
func (e endpoints) listTermSuffixes(request *http.Request, kind model.TermKind, prefix string) (model.TermList, error) {
	list, err := e.Backend.ListTerms(request.Context(), kind, prefix)
	suffixes := make([]string, len(list.Values))
	for index, value := range list.Values {
		suffixes[index] = strings.TrimPrefix(value, prefix)
	}
	return model.TermList{Values: suffixes, Truncated: list.Truncated}, err
}
