package query

import (
	"cmp"
	"context"
	"encoding/hex"
	"math"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/query/spanindex"
	"github.com/dalmora-pay/retrace/internal/revision/assembly"
	"github.com/dalmora-pay/retrace/internal/traceql"
)

const (
	// maxWindowSize is the count of candidates that a search takes from its stream at once.
	maxWindowSize = 4096
	// maxShownValueBytes limits a name or a value in a search result.
	maxShownValueBytes = 256
)

// SearchRequest asks for a page of Traces.Limit traces.
type SearchRequest struct {
	Filter
	// UsesSpanDuration makes the longest selected span the duration by which Traces.SlowestFirst sorts, and adds it to the results.
	UsesSpanDuration bool
	// ShownSpanCount is how many of its selected spans each result lists.
	ShownSpanCount int
	// CountsSpans asks for Match.Services and Match.OrphanCount.
	CountsSpans bool
	// LostSpanQuery, unless it is nil, is a search of the stored headers that also finds traces whose matching spans are lost.
	LostSpanQuery *model.Query `json:",omitempty"`
	// Timeout is the time after which the search returns what it has.
	Timeout time.Duration
}

// Match is one search result.
type Match struct {
	Summary  client.Summary
	Cursor   model.Cursor
	Interval otlp.Interval // Of the trace.
	// Services counts all spans of the trace, in the order of their first. OrphanCount of them have a parent that is absent.
	Services    []ServiceSize `json:",omitempty"`
	OrphanCount int           `json:",omitempty"`
}

// ServiceSize counts the spans of one service in a trace.
type ServiceSize struct {
	Name                  string
	SpanCount, ErrorCount int
}

// NewMatch returns the result for a header that a search of the stored headers has returned.
func NewMatch(query *model.Query, header *model.TraceHeader) Match {
	interval := otlp.Interval{StartUnixNano: header.StartUnixNano, EndUnixNano: header.EndUnixNano}
	return Match{Summary: assembly.SummarizeTrace(header), Cursor: query.GetCursor(header), Interval: interval}
}

// countSpans sets Services and OrphanCount.
func (m *Match) countSpans(trace *scannedTrace) error {
	serviceIndexes, isPresent := make(map[string]int), make(map[otlp.SpanID]bool)
	var parentIDs []otlp.SpanID
	err := trace.forEachSpan(func(span *traceql.Span, _ bool) {
		name := otlp.GetServiceName(span.Source)
		index, isListed := serviceIndexes[string(name)]
		if !isListed {
			index = len(m.Services)
			serviceIndexes[string(name)] = index
			m.Services = append(m.Services, ServiceSize{Name: shortenText(name)})
		}
		m.Services[index].SpanCount++
		if span.Fields.StatusCode == otlp.StatusError {
			m.Services[index].ErrorCount++
		}
		isPresent[span.Fields.SpanID] = true
		if !span.Fields.IsRoot() {
			parentIDs = append(parentIDs, span.Fields.ParentSpanID)
		}
	})
	m.OrphanCount = len(slices.DeleteFunc(parentIDs, func(id otlp.SpanID) bool { return isPresent[id] }))
	return err
}

// SearchResult is a page of matches, in the order of their cursors.
type SearchResult struct {
	Matches []Match
	// TimedOutAt is set if the timeout ended the search. It has read every trace that is newer than that cursor or has it.
	// Unless the order is by duration, Matches is complete up to there.
	TimedOutAt    *model.Cursor
	DeferredCount int // See Shard.CountDeferred.
}

// AddMatch inserts match, unless the result has its trace or limit better ones.
func (r *SearchResult) AddMatch(match Match, limit int) {
	rank, isListed := slices.BinarySearchFunc(r.Matches, match.Cursor, func(listed Match, cursor model.Cursor) int { return listed.Cursor.Compare(cursor) })
	if !isListed {
		r.Matches = slices.Insert(r.Matches, rank, match)
		r.Matches = r.Matches[:min(len(r.Matches), limit)]
	}
}

// shardSearch is the state of Engine.Search.
type shardSearch struct {
	scan
	SearchResult
	request  *SearchRequest
	deadline time.Time
}

// Search returns the matches of one shard.
func (e *Engine) Search(ctx context.Context, shard Shard, request SearchRequest) (SearchResult, error) {
	p, err := newPlan(&request.Filter)
	if err != nil {
		return SearchResult{}, err
	}
	s := &shardSearch{scan: scan{engine: e, shard: shard, plan: p, memory: memoryAccount{limits: e.budget}}, request: &request, deadline: time.Now().Add(request.Timeout)}
	defer s.memory.release()
	s.DeferredCount = shard.CountDeferred()
	s.visit = s.addTrace
	if request.Traces.SlowestFirst {
		err = s.findSlowest(ctx)
	} else {
		err = s.findNewest(ctx)
	}
	return s.SearchResult, err
}

func (s *shardSearch) isFull() bool { return len(s.Matches) == s.request.Traces.Limit }

func (s *shardSearch) findNewest(ctx context.Context) error {
	stream := newCandidateStream(s.shard, s.plan.Selection, s.request.Traces.After, &s.memory)
	isStarted := false // Every call reads some trace, so that a client which follows the pages gets to the end.
	s.shouldStop = func(spanindex.Candidate) bool { return s.isFull() || isStarted && time.Now().After(s.deadline) }
	for windowSize := min(s.request.Traces.Limit, workersPerShard); ; windowSize = min(4*windowSize, maxWindowSize) {
		position := stream.position
		window, err := stream.readCandidates(ctx, windowSize, s.deadline, func(time.Duration) bool { return false })
		if err != nil {
			return err
		}
		readCount, err := s.readPrefix(ctx, window)
		switch {
		case err != nil || s.isFull() || readCount == len(window) && stream.isFinished():
			return err
		case readCount == len(window):
			position = stream.position
		case readCount > 0:
			position = getCursor(window[readCount-1])
		}
		if time.Now().After(s.deadline) {
			s.TimedOutAt = &position
			return nil
		}
		isStarted = true
	}
}

// findSlowest has to consider every candidate. It reads those of a window in the order of their bounds, and none that is shorter than
// the last match so far.
func (s *shardSearch) findSlowest(ctx context.Context) error {
	s.plan.NeedsDurations = s.request.UsesSpanDuration
	isTooShort := func(duration time.Duration) bool {
		return s.isFull() && duration < s.Matches[len(s.Matches)-1].Cursor.Duration
	}
	s.isNeeded = func(header *model.TraceHeader) bool { return !isTooShort(header.GetDuration()) }
	s.shouldStop = func(next spanindex.Candidate) bool {
		return isTooShort(next.MaxSpanDuration) || time.Now().After(s.deadline)
	}
	for stream := newCandidateStream(s.shard, s.plan.Selection, nil, &s.memory); !stream.isFinished(); {
		position := stream.position
		window, err := stream.readCandidates(ctx, maxWindowSize, s.deadline, isTooShort)
		if err != nil {
			return err
		}
		if len(window) > 0 {
			position = getCursorBefore(window[0].AcceptedAtUnixMicro)
		}
		slices.SortStableFunc(window, func(a, b spanindex.Candidate) int { return cmp.Compare(b.MaxSpanDuration, a.MaxSpanDuration) })
		readCount, err := s.readPrefix(ctx, window)
		if err != nil {
			return err
		}
		isWindowDone := readCount == len(window) || isTooShort(window[readCount].MaxSpanDuration)
		if !isWindowDone || !stream.isFinished() && time.Now().After(s.deadline) {
			s.TimedOutAt = &position
			return nil
		}
	}
	return nil
}

func (s *shardSearch) addTrace(trace *scannedTrace) error {
	match := NewMatch(&s.request.Traces, trace.header)
	summary := &match.Summary
	summary.Status = trace.described.Status
	summary.Gap = trace.described.Gap
	summary.ConfirmedLoss = trace.described.HasConfirmedLoss()
	var longest time.Duration
	err := trace.forEachSelectedSpan(func(span *traceql.Span) {
		longest = max(longest, span.GetDuration())
		if len(summary.MatchedSpans) < s.request.ShownSpanCount {
			described := describeSpan(span, trace.getStart(span))
			described.Attributes = describeAttributes(span, s.plan.Queries[0])
			summary.MatchedSpans = append(summary.MatchedSpans, described)
		}
	})
	if s.request.CountsSpans && err == nil {
		err = match.countSpans(trace)
	}
	if s.request.ShownSpanCount > 0 {
		summary.MatchedSpanCount = len(trace.selected)
	}
	if s.request.UsesSpanDuration {
		summary.SpanDurationMS = new(convertToMilliseconds(longest))
	}
	if s.request.UsesSpanDuration && s.request.Traces.SlowestFirst {
		match.Cursor.Duration = longest
	}
	if after := s.request.Traces.After; after == nil || match.Cursor.Compare(*after) > 0 {
		s.AddMatch(match, s.request.Traces.Limit)
	}
	return err
}

func convertToMilliseconds(duration time.Duration) float64 {
	return float64(duration) / float64(time.Millisecond)
}

func describeSpan(span *traceql.Span, startUnixMicro int64) client.MatchedSpan {
	return client.MatchedSpan{
		SpanID: hex.EncodeToString(span.Fields.SpanID[:]), Name: shortenText(span.Fields.Name), Service: shortenText(otlp.GetServiceName(span.Source)),
		Host: string(span.Host), HasError: span.Fields.StatusCode == otlp.StatusError,
		Start: convertTime(startUnixMicro), DurationMS: convertToMilliseconds(span.GetDuration()),
		StatusMessage: shortenText(otlp.GetStatusMessage(span.Encoded)),
	}
}

// describeAttributes returns those that query selects or tests.
func describeAttributes(span *traceql.Span, query *traceql.Query) (attributes map[string]string) {
	for _, field := range slices.AppendSeq(slices.Clone(query.Selected), query.IterateFields()) {
		value := field.GetValue(span)
		if value.Type == traceql.TypeNil || !field.IsAttribute() && !slices.Contains(query.Selected, field) {
			continue
		}
		if attributes == nil {
			attributes = make(map[string]string)
		}
		attributes[field.String()] = shortenText(value.AppendText(nil))
	}
	return attributes
}

func shortenText(text []byte) string {
	if len(text) > maxShownValueBytes {
		return string(text[:maxShownValueBytes]) + "…"
	}
	return string(text)
}

func convertTime(unixMicro int64) time.Time { return time.UnixMicro(unixMicro).UTC() }

// Search returns one page from all shards. It fails if a shard cannot answer, so a page is never silently short.
//
// It first asks each shard for its expected share of the page plus three standard deviations, because each result costs a read of
// its spans. It then continues only the shards that may have more to contribute.
func Search(ctx context.Context, cluster Cluster, request SearchRequest) (SearchResult, error) {
	shardCount, err := cluster.CountShards()
	if err != nil {
		return SearchResult{}, err
	}
	deadline, limit := time.Now().Add(request.Timeout), request.Traces.Limit
	requests := slices.Repeat([]*SearchRequest{&request}, shardCount) // Nil for a shard that has nothing to add.
	if share := float64(limit) / float64(shardCount); !request.Traces.SlowestFirst {
		request.Traces.Limit = min(limit, int(share+3*math.Sqrt(share))+1)
	}
	var merged SearchResult
	for slices.ContainsFunc(requests, func(next *SearchRequest) bool { return next != nil }) {
		results := make([]SearchResult, shardCount)
		err := forEachShard(ctx, shardCount, func(ctx context.Context, shard int) (err error) {
			if requests[shard] != nil {
				results[shard], err = cluster.SearchShard(ctx, shard, *requests[shard])
			}
			return err
		})
		if err != nil {
			return SearchResult{}, err
		}
		for shard, result := range results {
			if requests[shard] == &request { // It is the shard's first answer.
				merged.DeferredCount += result.DeferredCount
			}
			merged.addResult(result, limit)
		}
		for shard, result := range results {
			requests[shard] = merged.continueShard(requests[shard], result, limit, deadline)
		}
	}
	if !request.Traces.SlowestFirst {
		merged.dropUncoveredMatches(limit)
	}
	return merged, nil
}

func (r *SearchResult) addResult(added SearchResult, limit int) {
	for _, match := range added.Matches {
		r.AddMatch(match, limit)
	}
	if added.TimedOutAt != nil && (r.TimedOutAt == nil || added.TimedOutAt.Compare(*r.TimedOutAt) < 0) {
		r.TimedOutAt = added.TimedOutAt
	}
}

// continueShard returns the next request of a shard that has answered previous with result, or nil.
func (r *SearchResult) continueShard(previous *SearchRequest, result SearchResult, limit int, deadline time.Time) *SearchRequest {
	if previous == nil || len(result.Matches) < previous.Traces.Limit || previous.Traces.Limit == limit || result.TimedOutAt != nil {
		return nil
	}
	last := result.Matches[len(result.Matches)-1].Cursor
	if len(r.Matches) == limit && last.Compare(r.Matches[limit-1].Cursor) >= 0 {
		return nil
	}
	next := *previous
	next.Traces.After = &last
	next.Traces.Limit = limit
	next.Timeout = time.Until(deadline)
	return &next
}

// dropUncoveredMatches removes the matches that are older than what every shard has read. A timeout beyond a full page is none.
func (r *SearchResult) dropUncoveredMatches(limit int) {
	if r.TimedOutAt == nil {
		return
	}
	r.Matches = slices.DeleteFunc(r.Matches, func(match Match) bool { return match.Cursor.Compare(*r.TimedOutAt) > 0 })
	if len(r.Matches) == limit {
		r.TimedOutAt = nil
	}
}
