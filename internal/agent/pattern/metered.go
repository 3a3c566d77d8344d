package pattern

import (
	"io"
	"regexp"
	"regexp/syntax"
	"slices"
	"unicode/utf8"
)

// meteredReader is an io.RuneReader that shows how far a search has read.
type meteredReader struct {
	text        []byte
	offset      int
	limit       int  // The offset at which the steps are used up.
	isContext   bool // The next byte precedes the search. It is one rune, because assertions treat all non-ASCII runes alike.
	isTruncated bool // A read was refused because of limit.
}

func (r *meteredReader) ReadRune() (value rune, sizeBytes int, err error) {
	switch {
	case r.offset == len(r.text):
		return 0, 0, io.EOF
	case r.offset >= r.limit:
		r.isTruncated = true
		return 0, 0, io.EOF
	case r.isContext:
		value, sizeBytes, r.isContext = rune(r.text[r.offset]), 1, false
	default:
		value, sizeBytes = utf8.DecodeRune(r.text[r.offset:])
	}
	r.offset += sizeBytes
	return value, sizeBytes, nil
}

func (p *Pattern) hasAssertion() bool {
	return slices.ContainsFunc(p.filter.program.Inst, func(instruction syntax.Inst) bool { return instruction.Op == syntax.InstEmptyWidth })
}

// compileWithContext returns an expression for any rune followed by a match. Package regexp has no search from an offset,
// and assertions such as \b depend on the preceding rune.
func (p *Pattern) compileWithContext() (*regexp.Regexp, error) {
	parsed, err := syntax.Parse(p.expression.String(), syntax.Perl)
	if err != nil {
		return nil, err
	}
	return regexp.Compile((&syntax.Regexp{Op: syntax.OpConcat, Sub: []*syntax.Regexp{{Op: syntax.OpAnyChar}, parsed}}).String())
}

// appendMeteredMatches is AppendMatches for the matches in text[region.Start:region.End] from position on. It charges the
// bytes that each search reads.
func (p *Pattern) appendMeteredMatches(matches []Range, text []byte, region Range, position int, remainingSteps *int) (_ []Range, isComplete bool) {
	stepsPerByte, expression, hasAssertion := len(p.filter.program.Inst), p.expression, p.hasAssertion()
	var reader meteredReader
	for text = text[:region.End]; position < len(text); {
		start, hasContext := position, hasAssertion && position > region.Start
		if hasContext {
			start--
		}
		if hasContext && expression == p.expression {
			var err error
			if expression, err = p.getContextExpression(); err != nil {
				return matches, false // The expression is at a limit of package regexp.
			}
		}
		if *remainingSteps < minSearchSteps {
			return matches, false
		}
		reader = meteredReader{text: text, offset: start, limit: start + *remainingSteps/stepsPerByte, isContext: hasContext}
		found := expression.FindReaderIndex(&reader)
		*remainingSteps -= min(max((reader.offset-start)*stepsPerByte, minSearchSteps), *remainingSteps)
		if reader.isTruncated || found == nil {
			return matches, !reader.isTruncated
		}
		match := Range{start + found[0], start + found[1]}
		if hasContext && match.Start == start {
			match.Start++
		} else if hasContext {
			match.Start += getRuneBytes(text[match.Start:])
		}
		if position = match.End; match.Start < match.End {
			matches = append(matches, match)
		} else {
			position += getRuneBytes(text[position:])
		}
	}
	return matches, true
}

func getRuneBytes(text []byte) int {
	_, sizeBytes := utf8.DecodeRune(text)
	return sizeBytes
}
