package runner

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/network/httpapi"
	"github.com/dalmora-pay/retrace/internal/network/transport"
	"github.com/dalmora-pay/retrace/internal/sim/checker"
	"github.com/dalmora-pay/retrace/internal/sim/clock"
	"github.com/dalmora-pay/retrace/internal/sim/fault"
	"github.com/dalmora-pay/retrace/internal/sim/generator"
	"github.com/dalmora-pay/retrace/internal/sim/report"
	"github.com/dalmora-pay/retrace/internal/sim/scenario"
	"github.com/dalmora-pay/retrace/internal/sim/workload"
)

const (
	minTick = 100 * time.Microsecond
	maxTick = 50 * time.Millisecond
	// minSoakReadWindow is the time that the continuous check needs between a request's drain and its expiry.
	minSoakReadWindow = 5 * time.Second
)

// Options describes a run. docs/simulator.md explains each field under the name of its flag.
type Options struct {
	ScenarioPath  string
	Overrides     []string
	RandomFaults  bool
	SoakRetention time.Duration

	Binary               string
	DataDirectory        string
	KeepData             bool
	CoordinatorCount     int
	ShardCount           int
	BasePort             int
	NodeCPUs             string
	CoordinatorCPUs      string
	KeepPriority         bool
	NodeNiceness         int
	AgentFlags           []string
	CoordinatorFlags     []string
	CredentialsDirectory string

	Generator        generator.Options
	CheckWorkerCount int
	ProfileDirectory string
	// ProfilesOnlyAgents is for coordinators that record their own profiles. It has no flag.
	ProfilesOnlyAgents bool
	ResultPath         string

	// These have no flag, and may be nil. OnReady precedes the wait for other machines.
	// WatchCluster runs beside the generator, and the check waits for it.
	OnReady         func()
	OnFinishedTrace func(checker.FinishedTrace)
	WatchCluster    func(context.Context, *localcluster.Cluster, *clock.Clock)

	// The remaining fields are for a run against coordinators that are already running.
	Machine              workload.Machine
	CoordinatorAddresses []string
	APIURLs              []string
	ExchangeAddress      string
	TokenFile            string
	StartUnixS           int64 // The start of the warmup. With 0 it is as soon as all machines are ready.
	ClockOffset          time.Duration
	SkipExternalFaults   bool
	DeclaredFaults       []string
}

func (o *Options) hasExternalCoordinators() bool { return len(o.CoordinatorAddresses) > 0 }

// buildServiceCommand returns the command line on which this executable, if it is retrace-sim, is a simulated service.
func (o *Options) buildServiceCommand() ([]string, error) {
	executable, err := os.Executable()
	return []string{executable, "service", fmt.Sprintf("--keep-priority=%t", o.KeepPriority)}, err
}

// applyExternalDefaults derives the API URLs and the token of external coordinators from the other options.
func (o *Options) applyExternalDefaults() error {
	const defaultAPIPort = "7480"
	if o.hasExternalCoordinators() && o.TokenFile == "" && o.CredentialsDirectory != "" {
		o.TokenFile = httpapi.GetTokenPath(filepath.Join(o.CredentialsDirectory, string(transport.RoleCoordinator)), httpapi.ScopeAdmin)
	}
	if len(o.APIURLs) > 0 {
		return nil
	}
	for _, address := range o.CoordinatorAddresses {
		host, _, err := net.SplitHostPort(address)
		if err != nil {
			return fmt.Errorf("--coordinator-addresses: %w", err)
		}
		o.APIURLs = append(o.APIURLs, "http://"+net.JoinHostPort(host, defaultAPIPort))
	}
	return nil
}

func (o *Options) validate(s *scenario.Scenario) error {
	isExternal := o.hasExternalCoordinators()
	switch {
	case o.Generator.Tick != 0 && (o.Generator.Tick < minTick || o.Generator.Tick > maxTick):
		return fmt.Errorf("--tick is %v, expected %v to %v", o.Generator.Tick, minTick, maxTick)
	case min(o.Generator.WorkerCount, o.CheckWorkerCount, o.ShardCount, o.NodeNiceness) < 0:
		return errors.New("--generator-workers, --check-workers, --shards and --node-niceness must not be negative")
	case o.CoordinatorCount < 1:
		return fmt.Errorf("--coordinators is %d, expected at least 1", o.CoordinatorCount)
	case o.Machine.Count < 1 || o.Machine.Count > s.Fleet.Hosts:
		return fmt.Errorf("--machine-count is %d, expected 1 to fleet.hosts (%d)", o.Machine.Count, s.Fleet.Hosts)
	case o.Machine.Index < 0 || o.Machine.Index >= o.Machine.Count:
		return fmt.Errorf("--machine-index is %d, expected 0 to %d", o.Machine.Index, o.Machine.Count-1)
	case !isExternal && len(o.APIURLs) > 0:
		return errors.New("--api-urls requires --coordinator-addresses")
	case o.Machine.Count > 1 && (!isExternal || o.ExchangeAddress == ""):
		return errors.New("--machine-count above 1 requires --coordinator-addresses and --exchange-address")
	case o.ClockOffset != 0 && o.StartUnixS == 0:
		return errors.New("--clock-offset requires --start-time")
	case isExternal && slices.ContainsFunc(s.Faults, fault.NeedsLocalCoordinators):
		return errors.New("partitions and coordinator faults cannot be injected with --coordinator-addresses: pass --skip-external-faults, " +
			"inject them from outside, and describe each with --declare-fault")
	case o.SoakRetention != 0 && (isExternal || o.SoakRetention < scenario.ToDuration(s.DrainS)+minSoakReadWindow):
		return fmt.Errorf("--soak-retention is %v, expected at least drain_s (%g s) plus %v, and no --coordinator-addresses", o.SoakRetention, s.DrainS, minSoakReadWindow)
	case o.ClockOffset != 0 && o.ClockOffset.Abs() < 4*(scenario.ToDuration(s.WarmupS)+s.GetEndTime()):
		return fmt.Errorf("--clock-offset is %v, expected at least 4 times the length of the run", o.ClockOffset)
	}
	return nil
}

// parseDeclaredFault parses ACTION,ROLE=NAME,START_S,END_S, where ROLE is coordinator, host or machine.
func parseDeclaredFault(text string, hostNames []string, machineCount int) (report.Fault, error) {
	fields := strings.Split(text, ",")
	if len(fields) != 4 {
		return report.Fault{}, errors.New("expected ACTION,ROLE=NAME,START_S,END_S, such as partition,machine=3,40,46")
	}
	startS, startErr := strconv.ParseFloat(fields[2], 64)
	endS, endErr := strconv.ParseFloat(fields[3], 64)
	if isOrdered := 0 <= startS && startS <= endS && endS < math.MaxInt32; startErr != nil || endErr != nil || !isOrdered {
		return report.Fault{}, errors.New("expected numbers with 0 <= START_S <= END_S")
	}
	role, name, _ := strings.Cut(fields[1], "=")
	fault := report.Fault{Action: fields[0], Target: fields[1], Nodes: []string{name}, Agent: role != "coordinator", StartS: startS, EndS: endS}
	machineIndex, indexErr := strconv.Atoi(name)
	switch {
	case role == "coordinator", role == "host" && slices.Contains(hostNames, name):
	case role == "machine" && indexErr == nil && machineIndex >= 0 && machineIndex < machineCount:
		fault.Nodes = nil
		for _, host := range (workload.Machine{Index: machineIndex, Count: machineCount}).ListHosts(len(hostNames)) {
			fault.Nodes = append(fault.Nodes, hostNames[host])
		}
	default:
		return report.Fault{}, fmt.Errorf("%q is not coordinator=NAME, or host=NAME or machine=INDEX of this run", fields[1])
	}
	return fault, nil
}
