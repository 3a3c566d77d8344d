package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/sim/fleet"
)

// runFleet runs three coordinator machines and two agent machines on loopback addresses, and returns their errors.
// It skips a machine for which getFlags returns nil. The results are in directory.
func runFleet(t *testing.T, directory string, getFlags func(index int) []string) []error {
	const portCount, machineCount = 4, 5
	ports, releasePorts, err := localcluster.ReservePorts(portCount)
	require.NoError(t, err)
	defer releasePorts()
	failures := make([]error, machineCount)
	var running sync.WaitGroup
	for index := range failures {
		if flags := getFlags(index); flags != nil {
			running.Go(func() {
				failures[index] = runSimulator(t, slices.Concat([]string{
					"fleet", "run", smokeScenario, "--binary", retraceBinary, "--keep-priority", "--coordinators", "3", "--agent-machines", "2",
					"--index", fmt.Sprint(index), "--host-prefix", "127.0.0.1", "--listen-address", fmt.Sprintf("127.0.0.1%d", index), "--port", fmt.Sprint(ports[0]),
					"--interface", "lo", "--output-dir", directory, "--data-dir", t.TempDir(),
				}, flags)...)
			})
		}
	}
	running.Wait()
	return failures
}

func TestFleetRunRestartsOneCoordinatorAndPrintsItsTable(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	failures := runFleet(t, directory, func(int) []string {
		return []string{"--start-timeout", "3m", "--set", "faults=[{at_s: 2, action: restart, target: coordinator_leader, duration_s: 1}]", "--set", "drain_s=30"}
	})
	actual := requireNoViolation(t, filepath.Join(directory, "report.json"), failures[3])
	require.Equal(t, make([]error, 4), slices.Delete(failures, 3, 4))
	require.Positive(t, actual.Triggers["slow"].Complete)
	var table strings.Builder
	require.NoError(t, fleet.PrintTable(&table, directory, 140))
	for _, expected := range []string{"on 2 machines, 3 coordinators", "| Pinned | 2 |", "| Status | 3 |", "| Cores: Retrace |", "| Coordinator CPU per trace"} {
		require.Contains(t, table.String(), expected)
	}
	records, err := os.ReadFile(filepath.Join(directory, "machines.json"))
	require.NoError(t, err)
	require.Equal(t, 1, strings.Count(string(records), `"action":"restart"`))
	require.FileExists(t, filepath.Join(directory, "coordinators", "c2.log"))
}

func TestFailedStartOfAFleetRunEndsEveryMachine(t *testing.T) {
	t.Parallel()
	for expected, test := range map[string]struct {
		flags   []string // Of machine 1.
		timeout string
	}{
		`--interface "absent" is not in /proc/net/dev`: {[]string{"--interface", "absent"}, "3m"},
		"c1 exited; its log ends with":                 {[]string{"--coordinator-flag=--absent"}, "3m"},
		"still waiting for machine 1 to start":         {nil, "10s"},
	} {
		t.Run(expected, func(t *testing.T) {
			t.Parallel()
			failures := runFleet(t, t.TempDir(), func(index int) []string {
				if index != 1 {
					return []string{"--start-timeout", test.timeout}
				}
				return test.flags
			})
			for index, failure := range failures {
				if index != 1 || test.flags != nil {
					require.ErrorContains(t, failure, expected, "machine %d", index)
				}
			}
		})
	}
}
