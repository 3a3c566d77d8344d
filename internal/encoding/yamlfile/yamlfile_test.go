package yamlfile

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFileThatWouldExhaustMemoryOrTimeIsRefused(t *testing.T) {
	nested, manyKeys := "a0: &a0 {k: v}\n", ""
	for level := range 12 {
		nested += fmt.Sprintf("a%d: &a%[1]d {<<: [%s]}\n", level+1, strings.Repeat(fmt.Sprintf("*a%d,", level), 10))
	}
	for index := range maxKeyCount + 1 {
		manyKeys += fmt.Sprintf("k%d: 1\n", index)
	}
	for text, expected := range map[string]string{
		"rules: [&a " + strings.Repeat("x", 80_000) + strings.Repeat(", *a", 20_000) + "]": "aliases expanded",
		nested:                              "aliases expanded",
		"a: &a [*a]":                        "contains itself",
		manyKeys:                            "exceeds 4096 keys",
		strings.Repeat("a: 1\n", 4000):      "line 2: a is already set on line 1",
		"a: {{ .Values.a }}":                "expected a string as key",
		strings.Repeat("#", MaxBytes) + " ": "exceeds",
	} {
		_, err := Parse([]byte(text))
		require.ErrorContains(t, err, expected)
	}
}

func TestEscapesOfJSONAreRead(t *testing.T) {
	root, err := Parse([]byte(`"a\/b \ud83d\ude00 \\/"`))
	require.NoError(t, err)
	require.Equal(t, "a/b \U0001F600 \\/", root.Value)
}

func TestSyntaxErrorNamesItsCause(t *testing.T) {
	for text, expected := range map[string]string{
		"```yaml\na: 1\n```\n":        "Markdown fence on line 1",
		"a:\u00a01\nb: 2\n":           "line 1 has a tab or a no-break space",
		"a:\n\tb: 2\n":                "line 2 has a tab",
		"// Settings\n{\n\"a\": 1\n}": "comment on line 1",
	} {
		_, err := Parse([]byte(text))
		require.ErrorContains(t, err, expected)
	}
}
