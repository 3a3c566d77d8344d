package config

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestListElementWithSurplusIndentationIsRefused(t *testing.T) {
	require.ErrorContains(t, applyYAML(newFlags(), []byte("name: a\npeers:\n  - a\n   - b\n")), "line 3: peers: YAML joins")
	require.NoError(t, applyYAML(newFlags(), []byte("name: a\n  b\npeers:\n  - a\n  - b\n")))
}
