package rules

import (
	"cmp"
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/traceql"
)

// Evaluator applies rules to spans, and remembers the latest requests of each operation. It is not thread-safe.
type Evaluator struct {
	dispatcher *Dispatcher
	maxBytes   int
	createdAt  time.Time
	view       spanView
	histories  historyTable
	searches   chan<- *RelatedSearch // See SetSearchQueue.

	rules          []*loadedRule
	use            memoryUse               // At most maxBytes.
	commonRules    ruleIndex               // Those that apply to every service.
	plans          map[uint64]*servicePlan // By Source.serviceHash.
	planEntryCount int
	failure        atomic.Pointer[compileFailure] // The last one, or nil.
	matchSets      []*matchSet
	nextMatchSet   int
}

var nameSeed = maphash.MakeSeed()

type compiledRule struct {
	conditions       []condition
	testedSpanNumber uint64

	*loadedRule
	guardSets     []guardSet
	threshold     spanThreshold
	limiter       ruleLimiter
	matchedTraces *matchSet
	matchSeed     uint64 // It separates the rules that share matchedTraces.
}

// NewEvaluator returns an Evaluator with no rules. maxBytes limits the fixed tables of its rules.
func NewEvaluator(dispatcher *Dispatcher, maxBytes int) *Evaluator {
	view := spanView{
		keyIndexes: map[string]int{}, decodedFields: map[traceql.Field]*decodedField{}, maxCounterBytes: maxBytes / 8, hasFreeMemory: dispatcher.hasFreeMemory,
	}
	evaluator := &Evaluator{dispatcher: dispatcher, maxBytes: maxBytes, createdAt: time.Now(), view: view, plans: map[uint64]*servicePlan{}}
	evaluator.histories.spans = newCallCounter(maxSpanCounterBytes)
	return evaluator
}

// CloneWithRules returns an Evaluator with empty statistics for some of the rules that SetRules has accepted. The two
// share the counts of repeated_calls, so they must not be used concurrently.
func (evaluator *Evaluator) CloneWithRules(definitions []Rule) *Evaluator {
	clone := NewEvaluator(evaluator.dispatcher, evaluator.maxBytes)
	if slices.ContainsFunc(definitions, func(rule Rule) bool { return rule.RepeatedCalls != nil }) {
		evaluator.view.createCallCounters()
	}
	clone.view.calls, clone.view.callSpans = evaluator.view.calls, evaluator.view.callSpans
	_ = clone.SetRules(definitions) // A subset of the accepted rules fits.
	return clone
}

// compileRule takes the count of the rules that are compiled already.
func (evaluator *Evaluator) compileRule(rule *loadedRule, compiledCount int) *compiledRule {
	definition, view := &rule.definition, &evaluator.view
	if compiledCount < maxZeroSeriesRuleCount {
		evaluator.dispatcher.createSeries(definition.Name)
	}
	filter, _ := parseSpanFilter(definition.Where) // Parse has checked it.
	conditions := view.compileFilters(definition, filter)
	if definition.recordsHistory() {
		conditions = append(conditions, func() bool {
			evaluator.addToHistory()
			return true
		})
	}
	maxPerSecond := float64(defaultMaxPerSecond)
	if definition.MaxPerSecond != nil {
		maxPerSecond = *definition.MaxPerSecond
	}
	compiled := &compiledRule{
		loadedRule:    rule,
		conditions:    append(conditions, view.compileConditions(definition, filter)...),
		matchedTraces: evaluator.assignMatchSet(),
		matchSeed:     rand.Uint64(),
		limiter:       newRuleLimiter(maxPerSecond),
	}
	compiled.guardSets, compiled.threshold = findRequirements(definition, filter)
	return compiled
}

// assignMatchSet returns a new set for each of the first maxMatchSetCount rules, and then each of those in turn.
func (evaluator *Evaluator) assignMatchSet() *matchSet {
	if len(evaluator.matchSets) < maxMatchSetCount {
		evaluator.matchSets = append(evaluator.matchSets, new(matchSet))
		return evaluator.matchSets[len(evaluator.matchSets)-1]
	}
	evaluator.nextMatchSet = (evaluator.nextMatchSet + 1) % maxMatchSetCount
	return evaluator.matchSets[evaluator.nextMatchSet]
}

// EvaluateSpan passes the triggers for a valid span to the dispatcher, in the order of the rules.
func (evaluator *Evaluator) EvaluateSpan(now time.Time, source *Source, span []byte, fields *otlp.SpanFields) {
	view := &evaluator.view
	view.setSpan(source, span, fields)
	if fields.IsEntry() {
		evaluator.addToHistory()
	}
	if len(evaluator.rules) == 0 {
		return
	}
	plan := evaluator.getPlan(now, source) // It may add keys, so it precedes the first read of an attribute.
	evaluator.commonRules.findMatches(view)
	plan.findMatches(view)
	if len(view.matches) > 1 {
		slices.SortFunc(view.matches, func(a, b *compiledRule) int { return cmp.Compare(a.position, b.position) })
	}
	for _, rule := range view.matches {
		evaluator.handleMatch(now, rule)
	}
}

func (rule *compiledRule) matchSpan() bool {
	for _, holds := range rule.conditions {
		if !holds() {
			return false
		}
	}
	return true
}

// addToHistory adds the current span's trace to the history of its operation.
func (evaluator *Evaluator) addToHistory() {
	if view := &evaluator.view; !view.isInHistory {
		view.isInHistory = true
		evaluator.histories.addTrace(view.getOperationHash(), view.fields, !view.source.IsFromQueue)
	}
}

func (evaluator *Evaluator) handleMatch(now time.Time, rule *compiledRule) {
	view, definition := &evaluator.view, &rule.definition
	name := evaluator.getTriggerName(definition)
	hash := view.fields.TraceID.Hash() ^ maphash.String(nameSeed, name) ^ rule.matchSeed
	if !rule.matchedTraces.addMatch(hash, now.Sub(evaluator.createdAt)) {
		return
	}
	share := rule.limiter.getShare(now, view.source.serviceHash, evaluator.dispatcher)
	switch {
	case definition.DryRun && rule.limiter.takeToken(now, share):
		evaluator.dispatcher.countResult(definition.Name, resultDryRun)
	case definition.DryRun:
		evaluator.dispatcher.countResult(definition.Name, resultDryRunRateLimited)
	case evaluator.dispatcher.isMuted(name): // It uses no token, which the other names of the rule may need.
		evaluator.dispatcher.countResult(definition.Name, resultMuted)
	case !rule.limiter.takeToken(now, share):
		evaluator.dispatcher.countResult(definition.Name, resultRateLimited)
		evaluator.dispatcher.addSkippedMatch(&share.skipped)
	default:
		origin := model.TriggerRequest{TraceID: view.fields.TraceID, Name: name, Service: view.source.GetService()}
		evaluator.dispatcher.addMatch(definition.Name, origin, &share.skipped, rule.limiter.getHoldDuration(now, share))
		related := relatedSet{origin: origin.TraceID, remaining: definition.Related}
		evaluator.collectRelated(&related, true)
		evaluator.dispatcher.addRelated(definition.Name, origin, related.ids)
		evaluator.queueSearch(definition.Name, origin, &related)
	}
}

// getTriggerName returns the rule's name, unless the span's trigger attribute holds a name.
func (evaluator *Evaluator) getTriggerName(definition *Rule) string {
	if view := &evaluator.view; definition.TriggerAttribute != nil {
		text, _ := view.findScalar(view.keyIndexes[triggerAttributeKey], view.requestsTrigger).GetString()
		if name := string(text); name != "true" && name != "1" && model.ValidateTriggerName(name) == nil {
			return name
		}
	}
	return definition.Name
}
