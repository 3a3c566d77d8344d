package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/sim/clock"
	"github.com/dalmora-pay/retrace/internal/sim/report"
	"github.com/dalmora-pay/retrace/internal/sim/scenario"
	"github.com/dalmora-pay/retrace/internal/sim/workload"
)

const (
	roleCoordinator = "coordinator"
	roleHotAgent    = "hot"
	roleAgent       = "agent"
	roleSimulator   = "simulator"

	releasePollInterval = 250 * time.Millisecond
)

var (
	roles         = []string{roleCoordinator, roleHotAgent, roleAgent, roleSimulator}
	metricPattern = regexp.MustCompile(`(?m)^retrace_(\w+)(?:\{cause="(\w+)"\}|\{.*\})? (\S+)$`)
	httpClient    = &http.Client{Timeout: 10 * time.Second}
)

// threadTimes is a line of /proc/PID/task/TID/schedstat.
type threadTimes struct {
	role                string
	runningS, runnableS float64
}

// snapshot holds cumulative counters.
type snapshot struct {
	time       time.Duration
	threads    map[int]threadTimes // By thread ID.
	machine    procfs.CPUStat
	metrics    map[string]float64 // Summed over coordinators and labels.
	overloads  map[string]float64 // By cause.
	loopbackMB float64
}

// nodeMonitor measures the processes of a run. Its results are valid once watchCluster has returned.
type nodeMonitor struct {
	workload  *workload.Workload
	peak      report.Interval
	usesPerf  bool
	tracePath string

	cluster      *localcluster.Cluster
	clock        *clock.Clock
	first, last  snapshot
	pinCount     float64         // Of all hosts, in the middle of the peak.
	releaseTimes []time.Duration // By host index; 0 if the host stopped or kept a pin.
	samples      sampleCounts
	err          error
}

func (m *nodeMonitor) getAgentRole(hostIndex int) string {
	if hostIndex < m.workload.Scenario.Fleet.HotHosts {
		return roleHotAgent
	}
	return roleAgent
}

func (m *nodeMonitor) getRolesByPID() map[int]string {
	rolesByPID := map[int]string{os.Getpid(): roleSimulator}
	for _, node := range m.cluster.Coordinators {
		rolesByPID[node.GetPID()] = roleCoordinator
	}
	for index, node := range m.cluster.Agents {
		rolesByPID[node.GetPID()] = m.getAgentRole(index)
	}
	delete(rolesByPID, 0)
	return rolesByPID
}

func (m *nodeMonitor) watchCluster(ctx context.Context, cluster *localcluster.Cluster, runClock *clock.Clock) {
	m.cluster, m.clock, m.releaseTimes = cluster, runClock, make([]time.Duration, len(cluster.Agents))
	var watching sync.WaitGroup
	var perfErr, traceErr error
	start, end := scenario.ToDuration(m.peak.StartS), scenario.ToDuration(m.peak.EndS)
	watching.Go(func() { m.first = m.takeSnapshot(ctx, start) })
	watching.Go(func() { m.last = m.takeSnapshot(ctx, end) })
	watching.Go(func() {
		m.clock.WaitUntil(ctx, (start+end)/2)
		for _, agent := range cluster.Agents {
			pinCount, _ := readPinCount(agent) // A retired host has no pins.
			m.pinCount += pinCount
		}
	})
	watching.Go(func() {
		if m.usesPerf && m.clock.WaitUntil(ctx, start+(end-start)/4) {
			m.samples, perfErr = sampleProcessors(ctx, m.getRolesByPID(), func() { m.clock.WaitUntil(ctx, m.workload.Scenario.GetEndTime()) })
		}
	})
	watching.Go(func() {
		if m.tracePath != "" && m.clock.WaitUntil(ctx, end-(end-start)/4) {
			var content []byte
			if content, traceErr = downloadURL(cluster.Coordinators[0].APIURL + "/debug/pprof/trace?seconds=2"); traceErr == nil {
				traceErr = os.WriteFile(m.tracePath, content, 0o644)
			}
		}
	})
	for index, agent := range cluster.Agents {
		offset := releasePollInterval * time.Duration(index) / time.Duration(len(cluster.Agents))
		watching.Go(func() { m.releaseTimes[index] = m.pollRelease(ctx, agent, offset) })
	}
	watching.Wait()
	m.err = errors.Join(perfErr, traceErr)
}

// pollRelease returns the time of the first poll after the last that found a pin, or 0 if the agent's last answer had one.
// It stops after 3 s without a pin.
func (m *nodeMonitor) pollRelease(ctx context.Context, agent *localcluster.Node, offset time.Duration) (releaseTime time.Duration) {
	const quietTime = 3 * time.Second
	next := scenario.ToDuration(m.workload.Scenario.DurationS) + offset
	for ; next < m.workload.Scenario.GetEndTime() && m.clock.WaitUntil(ctx, next); next = max(next+releasePollInterval, m.clock.GetTime()) {
		switch pinCount, err := readPinCount(agent); {
		case err != nil:
		case pinCount > 0:
			releaseTime = 0
		case releaseTime == 0:
			releaseTime = m.clock.GetTime()
		case next > releaseTime+quietTime:
			return releaseTime
		}
	}
	return releaseTime
}

func downloadURL(url string) ([]byte, error) {
	response, err := httpClient.Get(url)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s returned status %d, expected 200", url, response.StatusCode)
	}
	return io.ReadAll(response.Body)
}

func readPinCount(agent *localcluster.Node) (float64, error) {
	body, err := downloadURL(agent.HTTPURL + "/api/v1/status")
	if err != nil {
		return 0, err
	}
	var status struct {
		PinCount float64 `json:"pin_count"`
	}
	err = json.Unmarshal(body, &status)
	return status.PinCount, err
}

// takeSnapshot omits each source that it cannot read, such as a process that a fault has ended.
func (m *nodeMonitor) takeSnapshot(ctx context.Context, snapshotTime time.Duration) snapshot {
	m.clock.WaitUntil(ctx, snapshotTime)
	s := snapshot{time: m.clock.GetTime(), threads: map[int]threadTimes{}, metrics: map[string]float64{}, overloads: map[string]float64{}}
	if proc, err := procfs.NewDefaultFS(); err == nil {
		stat, _ := proc.Stat()
		devices, _ := proc.NetDev()
		s.machine, s.loopbackMB = stat.CPUTotal, float64(devices["lo"].TxBytes)/1e6
	}
	for _, node := range m.cluster.Coordinators {
		body, _ := downloadURL(node.APIURL + "/metrics")
		for _, match := range metricPattern.FindAllStringSubmatch(string(body), -1) {
			value, _ := strconv.ParseFloat(match[3], 64)
			if s.metrics[match[1]] += value; match[1] == "coordinator_overload_decisions_total" && value > 0 {
				s.overloads[match[2]] += value
			}
		}
	}
	for pid, role := range m.getRolesByPID() {
		threads, _ := procfs.AllThreads(pid)
		for _, thread := range threads {
			if times, err := thread.Schedstat(); err == nil {
				s.threads[thread.PID] = threadTimes{role, float64(times.RunningNanoseconds) / 1e9, float64(times.WaitingNanoseconds) / 1e9}
			}
		}
	}
	return s
}

// printUsage prints means over the peak. It lacks the threads that ended during it.
func (m *nodeMonitor) printUsage(goodput report.Goodput) {
	lengthS := (m.last.time - m.first.time).Seconds()
	running, runnable := map[string]float64{}, map[string]float64{}
	for id, last := range m.last.threads {
		first := m.first.threads[id]
		if first.runningS > last.runningS { // The ID was reused.
			first = threadTimes{}
		}
		running[last.role] += (last.runningS - first.runningS) / lengthS
		runnable[last.role] += (last.runnableS - first.runnableS) / lengthS
	}
	fmt.Println("threads running+runnable, % of samples:")
	for _, role := range roles {
		fmt.Printf("%s %.2f+%.1f %s\n", role, running[role], runnable[role], m.samples.formatShares(role))
	}
	first, last := m.first.machine, m.last.machine
	getRate := func(name string) float64 { return (m.last.metrics[name] - m.first.metrics[name]) / lengthS }
	getMeanMS := func(name string) float64 { return 1000 * getRate(name+"_sum") / getRate(name+"_count") }
	fmt.Printf("cores idle %.1f iowait %.1f steal %.1f; MB/s loopback %.0f written %.0f; write ms raft %.1f store %.1f; pin life %.1f s\n",
		(last.Idle-first.Idle)/lengthS, (last.Iowait-first.Iowait)/lengthS, (last.Steal-first.Steal)/lengthS,
		(m.last.loopbackMB-m.first.loopbackMB)/lengthS, getRate("store_written_bytes_total")/1e6,
		getMeanMS("raft_write_duration_seconds"), getMeanMS("store_write_seconds"), m.pinCount/math.Max(1, goodput.HostPinsPerS))
	if len(m.last.overloads) > 0 {
		fmt.Println("overload causes:", formatHighest(m.last.overloads, 3, 1))
	}
}
