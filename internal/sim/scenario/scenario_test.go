package scenario

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const minimalScenario = `
duration_s: 10
fleet: {hosts: 6}
classes: [{name: a}]
triggers: [{name: slow, classes: {a: 1}, rate_per_s: 5}]
faults: [{at_s: 1, action: pause, target: hot_agent}]
`

func TestParseAppliesDefaultsAfterOverrides(t *testing.T) {
	constant := func(value float64) Distribution { return Distribution{Low: value, High: value} }
	expected := &Scenario{
		Seed: 1, WarmupS: 20, DurationS: 30, DrainS: 20, Payload: PayloadRandom, Ingest: IngestShares{IngestLibrary: 1}, ExportDelayMS: 200,
		Fleet:      Fleet{Hosts: 6, Services: 6, BufferBytes: 1e9, HotBufferBytes: 1e9, HotHosts: 1},
		Background: Background{WrapS: 7, HotWrapS: 7, SpansPerVisit: constant(12), SpanBytes: constant(426)},
		Classes: []Class{{
			Name: "a", Hosts: constant(1), Depth: constant(4), FanOut: constant(2), SpansPerVisit: constant(12),
			SpanBytes: constant(426), DurationMS: constant(100), OverrunMS: constant(100),
			QueueMS: Distribution{Kind: Lognormal, Median: 2, Sigma: 0.5, High: 9},
		}},
		Triggers: []Phase{{Name: "slow", ClassWeights: []float64{1}, EndS: 30, RatePerS: 118000, Source: SourceRoot, SourceCount: constant(1)}},
		Faults: []Fault{
			{AtS: 1, Action: ActionPause, Target: TargetHotAgent, Count: 1, DurationS: 5, Disk: DiskKept},
			{AtS: 2, Action: ActionRestart, Target: TargetCoordinator, Shard: All, Count: All, DurationS: 5, Disk: DiskOld},
		},
	}
	actual, err := Parse([]byte(minimalScenario), []string{
		"duration_s=30", "background.wrap_s=7", "triggers.0.rate_per_s=118000", "classes.0.queue_ms={lognormal: [2, 0.5, 9]}",
		"faults.1={at_s: 2, action: restart, target: coordinator, shard: all, count: all, disk: old}",
	})
	if err != nil || !reflect.DeepEqual(expected, actual) {
		t.Fatalf("expected %+v\nactual %+v\nerror %v", expected, actual, err)
	}
}

func TestParseNamesTheInvalidField(t *testing.T) {
	for override, expected := range map[string]string{
		"fleet={}":                          "fleet.hosts: required",
		"fleet.host=3":                      `unknown field "fleet.host"`,
		"fleet.hosts=2.5":                   "fleet.hosts: expected an integer",
		"fleet.services=7":                  "fleet.services: expected an integer from 1 to 6",
		"fleet=3":                           "expected a map",
		"drain_s=.nan":                      "drain_s: expected a number",
		"drain_s=":                          "drain_s: expected a number",
		"payload=text":                      "payload: expected one of random, attributes",
		"classes=3":                         "classes: expected a list",
		"classes.1.name=a":                  "classes.1.name: \"a\" is not unique",
		"classes.0.hosts={uniform: [3, 2]}": "classes.0.hosts: expected a number, {uniform",
		"classes.0.hosts={lognormal: [3]}":  "classes.0.hosts: expected a number, {uniform",
		"classes.0.retry_probability=1.1":   "classes.0.retry_probability: expected a number from 0 to 1",
		"triggers.0.classes.b=1":            `unknown field "triggers.0.classes.b"`,
		"triggers.0.classes.a=0":            `triggers.0.classes: expected at least one of the classes ["a"]`,
		"triggers.0.end_s=11":               "triggers.0.end_s: expected a number from 0 to 10",
		"faults.0.shard=1":                  "faults.0.shard: applies only to coordinator targets",
		"faults.0.disk=old":                 "faults.0.disk: applies only to restart",
		"faults.0.count=0":                  "faults.0.count: expected an integer from 1",
		"triggers.5.rate_per_s=1":           "not an index of a list with 1 elements",
		"duration_s.unit=1":                 "neither a map nor a list",
		"ingest=grpc":                       "ingest: expected one of library, otlp, plugin",
		"ingest={otlp: 0.5}":                "ingest: the sum of the shares is 0.5, expected 1",
		"ingest={otlp: 1, java: 0}":         `unknown field "ingest.java"`,
		"client_spans=1":                    "client_spans: expected true or false",
		"export_delay_ms=5001":              "export_delay_ms: expected a number from 0 to 5000",
		"faults.0.every_s=0.0001":           "faults.0.every_s: 0.0001 repeats the fault over 10000 times",
		"seed":                              "expected PATH=VALUE",

		"faults.0={at_s: 1, action: slow, target: random_service}":                 "expected restart or pause for random_service",
		"faults.0={at_s: 1, action: pause, target: random_service, duration_s: 0}": "expected at least 0.1",
		"faults.0.action=stall_disk":                                               "stall_disk applies only to coordinators",
		"faults.0={at_s: 1, action: retire, target: coordinator}":                  "retire applies only to agents",
		"classes.0={name: a, async_probability: 0.6, timeout_probability: 0.5}":    "exceeds 1 - async_probability",
	} {
		if _, actual := Parse([]byte(minimalScenario), []string{override}); actual == nil || !strings.Contains(actual.Error(), expected) {
			t.Errorf("%s: expected an error with %q, actual %v", override, expected, actual)
		}
	}
}

func TestInvalidDurationIsTheOnlyProblem(t *testing.T) {
	_, actual := Parse([]byte(minimalScenario), []string{`duration_s="20"`, "faults.0.at_s=3", "faults.0.every_s=1"})
	if expected := `duration_s: expected a number from 0 to 604800, found "20"`; actual == nil || actual.Error() != expected {
		t.Errorf("expected the error %q, actual %v", expected, actual)
	}
}

func TestHostNamesAreASeededShuffle(t *testing.T) {
	getNames := func(seed int64) []string { return (&Scenario{Seed: seed, Fleet: Fleet{Hosts: 50}}).GetHostNames() }
	if !slices.Equal(getNames(1), getNames(1)) || slices.Equal(getNames(1), getNames(2)) {
		t.Error("expected equal names exactly for equal seeds")
	}
	if actual := len(slices.Compact(slices.Sorted(slices.Values(getNames(1))))); actual != 50 {
		t.Errorf("expected 50 distinct names, actual %d", actual)
	}
}

func TestGetFirstHostInvertsGetService(t *testing.T) {
	fleet := Fleet{Hosts: 128, Services: 20}
	for host := range fleet.Hosts {
		if service := fleet.GetService(host); host < fleet.GetFirstHost(service) || host >= fleet.GetFirstHost(service+1) {
			t.Errorf("host %d is outside the range of its service %d", host, service)
		}
	}
}

func TestIngestMapSplitsTheServices(t *testing.T) {
	s, err := Parse([]byte(minimalScenario), []string{"fleet.hosts=20", "ingest={library: 0.3, plugin: 0.5, otlp: 0.2}"})
	require.NoError(t, err)
	actual := map[Ingest]int{}
	for _, ingest := range s.GetServiceIngests() {
		actual[ingest]++
	}
	require.Equal(t, map[Ingest]int{IngestLibrary: 6, IngestPlugin: 10, IngestOTLP: 4}, actual)
	require.False(t, slices.IsSorted(s.GetServiceIngests()))
}

func TestPlanKeepsOneHostOfEachServiceAndSkipsActiveFaults(t *testing.T) {
	s, err := Parse([]byte(minimalScenario), []string{"fleet={hosts: 6, services: 2}", `faults=[
		{at_s: 1, every_s: 1, action: retire, target: random_agent},
		{at_s: 0, every_s: 3, action: pause, target: hot_agent, count: all, duration_s: 4}]`})
	require.NoError(t, err)
	hostCounts, retired := map[string][]int{}, []int{}
	for _, occurrence := range s.PlanFaults() {
		hostCounts[occurrence.Action] = append(hostCounts[occurrence.Action], len(occurrence.Hosts))
		if occurrence.RemovesHost() {
			retired = append(retired, occurrence.Hosts...)
		}
	}
	require.Equal(t, map[string][]int{ActionRetire: {1, 1, 1, 1, 0, 0, 0, 0, 0}, ActionPause: {1, 0, 1, 0}}, hostCounts)
	require.Subset(t, retired, []int{1, 2})
	require.NotContains(t, retired, 0)
}

func TestServiceFaultsAvoidHotAndStockHostsAndKeepOneReplica(t *testing.T) {
	s, err := Parse([]byte(minimalScenario), []string{"fleet={hosts: 12, services: 4}", "ingest={queue_plugin: 0.75, otlp: 0.25}", `faults=[
		{at_s: 1, action: restart, target: random_service, count: all, duration_s: 2},
		{at_s: 2, action: pause, target: random_service, count: all},
		{at_s: 2, action: upgrade, target: random_agent, count: all}]`})
	require.NoError(t, err)
	var expected []int
	for host := 1; host < s.Fleet.Hosts; host++ {
		if s.GetServiceIngests()[s.Fleet.GetService(host)] == IngestQueuePlugin {
			expected = append(expected, host)
		}
	}
	plan := s.PlanFaults()
	require.Len(t, plan[0].Hosts, 6, "two of the three hosts of each service")
	require.ElementsMatch(t, expected, slices.Concat(plan[0].Hosts, plan[1].Hosts))
	require.Len(t, plan[2].Hosts, 11, "the fault of a service does not exempt its agent")
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(minimalScenario), "classes.0.hosts={uniform: [1, 3]}")
	f.Fuzz(func(t *testing.T, content []byte, override string) {
		if parsed, err := Parse(content, []string{override}); err == nil && (parsed.Fleet.Services < 1 || parsed.Fleet.Services > parsed.Fleet.Hosts) {
			t.Fatalf("accepted the invalid fleet %+v", parsed.Fleet)
		}
	})
}

func TestParseRejectsASecondDocument(t *testing.T) {
	_, err := Parse([]byte("---"+minimalScenario+"---\n"), nil)
	require.NoError(t, err)
	_, err = Parse([]byte(minimalScenario+"---\nseed: 2\n"), nil)
	require.ErrorContains(t, err, "expected one YAML document, found a second")
	_, err = Parse([]byte("fleet:\n\thosts: 4\n"), nil)
	require.ErrorContains(t, err, "line 2 has a tab")
}
