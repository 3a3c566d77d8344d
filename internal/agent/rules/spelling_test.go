package rules

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEqualsAcceptsOtherSpellingsOnlyOfBooleansAndNumbers(t *testing.T) {
	for spelling, values := range map[string][]any{
		"True": {true, "True", "true", false}, "1_000": {1000, "1_000", "1000", 1}, ".5": {0.5, ".5", "0.5", 5}, "010": {10, "010", "10", 8},
		"9007199254740993": {9007199254740993, "9007199254740993", 9007199254740992},
	} {
		f := newFixture(t, "{name: r, attribute: {key: k, equals: "+spelling+"}}")
		f.addSpans(newAttributeSpans("k", values...)...)
		f.checkTriggers("r:1", "r:2")
	}
}

func TestBackspaceInAnExpressionIsRefusedUnlessStored(t *testing.T) {
	document := []byte(`rules: [{name: r, attribute: {key: k, matches: "\bfoo"}}]`)
	_, err := Parse(document)
	require.ErrorContains(t, err, "backspace")
	_, err = ParseStored(document)
	require.NoError(t, err)
}
