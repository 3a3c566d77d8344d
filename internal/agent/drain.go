package agent

import (
	"context"
	"fmt"
	"time"

	"github.com/dalmora-pay/retrace/internal/wait"
)

const (
	// quietDuration is the time after a host's last span in which triggers for it still arrive.
	quietDuration = 15 * time.Second
	// maxDrainDuration is below the 30 s after which Kubernetes kills a pod by default.
	maxDrainDuration = 25 * time.Second
	// leaveTimeout covers an election in the metadata group.
	leaveTimeout = 5 * time.Second
	pollInterval = 50 * time.Millisecond
)

// StartDrain makes the agent serve until all triggers are answered, all pins are stored and no span has arrived for
// quietDuration, and then leave the fleet. The channel is closed after that, or after maxDrainDuration without leaving.
// If a successor takes over first, it stays open.
func (a *Agent) StartDrain() <-chan struct{} {
	a.logger.Info("draining; a second signal stops the agent at once", "timeout", maxDrainDuration)
	drained := make(chan struct{})
	a.goroutines.Go(func() {
		ctx, cancel := context.WithTimeout(a.closing, maxDrainDuration)
		defer cancel()
		err := a.waitUntilQuiet(ctx)
		a.handoverMutex.Lock()
		defer a.handoverMutex.Unlock()
		if a.isReleased {
			return
		}
		defer close(drained)
		if a.isStopping = true; err == nil {
			leaveContext, cancel := context.WithTimeout(ctx, leaveTimeout)
			defer cancel()
			err = a.uplink.Leave(leaveContext)
		}
		if err != nil {
			a.logger.Warn("exiting without leaving the fleet", "error", err)
		} else {
			a.logger.Info("left the fleet")
		}
	})
	return drained
}

func (a *Agent) waitUntilQuiet(ctx context.Context) error {
	for {
		current, _ := a.getStatus()
		triggerCount := current.PendingTriggerCount + a.dispatcher.GetPendingCount()
		if current.PinCount == 0 && triggerCount == 0 && current.lastRecordAge >= quietDuration && current.inputDelay < minPause {
			return nil
		}
		if !wait.Sleep(ctx, pollInterval) {
			return fmt.Errorf("the drain ended with pin_count=%d, pending_trigger_count=%d and last_span_age=%s",
				current.PinCount, triggerCount, current.lastRecordAge.Round(time.Millisecond))
		}
	}
}
