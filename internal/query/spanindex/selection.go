package spanindex

import (
	"cmp"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/traceql"
)

// maxLookupsPerCondition is the count of matching values above which a condition selects every row that has its key. So many
// lookups would take longer than the reads that they save.
const maxLookupsPerCondition = 2048

// Selection describes the traces that a query needs.
type Selection struct {
	// Queries must each select a span. There is at least one.
	Queries []*traceql.Query
	// Terms are those that the header of a trace must have. The index uses the trigger names and the services.
	Terms  model.Terms
	Bounds Bounds
	// NeedsDurations asks for Candidate.MaxSpanDuration, which concerns the first query.
	NeedsDurations bool
}

// rowSet is a bitmap of a file's rows. It omits trailing zeros, so the empty set of most files needs no memory.
type rowSet []uint64

func (set rowSet) has(number int) bool {
	return number/64 < len(set) && set[number/64]>>(number%64)&1 != 0
}

// addRows takes ascending rows.
func (set *rowSet) addRows(rows []uint32) {
	set.extend(int(rows[len(rows)-1])/64 + 1)
	for _, number := range rows {
		(*set)[number/64] |= 1 << (number % 64)
	}
}

func (set *rowSet) extend(wordCount int) {
	*set = append(*set, make(rowSet, max(wordCount-len(*set), 0))...)
}

func uniteRows(a, b rowSet) rowSet {
	united := slices.Clone(a)
	united.extend(len(b))
	for index, word := range b {
		united[index] |= word
	}
	return united
}

func intersectRows(a, b rowSet) rowSet {
	common := slices.Clone(a[:min(len(a), len(b))])
	for index := range common {
		common[index] &= b[index]
	}
	for len(common) > 0 && common[len(common)-1] == 0 {
		common = common[:len(common)-1]
	}
	return common
}

// scope says what the rows of a match stand for.
type scope uint8

const (
	// scopeAll says that the index cannot decide the condition, so every row may match.
	scopeAll scope = iota
	// scopeSpan says that each span that satisfies the condition is in one of the rows.
	scopeSpan
	// scopeTrace says that each trace that satisfies it has one of the rows, in this file or another.
	scopeTrace
)

// match is the result of a condition in one file.
type match struct {
	scope scope
	rows  rowSet
	// coversSpans says that the page of each span that satisfies the condition, or a later page of its trace, is among the rows.
	coversSpans bool
}

// selector evaluates a Selection on one file. It keeps the first error, after which its results mean nothing.
type selector struct {
	reader *fileReader
	// cache holds the results of findRows. A query often repeats a key and a value in several scopes.
	cache map[term]rowSet
	// comparisons holds the results of selectComparison, because a selection with substrings is evaluated again for each chunk.
	comparisons map[comparisonKey]comparisonResult
	// tokenChunks is that of the file, if a comparison has patterns. tokenRows is the range of the rows whose tokens are searched.
	tokenChunks []tokenChunk
	tokenRows   Range
	// hasUncoveredFilter says that the match of some filter so far lacked coversSpans.
	hasUncoveredFilter bool
	err                error
}

// comparisonKey has the operands, because selectDuration creates a new comparison of them in each evaluation.
type comparisonKey struct{ left, right *traceql.Expression }

// comparisonResult has the rows that may satisfy a comparison, of which those whose tokens lack patterns do not.
type comparisonResult struct {
	rows     rowSet
	patterns []tokenPattern
}

func newSelector(reader *fileReader) *selector {
	return &selector{reader: reader, cache: make(map[term]rowSet), comparisons: make(map[comparisonKey]comparisonResult), tokenRows: emptyRange}
}

// selectRows returns rows such that every trace that satisfies selection has one of them, in this file or another.
func (s *selector) selectRows(selection *Selection) match {
	selected := s.selectStage(selection.Queries[0], selection.Queries[0].Root)
	// The times and durations of a row do not bound the spans of later pages, so the row of a selected span has to be a candidate.
	needsLaterPages := s.hasUncoveredFilter && (selection.NeedsDurations || selection.Bounds.SpanStart != AllTimes)
	for _, query := range selection.Queries[1:] {
		selected = s.requireBoth(selected, s.selectStage(query, query.Root))
	}
	for _, required := range listTermLookups(selection.Terms) {
		selected = s.requireBoth(selected, match{scope: scopeTrace, rows: s.findRows(required, matchShort)})
	}
	if selected.scope != scopeAll && needsLaterPages {
		selected.rows = uniteRows(selected.rows, s.findRows(continuationTerm, matchFull))
	}
	if selected.scope != scopeAll && s.reader.file.Postings.HasWildcards {
		selected.rows = uniteRows(selected.rows, s.findRows(wildcardTerm, matchFull))
	}
	return selected
}

// listTermLookups returns the terms of the trigger names and the services of a header.
func listTermLookups(terms model.Terms) (lookups []term) {
	for kind, value := range terms.All() {
		field, isIndexed := fieldsByTermKind[kind]
		if _, isShortened := model.CutShortenedValue(string(value)); isIndexed && !isShortened {
			lookups = append(lookups, hashKey(getKey(traceql.Field{Kind: field})).getValueTerm(traceql.NewString(value)))
		}
	}
	return lookups
}

func (s *selector) findRows(expected term, kind termMatch) rowSet {
	rows, isCached := s.cache[expected]
	if !isCached {
		s.addRows(&rows, expected, kind)
		s.cache[expected] = rows
	}
	return rows
}

func (s *selector) addRows(rows *rowSet, expected term, kind termMatch) {
	if s.err == nil {
		s.err = s.reader.forEachPosting(expected, kind, rows.addRows)
	}
}

func (s *selector) selectStage(query *traceql.Query, stage *traceql.Stage) match {
	switch {
	case stage.Kind == traceql.StageFilter:
		selected := s.selectCondition(query.Filters[stage.Slot], nil)
		s.hasUncoveredFilter = s.hasUncoveredFilter || !selected.coversSpans
		if selected.scope == scopeSpan {
			selected.scope = scopeTrace
		}
		return selected
	case stage.Kind == traceql.StageOr:
		return requireEither(s.selectStage(query, stage.Left), s.selectStage(query, stage.Right))
	case stage.Kind == traceql.StageCoalesce:
		return s.selectStage(query, stage.Left)
	case stage.Kind == traceql.StageRelation && stage.Mode == traceql.KeepUnrelated:
		return s.selectStage(query, stage.Right)
	case stage.Kind == traceql.StageAnd || stage.Kind == traceql.StageRelation || stage.Kind == traceql.StagePipe:
		return s.requireBoth(s.selectStage(query, stage.Left), s.selectStage(query, stage.Right))
	}
	return match{}
}

func requireEither(a, b match) match {
	if a.scope == scopeAll || b.scope == scopeAll {
		return match{}
	}
	return match{max(a.scope, b.scope), uniteRows(a.rows, b.rows), a.coversSpans && b.coversSpans}
}

// requireBoth allows for a trace that satisfies a in one page and b in another. The later of those is a continuation.
func (s *selector) requireBoth(a, b match) match {
	switch {
	case a.scope == scopeAll:
		return b
	case b.scope == scopeAll:
		return a
	}
	both := match{max(a.scope, b.scope), intersectRows(a.rows, b.rows), a.coversSpans || b.coversSpans}
	if either := uniteRows(a.rows, b.rows); both.scope == scopeTrace && len(either) > 0 {
		both.rows = uniteRows(both.rows, intersectRows(either, s.findRows(continuationTerm, matchFull)))
	}
	return both
}

// findRequiredService returns the service of every span that satisfies condition, or nil.
func findRequiredService(condition *traceql.Expression) []byte {
	switch {
	case condition.Operator == traceql.OperatorAnd:
		if service := findRequiredService(condition.Left); service != nil {
			return service
		}
		return findRequiredService(condition.Right)
	case condition.Operator == traceql.OperatorEqual && condition.Left.Field.Kind == traceql.FieldService:
		return condition.Right.Literal.Text
	}
	return nil
}

// selectCondition considers only the spans of service, unless that is nil.
func (s *selector) selectCondition(condition *traceql.Expression, service []byte) match {
	switch {
	case condition.Operator == traceql.OperatorAnd:
		if service == nil {
			service = findRequiredService(condition)
		}
		left := s.selectCondition(condition.Left, service)
		return s.requireBoth(left, s.selectCondition(condition.Right, service))
	case condition.Operator == traceql.OperatorOr:
		return requireEither(s.selectCondition(condition.Left, service), s.selectCondition(condition.Right, service))
	case condition.Operator == traceql.OperatorField:
		isTrue := &traceql.Expression{Literal: traceql.NewBool(true)}
		return s.selectCondition(&traceql.Expression{Operator: traceql.OperatorEqual, Left: condition, Right: isTrue}, service)
	case !condition.Operator.IsComparison() || condition.Left.Operator != traceql.OperatorField || condition.Right.Operator != traceql.OperatorLiteral:
		return match{}
	case !isIndexed(condition.Left.Field) || condition.IsNilTest() && condition.Operator == traceql.OperatorEqual:
		return match{}
	case condition.Left.Field.Kind == traceql.FieldDuration:
		return s.selectDuration(condition, service)
	case condition.Left.Field.IsOfTrace():
		return match{scope: scopeTrace, rows: s.selectComparison(condition, nil)}
	}
	return match{scopeSpan, s.selectComparison(condition, service), true}
}

// selectDuration decides only a lower bound, because a row has only the longest span of each service.
func (s *selector) selectDuration(comparison *traceql.Expression, service []byte) match {
	if !slices.Contains([]traceql.Operator{traceql.OperatorEqual, traceql.OperatorGreater, traceql.OperatorGreaterOrEqual}, comparison.Operator) {
		return match{}
	}
	atLeast := &traceql.Expression{Operator: traceql.OperatorGreaterOrEqual, Left: comparison.Left, Right: comparison.Right}
	return match{scopeSpan, s.selectComparison(atLeast, service), true}
}

// getLookup returns the term of a normalized value among the spans of service, or among all spans.
func getLookup(field traceql.Field, key keyHash, value traceql.Value, service []byte, kind termMatch) (term, termMatch) {
	if service != nil && isIndexedByService(field.Kind, value) {
		return key.restrictToService(service).getValueTerm(value), matchShort
	}
	return key.getValueTerm(value), kind
}

// selectComparison takes a comparison of an indexed field with a literal.
func (s *selector) selectComparison(comparison *traceql.Expression, service []byte) rowSet {
	field, literal := comparison.Left.Field, comparison.Right.Literal
	key := hashKey(getKey(field))
	if comparison.Operator == traceql.OperatorEqual {
		return s.findRows(getLookup(field, key, literal.Normalize(), service, matchShort))
	}
	if comparison.Operator == traceql.OperatorMatch && string(literal.Text) == traceql.RedactedPattern {
		return s.findRows(key.getRedactionTerm(), matchFull)
	}
	result, isCached := s.comparisons[comparisonKey{comparison.Left, comparison.Right}]
	if !isCached {
		result = s.testValues(key, comparison, service)
		s.comparisons[comparisonKey{comparison.Left, comparison.Right}] = result
	}
	if len(result.patterns) == 0 {
		return result.rows
	}
	return s.searchTokens(key, result)
}

// testValues uses the dictionary of the key, if there is one.
func (s *selector) testValues(key keyHash, comparison *traceql.Expression, service []byte) (result comparisonResult) {
	values, isComplete := s.listMatchingValues(key, comparison)
	for _, value := range values {
		valueTerm, kind := getLookup(comparison.Left.Field, key, value, service, matchFull)
		s.addRows(&result.rows, valueTerm, kind)
	}
	if isComplete {
		return result
	}
	result.rows = s.findRows(key.getPresenceTerm(), matchFull)
	if comparison.Operator == traceql.OperatorMatch && len(result.rows) > 0 {
		result.patterns = compilePatterns(comparison.RequiredText)
	}
	if len(result.patterns) > 0 && s.tokenChunks == nil && s.err == nil {
		s.tokenChunks, s.err = s.reader.readTokenChunks()
	}
	return result
}

// searchTokens returns result.rows without those of tokenRows whose tokens lack a pattern.
func (s *selector) searchTokens(key keyHash, result comparisonResult) rowSet {
	rows := slices.Clone(result.rows)
	for _, chunk := range s.tokenChunks {
		if s.err != nil || chunk.Key != key || !s.tokenRows.Overlaps(Range{int64(chunk.FirstRow), int64(chunk.LastRow)}) {
			continue
		}
		s.err = s.reader.forEachTokenRow(chunk, func(row uint32, packed []byte) {
			if s.tokenRows.Contains(int64(row)) && rows.has(int(row)) && !hasPatterns(packed, result.patterns) {
				rows[row/64] &^= 1 << (row % 64)
			}
		})
	}
	return rows
}

// listMatchingValues returns the values of the key's dictionary that satisfy comparison by themselves.
func (s *selector) listMatchingValues(key keyHash, comparison *traceql.Expression) (matching []traceql.Value, isComplete bool) {
	if comparison.IsNilTest() {
		return nil, false
	}
	values, found, err := s.reader.readDictionary(key)
	s.err = cmp.Or(s.err, err)
	for value := range values.iterateValues() {
		if comparison.CompareValues([]traceql.Value{value}, comparison.Right.Literal) {
			matching = append(matching, value)
		}
		if len(matching) > maxLookupsPerCondition {
			return nil, false
		}
	}
	return matching, found
}

// listMaxDurations returns for each row an upper bound of the duration of the spans that query selects in its trace, or nil.
// A continuation has none, because it may stand for the spans of an earlier page.
func (s *selector) listMaxDurations(query *traceql.Query) []time.Duration {
	field := traceql.Field{Kind: traceql.FieldDuration}
	key := hashKey(getKey(field))
	values, found, err := s.reader.readDictionary(key)
	if s.err = cmp.Or(s.err, err); !found || len(query.Filters) > 1 {
		return nil
	}
	durations := make([]time.Duration, s.reader.file.Postings.RowCount)
	raiseDurations := func(expected term, kind termMatch, duration time.Duration) {
		s.err = cmp.Or(s.err, s.reader.forEachPosting(expected, kind, func(rows []uint32) {
			for _, number := range rows {
				durations[number] = max(durations[number], duration)
			}
		}))
	}
	service := findRequiredService(query.Filters[0])
	for value := range values.iterateValues() {
		valueTerm, kind := getLookup(field, key, value, service, matchFull)
		raiseDurations(valueTerm, kind, time.Duration(value.Integer))
	}
	raiseDurations(continuationTerm, matchFull, model.MaxTraceDuration)
	raiseDurations(wildcardTerm, matchFull, model.MaxTraceDuration)
	return durations
}
