package cli

import (
	"encoding/json"
	"fmt"
	"slices"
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
		_, err := readSettingsUpdate("-", strings.NewReader("redaction:\n  keys: "+keys), func() (json.RawMessage, error) { return json.RawMessage("{}"), nil })
		require.ErrorContains(t, err, `key "card number" contains " "`, keys)
	}
}

func TestRedactionBeyondTheLimitsIsAcceptedOnlyIfTheClusterHasIt(t *testing.T) {
	var committed []string
	for index := range 300 {
		committed = append(committed, fmt.Sprintf("token%d_[a-z]+", index))
	}
	encodeSettings := func(patterns []string) json.RawMessage {
		encoded, err := json.Marshal(map[string]any{"redaction": map[string]any{"patterns": patterns}})
		require.NoError(t, err)
		return encoded
	}
	readUpdate := func(patterns []string) error {
		_, err := readSettingsUpdate("-", strings.NewReader(string(encodeSettings(patterns))), func() (json.RawMessage, error) { return encodeSettings(committed), nil })
		return err
	}
	require.NoError(t, readUpdate(committed))
	require.NoError(t, readUpdate(committed[10:]))
	require.ErrorContains(t, readUpdate(slices.Concat(committed[10:], []string{"other"})), "291 redaction patterns, expected at most 256")
}
