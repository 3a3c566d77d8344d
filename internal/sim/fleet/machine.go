package fleet

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/dalmora-pay/retrace/internal/network/httpapi"
	"github.com/dalmora-pay/retrace/internal/network/transport"
	"github.com/dalmora-pay/retrace/internal/sim/exchange"
	"github.com/dalmora-pay/retrace/internal/sim/report"
	"github.com/dalmora-pay/retrace/internal/sim/scenario"
	"github.com/dalmora-pay/retrace/internal/sim/workload"
)

// The values that the machines exchange, in the order of their use.
const (
	valueStarted = "started" // From every machine.
	valueCluster = "cluster" // The coordinators are ready.
	valueEpoch   = "epoch"
	valueTargets = "targets-" // With the index of a coordinator fault.
	valueChecked = "checked"
	valueRecord  = "record"  // From every machine.
	valueAbort   = "abort"   // From any machine, at any time. Only the first has an effect.
	valueExiting = "exiting" // From every machine, after a failure.
)

const (
	// waitingGrace delays the timeout of a machine that only waits for others, so that the one at fault reports first.
	waitingGrace = 3 * time.Second
	abortTimeout = 3 * time.Second
)

type machine struct {
	Options
	scenario          *scenario.Scenario
	coordinatorFaults []scenario.Occurrence
	token             string
	progress          io.Writer
	logger            *slog.Logger
	exchange          *exchange.Exchange
	counters          *counterReader
	record            Record

	mutex sync.Mutex // Guards the remaining fields.
	// stage says what precedes the start on this machine. It is empty once the run has started.
	stage     string
	isWaiting bool
}

// Run performs this machine's part. The leader returns the report, and writes it to Options.OutputDirectory with the
// records of all machines. The others return nil.
func Run(ctx context.Context, options Options, progress io.Writer, logger *slog.Logger) (*report.Report, error) {
	m := &machine{Options: options, progress: progress, logger: logger, record: Record{Index: options.Index}}
	if err := m.openExchange(); err != nil {
		return nil, err
	}
	defer m.exchange.Close()
	ctx, cancel := context.WithCancelCause(ctx)
	var watching sync.WaitGroup
	defer watching.Wait()
	defer cancel(nil)
	m.setStage("preparing", false)
	startDeadline := time.Now().Add(m.StartTimeout)
	watching.Go(func() { m.watchStart(ctx, cancel) })
	watching.Go(func() {
		if cause, err := m.exchange.ReadValue(ctx, valueAbort, 0); err == nil {
			cancel(fmt.Errorf("the run was aborted by %s", cause))
		}
	})
	built, err := m.runRole(ctx)
	if err == nil {
		return built, nil
	}
	if ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	m.abortRun(ctx, err, startDeadline)
	return nil, err
}

func (m *machine) openExchange() (err error) {
	if err := m.validate(); err != nil {
		return err
	}
	if m.scenario, err = scenario.Load(m.Run.ScenarioPath, m.Run.Overrides); err != nil {
		return err
	}
	if m.coordinatorFaults, err = planCoordinatorFaults(m.scenario); err != nil {
		return err
	}
	if m.Run.CredentialsDirectory != "" {
		if m.token, err = httpapi.ReadToken(httpapi.GetTokenPath(m.getCoordinatorCredentials(), httpapi.ScopeAdmin)); err != nil {
			return fmt.Errorf("read --credentials-dir: %w", err)
		}
	}
	m.exchange, err = exchange.Open(exchange.Options{
		Machine: workload.Machine{Index: m.getExchangeIndex(), Count: m.getMachineCount()},
		Address: m.getAddress(m.Run.CoordinatorCount, fleetExchangePortOffset), RunID: m.computeRunID(m.scenario), Token: m.token,
	})
	return err
}

func (m *machine) getCoordinatorCredentials() string {
	return filepath.Join(m.Run.CredentialsDirectory, string(transport.RoleCoordinator))
}

func (m *machine) runRole(ctx context.Context) (built *report.Report, err error) {
	if err := os.MkdirAll(m.OutputDirectory, 0o755); err != nil {
		return nil, err
	}
	if m.counters, err = newCounterReader(m.Interface); err != nil {
		return nil, err
	}
	m.record.Speed = measureSpeed()
	if m.isCoordinator() {
		return nil, m.runCoordinator(ctx)
	}
	return m.runAgents(ctx)
}

// abortRun ends the command on the other machines. After the start they carry on without any machine but the leader.
func (m *machine) abortRun(ctx context.Context, cause error, startDeadline time.Time) {
	deadline := time.Now().Add(abortTimeout)
	if m.isLeader() && startDeadline.After(deadline) {
		deadline = startDeadline // A machine that starts late must still find the exchange.
	}
	ctx, cancel := context.WithDeadline(context.WithoutCancel(ctx), deadline)
	defer cancel()
	// If the leader is unreachable, the others time out by themselves.
	if stage, _ := m.getStage(); stage != "" || m.isLeader() {
		_ = m.exchange.WriteSharedValue(ctx, valueAbort, fmt.Appendf(nil, "machine %d: %v", m.Index, cause))
	}
	if m.exchange.WriteValue(ctx, valueExiting, nil) == nil && m.isLeader() {
		_, _ = m.exchange.ReadValues(ctx, valueExiting, func(int, []byte) error { return nil })
	}
}

func (m *machine) setStage(stage string, isWaiting bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.stage = stage
	m.isWaiting = isWaiting
}

func (m *machine) getStage() (stage string, isWaiting bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.stage, m.isWaiting
}

// markStarted ends the start timeout. epoch is scenario time 0.
func (m *machine) markStarted(epoch time.Time) {
	m.setStage("", false)
	fmt.Fprintf(m.progress, "the run has started; scenario time 0 is Unix time %.3f\n", float64(epoch.UnixMilli())/1000)
}

func (m *machine) watchStart(ctx context.Context, cancel context.CancelCauseFunc) {
	for _, timeout := range []time.Duration{m.StartTimeout, waitingGrace} {
		select {
		case <-ctx.Done():
			return
		case <-time.After(timeout):
		}
		if stage, isWaiting := m.getStage(); stage != "" && (!isWaiting || timeout == waitingGrace) {
			cancel(fmt.Errorf("still %s after --start-timeout %v", stage, m.StartTimeout))
		}
	}
}
