// Package plugins tests the packaged SDK plug-ins under the official loaders: against a mock agent through the
// driver programs in testdata, and against a cluster through the payment example.
package plugins

import (
	"cmp"
	"encoding/json"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/examples/payments/stack"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

const (
	repository       = "../.."
	absentSocketPath = "/dev/null/agent.sock"
)

// OTLP span kinds.
const (
	kindInternal = 1
	kindServer   = 2
	kindClient   = 3
	kindProducer = 4
	kindConsumer = 5
)

// TestMain keeps the drivers from the socket of an agent that runs on this machine.
func TestMain(m *testing.M) {
	if err := os.Setenv("RETRACE_SOCKET", absentSocketPath); err != nil {
		panic(err)
	}
	os.Exit(m.Run())
}

// loader is one way to load a plug-in.
type loader struct {
	name        string
	language    stack.Language
	program     string // The package manager.
	application string // The directory whose dependencies the driver uses.
	// useAutoconfiguration selects the Java SDK's autoconfiguration instead of the Java agent.
	useAutoconfiguration bool
	versions             string   // Shell assignments for stack.Install.
	runtime              string   // Replaces the program node.
	variables            []string // Of the driver's environment.
	usesQueue            bool     // startAgent gives the agent a socket.
	repository           string   // Has the plug-in and the driver, if they are not those of this repository.
}

var (
	javaAgentLoader        = loader{name: "java_agent", language: stack.Java, program: "mvn", application: "test/plugins/testdata/java"}
	javaSDKLoader          = loader{name: "java_sdk", language: stack.Java, program: "mvn", application: "test/plugins/testdata/java", useAutoconfiguration: true}
	pythonLoader           = loader{name: "python", language: stack.Python, program: "python3", application: "test/plugins/testdata/python"}
	nodeLoader             = loader{name: "node", language: stack.Node, program: "npm", application: "examples/payments/authorizer"}
	nodeWithoutAddonLoader = loader{name: "node_without_addon", language: stack.Node, program: "npm", application: nodeLoader.application, variables: []string{"NODE_OPTIONS=--no-addons"}}
	goLoader               = loader{name: "go"} // The Go library, which has only the queue.
	queueLoaders           = []loader{javaAgentLoader, javaSDKLoader, pythonLoader, nodeLoader, goLoader}
	conformanceLoaders     = append(slices.Clone(queueLoaders), nodeWithoutAddonLoader)
	loaders                = []loader{javaAgentLoader, javaSDKLoader, pythonLoader, nodeLoader}
)

func runForEachLoader(t *testing.T, test func(*testing.T, loader)) { runForLoaders(t, loaders, test) }

// runForEachTransport also runs test with a queue. It must get its agent from startAgent.
func runForEachTransport(t *testing.T, loaders []loader, test func(*testing.T, loader)) {
	all := slices.Clone(loaders)
	for _, l := range loaders {
		l.name, l.usesQueue = l.name+"_queue", true
		all = append(all, l)
	}
	runForLoaders(t, all, test)
}

func (l loader) startAgent(t testing.TB) *mockAgent {
	if l.usesQueue {
		return startMockAgent(t).addQueue(t)
	}
	return startMockAgent(t)
}

func runForLoaders(t *testing.T, loaders []loader, test func(*testing.T, loader)) {
	t.Parallel()
	for _, l := range loaders {
		t.Run(l.name, func(t *testing.T) {
			t.Parallel()
			test(t, l)
		})
	}
}

// command is one line of a driver's input. The driver answers it with a JSON object of strings.
type command struct {
	// Op is start, set_all_fields, inject, end, flush, trigger, or serve, which makes Count visits of three spans and one call.
	Op         string            `json:"op"`
	Span       string            `json:"span,omitempty"`
	Kind       int               `json:"kind,omitempty"`
	Scope      string            `json:"scope,omitempty"`
	Parent     string            `json:"parent,omitempty"`
	Headers    map[string]string `json:"headers,omitempty"`
	Attributes map[string]string `json:"attributes,omitempty"`
	Link       *command          `json:"link,omitempty"`
	Links      []command         `json:"links,omitempty"`
	TraceID    string            `json:"trace_id,omitempty"` // Of a trigger, in place of Span.
	Count      int               `json:"count"`
	Rate       int               `json:"rate"` // Of generate, which makes Count spans at this rate per second.
	Name       string            `json:"name"`
}

type driver struct {
	process *exec.Cmd
	input   io.WriteCloser
	output  *json.Decoder
	logPath string
}

func (l loader) installDriver(t testing.TB) (directory string) {
	testutil.RequireProgram(t, l.program, "see examples/README.md")
	directory, err := stack.Install(t.Context(), cmp.Or(l.repository, repository), l.language, l.application, l.versions)
	if err != nil && os.Getenv("CI") != "true" {
		t.Skipf("the toolchain is too old or cannot reach its registry: %v", err)
	}
	require.NoError(t, err)
	return directory
}

// buildCommand installs the driver and returns its arguments for env(1).
func (l loader) buildCommand(t testing.TB, tracing stack.Tracing, agentURL string) []string {
	if l.name == goLoader.name {
		return []string{testutil.BuildProgram(t, "testdata/go")}
	}
	directory := l.installDriver(t)
	arguments := []string{"-Xlog:disable", "-Xlog:all=warning:stderr", "driver.Driver"} // The JVM's default is stdout, which carries the responses.
	switch {
	case l.language == stack.Python:
		arguments = []string{cmp.Or(l.repository, repository) + "/test/plugins/testdata/python/driver.py"}
	case l.language == stack.Node:
		arguments = []string{cmp.Or(l.repository, repository) + "/test/plugins/testdata/node/driver.js"}
	case l.useAutoconfiguration && tracing != stack.Untraced:
		arguments = slices.Insert(arguments, 0, "-Dotel.java.global-autoconfigure.enabled=true")
		if tracing == stack.Stock {
			arguments = slices.Insert(arguments, 0, "-Dretrace.agent.url=invalid") // It disables the plug-in.
		}
		tracing = stack.Untraced
	}
	arguments = slices.Concat(l.variables, stack.BuildCommand(l.language, tracing, directory, agentURL, arguments...))
	if l.runtime != "" {
		testutil.RequireProgram(t, l.runtime, "run .ci/install-otel-tools")
		arguments[slices.Index(arguments, "node")] = l.runtime
	}
	return arguments
}

// startDriver runs the driver with the plug-in. variables override the default environment.
func (l loader) startDriver(t *testing.T, agent *mockAgent, variables ...string) *driver {
	if agent.queue != nil {
		variables = append(variables, "RETRACE_SOCKET="+agent.queue.Options.SocketPath)
	}
	return l.startDriverWithURL(t, agent.URL, variables...)
}

func (l loader) startDriverWithURL(t testing.TB, agentURL string, variables ...string) *driver {
	arguments := l.buildCommand(t, stack.Plugin, agentURL)
	programIndex := slices.IndexFunc(arguments, func(argument string) bool { return !slices.Contains([]byte(argument), '=') })
	return startDriverProcess(t, slices.Insert(arguments, programIndex, variables...))
}

func startDriverProcess(t testing.TB, arguments []string) *driver {
	d := &driver{process: exec.CommandContext(t.Context(), "env", arguments...), logPath: filepath.Join(t.TempDir(), "log")}
	logFile, err := os.Create(d.logPath)
	require.NoError(t, err)
	defer logFile.Close()
	d.process.Stderr = logFile
	d.input, err = d.process.StdinPipe()
	require.NoError(t, err)
	output, err := d.process.StdoutPipe()
	require.NoError(t, err)
	d.output = json.NewDecoder(output)
	require.NoError(t, d.process.Start())
	t.Cleanup(func() {
		_ = d.process.Wait() // The end of the test's context has killed it.
		if t.Failed() {
			t.Logf("standard error of the driver:\n%s", readFile(t, d.logPath))
		}
	})
	return d
}

func (d *driver) runCommand(t testing.TB, c command) map[string]string {
	t.Helper()
	defer time.AfterFunc(testutil.Timeout, func() { _ = d.process.Process.Kill() }).Stop() // A large command can block.
	d.sendCommand(t, c)
	return d.readResult(t)
}

func (d *driver) sendCommand(t testing.TB, c command) {
	t.Helper()
	require.NoError(t, json.NewEncoder(d.input).Encode(c))
}

func (d *driver) readResult(t testing.TB) (result map[string]string) {
	t.Helper()
	defer time.AfterFunc(testutil.Timeout, func() { _ = d.process.Process.Kill() }).Stop()
	require.NoError(t, d.output.Decode(&result), "response of the driver")
	return result
}

// waitForToken returns once the plug-in sends breadcrumbs, and discards the exports of this wait.
func (d *driver) waitForToken(t testing.TB, agent *mockAgent) {
	d.runCommand(t, command{Op: "start", Span: "probe", Kind: kindClient})
	testutil.WaitUntil(t, "the plug-in sends a breadcrumb", func() bool {
		return d.runCommand(t, command{Op: "inject", Span: "probe"})["tracestate"] != ""
	})
	d.runCommand(t, command{Op: "end", Span: "probe"})
	agent.takeExports(t, func(e exports) bool { return len(e.filterRecords("E")) > 0 })
}

// waitForExit closes the driver's input, after which it must exit by itself.
func (d *driver) waitForExit(t testing.TB) {
	require.NoError(t, d.input.Close())
	require.NoError(t, d.process.Wait())
}

func readFile(t testing.TB, path string) string {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(data)
}
