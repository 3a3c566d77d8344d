package fleet

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/sim/clock"
	"github.com/dalmora-pay/retrace/internal/sim/fault"
	"github.com/dalmora-pay/retrace/internal/sim/report"
	"github.com/dalmora-pay/retrace/internal/sim/runner"
	"github.com/dalmora-pay/retrace/internal/sim/workload"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

const (
	replicaCount  = 3
	retryInterval = 250 * time.Millisecond
)

func (m *machine) runAgents(ctx context.Context) (*report.Report, error) {
	m.setStage("waiting for the coordinators", true)
	if err := m.exchange.WriteValue(ctx, valueStarted, nil); err != nil {
		return nil, err
	}
	if m.isLeader() {
		if err := m.createCluster(ctx); err != nil {
			return nil, err
		}
	}
	if _, err := m.exchange.ReadValue(ctx, valueCluster, 0); err != nil {
		return nil, err
	}
	m.setStage("starting the agents", false)
	result, err := runner.Run(ctx, m.buildRunOptions(), m.progress, m.logger)
	if stage, _ := m.getStage(); err != nil && (stage != "" || m.isLeader()) {
		return nil, err
	}
	if !m.isLeader() {
		return nil, m.writeRecord(ctx, err)
	}
	if err := errors.Join(m.exchange.WriteValue(ctx, valueChecked, nil), m.writeRecord(ctx, nil)); err != nil {
		return nil, err
	}
	return m.saveResults(ctx, result)
}

func (m *machine) buildRunOptions() runner.Options {
	options := m.Run
	options.Machine = workload.Machine{Index: m.getExchangeIndex(), Count: m.AgentMachineCount}
	options.CoordinatorAddresses = m.listCoordinatorAddresses(clusterPortOffset)
	for index := range m.Run.CoordinatorCount {
		options.APIURLs = append(options.APIURLs, m.getAPIURL(index))
	}
	options.ExchangeAddress = m.getAddress(m.Run.CoordinatorCount, runExchangePortOffset)
	options.SkipExternalFaults = true
	for _, occurrence := range m.coordinatorFaults {
		// The node is unknown until the fault. The checker needs only its time.
		options.DeclaredFaults = append(options.DeclaredFaults,
			fmt.Sprintf("%s,coordinator=%s,%g,%g", occurrence.Action, occurrence.Target, occurrence.AtS, occurrence.AtS+occurrence.DurationS))
	}
	if m.isLeader() {
		options.ProfileDirectory = filepath.Join(m.OutputDirectory, agentDirectory)
		options.ProfilesOnlyAgents = true
	}
	options.OnReady = func() { m.setStage("waiting for the agents of other machines", true) }
	options.WatchCluster = m.watchAgents
	return options
}

func (m *machine) watchAgents(ctx context.Context, cluster *localcluster.Cluster, runClock *clock.Clock) {
	m.markStarted(runClock.Epoch)
	var running sync.WaitGroup
	if m.isLeader() {
		running.Go(func() { m.directCoordinators(ctx, runClock) })
	}
	running.Go(func() { m.record.addFile(fileTimeline, m.recordTimeline(ctx, runClock, cluster.Agents[0].HTTPURL)) })
	m.record.Samples = m.counters.sampleRun(ctx, runClock, m.scenario, cluster.Agents)
	running.Wait()
}

func (m *machine) listCoordinators() (nodes []*localcluster.Node) {
	for index := range m.Run.CoordinatorCount {
		nodes = append(nodes, &localcluster.Node{Name: getCoordinatorName(index), Client: client.New(m.getAPIURL(index), m.token)})
	}
	return nodes
}

// createCluster returns once every machine has started and every coordinator is ready.
func (m *machine) createCluster(ctx context.Context) error {
	for exchangeIndex := range m.getMachineCount() {
		m.setStage(fmt.Sprintf("waiting for machine %d to start", m.getMachineIndex(exchangeIndex)), false)
		if _, err := m.exchange.ReadValue(ctx, valueStarted, exchangeIndex); err != nil {
			return fmt.Errorf("wait for machine %d: %w", m.getMachineIndex(exchangeIndex), err)
		}
	}
	coordinators := m.listCoordinators()
	err := m.retryStage(ctx, "creating the cluster", func(ctx context.Context) error {
		err := coordinators[0].Client.Initialize(ctx, m.Run.ShardCount, min(replicaCount, len(coordinators)))
		if client.HasStatus(err, http.StatusConflict) { // An earlier attempt succeeded.
			return nil
		}
		return err
	})
	for _, node := range coordinators {
		if err == nil {
			err = m.retryStage(ctx, "waiting until "+node.Name+" is ready", node.Client.CheckReady)
		}
		node.Client.Close()
	}
	if err != nil {
		return err
	}
	return m.exchange.WriteValue(ctx, valueCluster, nil)
}

// retryStage repeats attempt until it succeeds or ctx ends. The message of a timeout has its last error.
func (m *machine) retryStage(ctx context.Context, stage string, attempt func(context.Context) error) error {
	m.setStage(stage, false)
	for {
		err := attempt(ctx)
		if err == nil || client.HasStatus(err, http.StatusBadRequest) || ctx.Err() != nil {
			return err
		}
		m.setStage(fmt.Sprintf("%s (%v)", stage, err), false)
		wait.Sleep(ctx, retryInterval)
	}
}

// directCoordinators tells the coordinators' machines the epoch, and the targets of each fault at its time.
func (m *machine) directCoordinators(ctx context.Context, runClock *clock.Clock) {
	// The exchange is served by this process, so a write fails only once ctx has ended.
	epoch, _ := runClock.Epoch.MarshalBinary()
	_ = m.exchange.WriteValue(ctx, valueEpoch, epoch)
	fault.ChooseCoordinators(ctx, m.listCoordinators(), m.coordinatorFaults, runClock.Epoch, func(index int, names []string) {
		fmt.Fprintf(m.progress, "%s of %v\n", m.coordinatorFaults[index].Action, names)
		_ = m.exchange.WriteValue(ctx, valueTargets+strconv.Itoa(index), []byte(strings.Join(names, " ")))
	})
}
