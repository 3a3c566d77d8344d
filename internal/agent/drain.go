package agent

import (
	"context"
	"fmt"
	"time"

	"github.com/dalmora-pay/retrace/internal/agent/buffer"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

const (
	// quietDuration is the time after a host's last span in which triggers for it still arrive.
	quietDuration = 15 * time.Second
	// drainTimeout ends the drain of a host whose services keep running, or that has nothing to deliver. It is below the
	// 30 s after which Kubernetes kills a pod by default.
	drainTimeout = 25 * time.Second
	// deliveryTimeout ends the drain of a host whose pins are not released. It exceeds the 40 s in which a leader finishes a trace.
	deliveryTimeout = 45 * time.Second
	// outageTimeout replaces deliveryTimeout while the feed of a shard is missing. It covers an election and a change of gateway.
	outageTimeout = 15 * time.Second
	// pluginPollTimeout exceeds the interval at which a plug-in polls /api/v1/propagation.
	pluginPollTimeout = 7 * time.Second
	// leaveTimeout covers an election in the metadata group.
	leaveTimeout = 5 * time.Second
	pollInterval = 50 * time.Millisecond
)

// drainState is what keeps a host from leaving the fleet.
type drainState struct {
	pinCount        uint64
	unansweredCount int
	triggerCount    int
	processCount    int
	lastRecordAge   time.Duration
	inputDelay      time.Duration
	feedErr         error
}

func (s drainState) countUndelivered() int {
	return int(s.pinCount) + s.unansweredCount + s.triggerCount
}

func (s drainState) hasInput() bool {
	return s.processCount > 0 || s.lastRecordAge < quietDuration || s.inputDelay >= buffer.MinStall
}

// checkQuiet returns an error while the host may still hold or receive spans that a trigger needs.
func (s drainState) checkQuiet() error {
	if s.countUndelivered() == 0 && !s.hasInput() {
		return s.feedErr
	}
	return fmt.Errorf("the drain ended with pin_count=%d, unanswered_trace_count=%d, pending_trigger_count=%d, attached_process_count=%d and last_span_age=%s",
		s.pinCount, s.unansweredCount, s.triggerCount, s.processCount, s.lastRecordAge.Round(time.Millisecond))
}

// StartDrain makes the agent serve until all triggers are answered, all pins are stored, every shard has answered
// for the host's traces, no process with the Go library
// or a plug-in is attached and no span has arrived for quietDuration, and then leave the fleet.
// The channel is closed after that, or without leaving after a timeout of waitUntilQuiet.
// If a successor takes over first, it stays open.
func (a *Agent) StartDrain() <-chan struct{} {
	a.logger.Info("draining; a second signal stops the agent at once", "timeout", drainTimeout, "delivery_timeout", deliveryTimeout)
	drained := make(chan struct{})
	a.goroutines.Go(func() {
		a.runAsOwner(func() { a.pipeline.runLocked(a.pipeline.StartDrain) })
		err := waitUntilQuiet(a.closing, a.getDrainState)
		a.handoverMutex.Lock()
		defer a.handoverMutex.Unlock()
		if a.isReleased {
			return
		}
		defer close(drained)
		a.isStopping = true
		if err == nil {
			err = a.leaveFleet(a.closing)
		}
		if err != nil {
			a.logger.Warn("exiting without leaving the fleet", "error", err)
		} else {
			a.logger.Info("left the fleet")
		}
	})
	return drained
}

// waitUntilQuiet returns the last result of checkQuiet. A host that exits without leaving counts as dead, so one with no
// input waits beyond drainTimeout for as long as it delivers something in each deliveryTimeout.
func waitUntilQuiet(ctx context.Context, getState func() drainState) error {
	startedAt := time.Now()
	progressAt, fedAt := startedAt, startedAt
	state := getState()
	for state.checkQuiet() != nil && wait.Sleep(ctx, pollInterval) {
		previous := state
		state = getState()
		if state.countUndelivered() < previous.countUndelivered() {
			progressAt = time.Now()
		}
		if state.feedErr == nil {
			fedAt = time.Now()
		}
		hasStalled := time.Since(progressAt) >= deliveryTimeout || min(time.Since(progressAt), time.Since(fedAt)) >= outageTimeout
		isDelivering := !state.hasInput() && state.countUndelivered() > 0 && !hasStalled
		if time.Since(startedAt) >= drainTimeout && !isDelivering {
			break
		}
	}
	return state.checkQuiet()
}

func (a *Agent) getDrainState() drainState {
	state := drainState{feedErr: a.uplink.CheckFeeds()} // First, so that the counts include the matches of those feeds.
	current, _ := a.getStatus()
	state.triggerCount = current.PendingTriggerCount + a.dispatcher.GetPendingCount()
	state.pinCount = current.PinCount
	state.lastRecordAge = current.lastRecordAge
	state.inputDelay = current.inputDelay
	a.runAsOwner(func() {
		a.pipeline.runLocked(func() {
			state.processCount = current.ProducerCount + len(a.pipeline.watermarks)
			state.unansweredCount = a.pipeline.GetUnansweredCount()
			state.pinCount = a.pipeline.GetStatus().PinCount // An answer may have turned an arrival into a pin.
		})
	})
	if state.processCount == 0 && time.Since(a.propagation.getPolledAt()) < pluginPollTimeout {
		state.processCount = 1 // An idle plug-in of an earlier release exports nothing.
	}
	return state
}

// leaveFleet first stops the servers, so that the agent acknowledges no span that the fleet would not know of.
func (a *Agent) leaveFleet(ctx context.Context) error {
	a.servers.closeAll()
	if err := a.getDrainState().checkQuiet(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, leaveTimeout)
	defer cancel()
	return a.uplink.Leave(ctx)
}
