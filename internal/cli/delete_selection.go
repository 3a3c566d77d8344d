package cli

import (
	"cmp"
	"context"
	"errors"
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
	"github.com/dalmora-pay/retrace/internal/traceql"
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
	matchPossible            // A value that would decide is redacted or unreadable.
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

// attributeFilter holds keys and values.
type attributeFilter [][2]string

func parseAttributeFilter(attributes []string) (filter attributeFilter, err error) {
	for _, attribute := range attributes {
		key, value, found := strings.Cut(attribute, "=")
		if !found || strings.TrimSpace(key) == "" {
			return nil, fmt.Errorf("--attribute is %q, expected KEY=VALUE", attribute)
		}
		if strings.TrimSpace(value) == "" { // As from an unset shell variable.
			return nil, fmt.Errorf(`--attribute %q has no value: write KEY="" to select an empty one`, attribute)
		}
		filter = append(filter, [2]string{parseSearchValue(key), parseSearchValue(value)})
	}
	return filter, nil
}

// matchTrace takes a TracesData message.
func (filter attributeFilter) matchTrace(protobuf []byte) (matchLevel, error) {
	levels := make([]matchLevel, len(filter))
	err := otlp.ScanRequest(protobuf, func(source *otlp.Source, _ model.TraceID, span []byte) {
		for key, value := range otlp.AllAttributes(source, span) {
			for index, attribute := range filter {
				if string(key) == attribute[0] {
					levels[index] = max(levels[index], compareScalars(value, attribute[1]))
				}
			}
		}
	})
	return slices.Min(append(levels, matchCertain)), err
}

// formatCandidateQuery returns the TraceQL of query, narrowed to the traces in which each attribute is equal or redacted.
func (filter attributeFilter) formatCandidateQuery(query client.Query, otherFilters ...string) string {
	if query.TraceQL != "" {
		otherFilters = append(otherFilters, "("+query.TraceQL+"\n)")
	}
	for _, attribute := range filter {
		alternatives := []string{traceql.FormatAttributeEquality(attribute[0], attribute[1])}
		for _, field := range traceql.ListAttributeFields(attribute[0]) {
			if field.Kind != traceql.FieldEntry {
				alternatives = append(alternatives, traceql.FormatComparison(field, "=~", traceql.RedactedPattern))
			}
		}
		otherFilters = append(otherFilters, "{ "+strings.Join(alternatives, " || ")+" }")
	}
	return strings.Join(otherFilters, " && ")
}

// hasRedactedOperation reports whether a TracesData message has an entry span of the Service of query whose redacted name may be the
// Operation of query.
func hasRedactedOperation(protobuf []byte, query client.Query) (found bool, err error) {
	service, operation := parseSearchValue(query.Service), parseSearchValue(query.Operation)
	err = otlp.ScanRequest(protobuf, func(source *otlp.Source, _ model.TraceID, span []byte) {
		var fields otlp.SpanFields
		if !found && otlp.ScanSpan(span, &fields) == nil && fields.IsEntry() && string(otlp.GetServiceName(source)) == service {
			found = compareValue(string(fields.Name), operation) == matchPossible
		}
	})
	return found, err
}

func compareScalars(value otlp.Value, expected string) (level matchLevel) {
	for scalar := range value.Scalars() {
		if text, hasText := scalar.AppendText(nil); hasText {
			level = max(level, compareValue(string(text), expected))
		}
	}
	return level
}

func forEachPage(ctx context.Context, apiClient *client.Client, query client.Query, visit func(client.Page)) error {
	query.Limit = client.MaxBatchSize
	for {
		page, err := apiClient.ListTraces(ctx, query)
		if err != nil {
			return err
		}
		if visit(page); page.NextPageToken == "" {
			return nil
		}
		query.PageToken = page.NextPageToken
	}
}

// traceSelector finds every stored trace that matches a query.
type traceSelector struct {
	client *client.Client
	filter attributeFilter

	readMutex sync.RWMutex // Held for writing by a read that must run alone.

	mutex  sync.Mutex
	levels map[client.TraceID]matchLevel // Without matchNone.

	scannedCount, reachedUnixMicro atomic.Int64
}

// errOperationScan marks a result of selectByQuery that has all certain matches, but may lack possible matches.
var errOperationScan = errors.New("the search for redacted operation names failed, so more traces may match and remain")

// selectByQuery returns the sorted IDs of the matches, and of the traces that may match. It reports a long scan to progressOutput.
func selectByQuery(ctx context.Context, apiClient *client.Client, query client.Query, progressOutput io.Writer) (certain, possible []client.TraceID, err error) {
	s := traceSelector{client: apiClient, levels: make(map[client.TraceID]matchLevel)}
	if s.filter, err = parseAttributeFilter(query.Attributes); err != nil {
		return nil, nil, err
	}
	if err := waitForBacklog(ctx, apiClient, progressOutput); err != nil {
		return nil, nil, err
	}
	err = forEachPage(ctx, apiClient, query, func(page client.Page) {
		for _, trace := range page.Traces {
			s.levels[trace.TraceID] = matchCertain
		}
	})
	if len(s.filter) > 0 && err == nil { // No search can tell whether a redacted value would match.
		query.TraceQL = s.filter.formatCandidateQuery(query)
		query.Attributes = nil
		if err = s.scanTraces(ctx, query, progressOutput, s.filter.matchTrace); err != nil {
			err = fmt.Errorf("read the spans of stored traces, before any deletion: %w", err)
		}
	}
	if err == nil && query.Operation != "" {
		if err = s.scanForOperation(ctx, query, progressOutput); err != nil {
			err = fmt.Errorf("%w: %w", errOperationScan, err)
		}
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

// scanForOperation adds each trace whose redacted span name may be the operation of query as a possible match.
func (s *traceSelector) scanForOperation(ctx context.Context, query client.Query, progressOutput io.Writer) error {
	candidates := query
	candidates.Operation, candidates.MaxDuration = "", 0 // Another span of the service may exceed MaxDuration.
	redactedName := traceql.FormatComparison(traceql.Field{Kind: traceql.FieldName}, "=~", traceql.RedactedPattern)
	candidates.TraceQL = attributeFilter{}.formatCandidateQuery(query, "{ "+redactedName+" }")
	return s.scanTraces(ctx, candidates, progressOutput, func(protobuf []byte) (matchLevel, error) {
		if found, err := hasRedactedOperation(protobuf, query); !found {
			return matchNone, err
		}
		level, err := s.filter.matchTrace(protobuf)
		return min(level, matchPossible), err
	})
}

// traceMatcher takes a TracesData message.
type traceMatcher func(protobuf []byte) (matchLevel, error)

func (s *traceSelector) scanTraces(ctx context.Context, query client.Query, progressOutput io.Writer, matchTrace traceMatcher) error {
	defer printProgress(ctx, progressOutput, s.describeProgress)()
	batches, batchCtx := errgroup.WithContext(ctx)
	batches.SetLimit(scanConcurrency)
	err := forEachPage(batchCtx, s.client, query, func(page client.Page) {
		page.Traces = slices.DeleteFunc(page.Traces, func(trace client.Summary) bool { return s.getLevel(trace.TraceID) == matchCertain })
		for traces := page.Traces; len(traces) > 0; {
			var ids []client.TraceID
			for spanCount := 0; len(traces) > 0 && spanCount < scanBatchSpanCount; traces = traces[1:] {
				ids, spanCount = append(ids, traces[0].TraceID), spanCount+traces[0].SpanCount
				s.reachedUnixMicro.Store(traces[0].AcceptedAt.UnixMicro())
			}
			batches.Go(func() error { return s.scanBatch(batchCtx, ids, matchTrace) })
		}
	})
	return cmp.Or(batches.Wait(), err)
}

func (s *traceSelector) scanBatch(ctx context.Context, ids []client.TraceID, matchTrace traceMatcher) error {
	traces, err := s.fetchTraces(ctx, ids, s.readMutex.RLocker())
	if isRefused := client.HasStatus(err, http.StatusTooManyRequests); isRefused && len(ids) > 1 {
		if err := s.scanBatch(ctx, ids[:len(ids)/2], matchTrace); err != nil {
			return err
		}
		return s.scanBatch(ctx, ids[len(ids)/2:], matchTrace)
	} else if isRefused { // The other batches may have taken the memory.
		traces, err = s.fetchTraces(ctx, ids, &s.readMutex)
	}
	// The message names a trace that is too large for the coordinator's memory.
	if client.HasStatus(err, http.StatusTooManyRequests) && strings.Contains(err.Error(), ids[0].String()) {
		s.raiseLevel(ids[0], matchPossible)
		return nil
	}
	for _, trace := range traces {
		if trace == nil { // It has expired since the search.
			continue
		}
		level, err := matchTrace(trace.Protobuf)
		if err != nil {
			return fmt.Errorf("trace %s: %w", trace.TraceID, err)
		}
		if s.scannedCount.Add(1); level != matchNone {
			s.raiseLevel(trace.TraceID, level)
		}
	}
	return err
}

func (s *traceSelector) fetchTraces(ctx context.Context, ids []client.TraceID, lock sync.Locker) ([]*client.Trace, error) {
	lock.Lock()
	defer lock.Unlock()
	return s.client.GetTraces(ctx, ids)
}

func (s *traceSelector) getLevel(id client.TraceID) matchLevel {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.levels[id]
}

func (s *traceSelector) raiseLevel(id client.TraceID, level matchLevel) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.levels[id] = max(s.levels[id], level)
}

// parseSearchValue removes the space around text, and then one pair of double quotes, as a search does.
func parseSearchValue(text string) string {
	if text = strings.TrimSpace(text); len(text) >= 2 && text[0] == '"' && text[len(text)-1] == '"' {
		return text[1 : len(text)-1]
	}
	return text
}
