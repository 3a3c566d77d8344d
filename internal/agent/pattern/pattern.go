package pattern

import "regexp"

// MaxBytes limits the DFA of one Pattern.
const MaxBytes = 32 << 10

// minSearchSteps makes a limit on steps also limit the count of matches.
const minSearchSteps = 1 << 10

// Pattern is a regular expression with its Filter.
type Pattern struct {
	expression    *regexp.Regexp
	filter        *Filter
	mayMatchEmpty bool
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
	return &Pattern{compiled, filter, mayMatchEmpty}, nil
}

// Match is like regexp.Regexp.Match.
func (p *Pattern) Match(text []byte) bool {
	return (p.mayMatchEmpty || p.filter.MayMatch(text)) && p.expression.Match(text)
}

// AppendMatches appends the results of regexp.Regexp.FindAllIndex that are not empty, and subtracts their worst-case cost
// from *remainingSteps. A step is one instruction on one byte, and the search for each match may read the rest of its
// region. isComplete is false if the steps do not suffice.
func (p *Pattern) AppendMatches(matches []Range, text []byte, remainingSteps *int) (_ []Range, isComplete bool) {
	for offset := 0; ; {
		start, end := p.filter.findRegion(text[offset:])
		if start, end = offset+start, offset+end; start == end {
			return matches, true
		}
		searchSteps := max((end-start)*len(p.filter.program.Inst), minSearchSteps)
		maxSearchCount := *remainingSteps / searchSteps
		found := p.expression.FindAllIndex(text[start:end], maxSearchCount)
		if *remainingSteps -= min(len(found)+1, maxSearchCount) * searchSteps; len(found) == maxSearchCount {
			return matches, false
		}
		for _, match := range found {
			if match[0] < match[1] {
				matches = append(matches, Range{start + match[0], start + match[1]})
			}
		}
		if offset = end - 1; end == len(text) {
			return matches, true
		}
	}
}
