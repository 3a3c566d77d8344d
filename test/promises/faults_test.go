package main

import (
	"cmp"
	"encoding/json"
	"flag"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/localcluster"
)

var (
	faultSeed          = flag.Uint64("seed", 1, "selects the requests and the faults")
	faultRate          = flag.Uint("rate", 40, "requests per second")
	faultDuration      = flag.Duration("duration", 20*time.Second, "time in which requests and faults start, after 10 s in which only coordinators fail")
	maxFaultTime       = flag.Duration("max-fault-time", 4*time.Second, "longest duration of one fault")
	faultGap           = flag.Duration("fault-gap", time.Second, "time between two faults of one role")
	otlpShare          = flag.Float64("otlp-share", defaultOTLPShare, "share of the requests that have stock SDKs or plug-ins")
	backgroundRate     = flag.Uint("background-rate", 0, "bytes per second of untriggered spans for the first agent")
	coordinatorCount   = flag.Int("coordinators", 3, "coordinator count; with more than 3, agents use gateways")
	bufferBytes        = flag.Int64("buffer-bytes", 8e6, "buffer size of each agent")
	spanClockOffset    = flag.Duration("span-clock-offset", 0, "error of the spans' timestamps")
	hasPausedRestarts  = flag.Bool("paused-restarts", false, "replace the agents' faults by restarts with an empty disk during a short pause of the other agents")
	agentPattern       = flag.String("agent-faults", "", "`regexp` that selects the agents' faults by name")
	coordinatorPattern = flag.String("coordinator-faults", "", "`regexp` that selects the coordinators' faults by name")
	stormRate          = flag.Uint("storm-rate", 0, "further triggers per second")
	syncDelay          = flag.Duration("sync-delay", 0, "while requests start, a coordinator completes one fsync in this time, so that a small storm is deferred")
	coordinatorCPUs    = flag.String("coordinator-cpus", "", "restrict the coordinators to these CPUs")
	serviceLanguages   = flag.String("services", "go", "the services that are killed and stopped: some of go, python, node and java, with commas")
	hasDiskStalls      = flag.Bool("disk-stalls", false, "add a stall of the disk to the coordinators' faults")
	binaryPath         = flag.String("binary", "", "test this retrace executable instead of building one")
	initialBinaryPath  = flag.String("initial-binary", "", "start with this earlier retrace executable, and restart all nodes with the tested one halfway; select no other fault")
	outputDirectory    = flag.String("output-directory", "", "keep the record and the nodes' logs in this directory")
)

// agentFaultDelay is the time in which only coordinators fail. Once agents fail every few seconds, some host is always
// unverified, and a check of complete traces would have none to check.
const agentFaultDelay = 10 * time.Second

const takeoverTimeout = 5 * time.Second

// siteSplitName names the fault that also cuts off the first two agents.
const siteSplitName = "partition together with two agents"

// fault starts a failure of one node and returns the function that ends it.
type fault struct {
	name  string
	kind  faultKind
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
		{"restart", faultOutage, func(node *localcluster.Node) func() { return killNodes(node) }},
		{"pause", faultOutage, func(node *localcluster.Node) func() {
			node.Pause()
			return node.Resume
		}},
		{"partition", faultPartition, func(node *localcluster.Node) func() { return partitionNodes(node) }},
		{"empty disk", faultPowerLoss, func(node *localcluster.Node) func() {
			if node.APIURL != "" { // P6 covers the loss of a minority of disks, so an earlier loss must be repaired.
				reportError(localcluster.WaitUntilReady(t.Context(), cluster.Coordinators...))
			}
			restart := killNodes(node)
			reportError(os.RemoveAll(node.DataDirectory))
			reportError(os.RemoveAll(node.BufferDirectory))
			return restart
		}},
	}
	restartAll := fault{"restart of all coordinators", faultOutage, func(*localcluster.Node) func() { return killNodes(cluster.Coordinators...) }}
	splitSites := fault{siteSplitName, faultPartition, func(node *localcluster.Node) func() {
		return partitionNodes(node, cluster.Agents[0], cluster.Agents[1])
	}}
	upgrade := fault{"upgrade", faultUpgrade, func(node *localcluster.Node) func() {
		// An agent refuses a takeover after 5 s without any coordinator, which only a longer fault causes.
		err := node.Upgrade(t.Context())
		for deadline := time.Now().Add(*maxFaultTime); err != nil && *maxFaultTime > takeoverTimeout && time.Now().Before(deadline); {
			err = node.Upgrade(t.Context())
		}
		reportError(err)
		return func() {}
	}}
	drain := fault{"interrupted drain", faultOutage, func(node *localcluster.Node) func() {
		node.Terminate()
		return func() {
			node.Stop()
			reportError(node.Start())
		}
	}}
	coordinatorFaults = slices.Concat(agentFaults, []fault{restartAll, splitSites})
	if *hasDiskStalls {
		coordinatorFaults = append(coordinatorFaults, fault{"disk stall", faultOutage, func(node *localcluster.Node) func() {
			resume, err := node.StallDisk()
			if reportError(err); err != nil {
				return func() {}
			}
			return resume
		}})
	}
	if *hasPausedRestarts {
		return []fault{addPauseToRestart(agentFaults[len(agentFaults)-1], cluster.Agents)}, coordinatorFaults
	}
	return append(agentFaults, upgrade, drain), coordinatorFaults
}

// addPauseToRestart starts the node of restart while the other agents are paused for less than a recorded stall. Their spans from
// before its start then arrive after it, and a span clock that is ahead would hide that.
func addPauseToRestart(restart fault, agents []*localcluster.Node) fault {
	const startDelay, pauseDuration = 400 * time.Millisecond, 750 * time.Millisecond
	return fault{restart.name + " and pause of the other agents", restart.kind, func(node *localcluster.Node) func() {
		startNode := restart.start(node)
		return func() {
			var pauses sync.WaitGroup
			for _, other := range agents {
				if other != node {
					pauses.Go(func() {
						other.Pause()
						time.Sleep(pauseDuration)
						other.Resume()
					})
				}
			}
			time.Sleep(startDelay)
			startNode()
			pauses.Wait()
		}
	}}
}

func selectFaults(faults []fault, pattern string) []fault {
	return slices.DeleteFunc(faults, func(candidate fault) bool { return !regexp.MustCompile(pattern).MatchString(candidate.name) })
}

// injectFaults applies one fault at a time to random nodes, and uses each kind before it repeats any. It returns the
// faults that the checker cannot learn from its probes.
func injectFaults(t *testing.T, random *rand.Rand, nodes []*localcluster.Node, faults []fault, delay time.Duration) (declared []event) {
	start := time.Now()
	time.Sleep(delay)
	for len(faults) > 0 {
		for _, index := range random.Perm(len(faults)) {
			if time.Sleep(*faultGap); time.Since(start) > agentFaultDelay+*faultDuration {
				return declared
			}
			node, duration := drawElement(random, nodes), time.Duration(random.Int64N(int64(*maxFaultTime)))
			t.Logf("%.1f s: %s on %s for %.1f s", time.Since(start).Seconds(), faults[index].name, node.Name, duration.Seconds())
			declaration := &declaredFault{Kind: faults[index].kind, Start: time.Now()}
			endFault := faults[index].start(node)
			time.Sleep(duration)
			endFault()
			if declaration.End = time.Now(); faults[index].name == siteSplitName {
				declaration.HostPatterns = localcluster.GetHostNames(2)
			} else if node.Host != "" {
				declaration.HostPatterns = []string{node.Host}
			}
			if len(declaration.HostPatterns) > 0 && (declaration.Kind == faultPartition || declaration.Kind == faultUpgrade) {
				declared = append(declared, event{Fault: declaration})
			}
		}
	}
	return nil
}

// delaySyncs stalls the disk of a coordinator again as soon as the waiting calls have passed.
func delaySyncs(t *testing.T, node *localcluster.Node, duration time.Duration) {
	for start := time.Now(); *syncDelay > 0 && time.Since(start) < duration; {
		resume, err := node.StallDisk()
		if !assert.NoError(t, err) {
			return
		}
		time.Sleep(*syncDelay)
		resume()
	}
}

// replaceBinary stops all nodes and starts them again, as CHANGELOG.md describes for an upgrade.
func replaceBinary(t *testing.T, nodes []*localcluster.Node, previousPath, path string) {
	for _, node := range nodes {
		node.Stop()
	}
	for _, node := range nodes {
		node.Command[slices.Index(node.Command, previousPath)] = path
		assert.NoError(t, node.Start())
	}
}

// saveRecord replaces a record, so that "promises check" needs no flag to repeat the verdict.
func saveRecord(t *testing.T, path string, events []event) {
	record, err := createRecord(path)
	require.NoError(t, err)
	for _, e := range events {
		record.appendEvent(e)
	}
	require.NoError(t, record.Close())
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
	exportListener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer exportListener.Close()
	binary := buildBinary(t)
	cluster, err := localcluster.Start(t.Context(), localcluster.Options{
		Binary: cmp.Or(*initialBinaryPath, binary), DataDirectory: directory, HostNames: localcluster.GetHostNames(5),
		BufferBytes: *bufferBytes, Coordinators: *coordinatorCount, Partitionable: true, StallableDisks: *syncDelay > 0 || *hasDiskStalls, CoordinatorCPUList: *coordinatorCPUs,
		CoordinatorFlags: []string{"--export-endpoint=http://" + exportListener.Addr().String()},
	})
	require.NoError(t, err)
	defer cluster.Close()
	config := clientConfig{
		recordPath: filepath.Join(directory, "record.jsonl.gz"), seed: *faultSeed, otlpShare: *otlpShare, backgroundBytesPerSecond: *backgroundRate,
		requestsPerSecond: *faultRate, duration: agentFaultDelay + *faultDuration, drainTimeout: 2 * time.Minute, spanClockOffset: *spanClockOffset,
		stormPerSecond: *stormRate, deletesTraces: true, exportListener: exportListener, services: buildServices(t, cluster.Agents),
	}
	for _, node := range cluster.Coordinators {
		config.coordinatorURLs = append(config.coordinatorURLs, node.APIURL)
	}
	for _, node := range cluster.Agents {
		config.agents = append(config.agents, agentAddress{host: node.Host, url: node.HTTPURL, socketPath: node.SocketPath})
	}

	var injectors sync.WaitGroup
	agentFaults, coordinatorFaults := listFaults(t, cluster)
	var declared [2][]event
	injectors.Go(func() {
		declared[0] = injectFaults(t, rand.New(rand.NewPCG(*faultSeed, 0)), cluster.Agents, selectFaults(agentFaults, *agentPattern), agentFaultDelay)
	})
	injectors.Go(func() {
		declared[1] = injectFaults(t, rand.New(rand.NewPCG(*faultSeed, 1)), cluster.Coordinators, selectFaults(coordinatorFaults, *coordinatorPattern), 0)
	})
	injectors.Go(func() { injectServiceFaults(t, rand.New(rand.NewPCG(*faultSeed, 2)), config.services, config.duration) })
	for _, node := range cluster.Coordinators {
		injectors.Go(func() { delaySyncs(t, node, config.duration) })
	}
	if *initialBinaryPath != "" {
		injectors.Go(func() {
			time.Sleep(config.duration / 2)
			replaceBinary(t, slices.Concat(cluster.Coordinators, cluster.Agents), *initialBinaryPath, binary)
		})
	}
	var backups []backup
	injectors.Go(func() {
		time.Sleep(config.duration * 2 / 3)
		backups = append(backups, createBackup(t, binary, cluster, filepath.Join(directory, "backup-during-faults")))
	})
	recorder := newClient(config)
	err = recorder.recordRun(t.Context())
	injectors.Wait()
	require.NoError(t, err)
	backups = append(backups, createBackup(t, binary, cluster, filepath.Join(directory, "backup-after-drain")))

	for _, node := range slices.Concat(cluster.Coordinators, cluster.Agents) {
		checkRunning(t, node)
	}
	// The probes can miss a peak.
	peakBytes, limit := localcluster.GetUsage(cluster.Agents...).PeakRSSBytes, getMemoryLimit(float64(*bufferBytes))
	if t.Logf("agents' peak_rss_bytes=%d", peakBytes); float64(peakBytes) > limit {
		t.Errorf("expected a peak_rss_bytes of at most %.0f, actual %d", limit, peakBytes)
	}
	events, err := readRecord(config.recordPath)
	require.NoError(t, err)
	events = slices.Concat(events, declared[0], declared[1])
	for _, created := range backups {
		events = append(events, readBackup(t, binary, recorder, created)...)
	}
	saveRecord(t, config.recordPath, events)
	result := checkRecord(events)
	text, _ := json.MarshalIndent(result, "", "  ")
	if t.Logf("%s", text); len(result.Violations) > 0 {
		t.Errorf("seed %d: expected no violation, actual %d kinds", *faultSeed, len(result.Violations))
	}
}
