package rules

import (
	"cmp"
	"slices"

	"github.com/dalmora-pay/retrace/internal/otlp"
)

// maxUnguardedCount rules are faster to test than to look up.
const maxUnguardedCount = 16

// nameKeyIndex stands for the span name where the index of an attribute's key is expected.
const nameKeyIndex = -1

// ruleIndex selects the rules that may match a span, so that the others cost it nothing. It only rules out: the conditions of
// a selected rule decide.
type ruleIndex struct {
	unguarded ruleBucket
	ofName    fieldGuards
	byKey     map[int]*fieldGuards   // By the index of an attribute's key.
	byText    map[uint64]*ruleBucket // By hashGuard.
	// entryCount is the count of references to rules, which the index's memory is proportional to.
	entryCount int
}

// fieldGuards says which lookups the span name or one attribute needs.
type fieldGuards struct {
	present       ruleBucket
	hasWholeTexts bool
	prefixLengths []int
}

func (guards *fieldGuards) hasTexts() bool {
	return guards.hasWholeTexts || len(guards.prefixLengths) > 0
}

// ruleBucket holds the rules of one guard, each list in ascending order of minNanoseconds.
type ruleBucket struct{ anyStatus, onlyErrors []bucketEntry }

type bucketEntry struct {
	minNanoseconds uint64
	rule           *compiledRule
}

func hashGuard(keyIndex int, text []byte) uint64 { return extendHash(uint64(keyIndex), text) }

// newRuleIndex files each rule under its guardSet that the fewest other rules could use.
func newRuleIndex(rules []*compiledRule, view *spanView) ruleIndex {
	rules = slices.SortedFunc(slices.Values(rules), func(a, b *compiledRule) int {
		return cmp.Compare(a.threshold.minNanoseconds, b.threshold.minNanoseconds)
	})
	shareCounts := map[guard]int{}
	for _, rule := range rules {
		for _, g := range slices.Concat(rule.guardSets...) {
			shareCounts[g]++
		}
	}
	// A key is present more often than it has a given value.
	getCost := func(guards guardSet) (cost int) {
		for _, g := range guards {
			cost = max(cost, 2*shareCounts[g]+countTrue(g.kind == guardKey))
		}
		return cost
	}
	var index ruleIndex
	for _, rule := range rules {
		if len(rules) <= maxUnguardedCount || len(rule.guardSets) == 0 {
			index.addEntry(&index.unguarded, rule)
			continue
		}
		for _, g := range slices.MinFunc(rule.guardSets, func(a, b guardSet) int { return cmp.Compare(getCost(a), getCost(b)) }) {
			index.addEntry(index.createBucket(g, view), rule)
		}
	}
	return index
}

func (index *ruleIndex) addEntry(bucket *ruleBucket, rule *compiledRule) {
	entries := &bucket.anyStatus
	if rule.threshold.needsError {
		entries = &bucket.onlyErrors
	}
	*entries = append(*entries, bucketEntry{rule.threshold.minNanoseconds, rule})
	index.entryCount++
}

// createBucket returns the existing bucket of g if there is one.
func (index *ruleIndex) createBucket(g guard, view *spanView) *ruleBucket {
	if index.byKey == nil {
		index.byKey = map[int]*fieldGuards{}
		index.byText = map[uint64]*ruleBucket{}
	}
	keyIndex, guards := nameKeyIndex, &index.ofName
	if g.kind != guardName {
		keyIndex = view.addKey(g.key)
		guards = cmp.Or(index.byKey[keyIndex], new(fieldGuards))
		index.byKey[keyIndex] = guards
	}
	switch {
	case g.kind == guardKey:
		return &guards.present
	case !g.isPrefix:
		guards.hasWholeTexts = true
	case !slices.Contains(guards.prefixLengths, len(g.text)):
		guards.prefixLengths = append(guards.prefixLengths, len(g.text))
	}
	hash := hashGuard(keyIndex, []byte(g.text))
	index.byText[hash] = cmp.Or(index.byText[hash], new(ruleBucket))
	return index.byText[hash]
}

// findMatches appends the rules that match the view's span to view.matches, in no fixed order.
func (index *ruleIndex) findMatches(view *spanView) {
	index.unguarded.findMatches(view)
	if index.ofName.hasTexts() {
		index.findTextMatches(view, nameKeyIndex, &index.ofName, view.fields.Name)
	}
	if len(index.byKey) == 0 {
		return
	}
	if !view.hasAttributes {
		view.readAttributes()
	}
	for _, keyIndex := range view.spanAttributes.ListFoundKeys() {
		index.findAttributeMatches(view, keyIndex, view.spanAttributes.GetValue(keyIndex))
	}
	for _, attribute := range view.otherAttributes {
		index.findAttributeMatches(view, attribute.keyIndex, attribute.value)
	}
}

func (index *ruleIndex) findAttributeMatches(view *spanView, keyIndex int, value otlp.Value) {
	guards := index.byKey[keyIndex]
	if guards == nil {
		return
	}
	guards.present.findMatches(view)
	if !guards.hasTexts() {
		return
	}
	for scalar := range value.Scalars() {
		// The conditions overwrite view.text.
		if text, ok := getText(scalar, &view.guardText); ok {
			index.findTextMatches(view, keyIndex, guards, text)
		}
	}
}

func (index *ruleIndex) findTextMatches(view *spanView, keyIndex int, guards *fieldGuards, text []byte) {
	if guards.hasWholeTexts {
		index.byText[hashGuard(keyIndex, text)].findMatches(view)
	}
	for _, length := range guards.prefixLengths {
		if length <= len(text) {
			index.byText[hashGuard(keyIndex, text[:length])].findMatches(view)
		}
	}
}

// findMatches accepts a nil bucket.
func (bucket *ruleBucket) findMatches(view *spanView) {
	if bucket == nil {
		return
	}
	view.testEntries(bucket.anyStatus)
	if view.fields.StatusCode == otlp.StatusError {
		view.testEntries(bucket.onlyErrors)
	}
}

func (view *spanView) testEntries(entries []bucketEntry) {
	for _, entry := range entries {
		if entry.minNanoseconds > 0 && entry.minNanoseconds > view.getDurationNanoseconds() {
			return
		}
		// A span may have several guards of one rule, whose statistics must count it once.
		if rule := entry.rule; rule.testedSpanNumber != view.spanNumber {
			rule.testedSpanNumber = view.spanNumber
			if rule.matchSpan() {
				view.matches = append(view.matches, rule)
			}
		}
	}
}
