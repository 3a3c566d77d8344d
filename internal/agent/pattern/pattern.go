package pattern

import (
	"regexp"
	"sync"
)

// MaxBytes limits the DFA of one Pattern.
const MaxBytes = 32 << 10

const (
	// minSearchSteps makes a limit on steps also limit the count of matches.
	minSearchSteps = 1 << 10
	// A search of a slice is faster than one of a meteredReader, but is charged for its whole region. So only the first
	// maxUnmeteredSearchCount searches of a region use one, if each costs at most the remaining steps divided by unmeteredSearchShare.
	maxUnmeteredSearchCount = 3
	unmeteredSearchShare    = 1 << 10
)

// Pattern is a regular expression with its Filter.
type Pattern struct {
	expression    *regexp.Regexp
	filter        *Filter
	mayMatchEmpty bool
	// getContextExpression calls compileWithContext once, which can take milliseconds.
	getContextExpression func() (*regexp.Regexp, error)
}

// Range is the bytes of a text from Start up to End.
type Range struct{ Start, End int }

// Compile is like regexp.Compile.
func Compile(expression string) (*Pattern, error) { return CompileWithLimit(expression, MaxBytes) }

// CompileWithLimit is Compile with another limit than MaxBytes. A lower one can only make matching slower.
func CompileWithLimit(expression string, maxBytes int) (*Pattern, error) {
	compiled, err := regexp.Compile(expression)
	if err != nil {
		return nil, err
	}
	filter, err := NewFilter(maxBytes, expression)
	if err != nil {
		return nil, err
	}
	_, mayMatchEmpty := filter.findClosure([]uint32{uint32(filter.program.Start)})
	p := &Pattern{expression: compiled, filter: filter, mayMatchEmpty: mayMatchEmpty}
	p.getContextExpression = sync.OnceValues(p.compileWithContext)
	return p, nil
}

// Match is like regexp.Regexp.Match.
func (p *Pattern) Match(text []byte) bool {
	return (p.mayMatchEmpty || p.filter.MayMatch(text)) && p.expression.Match(text)
}

// AppendMatches appends the results of regexp.Regexp.FindAllIndex that are not empty, and subtracts their cost from
// *remainingSteps. A step is one instruction on one byte. isComplete is false if the steps do not suffice.
func (p *Pattern) AppendMatches(matches []Range, text []byte, remainingSteps *int) (_ []Range, isComplete bool) {
	for offset := 0; ; {
		start, end := p.filter.findRegion(text[offset:])
		if start, end = offset+start, offset+end; start == end {
			return matches, true
		}
		if matches, isComplete = p.appendRegionMatches(matches, text, Range{start, end}, remainingSteps); !isComplete || end == len(text) {
			return matches, isComplete
		}
		offset = end - 1
	}
}

// appendRegionMatches is AppendMatches for a result of Filter.findRegion.
func (p *Pattern) appendRegionMatches(matches []Range, text []byte, region Range, remainingSteps *int) (_ []Range, isComplete bool) {
	position := region.Start
	if searchSteps := max((region.End-region.Start)*len(p.filter.program.Inst), minSearchSteps); searchSteps <= *remainingSteps/unmeteredSearchShare {
		found := p.expression.FindAllIndex(text[region.Start:region.End], maxUnmeteredSearchCount)
		*remainingSteps -= min(len(found)+1, maxUnmeteredSearchCount) * searchSteps
		for _, match := range found {
			if position = region.Start + match[1]; match[0] < match[1] {
				matches = append(matches, Range{region.Start + match[0], position})
			}
		}
		if len(found) < maxUnmeteredSearchCount {
			return matches, true
		}
	}
	return p.appendMeteredMatches(matches, text, region, position, remainingSteps)
}
