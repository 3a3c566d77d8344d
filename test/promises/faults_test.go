package main

import (
	"encoding/json"
	"flag"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/dalmora-pay/retrace/internal/localcluster"
)

var (
	faultSeed        = flag.Uint64("seed", 1, "selects the requests and the faults")
	faultRate        = flag.Uint("rate", 40, "requests per second")
	faultDuration    = flag.Duration("duration", 20*time.Second, "time in which requests and faults start")
	maxFaultTime     = flag.Duration("max-fault-time", 4*time.Second, "longest duration of one fault")
	faultGap         = flag.Duration("fault-gap", time.Second, "time between two faults of one role")
	otlpShare        = flag.Float64("otlp-share", defaultOTLPShare, "share of the requests that have stock SDKs or plug-ins")
	backgroundRate   = flag.Uint("background-rate", 0, "bytes per second of untriggered spans for the first agent")
	coordinatorCount = flag.Int("coordinators", 3, "coordinator count; with more than 3, agents use gateways")
	bufferBytes      = flag.Int64("buffer-bytes", 8e6, "buffer size of each agent")
	spanClockOffset  = flag.Duration("span-clock-offset", 0, "error of the spans' timestamps")
	binaryPath       = flag.String("binary", "", "test this retrace executable instead of building one")
	outputDirectory  = flag.String("output-directory", "", "keep the record and the nodes' logs in this directory")
)

// fault starts a failure of one node and returns the function that ends it.
type fault struct {
	name  string
	start func(*localcluster.Node) (end func())
}

func checkRunning(t *testing.T, node *localcluster.Node) {
	if !node.IsRunning() {
		t.Errorf("%s exited by itself:\n%s", node.Name, node.ReadLogTail())
	}
}

func listFaults(t *testing.T, cluster *localcluster.Cluster) (agentFaults, coordinatorFaults []fault) {
	reportError := func(err error) {
		if err != nil {
			t.Error(err)
		}
	}
	killNodes := func(nodes ...*localcluster.Node) func() {
		for _, node := range nodes {
			checkRunning(t, node)
			node.Kill()
		}
		return func() {
			for _, node := range nodes {
				reportError(node.Start())
			}
		}
	}
	partitionNodes := func(nodes ...*localcluster.Node) func() {
		heal, err := cluster.Partition(nodes...)
		if reportError(err); err != nil {
			return func() {}
		}
		return heal
	}
	agentFaults = []fault{
		{"restart", func(node *localcluster.Node) func() { return killNodes(node) }},
		{"pause", func(node *localcluster.Node) func() {
			node.Pause()
			return node.Resume
		}},
		{"partition", func(node *localcluster.Node) func() { return partitionNodes(node) }},
		{"empty disk", func(node *localcluster.Node) func() {
			if node.APIURL != "" { // P6 covers the loss of a minority of disks, so an earlier loss must be repaired.
				reportError(localcluster.WaitUntilReady(t.Context(), cluster.Coordinators...))
			}
			restart := killNodes(node)
			reportError(os.RemoveAll(node.DataDirectory))
			reportError(os.RemoveAll(node.BufferDirectory))
			return restart
		}},
	}
	restartAll := fault{"restart of all coordinators", func(*localcluster.Node) func() { return killNodes(cluster.Coordinators...) }}
	splitSites := fault{"partition together with two agents", func(node *localcluster.Node) func() {
		return partitionNodes(node, cluster.Agents[0], cluster.Agents[1])
	}}
	upgrade := fault{"upgrade", func(node *localcluster.Node) func() {
		reportError(node.Upgrade(t.Context()))
		return func() {}
	}}
	drain := fault{"interrupted drain", func(node *localcluster.Node) func() {
		node.Terminate()
		return func() {
			node.Stop()
			reportError(node.Start())
		}
	}}
	return append(slices.Clone(agentFaults), upgrade, drain), append(agentFaults, restartAll, splitSites)
}

// injectFaults applies one fault at a time to random nodes, and uses each kind before it repeats any.
func injectFaults(t *testing.T, random *rand.Rand, nodes []*localcluster.Node, faults []fault) {
	start := time.Now()
	for {
		for _, index := range random.Perm(len(faults)) {
			if time.Sleep(*faultGap); time.Since(start) > *faultDuration {
				return
			}
			node, duration := drawElement(random, nodes), time.Duration(random.Int64N(int64(*maxFaultTime)))
			t.Logf("%.1f s: %s on %s for %.1f s", time.Since(start).Seconds(), faults[index].name, node.Name, duration.Seconds())
			endFault := faults[index].start(node)
			time.Sleep(duration)
			endFault()
		}
	}
}

func buildBinary(t *testing.T) string {
	if *binaryPath != "" {
		return *binaryPath
	}
	binary := filepath.Join(t.TempDir(), "retrace")
	// The race detector's shadow memory would count toward the agents' budget.
	if output, err := exec.Command("go", "build", "-race=false", "-o", binary, "github.com/dalmora-pay/retrace/cmd/retrace").CombinedOutput(); err != nil {
		t.Fatalf("build retrace: %v\n%s", err, output)
	}
	return binary
}

func TestPromisesHoldWhileNodesFail(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("partitions require Linux")
	}
	directory := *outputDirectory
	if directory == "" {
		directory = t.TempDir()
	}
	cluster, err := localcluster.Start(t.Context(), localcluster.Options{
		Binary: buildBinary(t), DataDirectory: directory, HostNames: localcluster.GetHostNames(5),
		BufferBytes: *bufferBytes, Coordinators: *coordinatorCount, Partitionable: true,
	})
	if err != nil {
		t.Fatal(err)
	}
	defer cluster.Close()
	config := clientConfig{
		recordPath: filepath.Join(directory, "record.jsonl.gz"), seed: *faultSeed, otlpShare: *otlpShare, backgroundBytesPerSecond: *backgroundRate,
		requestsPerSecond: *faultRate, duration: *faultDuration, drainTimeout: 2 * time.Minute, spanClockOffset: *spanClockOffset,
	}
	for _, node := range cluster.Coordinators {
		config.coordinatorURLs = append(config.coordinatorURLs, node.APIURL)
	}
	for _, node := range cluster.Agents {
		config.agents = append(config.agents, agentAddress{host: node.Host, url: node.HTTPURL, socketPath: node.SocketPath})
	}

	var injectors sync.WaitGroup
	agentFaults, coordinatorFaults := listFaults(t, cluster)
	injectors.Go(func() { injectFaults(t, rand.New(rand.NewPCG(*faultSeed, 0)), cluster.Agents, agentFaults) })
	injectors.Go(func() { injectFaults(t, rand.New(rand.NewPCG(*faultSeed, 1)), cluster.Coordinators, coordinatorFaults) })
	err = recordRun(t.Context(), config)
	if injectors.Wait(); err != nil {
		t.Fatal(err)
	}

	for _, node := range slices.Concat(cluster.Coordinators, cluster.Agents) {
		checkRunning(t, node)
	}
	// The probes can miss a peak.
	peakBytes, limit := localcluster.GetUsage(cluster.Agents...).PeakRSSBytes, getMemoryLimit(float64(*bufferBytes))
	if t.Logf("agents' peak_rss_bytes=%d", peakBytes); float64(peakBytes) > limit {
		t.Errorf("expected a peak_rss_bytes of at most %.0f, actual %d", limit, peakBytes)
	}
	events, err := readRecord(config.recordPath)
	if err != nil {
		t.Fatal(err)
	}
	result := checkRecord(events)
	text, _ := json.MarshalIndent(result, "", "  ")
	if t.Logf("%s", text); len(result.Violations) > 0 {
		t.Errorf("seed %d: expected no violation, actual %d kinds", *faultSeed, len(result.Violations))
	}
}
