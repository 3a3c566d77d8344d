package rules

import (
	"fmt"
	"hash/maphash"
	"math"
	"reflect"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/dalmora-pay/retrace/internal/agent/pattern"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
)

// Evaluator applies rules to spans, and remembers the latest requests of each operation. It is not thread-safe.
type Evaluator struct {
	dispatcher *Dispatcher
	maxBytes   int
	createdAt  time.Time
	view       spanView
	rules      []compiledRule
	histories  historyTable
	searches   chan<- *RelatedSearch // See SetSearchQueue.
}

var nameSeed = maphash.MakeSeed()

type compiledRule struct {
	conditions    []condition
	definition    Rule
	limiter       *rate.Limiter
	matchedTraces *matchSet
}

// NewEvaluator returns an Evaluator with no rules. maxBytes limits the fixed tables of its rules.
func NewEvaluator(dispatcher *Dispatcher, maxBytes int) *Evaluator {
	view := spanView{keyIndexes: map[string]int{}, maxCounterBytes: maxBytes / 8, hasFreeMemory: dispatcher.hasFreeMemory}
	evaluator := &Evaluator{dispatcher: dispatcher, maxBytes: maxBytes, createdAt: time.Now(), view: view}
	evaluator.histories.spans = newCallCounter(maxSpanCounterBytes)
	return evaluator
}

// SetRules replaces the rules by the result of Load. An unchanged rule keeps its statistics and its rate cap's state.
func (evaluator *Evaluator) SetRules(definitions []Rule) error {
	if byteCount := estimateTableBytes(definitions); byteCount > evaluator.maxBytes {
		return fmt.Errorf("%d rules need %d bytes, expected at most %d: remove some or raise --buffer-size", len(definitions), byteCount, evaluator.maxBytes)
	}
	previous := evaluator.rules
	evaluator.rules = nil
	for _, definition := range definitions {
		index := slices.IndexFunc(previous, func(rule compiledRule) bool { return reflect.DeepEqual(rule.definition, definition) })
		if index >= 0 {
			evaluator.rules = append(evaluator.rules, previous[index])
			previous = slices.Delete(previous, index, index+1) // A rule file and the cluster settings may have equal rules.
		} else {
			evaluator.rules = append(evaluator.rules, evaluator.compileRule(definition))
		}
	}
	return nil
}

// CloneWithRules returns an Evaluator with empty statistics for some of the rules that SetRules has accepted. The two
// share the counts of repeated_calls, so they must not be used concurrently.
func (evaluator *Evaluator) CloneWithRules(definitions []Rule) *Evaluator {
	clone := NewEvaluator(evaluator.dispatcher, evaluator.maxBytes)
	clone.view.calls, clone.view.callSpans = evaluator.view.calls, evaluator.view.callSpans
	for _, definition := range definitions {
		clone.rules = append(clone.rules, clone.compileRule(definition))
	}
	return clone
}

func estimateTableBytes(definitions []Rule) (byteCount int) {
	const ruleBytes, statisticBytes = 18 << 10, 96 << 10
	for _, definition := range definitions {
		if byteCount += ruleBytes; definition.LatencyPercentile != nil || definition.RareAttribute != nil {
			byteCount += statisticBytes
		}
		if definition.Attribute != nil && definition.Attribute.Matches != "" {
			size, _ := pattern.MeasureSize(definition.Attribute.Matches) // Parse has checked it.
			byteCount += pattern.MaxBytes + size*pattern.BytesPerSize
		}
	}
	return byteCount
}

// GetRuleCount returns the number of rules in force.
func (evaluator *Evaluator) GetRuleCount() int { return len(evaluator.rules) }

func (evaluator *Evaluator) compileRule(definition Rule) compiledRule {
	evaluator.dispatcher.createSeries(definition.Name)
	conditions := evaluator.view.compileFilters(&definition)
	if definition.Related.LastRequests > 0 {
		conditions = append(conditions, func() bool {
			evaluator.addToHistory()
			return true
		})
	}
	maxPerSecond := float64(defaultMaxPerSecond)
	if definition.MaxPerSecond != nil {
		maxPerSecond = *definition.MaxPerSecond
	}
	return compiledRule{
		matchedTraces: new(matchSet),
		conditions:    append(conditions, evaluator.view.compileConditions(&definition)...),
		definition:    definition,
		// Stock SDKs export every 5 s, so the burst holds the matches of one such batch.
		limiter: rate.NewLimiter(rate.Limit(maxPerSecond), int(math.Ceil(5*maxPerSecond))),
	}
}

// EvaluateSpan passes the triggers for a valid span to the dispatcher.
func (evaluator *Evaluator) EvaluateSpan(now time.Time, source *Source, span []byte, fields *otlp.SpanFields) {
	evaluator.view.setSpan(source, span, fields)
	if fields.IsEntry() {
		evaluator.addToHistory()
	}
	for index := range evaluator.rules {
		if rule := &evaluator.rules[index]; rule.matchSpan() {
			evaluator.handleMatch(now, rule)
		}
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
		evaluator.histories.addTrace(view.getOperationHash(), view.fields.TraceID, view.fields.SpanID)
	}
}

func (evaluator *Evaluator) handleMatch(now time.Time, rule *compiledRule) {
	view, definition := &evaluator.view, &rule.definition
	name := evaluator.getTriggerName(definition)
	hash := view.fields.TraceID.Hash() ^ maphash.String(nameSeed, name)
	if !rule.matchedTraces.addMatch(hash, now.Sub(evaluator.createdAt)) {
		return
	}
	switch {
	case definition.DryRun && rule.limiter.AllowN(now, 1):
		evaluator.dispatcher.countResult(definition.Name, resultDryRun)
	case definition.DryRun:
		evaluator.dispatcher.countResult(definition.Name, resultDryRunRateLimited)
	case evaluator.dispatcher.isMuted(name): // It uses no token, which the other names of the rule may need.
		evaluator.dispatcher.countResult(definition.Name, resultMuted)
	case !rule.limiter.AllowN(now, 1):
		evaluator.dispatcher.countResult(definition.Name, resultRateLimited)
	default:
		origin := model.TriggerRequest{TraceID: view.fields.TraceID, Name: name, Service: view.source.GetService()}
		evaluator.dispatcher.addTrigger(definition.Name, origin, origin.TraceID)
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
