package transport

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestInvalidFilesLeaveThePreviousCertificatesInForce(t *testing.T) {
	original, foreign, expired := createCredentials(t), createCredentials(t), t.TempDir()
	require.NoError(t, CreateCertificates(expired, -time.Hour))
	readFile := func(directory, name string) string {
		content, err := os.ReadFile(filepath.Join(directory, string(RoleCoordinator), name))
		require.NoError(t, err)
		return string(content)
	}
	for name, files := range map[string]map[string]string{
		"empty key":           {keyFile: ""},
		"key of another pair": {keyFile: readFile(foreign, keyFile)},
		"unknown authority":   {certificateFile: readFile(foreign, certificateFile), keyFile: readFile(foreign, keyFile)},
		"truncated authority": {authorityFile: readFile(foreign, authorityFile) + readFile(original, authorityFile)[:200]},
		"expired": {
			authorityFile: readFile(expired, authorityFile), certificateFile: readFile(expired, certificateFile), keyFile: readFile(expired, keyFile),
		},
	} {
		directory := t.TempDir()
		require.NoError(t, os.CopyFS(directory, os.DirFS(original)))
		server := newNetwork(t, directory, RoleCoordinator)
		for file, content := range files {
			require.NoError(t, os.WriteFile(filepath.Join(directory, string(RoleCoordinator), file), []byte(content), 0o600))
		}
		server.ReloadCredentials()
		require.Equal(t, http.StatusOK, getStatus(t, newNetwork(t, original, RoleCoordinator), startServer(t, server), ""), name)
	}
}

func TestStreamProtocolIsTheNewestInCommon(t *testing.T) {
	expected := listStreamProtocols()[0]
	actual, err := negotiateProtocol("retrace-stream/999, " + expected + ", retrace-stream/1")
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	_, err = negotiateProtocol("retrace-stream/1")
	require.ErrorContains(t, err, "upgrade the node")
}
