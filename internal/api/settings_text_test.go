package api

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/agent/rules"
	"github.com/dalmora-pay/retrace/internal/settings"
)

func fetchDefaultSettings() (*settings.Settings, error) { return settings.NewDefault(), nil }

func TestSettingsWithJoinedListElementsAreRefused(t *testing.T) {
	for document, expected := range map[string]string{
		"redaction:\n  patterns: >\n    sk_live_\\w+\n    whsec_\\w+":             "line 2: redaction",
		"redaction:\n  patterns:\n    - sk_live_\\w+\n     - whsec_\\w+":          "line 3: redaction",
		"redaction:\n  patterns: 'a\n    b'":                                      "line 2: redaction",
		"redaction:\n  patterns:\n    - " + strings.Repeat("a", 80) + "\n      b": "line 3: redaction",
		"edge-services:\n  - web\n   - mobile":                                    "line 2: edge-services",
		"external_destinations:\n  - topic=a\n   - topic=b":                       "line 2: external_destinations",
		"indexed_attributes:\n  - a\n   - b":                                      "line 2: indexed_attributes",
	} {
		_, err := ParseSettings([]byte(document), fetchDefaultSettings)
		require.ErrorContains(t, err, expected+": YAML joins")
	}
	update, err := ParseSettings([]byte("indexed_attributes: >\n  a\n  b"), fetchDefaultSettings)
	require.NoError(t, err)
	require.JSONEq(t, `["a", "b"]`, string(update["indexed_attributes"]))
}

func TestPrintedSettingsWithALongPatternAreAccepted(t *testing.T) {
	current := settings.NewDefault()
	current.Redaction.Patterns = []string{strings.Repeat("word ", 60) + "end"}
	var printed strings.Builder
	require.NoError(t, settings.WriteYAML(&printed, current.Encode()))
	update, err := ParseSettings([]byte(printed.String()), fetchDefaultSettings)
	require.NoError(t, err)
	require.Contains(t, string(update["redaction"]), current.Redaction.Patterns[0])
}

func TestClusterRulesEqualTheRulesOfTheSameFile(t *testing.T) {
	for _, value := range []string{"2027_01", "07.01", "1.", ".5", "1.10", "05", "0x1F", "1e3", "-0", ".inf", "True", "FALSE", "true", "2027-01-10"} {
		document := fmt.Appendf(nil, `rules:
  - {name: a, service: %[1]s, operation: %[1]s, error: True, attribute: {key: %[1]s, equals: %[1]s, matches: %[1]s}}
  - {name: b, trace_id_ratio: .5, attribute: {key: k, min: 1_000, max: 0x1000}}`, value)
		expected, err := rules.Parse(document)
		require.NoError(t, err, value)
		for range 2 { // The second iteration reads the output of `settings get`.
			update, err := ParseSettings(document, fetchDefaultSettings)
			require.NoError(t, err, value)
			encoded := fmt.Appendf(nil, `{"rules": %s}`, update["rules"])
			actual, err := rules.ParseStored(encoded)
			require.NoError(t, err, value)
			require.Equal(t, expected, actual, value)
			var printed strings.Builder
			require.NoError(t, settings.WriteYAML(&printed, encoded))
			document = []byte(printed.String())
		}
	}
}
