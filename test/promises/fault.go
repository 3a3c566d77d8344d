package main

import (
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"
)

type faultKind string

const (
	// faultPartition cuts nodes off from other nodes, in one direction or both.
	faultPartition faultKind = "partition"
	// faultOutage kills or pauses processes. Agents keep their buffers.
	faultOutage faultKind = "outage"
	// faultPowerLoss is an outage in which agents lose their buffers, as when a machine is replaced.
	faultPowerLoss faultKind = "power_loss"
	// faultUpgrade is a takeover, which excuses no loss although the agent's process changes.
	faultUpgrade faultKind = "upgrade"
)

// maxRecoveryTime is the time that nodes may take to reconnect after a fault.
const maxRecoveryTime = 5 * time.Second

// declaredFault is a fault that the tester injected. The probes miss partitions, and the hosts of other clients.
type declaredFault struct {
	Kind  faultKind `json:"kind"`
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`
	// HostPatterns selects agents, in the syntax of path.Match. It is empty for a fault of coordinators.
	HostPatterns []string `json:"hosts,omitempty"`
}

// parseFault parses KIND,START,END[,HOST...] with times in Unix seconds.
func parseFault(text string) (*declaredFault, error) {
	fields := strings.Split(text, ",")
	kinds := []faultKind{faultPartition, faultOutage, faultPowerLoss, faultUpgrade}
	if len(fields) < 3 || !slices.Contains(kinds, faultKind(fields[0])) {
		return nil, fmt.Errorf("expected KIND,START,END[,HOST...] with a KIND among %v", kinds)
	}
	fault := &declaredFault{Kind: faultKind(fields[0]), HostPatterns: fields[3:]}
	for index, target := range []*time.Time{&fault.Start, &fault.End} {
		seconds, err := strconv.ParseFloat(fields[1+index], 64)
		if err != nil {
			return nil, fmt.Errorf("expected a time in Unix seconds, actual %q", fields[1+index])
		}
		*target = time.UnixMilli(int64(seconds * 1000))
	}
	if fault.End.Before(fault.Start) {
		return nil, fmt.Errorf("END %s precedes START %s", fields[2], fields[1])
	}
	for _, pattern := range fault.HostPatterns {
		if _, err := path.Match(pattern, ""); err != nil {
			return nil, fmt.Errorf("HOST %q: %w", pattern, err)
		}
	}
	return fault, nil
}

// coordinatorHost is the argument of hasDeclaredFault that selects the faults of coordinators.
const coordinatorHost = ""

func (f *declaredFault) affectsHost(host string) bool {
	if host == coordinatorHost {
		return len(f.HostPatterns) == 0
	}
	return slices.ContainsFunc(f.HostPatterns, func(pattern string) bool {
		isMatch, _ := path.Match(pattern, host) // parseFault has checked the syntax.
		return isMatch
	})
}

// hasDeclaredFault reports whether a fault of one of the kinds, or the recovery from it, overlaps [start, end].
func (c *checker) hasDeclaredFault(host string, start, end time.Duration, kinds ...faultKind) bool {
	return slices.ContainsFunc(c.faults, func(fault *declaredFault) bool {
		return slices.Contains(kinds, fault.Kind) && fault.affectsHost(host) &&
			fault.Start.Sub(c.startedAt) <= end && fault.End.Sub(c.startedAt)+maxRecoveryTime >= start
	})
}

// wasInterrupted reports whether a declared fault kept the host from working with the other nodes during [start, end].
func (c *checker) wasInterrupted(host string, start, end time.Duration) bool {
	return c.hasDeclaredFault(host, start, end, faultPartition, faultOutage, faultPowerLoss)
}
