package pattern

import (
	"errors"
	"fmt"
	"regexp/syntax"
	"slices"
)

const (
	// MaxSize limits the result of MeasureSize for one expression, and for all that redaction uses.
	MaxSize = 8192
	// BytesPerSize is the memory that a unit of MeasureSize takes in a Pattern, apart from the DFA.
	BytesPerSize = 200
	// maxExpressionBytes bounds the memory of the parser.
	maxExpressionBytes = 8 << 10
	runesPerSize       = 12
)

// ErrTooLarge says that an expression exceeds a limit of MeasureSize.
var ErrTooLarge = errors.New("the expression is too large")

// MeasureSize returns about the number of instructions of an expression, without compiling it. A repetition such as {8}
// multiplies its operand, and a class with many ranges, such as \pL, counts as several. With ErrTooLarge, the size is still an estimate.
func MeasureSize(expression string) (int, error) {
	if len(expression) > maxExpressionBytes {
		return len(expression), fmt.Errorf("it has %d bytes, expected at most %d: %w", len(expression), maxExpressionBytes, ErrTooLarge)
	}
	parsed, err := syntax.Parse(expression, syntax.Perl)
	if err != nil {
		return 0, err
	}
	size := measureNode(parsed, 1, containsBeginText(parsed))
	if size > MaxSize {
		return size, fmt.Errorf("it has %d elements with its repetitions expanded, expected at most %d: %w", size, MaxSize, ErrTooLarge)
	}
	return size, nil
}

func containsBeginText(node *syntax.Regexp) bool {
	return node.Op == syntax.OpBeginText || slices.ContainsFunc(node.Sub, containsBeginText)
}

// measureNode measures copyCount copies of node. The copies of a class share its ranges unless the expression is anchored,
// for which package regexp builds a one-pass program.
func measureNode(node *syntax.Regexp, copyCount int, isAnchored bool) int {
	size := copyCount
	switch {
	case node.Op == syntax.OpLiteral:
		size *= len(node.Rune)
	case node.Op == syntax.OpRepeat:
		size, copyCount = copyCount*max(node.Max-node.Min, 1), copyCount*max(node.Min, node.Max, 1)
	case isAnchored:
		size += copyCount * len(node.Rune) / runesPerSize
	default:
		size += len(node.Rune) / runesPerSize
	}
	for _, operand := range node.Sub {
		size += measureNode(operand, copyCount, isAnchored)
	}
	return size
}
