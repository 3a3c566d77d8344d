package config

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestListElementWithSurplusIndentationIsRefused(t *testing.T) {
	require.ErrorContains(t, applyYAML(newFlags(), []byte("name: a\npeers:\n  - a\n   - b\n")), "line 3: peers: YAML joins")
	require.NoError(t, applyYAML(newFlags(), []byte("name: a\n  b\npeers:\n  - a\n  - b\n")))
}

func TestMissingHyphenAfterALongListElementIsRefused(t *testing.T) {
	require.ErrorContains(t, applyYAML(newFlags(), []byte("peers:\n  - "+strings.Repeat("a", 80)+"\n    b\n")), "line 2: peers: YAML joins")
}
