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
	"github.com/dalmora-pay/retrace/internal/traceql"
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
}

// comparedValue sums one value over the operations.
type comparedValue struct {
	scope      traceql.FieldKind
	key        string
	typedText  string // The traceql.Type, and then the text.
	traceCount int
	// selectedCount is the count of the selected spans that have the value, and expectedCount what it would be if the selected spans
	// of each operation were like its others.
	selectedCount, expectedCount float64
	// expectedVariance is that of expectedCount, from the size of the baseline.
	expectedVariance float64
}

// Compare counts the frequent values of the selected spans, and then the same values in the other spans of their operations. Each
// operation's baseline is weighted by its selected spans, so a value does not stand out merely because its operation does.
func Compare(ctx context.Context, cluster Cluster, request CompareRequest) (*client.Comparison, error) {
	p, err := newPlan(&request.Filter)
	if err != nil {
		return nil, err
	}
	deadline := time.Now().Add(request.Timeout)
	selected, err := aggregateShards(ctx, cluster, AggregateRequest{Filter: request.Filter, Kind: aggregateSelected, Timeout: request.Timeout * 2 / 5})
	if err != nil {
		return nil, err
	}
	frequent := sortByTraceCount(selected.cells)
	frequent = frequent[:min(len(frequent), maxSentCellCount)]
	baseline := &mergedCells{}
	if len(frequent) > 0 {
		baselineRequest := AggregateRequest{Filter: request.Filter, Kind: aggregateBaseline, Timeout: time.Until(deadline)}
		for _, cell := range frequent {
			baselineRequest.Keys = append(baselineRequest.Keys, cell.Key)
		}
		if baseline, err = aggregateShards(ctx, cluster, baselineRequest); err != nil {
			return nil, err
		}
	}
	result := &client.Comparison{
		From: request.SpanFrom.UTC(), To: request.SpanTo.UTC(), Baseline: baselineDescription, SelectedSample: selected.sample, BaselineSample: baseline.sample,
		Values: []client.ComparedValue{}, Outcomes: []client.ComparedValue{}, Origins: []client.Origin{},
	}
	addTotals(result, selected, baseline)
	for _, value := range rankValues(frequent, selected, baseline) {
		list := &result.Values
		if value.isOutcome(p.Queries[0]) {
			list = &result.Outcomes
		}
		if len(*list) < request.Limit {
			*list = append(*list, value.describe(result.SelectedSpans))
		}
	}
	result.Origins = result.Origins[:min(len(result.Origins), request.Limit)]
	return result, nil
}

// addTotals sets the counts of spans, and the origins.
func addTotals(result *client.Comparison, selected, baseline *mergedCells) {
	var originCount float64
	for _, cell := range sortByTraceCount(selected.cells) {
		switch parts := splitKey(cell.Key); len(parts) {
		case originKeyParts:
			originCount += cell.Count
			result.Origins = append(result.Origins, client.Origin{Service: parts[0], Share: cell.Count})
		case operationKeyParts:
			result.SelectedSpans += cell.Count
			if others := baseline.cells[string(cell.Key)]; others != nil {
				result.BaselineSpans += others.Count
			} else {
				result.SelectedWithoutBaseline += cell.Count
			}
		}
	}
	for index := range result.Origins {
		result.Origins[index].Share /= originCount
	}
	slices.SortStableFunc(result.Origins, func(a, b client.Origin) int { return cmp.Compare(b.Share, a.Share) })
}

// rankValues returns the values that are more frequent among the selected spans than expected, the most distinguishing first.
func rankValues(frequent []*Cell, selected, baseline *mergedCells) []*comparedValue {
	type identity struct{ key, typedText string }
	values := make(map[identity]*comparedValue)
	for _, cell := range frequent {
		parts := splitKey(cell.Key)
		if len(parts) != valueKeyParts {
			continue
		}
		operationKey := appendKeyPart(appendKeyPart(nil, parts[0]), parts[1])
		selectedTotal := selected.cells[string(operationKey)]
		if selectedTotal == nil {
			continue
		}
		scope := traceql.FieldKind(parts[2][0])
		// The root span has its attributes as its own, and the spans below it as inherited ones. They are one value.
		id := identity{traceql.Field{Kind: getOwnScope(scope), Key: parts[3]}.String(), parts[4]}
		value := values[id]
		if value == nil {
			value = &comparedValue{scope: scope, key: parts[3], typedText: parts[4]}
			values[id] = value
		}
		value.scope = max(value.scope, scope)
		value.addOperation(cell, selectedTotal, baseline.cells[string(cell.Key)], baseline.cells[string(operationKey)])
	}
	ranked := slices.DeleteFunc(slices.Collect(maps.Values(values)), func(value *comparedValue) bool {
		return value.selectedCount <= value.expectedCount*(1+1e-9)
	})
	slices.SortFunc(ranked, func(a, b *comparedValue) int {
		return cmp.Or(cmp.Compare(b.getScore(), a.getScore()), cmp.Compare(a.key, b.key), cmp.Compare(a.scope, b.scope), cmp.Compare(a.typedText, b.typedText))
	})
	return ranked
}

func getOwnScope(scope traceql.FieldKind) traceql.FieldKind {
	if scope == rootScope {
		return traceql.FieldSpanAttribute
	}
	return scope
}

// addOperation takes the cells of the value and of the whole operation, among the selected spans and the others. The latter may be nil.
func (v *comparedValue) addOperation(selectedValue, selectedTotal, baselineValue, baselineTotal *Cell) {
	v.traceCount = max(v.traceCount, selectedValue.TraceCount)
	v.selectedCount += selectedValue.Count
	if baselineTotal == nil { // Nothing shows that the value is unusual for this operation.
		v.expectedCount += selectedValue.Count
		return
	}
	var share float64
	if baselineValue != nil {
		share = baselineValue.Count / baselineTotal.Count
	}
	v.expectedCount += share * selectedTotal.Count
	v.expectedVariance += selectedTotal.Count * selectedTotal.Count * share * (1 - share) / float64(baselineTotal.TraceCount)
}

// getScore returns the excess of selected spans that have the value, less its uncertainty. A value that few traces have may be
// frequent among their spans by chance.
func (v *comparedValue) getScore() float64 {
	excess := v.selectedCount - v.expectedCount
	return excess - confidenceFactor*math.Sqrt(excess*excess/float64(v.traceCount+4)+v.expectedVariance)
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
