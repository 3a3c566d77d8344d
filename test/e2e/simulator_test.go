package e2e

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/sim/command"
	"github.com/dalmora-pay/retrace/internal/sim/report"
	"github.com/dalmora-pay/retrace/internal/sim/scenario"
	"github.com/dalmora-pay/retrace/internal/sim/workload"
)

const (
	smokeScenario       = "../../scenarios/smoke.yaml"
	smokeFleetScenario  = "../../scenarios/smoke-fleet.yaml"
	smokeFaultsScenario = "../../scenarios/smoke-faults.yaml"
)

func runSimulator(t *testing.T, arguments ...string) error {
	if arguments[0] == "run" {
		arguments = append(arguments, "--keep-priority") // Other tests share this process.
	}
	root := command.NewRoot()
	root.SetArgs(arguments)
	root.SetOut(t.Output())
	root.SetErr(t.Output())
	return root.ExecuteContext(t.Context())
}

func requireSimulatorReport(t *testing.T, arguments ...string) *report.Report {
	t.Helper()
	path := filepath.Join(t.TempDir(), "report.json")
	return requireNoViolation(t, path, runSimulator(t, append(arguments, "--report", path)...))
}

// requireNoViolation tolerates a late generator, which depends on the machine's speed, and no other failure.
func requireNoViolation(t *testing.T, reportPath string, runErr error) *report.Report {
	t.Helper()
	actual, err := report.ReadReport(reportPath)
	require.NoError(t, err)
	if actual.ViolationCount != 0 || actual.Valid != (runErr == nil) {
		t.Fatalf("valid %t, error %v, violations %+v", actual.Valid, runErr, actual.Violations)
	}
	for _, reason := range actual.InvalidReasons {
		if !strings.HasSuffix(reason, " late") {
			t.Fatalf("the run is invalid: %s", reason)
		}
	}
	return actual
}

// requireSmokeComplete needs the 2 cores that the scenario is sized for, so its callers must not be parallel tests.
func requireSmokeComplete(t *testing.T, actual *report.Report) {
	t.Helper()
	smoke, err := scenario.Load(filepath.Join(filepath.Dir(smokeScenario), actual.ScenarioName), actual.Overrides)
	require.NoError(t, err)
	var total report.Counts
	for name, trigger := range actual.Triggers {
		total.Merge(&trigger.Counts)
		if trigger.PinLatencyMS.Max == nil || trigger.ReadableLatencyMS.P50 == nil || *trigger.ReadableLatencyMS.P50 == 0 {
			t.Errorf("%s: expected finite measured latencies, actual %+v", name, trigger)
		}
	}
	if expected := int64(workload.New(smoke).TriggeredCount); total.Offered != expected || total.Complete != expected {
		t.Errorf("expected %d complete requests, actual %+v", expected, total)
	}
	if actual.AgentCount != smoke.Fleet.Hosts || min(actual.CPUSeconds.Agents, actual.CPUSeconds.Coordinators, actual.CPUSeconds.Generator) <= 0 {
		t.Errorf("expected %d agents and CPU time for each role, actual %+v", smoke.Fleet.Hosts, actual.Resources)
	}
}

func TestSimulatorCompletesSmoke(t *testing.T) {
	for name, arguments := range map[string][]string{
		"library":       {smokeScenario, "--set", "drain_s=12"},
		"otlp":          {smokeScenario, "--set", "drain_s=12", "--set", "ingest=otlp"},
		"mixed fleet":   {smokeFleetScenario},
		"queue plug-in": {smokeScenario, "--set", "drain_s=12", "--set", "ingest=queue_plugin"},
	} {
		t.Run(name, func(t *testing.T) {
			requireSmokeComplete(t, requireSimulatorReport(t, append([]string{"run", "--binary", retraceBinary}, arguments...)...))
		})
	}
}

func TestSimulatorFindsNoViolationAfterAHostCrashes(t *testing.T) {
	t.Parallel()
	actual := requireSimulatorReport(t, "run", smokeFleetScenario, "--binary", retraceBinary, "--set", "drain_s=45",
		"--set", "faults=[{at_s: 2, action: slow, target: hot_agent, duration_s: 2}, {at_s: 7.5, action: crash, target: random_agent}]")
	require.Len(t, actual.Faults, 2)
	unaffected := actual.Triggers["error"].Unaffected
	require.Positive(t, unaffected.Offered)
	require.GreaterOrEqual(t, unaffected.Whole, unaffected.Accepted)
}

func TestSimulatorRepeatsAnUpgradeThatReachedNoCoordinator(t *testing.T) {
	t.Parallel()
	actual := requireSimulatorReport(t, "run", smokeScenario, "--binary", retraceBinary, "--set", "triggers=[]", "--set", "warmup_s=0", "--set", "duration_s=2", "--set", "drain_s=16",
		"--set", "faults=[{at_s: 0, action: pause, target: coordinator, count: all, duration_s: 9}, {at_s: 1, action: upgrade, target: hot_agent}]")
	require.Len(t, actual.Faults, 2)
	require.Greater(t, actual.Faults[1].EndS, actual.Faults[0].EndS)
}

// No trigger is accepted before a majority has synced it, so this fails if the stall misses the coordinators' way to sync.
func TestSimulatorDelaysEveryAnswerByAStallOfAllDisks(t *testing.T) {
	t.Parallel()
	actual := requireSimulatorReport(t, "run", smokeScenario, "--binary", retraceBinary, "--set", "warmup_s=0", "--set", "duration_s=3", "--set", "drain_s=25",
		"--set", "background.wrap_s=60", "--set", "triggers=[{name: slow, classes: {payment: 1}, start_s: 2, rate_per_s: 20}]",
		"--set", "faults=[{at_s: 0, action: stall_disk, target: storage_node, count: all, duration_s: 6}]")
	require.Len(t, actual.Faults[0].Nodes, 3)
	latency := actual.Triggers["slow"].AcceptanceLatencyMS
	require.Positive(t, latency.SampleCount)
	require.Greater(t, *latency.P50, 2500.0)
}

func TestSimulatorFindsNoViolationUnderFaults(t *testing.T) {
	t.Parallel()
	for name, coordinatorCount := range map[string]string{"direct": "3", "gateways": "5"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			actual := requireSimulatorReport(t, "run", smokeFaultsScenario, "--binary", retraceBinary, "--coordinators", coordinatorCount)
			if len(actual.Faults) != 5 || actual.Triggers["error"].Complete == 0 {
				t.Errorf("expected 5 faults and some complete traces, actual %+v and %+v", actual.Faults, actual.Triggers)
			}
		})
	}
}

// The run is too short for resources to reach a steady state, so the verdict of the leak check is not asserted.
func TestSimulatorChecksAndSamplesDuringASoak(t *testing.T) {
	path := filepath.Join(t.TempDir(), "report.json")
	runErr := runSimulator(t, "run", smokeScenario, "--binary", retraceBinary, "--set", "drain_s=12", "--soak-retention", "5m", "--report", path)
	actual, err := report.ReadReport(path)
	require.NoError(t, err)
	requireSmokeComplete(t, actual)
	require.Equal(t, actual.Valid && len(actual.Soak.Failures) == 0, runErr == nil, "error of the run: %v", runErr)
	resourceNames := map[string]bool{}
	for _, sample := range actual.Soak.Samples {
		for name := range sample.Values {
			resourceNames[name] = true
		}
	}
	require.Len(t, resourceNames, 11)
}

func TestSimulatorMergesTheResultsOfThreeMachines(t *testing.T) {
	resultPaths := make([]string, 3)
	arguments := []string{
		"run", smokeScenario, "--binary", retraceBinary, "--set", "warmup_s=0", "--set", "drain_s=10", "--set", "payload=attributes",
		"--set", "classes.0.proxy_probability=0.2", "--machine-count", fmt.Sprint(len(resultPaths)), "--declare-fault", "pause,machine=2,1,2",
		"--set", "faults=[{at_s: 4, action: upgrade, target: random_agent, count: 4}, {at_s: 1, action: kill, target: coordinator}]", "--skip-external-faults",
		"--set", "background.wrap_s=30", // Under the race detector, 4 cores cannot ingest this payload at the scenario's rate.
	}
	for _, node := range startCluster(t, localcluster.Options{HostNames: []string{}}).Coordinators {
		arguments = append(arguments, "--coordinator-addresses", node.ClusterAddress, "--api-urls", node.APIURL)
	}
	ports, releasePorts, err := localcluster.ReservePorts(1)
	require.NoError(t, err)
	defer releasePorts()
	arguments = append(arguments, "--exchange-address", fmt.Sprintf("127.0.0.1:%d", ports[0]))
	var running sync.WaitGroup
	for index := range resultPaths {
		resultPaths[index] = filepath.Join(t.TempDir(), "result.json.gz")
		running.Go(func() {
			// The merged report shows any failure of a machine.
			_ = runSimulator(t, slices.Concat(arguments, []string{"--machine-index", fmt.Sprint(index), "--result", resultPaths[index], "--report", resultPaths[index] + ".report"})...)
		})
	}
	running.Wait()
	actual := requireSimulatorReport(t, append([]string{"merge"}, resultPaths...)...)
	requireSmokeComplete(t, actual)
	gathered, err := report.ReadReport(resultPaths[0] + ".report")
	require.NoError(t, err)
	require.Equal(t, actual, gathered, "the report of machine 0")
	if slow := actual.Triggers["slow"]; len(actual.Faults) != 2 || len(actual.Faults[1].Nodes) != 4 || slow.Unaffected.Offered == slow.Offered {
		t.Errorf("expected a declared fault that affects some requests and 4 upgrades, actual %+v and %+v", actual.Faults, slow)
	}
}
