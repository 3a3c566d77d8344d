package fleet

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/sim/clock"
	"github.com/dalmora-pay/retrace/internal/sim/fault"
	"github.com/dalmora-pay/retrace/internal/sim/report"
	"github.com/dalmora-pay/retrace/internal/sim/scenario"
	"github.com/dalmora-pay/retrace/internal/system/filesystem"
)

const (
	zoneCount = 3
	// profileSeconds is the length of the CPU profile, and of the period between the two readings of the metrics.
	profileSeconds  = 10
	downloadTimeout = (profileSeconds + 10) * time.Second
	maxLogLineCount = 1000
	// markBytes is far more than the Raft marks of one coordinator need.
	markBytes = 1 << 20
)

func (m *machine) runCoordinator(ctx context.Context) error {
	node, removeFiles, err := m.defineCoordinator()
	defer removeFiles()
	if err != nil {
		return err
	}
	if err := node.Start(); err != nil {
		return err
	}
	defer node.Kill()
	epoch, err := m.waitForEpoch(ctx, node)
	if err != nil {
		return err
	}
	m.markStarted(epoch)
	runClock := clock.New(epoch, 0)
	var running sync.WaitGroup
	running.Go(func() { m.record.Samples = m.counters.sampleRun(ctx, runClock, m.scenario, []*localcluster.Node{node}) })
	running.Go(func() { m.profileCoordinator(ctx, runClock) })
	var timeline []byte
	running.Go(func() { timeline = m.recordTimeline(ctx, runClock, node.APIURL) })
	faultErr := m.injectOwnFaults(ctx, node, runClock)
	running.Wait()
	m.record.addFile(fileTimeline, timeline)
	for suffix, content := range m.record.Files { // The check may never end on a cluster that has failed.
		faultErr = errors.Join(faultErr, os.MkdirAll(m.OutputDirectory, 0o755), os.WriteFile(filepath.Join(m.OutputDirectory, node.Name+"."+suffix), content, 0o644))
	}
	if _, err := m.exchange.ReadValue(ctx, valueChecked, 0); err != nil {
		return fmt.Errorf("wait for the end of the check: %w", err)
	}
	wasKilled := slices.ContainsFunc(m.record.Faults, func(injected report.Fault) bool { return injected.Action == scenario.ActionKill })
	if !node.IsRunning() && !wasKilled {
		faultErr = errors.Join(faultErr, fmt.Errorf("%s exited unexpectedly", node.Name))
	}
	m.record.addFile("log", readLogWithoutAudit(node.LogPath))
	return m.writeRecord(ctx, faultErr)
}

// defineCoordinator creates new directories, so that the node has nothing of an earlier run.
func (m *machine) defineCoordinator() (node *localcluster.Node, removeFiles func(), err error) {
	var directories []string
	removeFiles = func() {
		for _, directory := range directories {
			if !m.Run.KeepData {
				os.RemoveAll(directory)
			}
		}
	}
	tmpfsParent, err := filesystem.CreateTmpfsDirectory("fleet.marks", markBytes)
	if err = errors.Join(err, os.MkdirAll(m.Run.DataDirectory, 0o700)); err != nil {
		return nil, removeFiles, err
	}
	for _, parent := range []string{m.Run.DataDirectory, tmpfsParent} {
		directory, err := os.MkdirTemp(parent, "retrace-sim-")
		if err != nil {
			return nil, removeFiles, err
		}
		directories = append(directories, directory)
	}
	binary, err := m.Run.FindBinary()
	if err != nil {
		return nil, removeFiles, err
	}
	node = &localcluster.Node{
		Name: getCoordinatorName(m.Index), DataDirectory: filepath.Join(directories[0], "data"), LogPath: filepath.Join(directories[0], "log"),
		APIURL: m.getAPIURL(m.Index), Client: client.New(m.getAPIURL(m.Index), m.token),
	}
	node.Command = []string{
		binary, "coordinator", "--name", node.Name, "--zone", fmt.Sprintf("z%d", m.Index%zoneCount), "--data-dir", node.DataDirectory, "--mark-dir", directories[1],
		"--api-address", net.JoinHostPort(m.ListenAddress, strconv.Itoa(m.Port+apiPortOffset)),
		"--cluster-address", net.JoinHostPort(m.ListenAddress, strconv.Itoa(m.Port+clusterPortOffset)),
		"--advertise-address", m.getAddress(m.Index, clusterPortOffset), "--peers", strings.Join(m.listCoordinatorAddresses(clusterPortOffset), ","),
	}
	if m.Run.CredentialsDirectory != "" {
		node.Command = append(node.Command, "--credentials-dir", m.getCoordinatorCredentials())
	}
	node.Command = append(node.Command, m.Run.CoordinatorFlags...)
	return node, removeFiles, nil
}

func (m *machine) getAPIURL(machineIndex int) string {
	return "http://" + m.getAddress(machineIndex, apiPortOffset)
}

// waitForEpoch fails as soon as the coordinator exits.
func (m *machine) waitForEpoch(ctx context.Context, node *localcluster.Node) (epoch time.Time, err error) {
	m.setStage("waiting for the other machines", true)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		select {
		case <-node.Exited():
			cancel()
		case <-ctx.Done():
		}
	}()
	var encoded []byte
	if err = m.exchange.WriteValue(ctx, valueStarted, nil); err == nil {
		encoded, err = m.exchange.ReadValue(ctx, valueEpoch, 0)
	}
	if !node.IsRunning() {
		return epoch, fmt.Errorf("%s exited; its log ends with:\n%s", node.Name, node.ReadLogTail())
	}
	if err != nil {
		return epoch, err
	}
	return epoch, epoch.UnmarshalBinary(encoded)
}

// injectOwnFaults applies the faults for which the leader chooses this coordinator. That may happen during one of them.
func (m *machine) injectOwnFaults(ctx context.Context, node *localcluster.Node, runClock *clock.Clock) error {
	for index, occurrence := range m.coordinatorFaults {
		names, err := m.exchange.ReadValue(ctx, valueTargets+strconv.Itoa(index), 0)
		if err != nil {
			return err
		}
		if !slices.Contains(strings.Fields(string(names)), node.Name) {
			continue
		}
		record := report.Fault{Action: occurrence.Action, Target: occurrence.Target, Nodes: []string{node.Name}, StartS: runClock.GetTime().Seconds()}
		faultContext, cancel := context.WithDeadline(ctx, runClock.Epoch.Add(m.scenario.GetEndTime()))
		err = fault.ApplyToCoordinator(faultContext, node, occurrence.Fault)
		cancel()
		record.EndS = runClock.GetTime().Seconds()
		m.record.Faults = append(m.record.Faults, record)
		if err != nil {
			return fmt.Errorf("%s at %g s: %w", occurrence.Action, occurrence.AtS, err)
		}
	}
	return nil
}

// profileCoordinator records a CPU profile in the middle of the peak, and the metrics before and after it.
func (m *machine) profileCoordinator(ctx context.Context, runClock *clock.Clock) {
	peak := report.FindPeak(m.scenario)
	lengthS := max(1, min(profileSeconds, int(peak.EndS-peak.StartS)-1))
	if !runClock.WaitUntil(ctx, scenario.ToDuration((peak.StartS+peak.EndS-float64(lengthS))/2)) {
		return
	}
	for _, file := range []struct{ name, path string }{
		{fileMetricsBefore, "/metrics"}, {"pprof", fmt.Sprintf("/debug/pprof/profile?seconds=%d", lengthS)}, {fileMetricsAfter, "/metrics"},
	} {
		content, err := m.downloadFile(ctx, m.getAPIURL(m.Index)+file.path)
		if err != nil {
			m.logger.Warn("the coordinator has no profile", "error", err) // A fault may have stopped it.
			return
		}
		m.record.addFile(file.name, content)
	}
}

func (m *machine) downloadFile(ctx context.Context, url string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, downloadTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	if m.token != "" {
		request.Header.Set("Authorization", "Bearer "+m.token)
	}
	response, err := (&http.Client{Transport: &http.Transport{DisableKeepAlives: true}}).Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s: status %d", url, response.StatusCode)
	}
	return io.ReadAll(response.Body)
}

// readLogWithoutAudit returns the first and the last lines of a log. The audit lines of the check take megabytes.
func readLogWithoutAudit(path string) []byte {
	file, err := os.Open(path)
	if err != nil {
		return []byte(err.Error())
	}
	defer file.Close()
	var lines []string
	for reader := bufio.NewReader(file); err == nil; {
		var line string
		if line, err = reader.ReadString('\n'); !strings.Contains(line, "msg=audit") && !strings.Contains(line, `msg="audit`) {
			lines = append(lines, line)
		}
	}
	if omittedCount := len(lines) - maxLogLineCount; omittedCount > 0 {
		lines = slices.Replace(lines, maxLogLineCount/2, maxLogLineCount/2+omittedCount, fmt.Sprintf("(%d lines omitted)\n", omittedCount))
	}
	return []byte(strings.Join(lines, ""))
}
