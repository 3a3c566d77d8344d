package redaction

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPatternWithDelimitersIsRefusedUnlessStored(t *testing.T) {
	for expression, isValid := range map[string]bool{`“sk_\w+”`: false, `‘sk_\w+’`: false, `/sk_\w+/g`: false, `/keys/\w+/`: true, `“[^”]+”`: true, `/a/[g]`: true} {
		config := Config{Patterns: []string{expression}}
		require.Equal(t, isValid, config.Validate() == nil, expression)
		_, err := New(config)
		require.NoError(t, err)
	}
}
