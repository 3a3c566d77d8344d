package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/agent/redaction"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
)

const (
	scanConcurrency = 4
	// scanBatchSpanCount bounds the memory of one request, unless it has a single trace.
	scanBatchSpanCount = 20_000
)

// matchLevel says how well a trace matches. A higher level is more certain.
type matchLevel int

const (
	matchNone     matchLevel = iota
	matchPossible            // The value is redacted where it would decide.
	matchCertain
)

// compareValue treats each redaction.Placeholder in stored as any text.
func compareValue(stored, expected string) matchLevel {
	if stored == expected {
		return matchCertain
	}
	prefix, rest, isRedacted := strings.Cut(stored, redaction.Placeholder)
	expected, isPossible := strings.CutPrefix(expected, prefix)
	if !isRedacted {
		return matchNone
	}
	parts := strings.Split(rest, redaction.Placeholder)
	for _, part := range parts[:len(parts)-1] {
		_, after, found := strings.Cut(expected, part)
		expected, isPossible = after, isPossible && found
	}
	if isPossible && strings.HasSuffix(expected, parts[len(parts)-1]) {
		return matchPossible
	}
	return matchNone
}

// spanFilter holds the conditions of a query for which the index is no proof of absence: it lacks attributes from before their
// key was indexed, and the values of a trace beyond a limit.
type spanFilter struct {
	attributes         [][2]string // Key and value.
	service, operation string
}

func newSpanFilter(query client.Query) (filter spanFilter, err error) {
	filter.service, filter.operation = parseSearchValue(query.Service), parseSearchValue(query.Operation)
	if filter.operation != "" && filter.service == "" {
		return filter, fmt.Errorf("--operation=%q requires --service", query.Operation)
	}
	for _, attribute := range query.Attributes {
		key, value, found := strings.Cut(attribute, "=")
		if !found || strings.TrimSpace(key) == "" {
			return filter, fmt.Errorf("--attribute is %q, expected KEY=VALUE", attribute)
		}
		filter.attributes = append(filter.attributes, [2]string{parseSearchValue(key), parseSearchValue(value)})
	}
	return filter, nil
}

// matchTrace takes a TracesData message.
func (f *spanFilter) matchTrace(protobuf []byte) (matchLevel, error) {
	levels := make([]matchLevel, 1+len(f.attributes)) // The first is that of the operation.
	if f.operation == "" {
		levels[0] = matchCertain
	}
	var fields otlp.SpanFields
	err := otlp.ScanRequest(protobuf, func(source *otlp.Source, _ model.TraceID, span []byte) {
		if levels[0] != matchCertain && otlp.ScanSpan(span, &fields) == nil && fields.IsEntry() && string(otlp.GetServiceName(source)) == f.service {
			levels[0] = max(levels[0], compareValue(string(fields.Name), f.operation))
		}
		for key, value := range otlp.AllAttributes(source, span) {
			for index, attribute := range f.attributes {
				if string(key) == attribute[0] {
					levels[1+index] = max(levels[1+index], compareScalars(value, attribute[1]))
				}
			}
		}
	})
	return slices.Min(levels), err
}

func compareScalars(value otlp.Value, expected string) (level matchLevel) {
	for scalar := range value.Scalars() {
		if text, hasText := scalar.AppendText(nil); hasText {
			level = max(level, compareValue(string(text), expected))
		}
	}
	return level
}

func forEachPage(ctx context.Context, apiClient *client.Client, query client.Query, visit func([]client.Summary)) error {
	query.Limit = client.MaxBatchSize
	for {
		page, err := apiClient.ListTraces(ctx, query)
		if err != nil {
			return err
		}
		if visit(page.Traces); page.NextPageToken == "" {
			return nil
		}
		query.PageToken = page.NextPageToken
	}
}

// traceSelector finds every stored trace that matches a query.
type traceSelector struct {
	client *client.Client
	filter spanFilter

	mutex  sync.Mutex
	levels map[client.TraceID]matchLevel // Without matchNone.

	scannedCount, reachedUnixMicro atomic.Int64
}

// selectByQuery returns the sorted IDs of the matches, and of the traces that may match. It reports a long scan to progressOutput.
func selectByQuery(ctx context.Context, apiClient *client.Client, query client.Query, progressOutput io.Writer) (certain, possible []client.TraceID, err error) {
	s := traceSelector{client: apiClient, levels: make(map[client.TraceID]matchLevel)}
	if s.filter, err = newSpanFilter(query); err != nil {
		return nil, nil, err
	}
	// The index also has the terms of spans that a forced recovery gave up.
	err = forEachPage(ctx, apiClient, query, func(traces []client.Summary) {
		for _, trace := range traces {
			s.levels[trace.TraceID] = matchCertain
		}
	})
	// Status 400 may mean that a key is not indexed. The scan reports any other invalid filter again.
	if needsScan := len(query.Attributes) > 0 || query.Operation != ""; needsScan && (err == nil || client.HasStatus(err, http.StatusBadRequest)) {
		query.Attributes, query.Operation = nil, ""
		stop := printProgress(ctx, progressOutput, s.describeProgress)
		err = s.scanTraces(ctx, query)
		stop()
	}
	for id, level := range s.levels {
		if level == matchCertain {
			certain = append(certain, id)
		} else {
			possible = append(possible, id)
		}
	}
	compare := func(a, b client.TraceID) int { return slices.Compare(a[:], b[:]) }
	slices.SortFunc(certain, compare)
	slices.SortFunc(possible, compare)
	return certain, possible, err
}

func (s *traceSelector) describeProgress() string {
	if s.reachedUnixMicro.Load() == 0 {
		return ""
	}
	return fmt.Sprintf("Read the spans of %d traces, back to %s", s.scannedCount.Load(), time.UnixMicro(s.reachedUnixMicro.Load()).UTC().Format(time.RFC3339))
}

func (s *traceSelector) scanTraces(ctx context.Context, query client.Query) error {
	batches, batchCtx := errgroup.WithContext(ctx)
	batches.SetLimit(scanConcurrency)
	err := forEachPage(batchCtx, s.client, query, func(traces []client.Summary) {
		for len(traces) > 0 {
			var ids []client.TraceID
			for spanCount := 0; len(traces) > 0 && spanCount < scanBatchSpanCount; traces = traces[1:] {
				ids, spanCount = append(ids, traces[0].TraceID), spanCount+traces[0].SpanCount
				s.reachedUnixMicro.Store(traces[0].AcceptedAt.UnixMicro())
			}
			batches.Go(func() error { return s.scanBatch(batchCtx, ids) })
		}
	})
	if err = cmp.Or(batches.Wait(), err); err != nil {
		return fmt.Errorf("read the spans of stored traces, before any deletion: %w", err)
	}
	return nil
}

func (s *traceSelector) scanBatch(ctx context.Context, ids []client.TraceID) error {
	traces, err := s.client.GetTraces(ctx, ids)
	for _, trace := range traces {
		if trace == nil { // It has expired since the search.
			continue
		}
		level, err := s.filter.matchTrace(trace.Protobuf)
		if err != nil {
			return fmt.Errorf("trace %s: %w", trace.TraceID, err)
		}
		if s.scannedCount.Add(1); level != matchNone {
			s.mutex.Lock()
			s.levels[trace.TraceID] = max(s.levels[trace.TraceID], level)
			s.mutex.Unlock()
		}
	}
	return err
}

// parseSearchValue removes the space around text, and then one pair of double quotes, as a search does.
func parseSearchValue(text string) string {
	if text = strings.TrimSpace(text); len(text) >= 2 && text[0] == '"' && text[len(text)-1] == '"' {
		return text[1 : len(text)-1]
	}
	return text
}
