package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/testutil"
	"github.com/dalmora-pay/retrace/sdk"
)

// upProcess is a running "retrace up" with the content of its cluster.json.
type upProcess struct {
	Coordinators, Agents []describedNode
	command              *exec.Cmd
}

type describedNode struct {
	PID             int
	Command         []string
	Socket          string
	APIURL          string `json:"api_url"`
	HTTPURL         string `json:"http_url"`
	DataDirectory   string `json:"data_dir"`
	BufferDirectory string `json:"buffer_dir"`
}

// startCommand runs a process until the test ends.
func startCommand(t *testing.T, command *exec.Cmd) {
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		_ = command.Process.Signal(syscall.SIGTERM) // Both calls fail if the test has stopped the process.
		_ = command.Wait()
	})
}

// startUp writes the output of the command to the file "output" in directory.
func startUp(t *testing.T, directory string, flags ...string) *upProcess {
	output, err := os.Create(filepath.Join(directory, "output"))
	require.NoError(t, err)
	defer output.Close()
	up := &upProcess{command: exec.Command(retraceBinary, append([]string{"up", "--data-dir", directory}, flags...)...)}
	up.command.Stdout, up.command.Stderr = output, t.Output()
	startCommand(t, up.command)
	testutil.WaitForSuccess(t, func() error {
		content, err := os.ReadFile(filepath.Join(directory, "cluster.json"))
		return errors.Join(err, json.Unmarshal(content, up))
	})
	return up
}

func waitForOutput(t *testing.T, directory, expected string) {
	t.Helper()
	testutil.WaitForSuccess(t, func() error {
		if output, _ := os.ReadFile(filepath.Join(directory, "output")); !strings.Contains(string(output), expected) {
			return fmt.Errorf("the output lacks %q:\n%s", expected, output)
		}
		return nil
	})
}

func reserveBasePort(t *testing.T) string {
	ports, release, err := localcluster.ReservePorts(20)
	require.NoError(t, err)
	t.Cleanup(release)
	return fmt.Sprint("--base-port=", ports[0])
}

func waitUntilStopped(t *testing.T, nodes ...describedNode) {
	t.Helper()
	for _, node := range nodes {
		testutil.WaitForSuccess(t, func() error {
			if err := client.New(node.APIURL+node.HTTPURL, "").CheckReady(t.Context()); !errors.Is(err, syscall.ECONNREFUSED) {
				return fmt.Errorf("process %d is still listening", node.PID)
			}
			return nil
		})
	}
}

// checkOutput runs a command line whose arguments contain no spaces.
func checkOutput(t *testing.T, commandLine string, expectedParts ...string) {
	t.Helper()
	actual, err := runRetrace(t, strings.Fields(commandLine)...)
	for _, expected := range expectedParts {
		if err != nil || !strings.Contains(actual, expected) {
			t.Errorf("retrace %s gave %v and\n%s\nexpected %q", commandLine, err, actual, expected)
		}
	}
}

func checkFailure(t *testing.T, commandLine, expected string) {
	t.Helper()
	if _, err := runRetrace(t, strings.Fields(commandLine)...); err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("retrace %s gave the error %v, expected %q", commandLine, err, expected)
	}
}

func TestDemoTraceIsReadableAfterAResume(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	up := startUp(t, directory, "--demo", "--agents=2", "--buffer-size=8MB", reserveBasePort(t))
	url := " --url " + up.Coordinators[1].APIURL
	waitForOutput(t, directory, "complete (evidence: exact")
	output, err := runRetrace(t, strings.Fields("list --from 1h --status complete --confirmed-loss=false --output json"+url)...)
	var page client.Page
	if err := errors.Join(err, json.Unmarshal([]byte(output), &page)); err != nil || len(page.Traces) == 0 {
		t.Fatalf("list gave %s, %v; expected a trace", output, err)
	}
	id := page.Traces[0].TraceID.String()
	checkOutput(t, "trigger --name second --wait "+strings.ToUpper(id)+url, "second on coordinator-1", "█")
	checkOutput(t, "list --trigger second"+url, id)
	checkOutput(t, "status"+url, "coordinator-2", "agent-1", "second")
	checkOutput(t, "admin init --if-needed"+url, "already exists")
	checkFailure(t, "admin init"+url, "HTTP 409")
	checkFailure(t, "admin remove absent"+url, "HTTP 400")
	checkFailure(t, "get abc"+url, "HTTP 404")
	checkFailure(t, "up --data-dir "+directory, "another cluster")

	require.NoError(t, errors.Join(up.command.Process.Signal(os.Interrupt), up.command.Wait()))
	waitUntilStopped(t, slices.Concat(up.Coordinators, up.Agents)...)
	if _, err := os.Stat(up.Agents[0].BufferDirectory); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("the buffer directory remains: %v", err)
	}
	checkFailure(t, "status"+url, "start a cluster with 'retrace up'")
	checkFailure(t, "up --coordinators 5 --data-dir "+directory, "cannot change")
	if resumed := startUp(t, directory); len(resumed.Agents) != 2 {
		t.Errorf("the resumed cluster has %d agents, expected 2", len(resumed.Agents))
	}
	checkOutput(t, "get "+id+url, "complete (evidence: exact", "█")
}

func TestPendingTraceIsFinishedBeforeAStop(t *testing.T) {
	t.Parallel()
	directory, id := t.TempDir(), newTraceID()
	up := startUp(t, directory, "--agents=1", "--coordinators=1", "--buffer-size=8MB", reserveBasePort(t))
	provider := sdk.NewProvider(sdk.WithSocketPath(up.Agents[0].Socket))
	require.NoError(t, provider.WaitUntilConnected(newWaitContext(t)))
	root := provider.StartRootVisit(id)
	agent := client.New(up.Agents[0].HTTPURL, "")
	testutil.WaitForSuccess(t, func() error { return agent.Trigger(t.Context(), id, "slow") })

	require.NoError(t, up.command.Process.Signal(os.Interrupt))
	waitForOutput(t, directory, "traces that are collecting (1)")
	writeNamedSpan(t, &root, id, "root")
	root.End()
	require.NoError(t, errors.Join(provider.Shutdown(newWaitContext(t)), up.command.Wait()))
	checkOutput(t, "get "+id.String()+" --url "+startUp(t, directory).Coordinators[0].APIURL, " complete (evidence: exact, spans: 1")
}

func TestDescribedCommandRestartsAnEmptiedNode(t *testing.T) {
	t.Parallel()
	up := startUp(t, t.TempDir(), "--agents=1", "--buffer-size=8MB", reserveBasePort(t))
	for _, node := range []describedNode{up.Coordinators[0], up.Agents[0]} {
		require.NoError(t, syscall.Kill(node.PID, syscall.SIGKILL))
		waitUntilStopped(t, node)
		require.NoError(t, errors.Join(os.RemoveAll(node.DataDirectory), os.RemoveAll(node.BufferDirectory)))
		startCommand(t, exec.Command(node.Command[0], node.Command[1:]...))
		api := client.New(node.APIURL+node.HTTPURL, "")
		testutil.WaitForSuccess(t, func() error { return api.CheckReady(t.Context()) })
	}
}

func TestNodesDoNotOutliveAKilledLauncher(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has a parent-death signal")
	}
	directory := t.TempDir()
	up := startUp(t, directory, "--agents=1", "--coordinators=1", "--buffer-size=8MB", reserveBasePort(t))
	require.NoError(t, up.command.Process.Kill())
	waitUntilStopped(t, up.Coordinators[0], up.Agents[0])
	require.NoError(t, os.RemoveAll(up.Agents[0].BufferDirectory))
}

func TestUsageErrorsNameTheCause(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	configPath := filepath.Join(directory, "agent.yaml")
	require.NoError(t, os.WriteFile(configPath, []byte("host: a\nbuffer-size: large\n"), 0o600))
	for commandLine, expected := range map[string]string{
		"get":                       "usage: retrace get TRACE_ID",
		"get xyz":                   "not hexadecimal",
		"list --from yesterday":     "--from",
		"list --output yaml":        "expected text or json",
		"admin absent":              "unknown command",
		"rules check " + configPath: "line 1",

		"agent --config " + configPath:                         "line 2: buffer-size",
		"up --buffer-size 1MB --data-dir " + directory:         "at least 8MB",
		"coordinator --api-address :0 --data-dir " + directory: "--insecure-api",
	} {
		checkFailure(t, commandLine, expected)
	}
}
