package api

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/httpapi"
	"github.com/dalmora-pay/retrace/internal/revision/assembly"
)

const maxPossibleMatches = 10

func (e endpoints) listTraces(writer http.ResponseWriter, request *http.Request) error {
	parameters, err := url.ParseQuery(request.URL.RawQuery)
	if err != nil {
		return newInvalidError("parse query string: %v", err)
	}
	query, err := e.buildIndexedQuery(parameters)
	if err != nil {
		return err
	}
	httpapi.SetAuditObject(request, describeSearch(parameters))
	if query.SlowestFirst && query.EndPositions == nil { // A later revision may change the sort key of a trace.
		if query.EndPositions, err = e.Backend.ListEndPositions(request.Context()); err != nil {
			return err
		}
	}
	pageSize, filter := query.Limit, buildSpanFilter(query, parameters)
	query.Limit++ // One more result shows whether another page exists.
	result, err := e.findMatches(request.Context(), query, filter)
	if err != nil {
		return err
	}
	matches, last := result.matches, result.resumeAfter
	if len(matches) > pageSize {
		matches, last = matches[:pageSize], &matches[pageSize-1].cursor
	}
	if filter != nil {
		query = buildCandidateQuery(query)
	}
	page := client.Page{Traces: make([]client.Summary, len(matches))}
	if last != nil {
		if page.NextPageToken = formatPageToken(*last, query.EndPositions); query.SlowestFirst {
			query.MinDuration = last.Duration
		} else {
			query.From = time.UnixMicro(last.AcceptedAtUnixMicro)
		}
	}
	if page.PossibleMatches, err = e.findPossibleMatches(request.Context(), query, matches); err != nil {
		return err
	}
	stream := e.newStream(writer, request, jsonContentType)
	return stream.finishResponse(e.Budget.RunTask(request.Context(), func() error {
		for index, match := range matches {
			if page.Traces[index] = assembly.SummarizeTrace(&match.header); match.spanDuration != nil {
				page.Traces[index].SpanDurationMS = new(float64(*match.spanDuration) / float64(time.Millisecond))
			}
		}
		return json.NewEncoder(stream).Encode(page)
	}))
}

// buildIndexedQuery rejects an attribute that is not indexed, because an empty result would read as "no such trace".
func (e endpoints) buildIndexedQuery(parameters url.Values) (model.Query, error) {
	query, err := buildQuery(parameters)
	if err != nil {
		return query, err
	}
	indexedKeys := e.Backend.GetIndexedAttributes()
	for _, term := range query.Terms.ListValues(model.TermAttribute) {
		if key, _, _ := strings.Cut(term, model.TermSeparator); !slices.Contains(indexedKeys, key) {
			return query, newInvalidError("attribute %q is not searchable: the setting indexed_attributes and --indexed-attributes list %q", key, indexedKeys)
		}
	}
	return query, nil
}

// findPossibleMatches returns the value of client.Page.PossibleMatches.
func (e endpoints) findPossibleMatches(ctx context.Context, query model.Query, matches []match) (ids []model.TraceID, err error) {
	var certainTerms model.Terms
	for kind, value := range query.Terms.All() {
		if kind != model.TermAttribute && kind != model.TermOperation {
			certainTerms = model.AppendTerm(certainTerms, kind, value)
		}
	}
	if len(certainTerms) == len(query.Terms) {
		return nil, nil
	}
	query.Terms, query.Limit = model.AppendTerm(certainTerms, model.TermOverflow, ""), maxPossibleMatches+len(matches)
	headers, err := e.Backend.Search(ctx, query)
	for _, header := range headers {
		isMatch := slices.ContainsFunc(matches, func(listed match) bool { return listed.header.TraceID == header.TraceID })
		if !isMatch && len(ids) < maxPossibleMatches {
			ids = append(ids, header.TraceID)
		}
	}
	return ids, err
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
