package yamlfile

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"
)

// FuzzListCheck checks that doubled line breaks leave the tree of a valid document unchanged.
func FuzzListCheck(f *testing.F) {
	for _, seed := range []string{"a: &x\n  - b\n   - c\nd: *x\n", "a: >+\n b\n\n  c\nd: [e,\r\n f]", "---\n? a\n: {b: \"c\\\n d\"}\n...\n", "{\"a\":\n[\"\\/\"]}"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		if _, err := Parse(text); err == nil {
			if err := (ListCheck{IsList: func(string, *yaml.Node) bool { return true }}).CheckText(text); err != nil {
				require.ErrorContains(t, err, "YAML joins")
			}
		}
	})
}
