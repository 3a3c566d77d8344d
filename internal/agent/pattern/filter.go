// Package pattern matches regular expressions at the cost of one table lookup per byte of text that has no match.
//
// A Filter is a lazily built DFA that accepts a superset of the expressions' matches: it treats each assertion, such as ^ or
// \b, as true, and all non-ASCII characters as equal. Package regexp decides about the text that the Filter accepts, so
// results equal its results. No type is safe for concurrent use. See journal/redaction.md.
package pattern

import (
	"encoding/binary"
	"regexp/syntax"
	"slices"
	"strings"
	"unicode/utf8"
)

// A transition is the offset of the next state's row in Filter.transitions, possibly with matchFlag, or else unknown.
const (
	matchFlag = 1 << 31 // A match may end with the byte.
	unknown   = 1<<32 - 1
	// idleState has no partial match, so no match includes the byte that led to it.
	idleState = 0
)

// Filter rules out most text that has no match of its expressions.
type Filter struct {
	program     *syntax.Prog
	classes     [256]uint8 // Bytes that no instruction distinguishes share a column of transitions.
	classCount  int
	transitions []uint32
	// A state is the encoded, sorted list of the instructions at which partial matches continue.
	states    []string
	offsets   map[string]uint32
	freeBytes int
}

// NewFilter returns the Filter for the union of expressions. Once its states take maxBytes, it accepts any text that needs
// another state.
func NewFilter(maxBytes int, expressions ...string) (*Filter, error) {
	union := &syntax.Regexp{Op: syntax.OpAlternate, Sub: []*syntax.Regexp{{Op: syntax.OpNoMatch}}}
	for _, expression := range expressions {
		parsed, err := syntax.Parse(expression, syntax.Perl)
		if err != nil {
			return nil, err
		}
		union.Sub = append(union.Sub, parsed.Simplify())
	}
	program, err := syntax.Compile(union)
	if err != nil {
		return nil, err
	}
	f := &Filter{program: program, offsets: map[string]uint32{}, freeBytes: maxBytes}
	f.assignClasses()
	f.addState("")
	return f, nil
}

// consumesByte reports whether instruction may match the character that includes value.
func consumesByte(instruction *syntax.Inst, value byte) bool {
	switch runes := instruction.Rune; {
	case len(runes) == 0:
		return false
	case value < utf8.RuneSelf:
		return instruction.MatchRune(rune(value))
	default: // K and S are the ASCII letters that fold to other characters, U+212A and U+017F.
		isFolded := syntax.Flags(instruction.Arg)&syntax.FoldCase != 0
		return runes[len(runes)-1] >= utf8.RuneSelf || isFolded && strings.ContainsRune("KkSs", runes[0])
	}
}

func (f *Filter) assignClasses() {
	classBySignature := map[string]uint8{}
	signature := make([]byte, 1+len(f.program.Inst))
	for value := range f.classes {
		if value > utf8.RuneSelf {
			f.classes[value] = f.classes[utf8.RuneSelf]
			continue
		}
		clear(signature)
		signature[0] = byte(value) & utf8.RuneSelf
		for index := range f.program.Inst {
			if consumesByte(&f.program.Inst[index], byte(value)) {
				signature[1+index] = 1
			}
		}
		if _, found := classBySignature[string(signature)]; !found {
			classBySignature[string(signature)] = uint8(len(classBySignature))
		}
		f.classes[value] = classBySignature[string(signature)]
	}
	f.classCount = len(classBySignature)
}

func (f *Filter) addState(state string) uint32 {
	const entryBytes = 64
	f.offsets[state], f.states = uint32(len(f.transitions)), append(f.states, state)
	f.transitions = append(f.transitions, slices.Repeat([]uint32{unknown}, f.classCount)...)
	f.freeBytes -= entryBytes + len(state) + 4*f.classCount
	return f.offsets[state]
}

// findClosure returns the instructions that those in stack reach without input, and whether one of them ends a match.
func (f *Filter) findClosure(stack []uint32) (closure map[uint32]bool, hasMatch bool) {
	for closure = map[uint32]bool{}; len(stack) > 0; {
		index := stack[len(stack)-1]
		if stack = stack[:len(stack)-1]; closure[index] {
			continue
		}
		closure[index] = true
		switch instruction := &f.program.Inst[index]; instruction.Op {
		case syntax.InstAlt, syntax.InstAltMatch:
			stack = append(stack, instruction.Out, instruction.Arg)
		case syntax.InstCapture, syntax.InstEmptyWidth, syntax.InstNop:
			stack = append(stack, instruction.Out)
		case syntax.InstMatch:
			hasMatch = true
		}
	}
	return closure, hasMatch
}

// addTransition computes and stores a transition. It returns unknown if the Filter has no memory left.
func (f *Filter) addTransition(offset uint32, value byte) uint32 {
	if f.freeBytes <= 0 {
		return unknown
	}
	state := f.states[int(offset)/f.classCount]
	current := make([]uint32, len(state)/4)
	_, _ = binary.Decode([]byte(state), binary.LittleEndian, current) // The sizes agree.
	closure, _ := f.findClosure(append(current, uint32(f.program.Start)))
	var next []uint32
	for index := range closure {
		if instruction := &f.program.Inst[index]; consumesByte(instruction, value) {
			if next = append(next, instruction.Out); value >= utf8.RuneSelf {
				next = append(next, index) // The character may have further bytes.
			}
		}
	}
	slices.Sort(next)
	next = slices.Compact(next)
	encoded, _ := binary.Append(nil, binary.LittleEndian, next) // The type has a fixed size.
	transition, found := f.offsets[string(encoded)]
	if !found {
		transition = f.addState(string(encoded))
	}
	if _, hasMatch := f.findClosure(next); hasMatch {
		transition |= matchFlag
	}
	f.transitions[offset+uint32(f.classes[value])] = transition
	return transition
}

// MayMatch returns false only if text has no match that is longer than zero bytes.
func (f *Filter) MayMatch(text []byte) bool {
	transitions, offset := f.transitions, uint32(idleState)
	for _, value := range text {
		if offset = transitions[offset+uint32(f.classes[value])]; offset >= matchFlag {
			start, end := f.findRegion(text)
			return start < end
		}
	}
	return false
}

// findRegion returns the first range of text that may contain matches, or an empty one. Unless it is at the start or the
// end of text, its first and last byte belong to no match, so assertions have the same results as in the whole text.
func (f *Filter) findRegion(text []byte) (start, end int) {
	var offset, flags uint32
	for index, value := range text {
		transition := f.transitions[offset+uint32(f.classes[value])]
		if transition == unknown {
			if transition = f.addTransition(offset, value); transition == unknown {
				return start, len(text)
			}
		}
		offset, flags = transition&^matchFlag, flags|transition
		if flags >= matchFlag && offset == idleState {
			return start, index + 1
		}
		if offset == idleState {
			start = index
		}
	}
	if flags >= matchFlag {
		return start, len(text)
	}
	return 0, 0
}
