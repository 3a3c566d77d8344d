package e2e

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/sim/report"
)

// The simulator starts its own executable for each service that has a fault, so this test cannot run it in process.
func TestSimulatorKillsAndPausesRealServiceProcesses(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	simulator, reportPath := filepath.Join(directory, "retrace-sim"), filepath.Join(directory, "report.json")
	output, err := exec.CommandContext(t.Context(), "go", "build", "-o", simulator, "github.com/dalmora-pay/retrace/cmd/retrace-sim").CombinedOutput()
	require.NoError(t, err, "%s", output)
	run := exec.CommandContext(t.Context(), simulator, "run", smokeFleetScenario, "--binary", retraceBinary, "--keep-priority", "--report", reportPath,
		"--set", "ingest={library: 0.34, plugin: 0.33, queue_plugin: 0.33}", "--set", "classes.0.duration_ms=400", "--set", "drain_s=45",
		"--set", "faults=[{at_s: 1, every_s: 4, action: restart, target: random_service, count: all, duration_s: 1}, {at_s: 3, action: pause, target: random_service, count: all, duration_s: 1}]")
	run.Stdout, run.Stderr = t.Output(), t.Output()
	runErr := run.Run()
	actual := requireNoViolation(t, reportPath, runErr)
	require.Len(t, actual.Faults, 3)
	var total report.Counts
	for _, trigger := range actual.Triggers {
		total.Merge(&trigger.Counts)
	}
	require.Less(t, total.Whole, total.Offered-total.Refused, "a kill loses the spans of running visits")
	require.Greater(t, total.Whole, total.Offered/2, "restarted and resumed processes deliver their spans")
}
