package api

import (
	"context"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/assembly"
)

// The index holds the errors and the duration of whole traces. Those bound the errors and durations of a service's spans,
// so the index yields candidates, and their spans decide. See journal/span-search.md.

const (
	// spanSearchTimeout is the time after which a search starts no further batch of candidates.
	spanSearchTimeout = 10 * time.Second
	maxCandidateCount = 1000
)

// match is one search result.
type match struct {
	header       model.TraceHeader
	cursor       model.Cursor
	spanDuration *time.Duration // Nil if the search read no spans.
}

// searchResult holds up to Query.Limit matches, in the order of their cursors.
type searchResult struct {
	matches []match
	// resumeAfter is set if the search timed out. It has found every match up to that cursor.
	resumeAfter *model.Cursor
}

// buildSpanFilter returns nil if the index alone can answer query, which buildQuery has made from parameters.
func buildSpanFilter(query model.Query, parameters url.Values) *assembly.SpanFilter {
	service := getFirstService(parameters)
	hasError := query.Terms.Contains(model.TermError, nil)
	if service == "" || !hasError && !query.SlowestFirst && query.MinDuration == 0 && query.MaxDuration == 0 {
		return nil
	}
	return &assembly.SpanFilter{
		Service: string(buildTermValue(service)), Operation: strings.Join(query.Terms.ListValues(model.TermOperation), ""), HasError: hasError,
	}
}

// buildCandidateQuery returns a query of the index that selects every trace whose spans may satisfy query.
func buildCandidateQuery(query model.Query) model.Query {
	if query.MaxDuration = 0; query.SlowestFirst {
		query.After = nil
	}
	return query
}

// findMatches applies the error and duration conditions of query to the spans of filter, or to whole traces if it is nil.
func (e endpoints) findMatches(ctx context.Context, query model.Query, filter *assembly.SpanFilter) (result searchResult, err error) {
	if filter != nil {
		search := spanSearch{endpoints: e, query: query, filter: *filter, deadline: time.Now().Add(spanSearchTimeout)}
		return search.scanCandidates(ctx)
	}
	headers, err := e.Backend.Search(ctx, query)
	for _, header := range headers {
		result.matches = append(result.matches, match{header: header, cursor: query.GetCursor(&header)})
	}
	return result, err
}

// spanSearch is the state of one search that reads spans.
type spanSearch struct {
	endpoints
	query     model.Query
	filter    assembly.SpanFilter
	deadline  time.Time
	assembler assembly.Assembler
	matches   []match // The best so far, sorted.
}

// scanCandidates reads batches of candidates, newest first. For SlowestFirst it starts with one batch of the slowest traces,
// and then skips every trace that is shorter than the last match. Further batches in order of duration would each scan the
// whole index.
func (s *spanSearch) scanCandidates(ctx context.Context) (searchResult, error) {
	for candidates := buildCandidateQuery(s.query); ; candidates.Limit = min(4*candidates.Limit, maxCandidateCount) {
		headers, err := s.Backend.Search(ctx, candidates)
		if err == nil {
			err = s.addMatches(ctx, headers)
		}
		isFull := len(s.matches) == s.query.Limit
		if err != nil || len(headers) < candidates.Limit || isFull && !s.query.SlowestFirst {
			return searchResult{matches: s.matches}, err
		}
		last := &headers[len(headers)-1]
		if isFull {
			candidates.MinDuration = s.matches[len(s.matches)-1].cursor.Duration
		}
		if candidates.SlowestFirst {
			if candidates.SlowestFirst = false; last.GetDuration() < candidates.MinDuration {
				return searchResult{matches: s.matches}, nil
			}
			continue
		}
		if candidates.After = new(last.GetCursor()); time.Now().After(s.deadline) {
			if s.query.SlowestFirst {
				return searchResult{}, newSearchTimeoutError(*candidates.After)
			}
			return searchResult{s.matches, candidates.After}, nil
		}
	}
}

func (s *spanSearch) addMatches(ctx context.Context, headers []model.TraceHeader) error {
	ids := make([]model.TraceID, len(headers))
	for index := range headers {
		ids[index] = headers[index].TraceID
	}
	return s.Backend.ForEachTrace(ctx, ids, func(id model.TraceID, stored model.StoredTrace) error {
		header := &headers[0]
		headers = headers[1:]
		for s.query.EndPositions != nil && len(stored.Revisions) > 1 && stored.Revisions[len(stored.Revisions)-1].Header.Revision > header.Revision {
			stored.Revisions = stored.Revisions[:len(stored.Revisions)-1]
		}
		return s.Budget.RunTask(ctx, func() error {
			duration, found, err := s.assembler.FindLongestSpan(ctx, id, stored, s.filter)
			if found && duration >= s.query.MinDuration && (s.query.MaxDuration == 0 || duration <= s.query.MaxDuration) {
				s.addMatch(header, duration)
			}
			return err
		})
	})
}

func (s *spanSearch) addMatch(header *model.TraceHeader, duration time.Duration) {
	cursor := header.GetCursor()
	if s.query.SlowestFirst {
		cursor.Duration = duration
	}
	rank, isListed := slices.BinarySearchFunc(s.matches, cursor, func(listed match, cursor model.Cursor) int { return listed.cursor.Compare(cursor) })
	if !isListed && (s.query.After == nil || cursor.Compare(*s.query.After) > 0) {
		s.matches = slices.Insert(s.matches, rank, match{*header, cursor, &duration})
		s.matches = s.matches[:min(len(s.matches), s.query.Limit)]
	}
}

func newSearchTimeoutError(lastRead model.Cursor) error {
	return newInvalidError("the search has read the spans of the service's traces back to %s in %s, and there are more: start the time range at or after that time, or add a filter",
		time.UnixMicro(lastRead.AcceptedAtUnixMicro).UTC().Format(time.RFC3339), spanSearchTimeout)
}
