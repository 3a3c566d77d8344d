// Package e2e tests the retrace binary as users run it: real processes, sockets and files.
package e2e

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/encoding/bytesize"
	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

// retraceBinary is set once, before any test runs.
var retraceBinary string

func TestMain(m *testing.M) {
	if socketPath := os.Getenv(libraryServiceVariable); socketPath != "" {
		runLibraryService(socketPath)
		return
	}
	os.Exit(buildAndRunTests(m))
}

func buildAndRunTests(m *testing.M) int {
	directory, err := os.MkdirTemp("", "retrace-e2e-")
	if err == nil {
		defer os.RemoveAll(directory)
		retraceBinary = filepath.Join(directory, "retrace")
		err = buildRetrace(retraceBinary)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "build retrace:", err)
		return 1
	}
	return m.Run()
}

func buildRetrace(path string, flags ...string) error {
	build := exec.Command("go", slices.Concat([]string{"build", "-o", path}, flags, []string{"github.com/dalmora-pay/retrace/cmd/retrace"})...)
	build.Stderr = os.Stderr
	return build.Run()
}

// startCluster runs a cluster until the test ends. Zero options select 3 coordinators and 2 agents of 16 MB.
// A failed test prints the end of each node's log.
func startCluster(t *testing.T, options localcluster.Options) *localcluster.Cluster {
	t.Helper()
	options.Binary = cmp.Or(options.Binary, retraceBinary)
	options.DataDirectory = cmp.Or(options.DataDirectory, t.TempDir())
	options.BufferBytes = cmp.Or(options.BufferBytes, 16*bytesize.MB)
	if options.CoordinatorAddresses == nil {
		options.Coordinators = cmp.Or(options.Coordinators, 3)
	}
	if options.HostNames == nil {
		options.HostNames = localcluster.GetHostNames(2)
	}
	cluster, err := localcluster.Start(newWaitContext(t), options)
	require.NoError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			for _, node := range slices.Concat(cluster.Coordinators, cluster.Agents) {
				t.Logf("log of %s:\n%s", node.Name, node.ReadLogTail())
			}
		}
		cluster.Close()
	})
	return cluster
}

// newWaitContext returns a context that ends after testutil.Timeout.
func newWaitContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), testutil.Timeout)
	t.Cleanup(cancel)
	return ctx
}

// triggerTrace repeats a trigger on an agent or a coordinator until it is accepted.
func triggerTrace(t *testing.T, node *localcluster.Node, id client.TraceID, name string) {
	t.Helper()
	ctx := newWaitContext(t)
	testutil.WaitForSuccess(t, func() error { return node.Client.Trigger(ctx, id, name) })
}

// waitForTrace returns the trace once it exists and is finished.
func waitForTrace(t *testing.T, coordinator *localcluster.Node, id client.TraceID) (trace *client.Trace) {
	t.Helper()
	ctx := newWaitContext(t)
	testutil.WaitForSuccess(t, func() (err error) {
		trace, err = coordinator.Client.WaitForTrace(ctx, id)
		return err
	})
	return trace
}

// runRetrace runs the binary and returns its standard output. The error includes its standard error.
func runRetrace(t *testing.T, arguments ...string) (string, error) {
	var stderr bytes.Buffer
	command := exec.CommandContext(newWaitContext(t), retraceBinary, arguments...)
	command.Stderr = &stderr
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%w: %s", err, &stderr)
	}
	return string(output), err
}
