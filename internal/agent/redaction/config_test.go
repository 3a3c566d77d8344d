package redaction

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/cli/config"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
)

// loadRedactor reads a configuration file and arguments as the agent command does.
func loadRedactor(t *testing.T, fileContent string, arguments ...string) (*Redactor, error) {
	path := filepath.Join(t.TempDir(), "agent.yaml")
	require.NoError(t, os.WriteFile(path, []byte(fileContent), 0o600))
	var parsed Config
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	parsed.RegisterFlags(flags)
	config.RegisterFileFlag(flags)
	require.NoError(t, flags.Parse(append(arguments, "--config", path)))
	if err := config.Apply(flags); err != nil {
		return nil, err
	}
	return New(parsed)
}

func TestEachListFormRedactsEveryEntry(t *testing.T) {
	span := otlptest.Marshal(otlptest.NewSpan(1, "name", otlptest.NewAttribute("a", "secret1"), otlptest.NewAttribute("b", "secret2")))
	requireRedaction := func(fileContent string, arguments ...string) {
		redactor, err := loadRedactor(t, fileContent, arguments...)
		require.NoError(t, err, fileContent)
		_, redacted := redactor.Redact(otlptest.NewSource("service"), span)
		require.NotContains(t, string(redacted), "secret", "%q %q", fileContent, arguments)
	}
	for _, fileContent := range []string{
		"redact-keys: [a, b]", "redact-keys: a, b", "redact-keys: |\n  a\n  b\n", "redact-keys: |\r\n  a,\r\n\r\n  b\r\n",
		"redact-keys: >\n  a,\n  b\n", "redact-keys:\n- a, b", "redact-keys:\n- |\n  a\n  b\n",
		"redact-pattern: |\n  secret\\d{1,2}\n", "redact-pattern: |\n  secret1 \n  secret2\n", "redact-pattern:\n- >\n  secret\\d\n",
		"redact-pattern: 'secret[^, ]+'",
	} {
		requireRedaction(fileContent)
	}
	requireRedaction("", "--redact-keys=a\nb")
	t.Setenv("RETRACE_REDACT_KEYS", "a\nb\n")
	requireRedaction("")
}

func TestAmbiguousFormsAreErrors(t *testing.T) {
	for fileContent, expected := range map[string]string{
		"redact-keys: a b":                  `contains " "`,
		"redact-keys: >\n  a\n  b\n":        "joins its lines",
		"redact-keys: |\n  - a\n  - b\n":    `contains " "`,
		"redact-keys: a;b":                  `contains ";"`,
		"redact-keys: '[a, b]'":             `contains "["`,
		"redact-keys: \u201ca\u201d":        "contains",
		"redact-keys: .*password.*":         `contains ".*"`,
		"redact-pattern: (":                 "missing closing )",
		"redact-pattern: a*":                "matches empty text",
		`redact-pattern: "\bsecret"`:        "control character",
		"redact-pattern:\n- a\\d, b\\d":     "looks like a list",
		"redact-pattern: |\n  - a\n  - b\n": "looks like a list",
		"redact-pattern: >\n  a\n  b\n":     "joins its lines",
	} {
		_, err := loadRedactor(t, fileContent)
		require.ErrorContains(t, err, expected, fileContent)
	}
}
