package cli

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// runCommand runs a client command against a server with handler, and returns the standard output.
func runCommand(t *testing.T, handler http.HandlerFunc, arguments ...string) string {
	t.Helper()
	server := httptest.NewServer(handler)
	defer server.Close()
	var stdout, stderr strings.Builder
	require.Zero(t, Run(t.Context(), "", append(arguments, "--url", server.URL), &stdout, &stderr), stderr.String())
	return stdout.String()
}

func TestTokenFlagOverridesVariables(t *testing.T) {
	const fileToken = "token_from_the_file"
	tokenPath := filepath.Join(t.TempDir(), "read.token")
	require.NoError(t, os.WriteFile(tokenPath, []byte(fileToken), 0o600))
	t.Setenv("RETRACE_TOKEN_FILE", tokenPath)
	t.Setenv("RETRACE_TOKEN", "token_from_the_variable")
	for _, testCase := range []struct {
		arguments     []string
		expectedToken string
	}{
		{[]string{"list"}, fileToken},
		{[]string{"list", "--token", "token_from_the_flag"}, "token_from_the_flag"},
		{[]string{"list", "--token", "token_from_the_flag", "--token-file", tokenPath}, fileToken},
	} {
		var actualHeader string
		runCommand(t, func(response http.ResponseWriter, request *http.Request) {
			actualHeader = request.Header.Get("Authorization")
			_, _ = io.WriteString(response, "{}")
		}, testCase.arguments...)
		require.Equal(t, "Bearer "+testCase.expectedToken, actualHeader, "arguments %q", testCase.arguments)
	}
}

func TestForcedRecoveryWarnsOfUndoneDeletionsAndSettings(t *testing.T) {
	for action, expectsWarning := range map[string]bool{"none": false, "adopted": false, "rebuilt": true, "recreated": true} {
		output := runCommand(t, func(response http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(response, `{"groups": [{"group": "metadata", "action": %q}]}`, action)
		}, "admin", "force-recovery")
		require.Equal(t, expectsWarning, strings.Contains(output, "repeat recent deletions"), "action %s: %s", action, output)
	}
}
