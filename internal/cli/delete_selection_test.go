package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRedactedValueMayMatch(t *testing.T) {
	for stored, expected := range map[string]matchLevel{
		"c_42": matchCertain, "c_421": matchNone, "c_4": matchNone, "": matchNone,
		"[REDACTED]": matchPossible, "c_[REDACTED]": matchPossible, "[REDACTED]_[REDACTED]2": matchPossible,
		"d_[REDACTED]": matchNone, "[REDACTED]3": matchNone, "c_42[REDACTED]42": matchNone, "[REDACTED]-[REDACTED]": matchNone,
	} {
		require.Equal(t, expected, compareValue(stored, "c_42"), "stored value %q", stored)
	}
}
