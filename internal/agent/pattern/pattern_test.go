package pattern

import (
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func requireSameAsRegexp(t *testing.T, p *Pattern, text string) {
	var expected []Range
	for _, match := range p.expression.FindAllStringIndex(text, -1) {
		if match[0] < match[1] {
			expected = append(expected, Range{match[0], match[1]})
		}
	}
	require.Equal(t, p.expression.MatchString(text), p.Match([]byte(text)), "%s in %q", p.expression, text)
	actual, isComplete := p.AppendMatches(nil, []byte(text), new(1<<60))
	require.True(t, isComplete)
	require.Equal(t, expected, actual, "%s in %q", p.expression, text)
	actual, isComplete = p.appendMeteredMatches(nil, []byte(text), Range{0, len(text)}, 0, new(1<<60))
	require.True(t, isComplete)
	require.Equal(t, expected, actual, "metered search for %s in %q", p.expression, text)
}

func generateExpression(random *rand.Rand, depth int) (expression string) {
	atoms := strings.Fields(`a b k 1 @ é . \d \w \W \s \S [^a] [aé] \pL (?i:k) (?i:s) (?i:É) (?s:.) \x{fffd} \b \B ^ $ (?m:^) (?m:$)`)
	repetitions := []string{"", "", "", "*", "+", "?", "*?", "+?", "{2}", "{1,3}"}
	for range 1 + random.IntN(3) {
		atom := atoms[random.IntN(len(atoms))]
		if depth > 0 && random.IntN(4) == 0 {
			atom = generateExpression(random, depth-1) + "|" + generateExpression(random, depth-1)
		}
		expression += "(?:" + atom + ")" + repetitions[random.IntN(len(repetitions))]
	}
	return expression
}

func TestResultsEqualThoseOfRegexp(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	characters := []string{"a", "a", "b", "K", "1", "@", " ", "\n", "é", "\u212a", "\u017f", "\xff", "\xc3"}
	for index := range 1200 {
		p, err := Compile(generateExpression(random, 2))
		require.NoError(t, err)
		if index%4 == 0 {
			p.filter.freeBytes = random.IntN(400)
		}
		for range 20 {
			var text string
			for range random.IntN(24) {
				text += characters[random.IntN(len(characters))]
			}
			requireSameAsRegexp(t, p, text)
		}
	}
}

func TestFilterRejectsTextWithoutAMatch(t *testing.T) {
	filter, err := NewFilter(MaxBytes, `[\w.+-]+@[\w-]+\.[\w.]+`, `\d{3}-\d{2}-\d{4}`)
	require.NoError(t, err)
	for text, expected := range map[string]bool{"": false, "ada@example": false, "é 123-45-678": false, "a@b.c": true, "123-45-6789": true} {
		require.Equal(t, expected, filter.MayMatch([]byte(text)), text)
	}
}

func FuzzResultsEqualThoseOfRegexp(f *testing.F) {
	f.Add(`(?i)\bsk_\w+?$|"[^"]*"`, "a sk_1 \"é\" ſK_2")
	f.Fuzz(func(t *testing.T, expression, text string) {
		if _, err := regexp.Compile(expression); err == nil && len(expression) < 100 {
			p, err := Compile(expression)
			require.NoError(t, err)
			requireSameAsRegexp(t, p, text)
		}
	})
}

func TestSearchAfterAnAssertionCompilesOnlyOnce(t *testing.T) {
	compiled, err := Compile(`'[^']*'|\b\d+\b`)
	require.NoError(t, err)
	text := []byte("INSERT INTO t VALUES (1, 'a', 2, 'b', 3, 'c')")
	search := func() {
		remainingSteps := 1 << 30
		matches, isComplete := compiled.AppendMatches(nil, text, &remainingSteps)
		require.True(t, isComplete)
		require.Len(t, matches, 6)
	}
	search()
	compileAllocationCount := testing.AllocsPerRun(1, func() { _, _ = compiled.compileWithContext() })
	require.Less(t, testing.AllocsPerRun(100, search), compileAllocationCount)
}
