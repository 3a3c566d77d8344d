package api

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/httpapi"
	"github.com/dalmora-pay/retrace/internal/model"
)

func (e endpoints) listTraces(writer http.ResponseWriter, request *http.Request) error {
	query, err := parseQuery(request.URL.RawQuery)
	if err != nil {
		return err
	}
	pageSize := query.Limit
	query.Limit++ // One more result shows whether another page exists.
	headers, err := e.searchTraces(request.Context(), query)
	if err != nil {
		return err
	}
	page := client.Page{Traces: []client.Summary{}}
	if len(headers) > pageSize {
		headers = headers[:pageSize]
		page.NextPageToken = formatPageToken(&headers[pageSize-1])
	}
	for index := range headers {
		page.Traces = append(page.Traces, summarizeTrace(&headers[index]))
	}
	httpapi.WriteJSON(writer, http.StatusOK, page)
	return nil
}

// searchTraces rejects an attribute that is not indexed, because an empty result would read as "no such trace".
func (e endpoints) searchTraces(ctx context.Context, query model.Query) ([]model.TraceHeader, error) {
	for _, term := range listTermValues(query.Terms, model.TermAttribute) {
		if key, _, _ := strings.Cut(term, model.TermSeparator); !slices.Contains(e.IndexedAttributes, key) {
			return nil, newInvalidError("attribute %q is not searchable: the coordinator's --indexed-attributes is %q", key, e.IndexedAttributes)
		}
	}
	return e.Backend.Search(ctx, query)
}

func summarizeTrace(header *model.TraceHeader) client.Summary {
	summary := client.Summary{
		TraceID:       header.TraceID,
		Status:        header.Status.String(),
		ConfirmedLoss: header.ConfirmedLoss,
		HasError:      header.Terms.Contains(model.TermError, nil),
		AcceptedAt:    time.UnixMicro(header.AcceptedAtUnixMicro).UTC(),
		SpanCount:     int(header.SpanCount),
		HostCount:     int(header.HostCount),
		Services:      listTermValues(header.Terms, model.TermService),
		TriggerNames:  listTermValues(header.Terms, model.TermTrigger),
	}
	if header.EndUnixNano > header.StartUnixNano {
		summary.DurationMS = float64(header.EndUnixNano-header.StartUnixNano) / float64(time.Millisecond)
	}
	if roots := listTermValues(header.Terms, model.TermRoot); len(roots) > 0 {
		summary.RootService, summary.RootName, _ = strings.Cut(roots[0], model.TermSeparator)
	}
	return summary
}

func listTermValues(terms model.Terms, expectedKind model.TermKind) []string {
	values := []string{}
	for kind, value := range terms.All() {
		if kind == expectedKind {
			values = append(values, string(value))
		}
	}
	slices.Sort(values)
	return slices.Compact(values)
}

func (e endpoints) listServices(writer http.ResponseWriter, request *http.Request) error {
	services, err := e.listTermSuffixes(request, model.TermService, "")
	if err == nil {
		httpapi.WriteJSON(writer, http.StatusOK, map[string][]string{"services": services})
	}
	return err
}

// listTermSuffixes returns what follows prefix in each stored term of a kind. The result is not nil.
func (e endpoints) listTermSuffixes(request *http.Request, kind model.TermKind, prefix string) ([]string, error) {
	values, err := e.Backend.ListTerms(request.Context(), kind, prefix)
	suffixes := make([]string, len(values))
	for index, value := range values {
		suffixes[index] = strings.TrimPrefix(value, prefix)
	}
	return suffixes, err
}
