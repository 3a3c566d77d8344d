package redaction

import (
	"regexp/syntax"
	"testing"

	"github.com/stretchr/testify/require"
)

// The filter computes its transitions under the buffer's lock, and each costs as much as the alternatives that may follow a digit.
func TestCardPrefixHasOneAlternativePerFirstCharacter(t *testing.T) {
	firstCharacters := map[rune]bool{}
	for _, separator := range separators {
		firstCharacters[[]rune(separator)[0]] = true
	}
	node, err := syntax.Parse(getCardPrefixExpression(), syntax.Perl)
	require.NoError(t, err)
	for nodes := []*syntax.Regexp{node}; len(nodes) > 0; nodes = append(nodes[1:], nodes[0].Sub...) {
		require.LessOrEqual(t, len(nodes[0].Sub), len(firstCharacters), "alternatives of %s", nodes[0])
	}
}
