package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSettingsChangesAreEscaped(t *testing.T) {
	var output strings.Builder
	require.NoError(t, printSettingsChanges(&output, []byte(`{"changes": ["+ trigger_limits.\u001b[31mnoisy: 0"]}`)))
	require.Contains(t, output.String(), `+ trigger_limits.\x1b[31mnoisy: 0`)
}

func TestRedactionKeyWithASpaceIsRefused(t *testing.T) {
	for _, keys := range []string{`["card number"]`, "card number", ">\n    card\n    number"} {
		_, err := readSettingsUpdate("-", strings.NewReader("redaction:\n  keys: "+keys))
		require.ErrorContains(t, err, `key "card number" contains " "`, keys)
	}
}
