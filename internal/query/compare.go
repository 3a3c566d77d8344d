package query

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/traceql"
)

const (
	// The baseline counts at most these operations and values. Few of their pairs occur, so they fit in a table.
	maxComparedOperations = 400
	maxComparedValues     = 500
	// minOriginShare is the share from which errors count as starting in a service.
	minOriginShare = 0.1
)

const baselineDescription = "the spans of the same services and span names that the query does not select, in the stored traces of the range. " +
	"Those are triggered requests, not all traffic."

// outcomeKeys are attributes of the OpenTelemetry conventions that record how a span ended. They differ between failed spans and
// others by definition, so they would outrank every cause.
var outcomeKeys = []string{
	"error", "http.status_code", "http.status_text", "http.response.status_code", "rpc.grpc.status_code", "rpc.response.status_code",
	"rpc.connect_rpc.error_code", "rpc.jsonrpc.error_code", "rpc.jsonrpc.error_message", "db.response.status_code",
	"http.response.body.size", "http.response_content_length",
}

var outcomePrefixes = []string{"error.", "exception.", "otel.status_"}

// CompareRequest asks for the Limit values that most distinguish the selected spans.
type CompareRequest struct {
	Filter
	Limit   int
	Timeout time.Duration
	// TriggeredFrom and TriggeredTo, unless they are zero, select spans only in the traces whose first trigger is in that range. SpanFrom
	// and SpanTo then bound the first trigger of the baseline's traces.
	TriggeredFrom, TriggeredTo time.Time
}

// splitFilter returns the filters of the selected spans and of the baseline.
func (r *CompareRequest) splitFilter() (selected, baseline Filter) {
	if r.TriggeredFrom.IsZero() {
		return r.Filter, r.Filter
	}
	selected = Filter{Queries: r.Queries, Traces: model.Query{From: r.TriggeredFrom, To: r.TriggeredTo}}
	baseline = Filter{Queries: r.Queries, Traces: model.Query{From: r.SpanFrom, To: r.SpanTo}}
	return selected, baseline
}

// comparedValue sums one value over the operations.
type comparedValue struct {
	scope     traceql.FieldKind
	key       string
	typedText string // The traceql.Type, and then the text.
	// traceCount is the highest count, in one operation, of the traces that were read and have it in a selected span.
	traceCount int
	// baselineTraceCount is the same for the traces that have any other span of those operations.
	baselineTraceCount int
	// selectedCount is the count of the selected spans that have the value, and expectedCount what it would be if the selected spans
	// of each operation were like its others. operationCount is that of all selected spans of the operations that have the value.
	selectedCount, expectedCount, operationCount float64
	// expectedVariance is that of expectedCount, from the size of the baseline.
	expectedVariance float64
	score            float64
}

// comparison is the state of Compare.
type comparison struct {
	*client.Comparison
	selected, baseline *mergedCells
	// operations and values hold the parts of keys that the baseline has counted.
	operations, values map[string]bool
	selectedTraceCount int // Of those that were read.
}

// Compare counts the frequent values of the selected spans, and then the same values in the other spans of their operations. Each
// operation's baseline is weighted by its selected spans, so a value does not stand out merely because its operation does.
func Compare(ctx context.Context, cluster Cluster, request CompareRequest) (*client.Comparison, error) {
	p, err := newPlan(&request.Filter)
	if err != nil {
		return nil, err
	}
	deadline := time.Now().Add(request.Timeout)
	selectedFilter, baselineFilter := request.splitFilter()
	c := comparison{baseline: new(mergedCells)}
	if c.selected, err = aggregateShards(ctx, cluster, AggregateRequest{Filter: selectedFilter, Kind: aggregateSelected, Timeout: request.Timeout * 2 / 5}); err != nil {
		return nil, err
	}
	if baselineRequest := c.selectFrequentKeys(); len(baselineRequest.Operations) > 0 {
		baselineRequest.Filter = baselineFilter
		baselineRequest.SelectedAccepted = convertRange(request.TriggeredFrom, request.TriggeredTo)
		baselineRequest.Timeout = time.Until(deadline)
		if c.baseline, err = aggregateShards(ctx, cluster, baselineRequest); err != nil {
			return nil, err
		}
	}
	c.Comparison = &client.Comparison{
		From: request.SpanFrom.UTC(), To: request.SpanTo.UTC(), Baseline: baselineDescription, SelectedSample: c.selected.sample, BaselineSample: c.baseline.sample,
		Values: []client.ComparedValue{}, Outcomes: []client.ComparedValue{}, Origins: []client.Origin{},
	}
	c.addTotals()
	for _, value := range c.rankValues() {
		list := &c.Values
		if value.isOutcome(p.Queries[0]) {
			list = &c.Outcomes
		}
		if len(*list) < request.Limit {
			*list = append(*list, value.describe(c.SelectedSpans))
		}
	}
	c.Origins = c.Origins[:min(len(c.Origins), request.Limit)]
	return c.Comparison, nil
}

// cutKey splits the key of an operation or of one of its values. Both parts are empty for any other.
func cutKey(key []byte) (operation, value string) {
	parts := splitKey(key)
	if len(parts) < operationKeyParts {
		return "", ""
	}
	length := len(appendKeyPart(appendKeyPart(nil, parts[0]), parts[1]))
	return string(key[:length]), string(key[length:])
}

// selectFrequentKeys returns the request that counts every frequent value in every frequent operation. A count of only the pairs
// that the selected spans have would miss the operations in which a value is rarer than expected, and so favor every value.
func (c *comparison) selectFrequentKeys() AggregateRequest {
	operationCounts, valueCounts := make(map[string]float64), make(map[string]float64)
	for _, cell := range c.selected.cells {
		if operation, value := cutKey(cell.Key); value != "" {
			valueCounts[value] += cell.Count
		} else if operation != "" {
			operationCounts[operation] = cell.Count
		}
	}
	request := AggregateRequest{Kind: aggregateBaseline}
	request.Operations, c.operations = selectHighest(operationCounts, maxComparedOperations)
	request.Values, c.values = selectHighest(valueCounts, maxComparedValues)
	return request
}

func selectHighest(counts map[string]float64, maxCount int) (keys [][]byte, isSelected map[string]bool) {
	sorted := slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Or(cmp.Compare(counts[b], counts[a]), cmp.Compare(a, b)) })
	isSelected = make(map[string]bool)
	for _, key := range sorted[:min(len(sorted), maxCount)] {
		keys = append(keys, []byte(key))
		isSelected[key] = true
	}
	return keys, isSelected
}

// addTotals sets the counts of spans, and the origins.
func (c *comparison) addTotals() {
	var originCount float64
	for _, cell := range sortByTraceCount(c.selected.cells) {
		switch parts := splitKey(cell.Key); len(parts) {
		case originKeyParts:
			originCount += cell.Count
			c.selectedTraceCount += cell.TraceCount
			c.Origins = append(c.Origins, client.Origin{Service: parts[0], Share: cell.Count})
		case operationKeyParts:
			c.SelectedSpans += cell.Count
			if others := c.baseline.cells[string(cell.Key)]; others != nil {
				c.BaselineSpans += others.Count
			} else {
				c.SelectedWithoutBaseline += cell.Count
			}
		}
	}
	for index := range c.Origins {
		c.Origins[index].Share /= originCount
	}
	slices.SortStableFunc(c.Origins, func(a, b client.Origin) int { return cmp.Compare(b.Share, a.Share) })
}

// rankValues returns the values that are more frequent among the selected spans than chance explains, the most distinguishing first.
func (c *comparison) rankValues() []*comparedValue {
	type identity struct {
		field     traceql.Field
		typedText string
	}
	values := make(map[identity]*comparedValue)
	getValue := func(valueKey string) *comparedValue {
		parts := splitKey([]byte(valueKey))
		scope := traceql.FieldKind(parts[0][0])
		// The root span has its attributes as its own, and the spans below it as inherited ones. They are one value.
		id := identity{traceql.Field{Kind: getOwnScope(scope), Key: parts[1]}, parts[2]}
		if values[id] == nil {
			values[id] = &comparedValue{key: parts[1], typedText: parts[2]}
		}
		values[id].scope = max(values[id].scope, scope)
		return values[id]
	}
	for _, cell := range c.selected.cells {
		if operation, valueKey := cutKey(cell.Key); c.values[valueKey] && c.selected.cells[operation] != nil {
			c.addSelected(getValue(valueKey), cell, operation, valueKey)
		}
	}
	for _, cell := range c.baseline.cells {
		if operation, valueKey := cutKey(cell.Key); c.operations[operation] && valueKey != "" {
			getValue(valueKey).addExpected(c.selected.cells[operation].Count, cell, c.baseline.cells[operation])
		}
	}
	ranked := slices.Collect(maps.Values(values))
	for _, value := range ranked {
		value.score = c.computeScore(value)
	}
	ranked = slices.DeleteFunc(ranked, func(value *comparedValue) bool { return value.score <= 0 })
	slices.SortFunc(ranked, func(a, b *comparedValue) int {
		// Sums in another order differ in their last bits.
		return cmp.Or(cmp.Compare(float32(b.score), float32(a.score)), cmp.Compare(a.getTieRank(), b.getTieRank()), cmp.Compare(a.key, b.key), cmp.Compare(a.scope, b.scope), cmp.Compare(a.typedText, b.typedText))
	})
	return ranked
}

// getTieRank orders the values that the same spans have. A canary has its own version, pod and port, and the version explains the others.
func (v *comparedValue) getTieRank() int {
	switch {
	case v.key == "service.version":
		return 0
	case v.isOfProcess():
		return 1
	}
	return 2
}

func (v *comparedValue) isOfProcess() bool {
	return v.scope == traceql.FieldHost || v.scope == traceql.FieldResourceAttribute && v.key != "service.name"
}

// addSelected adds the cell of a value in one operation. If that has no other span, nothing shows that the value is unusual for it.
// Where the errors start that is typical of a full rollout, so the properties of those processes are compared with all others.
func (c *comparison) addSelected(value *comparedValue, cell *Cell, operation, valueKey string) {
	total := c.selected.cells[operation]
	value.traceCount = max(value.traceCount, cell.TraceCount)
	value.selectedCount += cell.Count
	value.operationCount += total.Count
	if others := c.baseline.cells[operation]; others != nil {
		value.baselineTraceCount = max(value.baselineTraceCount, others.TraceCount)
		return
	}
	service, allProcesses := splitKey(cell.Key)[0], c.baseline.cells[everyOperation]
	isOrigin := slices.ContainsFunc(c.Origins, func(origin client.Origin) bool { return origin.Service == service && origin.Share >= minOriginShare })
	if !isOrigin || !value.isOfProcess() || !c.operations[operation] || allProcesses == nil {
		value.expectedCount += cell.Count
	} else if others := c.baseline.cells[everyOperation+valueKey]; others != nil {
		value.addExpected(total.Count, others, allProcesses)
	}
}

// addExpected adds the part of selectedCount spans that would have the value, by its cell and that of all spans in a baseline.
func (v *comparedValue) addExpected(selectedCount float64, valueCell, totalCell *Cell) {
	if totalCell == nil { // The merged table was full.
		return
	}
	share := min(valueCell.Count/totalCell.Count, 1)
	v.expectedCount += share * selectedCount
	v.expectedVariance += selectedCount * selectedCount * share * (1 - share) / float64(totalCell.TraceCount)
}

// computeScore returns the excess of selected spans that have the value, less what chance may explain. The spans of one trace are
// not independent, so that counts traces.
func (c *comparison) computeScore(v *comparedValue) float64 {
	// Of hundreds of values without any effect, about one exceeds this many standard errors.
	const chanceFactor = 3
	// Few traces have a value by coincidence more often than their variance says.
	const priorTraceCount = 2
	excess := v.selectedCount - v.expectedCount
	if excess <= 1e-9*v.selectedCount {
		return 0
	}
	traceCount := max(float64(v.traceCount), v.selectedCount/c.SelectedSpans*float64(c.selectedTraceCount))
	spread := v.selectedCount * max(v.operationCount-v.selectedCount, 0)
	// A baseline that lacks a rare value by chance has no variance of its own, so it gets at least that of the selected share.
	baselineVariance := v.expectedVariance
	if v.baselineTraceCount > 0 {
		baselineVariance = max(baselineVariance, spread/float64(v.baselineTraceCount))
	}
	selectedVariance := spread * v.selectedCount / v.operationCount / traceCount
	return excess*traceCount/(traceCount+priorTraceCount) - chanceFactor*math.Sqrt(selectedVariance+baselineVariance)
}

func getOwnScope(scope traceql.FieldKind) traceql.FieldKind {
	if scope == rootScope {
		return traceql.FieldSpanAttribute
	}
	return scope
}

// isOutcome reports whether the value describes the selection rather than explains it.
func (v *comparedValue) isOutcome(query *traceql.Query) bool {
	for field := range query.IterateFields() {
		if field.IsAttribute() && field.Key == v.key || !field.IsAttribute() && field.Kind == v.scope {
			return true
		}
	}
	hasOutcomePrefix := slices.ContainsFunc(outcomePrefixes, func(prefix string) bool { return strings.HasPrefix(v.key, prefix) })
	return v.scope == traceql.FieldStatusMessage || slices.Contains(outcomeKeys, v.key) || hasOutcomePrefix
}

func (v *comparedValue) describe(selectedSpanCount float64) client.ComparedValue {
	field, text := traceql.Field{Kind: getOwnScope(v.scope), Key: v.key}, v.typedText[1:]
	literal := text
	if traceql.Type(v.typedText[0]) == traceql.TypeString {
		literal = strconv.Quote(text)
	}
	described := client.ComparedValue{
		Key: v.key, Value: text, Condition: field.String() + " = " + literal, IsOfRoot: v.scope == rootScope,
		SelectedShare: min(v.selectedCount/selectedSpanCount, 1), BaselineShare: min(v.expectedCount/selectedSpanCount, 1),
	}
	if !field.IsAttribute() {
		described.Key = strings.TrimPrefix(field.String(), "resource.")
	}
	return described
}
