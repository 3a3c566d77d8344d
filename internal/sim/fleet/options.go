// Package fleet performs a run on many machines with one command line, which differs only in each machine's index, and
// explains where its time went.
//
// The first machines each run a coordinator, and the others each run agents and their share of the traffic. The first
// agent machine leads: it serves the exchange, creates the cluster, chooses the targets of coordinator faults, and collects
// every machine's record. A partition of the coordinators therefore does not disturb the run itself.
//
// Invariants:
//   - A failure on any machine before the start ends the command on all machines, within Options.StartTimeout.
//   - No process outlives the command, so a run never joins the cluster of an earlier one.
package fleet

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"time"

	"github.com/dalmora-pay/retrace/internal/sim/runner"
	"github.com/dalmora-pay/retrace/internal/sim/scenario"
)

// The offsets of a machine's ports from Options.Port.
const (
	apiPortOffset = iota
	clusterPortOffset
	runExchangePortOffset
	fleetExchangePortOffset
)

// Options describes one machine's part. docs/fleet.md explains each field under the name of its flag.
type Options struct {
	// Run.CoordinatorCount is the count of coordinator machines. The fields that locate them are derived.
	Run               runner.Options
	Index             int
	AgentMachineCount int
	HostPrefix        string
	ListenAddress     string
	Port              int
	Interface         string
	OutputDirectory   string
	StartTimeout      time.Duration
}

func (o *Options) getMachineCount() int { return o.Run.CoordinatorCount + o.AgentMachineCount }
func (o *Options) isCoordinator() bool  { return o.Index < o.Run.CoordinatorCount }
func (o *Options) isLeader() bool       { return o.Index == o.Run.CoordinatorCount }

// getExchangeIndex numbers the agent machines first, because index 0 serves the exchange.
func (o *Options) getExchangeIndex() int {
	return (o.Index + o.AgentMachineCount) % o.getMachineCount()
}

func (o *Options) getMachineIndex(exchangeIndex int) int {
	return (exchangeIndex + o.Run.CoordinatorCount) % o.getMachineCount()
}

func (o *Options) getAddress(machineIndex, portOffset int) string {
	return net.JoinHostPort(o.HostPrefix+strconv.Itoa(machineIndex), strconv.Itoa(o.Port+portOffset))
}

func (o *Options) listCoordinatorAddresses(portOffset int) (addresses []string) {
	for index := range o.Run.CoordinatorCount {
		addresses = append(addresses, o.getAddress(index, portOffset))
	}
	return addresses
}

func getCoordinatorName(machineIndex int) string { return fmt.Sprintf("c%d", machineIndex) }

func (o *Options) validate() error {
	switch {
	case o.HostPrefix == "" || o.Interface == "" || o.OutputDirectory == "":
		return errors.New("--host-prefix, --interface and --output-dir must not be empty")
	case o.Run.CoordinatorCount < 1 || o.AgentMachineCount < 1:
		return fmt.Errorf("--coordinators is %d and --agent-machines is %d, expected at least 1 each", o.Run.CoordinatorCount, o.AgentMachineCount)
	case o.Index < 0 || o.Index >= o.getMachineCount():
		return fmt.Errorf("--index is %d, expected 0 to %d", o.Index, o.getMachineCount()-1)
	case o.Run.RandomFaults:
		return errors.New("--random-faults needs partitions, which a run on many machines cannot inject")
	}
	return nil
}

// computeRunID keeps out a machine whose command line describes another run.
func (o *Options) computeRunID(s *scenario.Scenario) string {
	identity, _ := json.Marshal([]any{s, o.Run.CoordinatorCount, o.AgentMachineCount, o.Run.StartUnixS}) // Its fields marshal without error.
	return fmt.Sprintf("%.8x", sha256.Sum256(identity))
}

// planCoordinatorFaults returns the occurrences that the coordinators' own machines inject. Partitions are left to other tools.
func planCoordinatorFaults(s *scenario.Scenario) ([]scenario.Occurrence, error) {
	occurrences := slices.DeleteFunc(s.PlanFaults(), func(occurrence scenario.Occurrence) bool {
		return occurrence.TargetsHosts() || occurrence.Action == scenario.ActionPartition
	})
	for _, occurrence := range occurrences {
		if occurrence.Action == scenario.ActionStallDisk || occurrence.Disk == scenario.DiskOld {
			return nil, fmt.Errorf("the fault at %g s needs a run on one machine, because of stall_disk or disk: old", occurrence.AtS)
		}
	}
	return occurrences, nil
}
