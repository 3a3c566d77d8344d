package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"time"
)

// searchVariantCount is the number of ways in which buildSearch can express a filter.
const searchVariantCount = 2

// buildSearch selects the traces with the values of filter, by parameters or by TraceQL.
func buildSearch(filter judgment, variant int) (*searchEvent, url.Values) {
	search := &searchEvent{Filter: filter, NeedsSpan: variant%searchVariantCount == 1}
	if !search.NeedsSpan {
		return search, url.Values{"status": {filter.TraceStatus}, "gap": {filter.Gap}}
	}
	const format = `{ resource.service.name =~ "service-.*" && .retrace.status =~ %q && .retrace.gap =~ %q }`
	return search, url.Values{"q": {fmt.Sprintf(format, cmp.Or(filter.TraceStatus, ".*"), cmp.Or(filter.Gap, ".*"))}}
}

// listTraces follows the pages of a search. The exchange has the status of the last page.
func (c *client) listTraces(ctx context.Context, coordinatorURL string, parameters url.Values) (exchange, []searchResult) {
	var results []searchResult
	start := c.getElapsed()
	for parameters.Set("limit", "1000"); ; {
		var page struct {
			Traces        []searchResult
			NextPageToken string `json:"next_page_token"`
		}
		total, content := c.sendGet(ctx, coordinatorURL, coordinatorURL+"/api/v1/traces?"+parameters.Encode(), c.readToken)
		if err := json.Unmarshal(content, &page); err != nil && total.Status == http.StatusOK {
			total.Status, total.Error = http.StatusInternalServerError, err.Error()
		}
		if results = append(results, page.Traces...); page.NextPageToken == "" {
			total.Start = start
			return total, results
		}
		parameters.Set("page_token", page.NextPageToken)
	}
}

// runSearch completes search with the results for which isRecorded is true.
func (c *client) runSearch(ctx context.Context, coordinatorURL string, search *searchEvent, parameters url.Values, isRecorded func(traceID string) bool) {
	var results []searchResult
	search.Query = parameters.Encode()
	search.exchange, results = c.listTraces(ctx, coordinatorURL, parameters)
	for _, result := range results {
		if isRecorded(result.TraceID) {
			search.Results = append(search.Results, result)
		}
	}
}

// searchBetweenReads searches for the trace by the values of a read, and reads it again. Each request goes to the next coordinator.
func (r *request) searchBetweenReads(ctx context.Context, coordinatorIndex, variant int) {
	read := r.recordRead(ctx, r.getCoordinatorURL(coordinatorIndex))
	if read.Revision == 0 {
		return
	}
	search, parameters := buildSearch(read.getJudgment(), variant)
	parameters.Set("from", read.acceptedAt.Add(-time.Millisecond).Format(time.RFC3339Nano))
	parameters.Set("to", read.acceptedAt.Add(time.Millisecond).Format(time.RFC3339Nano))
	r.runSearch(ctx, r.getCoordinatorURL(coordinatorIndex+1), search, parameters, func(traceID string) bool { return traceID == r.traceID.String() })
	r.record.appendEvent(event{TraceID: r.traceID.String(), Search: search})
	r.recordRead(ctx, r.getCoordinatorURL(coordinatorIndex+2))
}

// searchFinalTraces lists the traces of each status and each gap.
func (c *client) searchFinalTraces(ctx context.Context) {
	filters := []judgment{{}, {TraceStatus: "collecting"}, {TraceStatus: "complete"}, {TraceStatus: "incomplete"}, {Gap: gapNone}, {Gap: gapSuspected}, {Gap: gapConfirmed}}
	for index := range len(filters) * searchVariantCount {
		for ; ; time.Sleep(probeInterval) {
			search, parameters := buildSearch(filters[index/searchVariantCount], index)
			if c.stormPerSecond > 0 && !search.NeedsSpan {
				break // Its pages would have the whole storm.
			}
			c.runSearch(ctx, c.getCoordinatorURL(index), search, parameters, func(traceID string) bool { return c.isRequest[traceID] })
			if search.Status == http.StatusOK || c.isPastDrain() {
				c.record.appendEvent(event{Search: search})
				break
			}
		}
	}
}
