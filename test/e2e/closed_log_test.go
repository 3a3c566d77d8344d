package e2e

import (
	"net/http"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestNodesSurviveTheExitOfTheirLogReader(t *testing.T) {
	t.Parallel()
	up := startUp(t, t.TempDir(), "--agents=1", "--buffer-size=8MB", reserveBasePort(t))
	for _, node := range []describedNode{up.Agents[0], up.Coordinators[0]} {
		require.NoError(t, syscall.Kill(node.PID, syscall.SIGKILL))
		waitUntilStopped(t, node)
		reader, writer, err := os.Pipe()
		require.NoError(t, err)
		require.NoError(t, reader.Close())
		command := exec.Command(node.Command[0], node.Command[1:]...)
		command.Stderr = writer
		startCommand(t, command)
		require.NoError(t, writer.Close())
		api := client.New(node.APIURL+node.HTTPURL, "")
		testutil.WaitForSuccess(t, func() error { return api.CheckReady(t.Context()) })
	}
	status, body := sendRequest(t, http.MethodGet, up.Coordinators[0].APIURL+"/api/v1/traces", nil)
	require.Equal(t, http.StatusServiceUnavailable, status)
	require.Contains(t, string(body), "cannot write its audit log")
}
