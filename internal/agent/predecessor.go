package agent

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/dalmora-pay/retrace/internal/agent/takeover"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

// Replaced delivers one value after a successor has taken over and this agent's requests have finished: nil, or the reason
// why the successor does not serve. The caller then calls Close.
func (a *Agent) Replaced() <-chan error { return a.replaced }

// runAsOwner calls action, which may use the buffer and the uplink, and returns true unless the agent has released them.
// action must not call runAsOwner or wait for another process.
func (a *Agent) runAsOwner(action func()) bool {
	a.ownerMutex.RLock()
	defer a.ownerMutex.RUnlock()
	if !a.isReleased {
		action()
	}
	return !a.isReleased
}

// findConflict returns the reason why a successor cannot continue with this agent's buffer, or "".
func findConflict(running, requested takeover.Identity) string {
	const remedy = ": changing it needs a restart without --takeover"
	switch {
	case requested.Host != running.Host:
		return fmt.Sprintf("--host is %q, and the running agent has %q", requested.Host, running.Host) + remedy
	case requested.BufferBytes != running.BufferBytes:
		return fmt.Sprintf("--buffer-size is %d bytes, and the running agent has %d", requested.BufferBytes, running.BufferBytes) + remedy
	case requested.DataDirectoryInode != running.DataDirectoryInode:
		return "--data-dir differs from that of the running agent" + remedy
	}
	return ""
}

// handOver serves a successor. Until that asks for the buffer, any failure leaves this agent running.
func (a *Agent) handOver(conn takeover.Conn, requested takeover.Identity) {
	if refusal := findConflict(a.config.getIdentity(), requested); refusal != "" {
		_ = conn.Send(takeover.Offer{Refusal: refusal}) // The successor fails in either case.
		return
	}
	a.handoverMutex.Lock()
	defer a.handoverMutex.Unlock()
	if a.isStopping {
		return
	}
	_ = conn.SetDeadline(time.Now().Add(takeoverTimeout)) // It fails only for a closed socket.
	if !a.waitForSpillFile() {
		_ = conn.Send(takeover.Offer{Refusal: fmt.Sprintf("the disk of --data-dir has been busy for %s: retry later", spillWaitTimeout)})
		return
	}
	offer, sockets := a.listeners.createOffer()
	if _, err := conn.Exchange(offer, &takeover.Proceed{}, sockets...); err != nil {
		a.logger.Warn("a new agent abandoned its takeover; this one keeps running", "error", err)
		return
	}
	_ = conn.SetDeadline(time.Time{})
	a.isStopping = true
	a.listeners.producers.Listener.(*net.UnixListener).SetUnlinkOnClose(false)
	a.listeners.closeAll()
	a.pipeline.DrainInput() // Empty queues have the most space for the input of the pause.
	err := a.stopBufferUsers()
	a.pipeline.FinishDiskWrites()
	state := a.pipeline.exportState()
	state.SettingsRevision = a.settings.cluster.Load().Revision
	err = errors.Join(err, conn.Send(state), a.closeBuffer())
	if _, receiveErr := conn.Receive(&takeover.Proceed{}); receiveErr != nil {
		a.replaced <- fmt.Errorf("the new agent took the buffer and then failed: %w", errors.Join(err, receiveErr))
		return
	}
	a.logger.Info("a new agent has taken over; finishing the requests in progress")
	a.finishConnections()
	a.transferForwardingQueue()
	a.replaced <- err
}

// spillWaitTimeout is below takeoverTimeout, after which the successor stops waiting for an offer.
const spillWaitTimeout = 10 * time.Second

// waitForSpillFile returns false if the disk is stalled. Neither process would serve while this one waits for it to close the buffer.
func (a *Agent) waitForSpillFile() (isIdle bool) {
	const maxLockDuration = 3 * time.Millisecond
	ctx, cancel := context.WithTimeout(a.closing, spillWaitTimeout)
	defer cancel()
	for {
		a.pipeline.runLocked(func() { isIdle = a.pipeline.WaitForDisk(maxLockDuration) })
		if isIdle || !wait.Sleep(ctx, pollInterval) {
			return isIdle
		}
	}
}

// transferForwardingQueue passes the spans that the destination has not accepted to the successor.
func (a *Agent) transferForwardingQueue() {
	if forwarder := a.pipeline.forwarder; forwarder != nil {
		forwarder.TransferQueue(func(request []byte) error {
			_, err := a.relayCall(a.closing, &takeover.Call{ForwardRequest: request})
			return err
		})
	}
}

// exportState follows stopBufferUsers.
func (p *pipeline) exportState() takeover.State {
	return takeover.State{Services: p.services, Queues: p.queues.GetHandover(), Processes: p.watermarks.exportProcesses(time.Now())}
}
