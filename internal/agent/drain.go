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
	// maxDrainDuration is below the 30 s after which Kubernetes kills a pod by default.
	maxDrainDuration = 25 * time.Second
	// pluginPollTimeout exceeds the interval at which a plug-in polls /api/v1/propagation.
	pluginPollTimeout = 7 * time.Second
	// leaveTimeout covers an election in the metadata group.
	leaveTimeout = 5 * time.Second
	pollInterval = 50 * time.Millisecond
)

// StartDrain makes the agent serve until all triggers are answered, all pins are stored, every shard has answered
// for the host's traces, no process with the Go library
// or a plug-in is attached and no span has arrived for quietDuration, and then leave the fleet.
// The channel is closed after that, or after maxDrainDuration without leaving.
// If a successor takes over first, it stays open.
func (a *Agent) StartDrain() <-chan struct{} {
	a.logger.Info("draining; a second signal stops the agent at once", "timeout", maxDrainDuration)
	drained := make(chan struct{})
	a.goroutines.Go(func() {
		ctx, cancel := context.WithTimeout(a.closing, maxDrainDuration)
		defer cancel()
		err := a.checkQuiet()
		for err != nil && wait.Sleep(ctx, pollInterval) {
			err = a.checkQuiet()
		}
		a.handoverMutex.Lock()
		defer a.handoverMutex.Unlock()
		if a.isReleased {
			return
		}
		defer close(drained)
		if a.isStopping = true; err == nil {
			err = a.leaveFleet(ctx)
		}
		if err != nil {
			a.logger.Warn("exiting without leaving the fleet", "error", err)
		} else {
			a.logger.Info("left the fleet")
		}
	})
	return drained
}

// checkQuiet returns an error while the host may still hold or receive spans that a trigger needs.
func (a *Agent) checkQuiet() error {
	feedErr := a.uplink.CheckFeeds() // First, so that the counts include the matches of those feeds.
	current, _ := a.getStatus()
	triggerCount := current.PendingTriggerCount + a.dispatcher.GetPendingCount()
	var processCount, unansweredCount int
	a.runAsOwner(func() {
		a.pipeline.runLocked(func() {
			processCount, unansweredCount = current.ProducerCount+len(a.pipeline.watermarks), a.pipeline.GetUnansweredCount()
			current.PinCount = a.pipeline.GetStatus().PinCount // An answer may have turned an arrival into a pin.
		})
	})
	if processCount == 0 && time.Since(a.propagation.getPolledAt()) < pluginPollTimeout {
		processCount = 1 // An idle plug-in of an earlier release exports nothing.
	}
	if current.PinCount == 0 && unansweredCount == 0 && triggerCount == 0 && processCount == 0 && current.lastRecordAge >= quietDuration && current.inputDelay < buffer.MinStall {
		return feedErr
	}
	return fmt.Errorf("the drain ended with pin_count=%d, unanswered_trace_count=%d, pending_trigger_count=%d, attached_process_count=%d and last_span_age=%s",
		current.PinCount, unansweredCount, triggerCount, processCount, current.lastRecordAge.Round(time.Millisecond))
}

// leaveFleet first stops the servers, so that the agent acknowledges no span that the fleet would not know of.
func (a *Agent) leaveFleet(ctx context.Context) error {
	a.servers.closeAll()
	if err := a.checkQuiet(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, leaveTimeout)
	defer cancel()
	return a.uplink.Leave(ctx)
}
