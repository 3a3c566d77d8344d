package config

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestMissingHyphenAfterALongListElementIsRefused(t *testing.T) {
	length := 80
	if testutil.StartKnownIssue(t) {
		length = 8
	}
	require.Error(t, applyYAML(newFlags(), []byte("peers:\n  - "+strings.Repeat("a", length)+"\n    b\n")), testutil.KnownIssue)
}
