package rules

import (
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/agent/pattern"
)

// The memory of rules, which TestMemoryEstimateCoversTheHeap checks.
const (
	loadedRuleBytes   = 600
	compiledRuleBytes = 700
	guardBytes        = 200
	statisticBytes    = 96 << 10
	seriesBytes       = 2 << 10
	matchSetBytes     = 16 << 10
	// Further rules share these, which can only cause a repeated trigger.
	maxMatchSetCount = 64
	// Further rules export a series from its first count on, so that a scrape does not grow with the rules that never match.
	maxZeroSeriesRuleCount = 256
)

const (
	// The plans are discarded once they number maxPlanCount, or refer to maxPlanEntryCount rules.
	maxPlanCount      = 1024
	maxPlanEntryCount = 16 << 10
	// A rule that does not fit is tried again after compileRetryDelay. It may then take the memory of the services that have
	// sent no span for serviceIdleTimeout.
	compileRetryDelay  = time.Minute
	serviceIdleTimeout = 10 * time.Minute
)

// loadedRule is a rule in force. One with serviceTests is compiled once a service that passes them sends a span.
type loadedRule struct {
	definition   Rule
	serviceTests []func(*Source) bool
	// loadedBytes is the memory that the rule always takes, and compiledBytes what compiled adds.
	loadedBytes, compiledBytes int
	position                   int // Among the rules in force.
	compiled                   *compiledRule
}

// servicePlan has the rules with serviceTests that apply to one service.
type servicePlan struct {
	ruleIndex
	rules   []*loadedRule
	usedAt  time.Time
	retryAt time.Time // Zero unless a rule did not fit.
	isStale bool      // It has left Evaluator.plans.
}

// compileFailure says that a rule did not fit.
type compileFailure struct {
	err error
	at  time.Time
}

func loadRule(definition Rule) *loadedRule {
	filter, _ := parseSpanFilter(definition.Where) // Parse has checked it, and the sizes below.
	rule := &loadedRule{definition: definition, loadedBytes: loadedRuleBytes + definition.countTextBytes()}
	if definition.Service != "" {
		rule.serviceTests = append(rule.serviceTests, func(source *Source) bool { return source.serviceName == rule.definition.Service })
	}
	for _, expression := range filter.ofService {
		test, byteCount := compileServiceTest(expression)
		rule.serviceTests = append(rule.serviceTests, test)
		rule.loadedBytes += byteCount
	}
	expressionBytes, _ := measureExpressions(slices.Concat(filter.ofOperation, filter.others)...)
	guardSets, _ := findRequirements(&definition, filter)
	rule.compiledBytes = compiledRuleBytes + expressionBytes + guardBytes*len(slices.Concat(guardSets...))
	if definition.LatencyPercentile != nil || definition.RareAttribute != nil {
		rule.compiledBytes += statisticBytes
	}
	if definition.Attribute != nil && definition.Attribute.Matches != "" {
		size, _ := pattern.MeasureSize(definition.Attribute.Matches)
		rule.compiledBytes += pattern.MaxBytes + size*pattern.BytesPerSize
	}
	return rule
}

func (rule *loadedRule) isForAllServices() bool { return len(rule.serviceTests) == 0 }

func (rule *loadedRule) appliesTo(source *Source) bool {
	for _, test := range rule.serviceTests {
		if !test(source) {
			return false
		}
	}
	return true
}

// memoryUse sums the estimated memory of rules.
type memoryUse struct{ byteCount, compiledCount int }

func (use memoryUse) withCompiledRule(rule *loadedRule) memoryUse {
	use.byteCount += rule.compiledBytes
	if use.compiledCount < maxMatchSetCount {
		use.byteCount += matchSetBytes
	}
	if use.compiledCount < maxZeroSeriesRuleCount {
		use.byteCount += seriesBytes
	}
	use.compiledCount++
	return use
}

// withRule counts what a rule needs before any span arrives.
func (use memoryUse) withRule(rule *loadedRule) memoryUse {
	use.byteCount += rule.loadedBytes
	if rule.isForAllServices() {
		return use.withCompiledRule(rule)
	}
	return use
}

// SelectFittingRules returns each of definitions that SetRules accepts together with required and the earlier results.
func (evaluator *Evaluator) SelectFittingRules(required, definitions []Rule) (selected []Rule) {
	var use memoryUse
	for _, definition := range required {
		use = use.withRule(loadRule(definition))
	}
	for _, definition := range definitions {
		if next := use.withRule(loadRule(definition)); next.byteCount <= evaluator.maxBytes {
			use = next
			selected = append(selected, definition)
		}
	}
	return selected
}

// SetRules replaces the rules by the result of Load. An unchanged rule keeps its statistics and its rate cap's state.
func (evaluator *Evaluator) SetRules(definitions []Rule) error {
	previous := map[string][]*loadedRule{} // A rule file and the cluster settings may have equal rules.
	for _, rule := range evaluator.rules {
		previous[rule.definition.Name] = append(previous[rule.definition.Name], rule)
	}
	var use memoryUse
	rules := make([]*loadedRule, len(definitions))
	for position, definition := range definitions {
		namesakes := previous[definition.Name]
		if index := slices.IndexFunc(namesakes, func(rule *loadedRule) bool { return reflect.DeepEqual(rule.definition, definition) }); index >= 0 {
			rules[position] = namesakes[index]
			previous[definition.Name] = slices.Delete(namesakes, index, index+1)
		} else {
			rules[position] = loadRule(definition)
		}
		if use = use.withRule(rules[position]); use.byteCount > evaluator.maxBytes {
			return fmt.Errorf("the first %d of %d rules need %d bytes, expected at most %d: remove some or raise --buffer-size",
				position+1, len(definitions), use.byteCount, evaluator.maxBytes)
		}
	}
	evaluator.installRules(rules, use)
	return nil
}

// installRules takes the memory that rules need before any span arrives.
func (evaluator *Evaluator) installRules(rules []*loadedRule, use memoryUse) {
	evaluator.rules = rules
	evaluator.discardPlans()
	evaluator.failure.Store(nil)
	var (
		common    []*compiledRule
		commonUse memoryUse
	)
	for position, rule := range rules {
		rule.position = position
		switch {
		case rule.isForAllServices():
			if rule.compiled == nil {
				rule.compiled = evaluator.compileRule(rule, commonUse.compiledCount)
			}
			commonUse = commonUse.withCompiledRule(rule)
			common = append(common, rule.compiled)
		case rule.compiled == nil:
		case use.withCompiledRule(rule).byteCount <= evaluator.maxBytes:
			use = use.withCompiledRule(rule)
		default:
			rule.compiled = nil
		}
	}
	evaluator.use = use
	evaluator.commonRules = newRuleIndex(common, &evaluator.view)
}

func (evaluator *Evaluator) discardPlans() {
	for _, plan := range evaluator.plans {
		*plan = servicePlan{isStale: true} // A Source may still refer to it.
	}
	clear(evaluator.plans)
	evaluator.planEntryCount = 0
}

// getPlan returns the plan of the source's service.
func (evaluator *Evaluator) getPlan(now time.Time, source *Source) *servicePlan {
	if source.plan == nil || source.plan.isStale {
		source.plan = evaluator.plans[source.serviceHash]
	}
	if source.plan != nil && !source.plan.retryAt.IsZero() && now.After(source.plan.retryAt) {
		evaluator.releaseIdleRules(now)
		source.plan = nil
	}
	if source.plan == nil {
		source.plan = evaluator.createPlan(now, source)
	}
	source.plan.usedAt = now
	return source.plan
}

func (evaluator *Evaluator) createPlan(now time.Time, source *Source) *servicePlan {
	if len(evaluator.plans) >= maxPlanCount || evaluator.planEntryCount >= maxPlanEntryCount {
		evaluator.discardPlans()
	}
	var compiled []*compiledRule
	plan := new(servicePlan)
	for _, rule := range evaluator.rules {
		if rule.isForAllServices() || !rule.appliesTo(source) {
			continue
		}
		if err := evaluator.compileIfFitting(rule); err != nil {
			evaluator.failure.Store(&compileFailure{fmt.Errorf("rule %q is not applied to service %q: %w", rule.definition.Name, source.GetService(), err), now})
			plan.retryAt = now.Add(compileRetryDelay)
			continue
		}
		plan.rules = append(plan.rules, rule)
		compiled = append(compiled, rule.compiled)
	}
	plan.ruleIndex = newRuleIndex(compiled, &evaluator.view)
	evaluator.plans[source.serviceHash] = plan
	evaluator.planEntryCount += plan.entryCount
	return plan
}

func (evaluator *Evaluator) compileIfFitting(rule *loadedRule) error {
	if rule.compiled != nil {
		return nil
	}
	use := evaluator.use.withCompiledRule(rule)
	if use.byteCount > evaluator.maxBytes {
		return fmt.Errorf("the rules of this host's services need over %d bytes: remove some or raise --buffer-size", evaluator.maxBytes)
	}
	rule.compiled = evaluator.compileRule(rule, evaluator.use.compiledCount)
	evaluator.use = use
	return nil
}

// releaseIdleRules frees the rules that apply only to idle services, and discards the plans of those services and the partial ones.
func (evaluator *Evaluator) releaseIdleRules(now time.Time) {
	isUsed := map[*loadedRule]bool{}
	for hash, plan := range evaluator.plans {
		isIdle := now.Sub(plan.usedAt) >= serviceIdleTimeout
		for _, rule := range plan.rules {
			isUsed[rule] = isUsed[rule] || !isIdle
		}
		if isIdle || !plan.retryAt.IsZero() {
			evaluator.planEntryCount -= plan.entryCount
			*plan = servicePlan{isStale: true}
			delete(evaluator.plans, hash)
		}
	}
	evaluator.failure.Store(nil)
	evaluator.use = memoryUse{}
	for _, rule := range evaluator.rules {
		evaluator.use = evaluator.use.withRule(rule)
		switch {
		case rule.isForAllServices():
		case isUsed[rule]:
			evaluator.use = evaluator.use.withCompiledRule(rule)
		default:
			rule.compiled = nil
		}
	}
}

// GetError returns why a rule does not apply to a service that has sent spans recently, or nil. It is safe for concurrent use.
func (evaluator *Evaluator) GetError() error {
	if failure := evaluator.failure.Load(); failure != nil && time.Since(failure.at) < serviceIdleTimeout {
		return failure.err
	}
	return nil
}

// GetRuleCount returns the number of rules in force.
func (evaluator *Evaluator) GetRuleCount() int { return len(evaluator.rules) }
