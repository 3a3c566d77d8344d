package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"time"

	"golang.org/x/sys/unix"

	"github.com/dalmora-pay/retrace/internal/agent/buffer"
	"github.com/dalmora-pay/retrace/internal/agent/takeover"
	"github.com/dalmora-pay/retrace/internal/network/peerrpc"
	"github.com/dalmora-pay/retrace/internal/network/wire"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

const (
	// takeoverTimeout limits each step of a takeover that either process can still abandon.
	takeoverTimeout = 20 * time.Second
	// probeTimeout is below the initial delay of the Helm chart's probes, which the predecessor would answer.
	probeTimeout  = 5 * time.Second
	probeInterval = 250 * time.Millisecond
)

func (config *Config) getIdentity() takeover.Identity {
	var stat unix.Stat_t
	_ = unix.Stat(config.DataDirectory, &stat) // The inode of an absent directory is zero.
	return takeover.Identity{Host: config.Host, BufferBytes: config.BufferBytes, DataDirectoryInode: stat.Ino}
}

// contactPredecessor inherits the listeners of the running agent, if there is one. That agent keeps serving.
func (a *Agent) contactPredecessor() error {
	if !a.config.Takeover {
		return nil
	}
	conn, err := a.dialPredecessor()
	if takeover.IsPeerAbsent(err) {
		return nil
	} else if err != nil {
		return fmt.Errorf("take over from the agent in --buffer-dir=%s: %w", a.config.BufferDirectory, err)
	}
	a.predecessor = &conn
	if err := a.checkCoordinators(); err != nil {
		return fmt.Errorf("the running agent keeps this host, because this one reaches none of --coordinators within %s: %w", probeTimeout, err)
	}
	return a.listeners.openMissing()
}

// dialPredecessor obtains an offer. An agent that another process has replaced meanwhile closes the connection without one,
// so only a failure to connect shows that no agent runs.
func (a *Agent) dialPredecessor() (takeover.Conn, error) {
	for deadline := time.Now().Add(takeoverTimeout); ; time.Sleep(pollInterval) {
		conn, err := takeover.Dial(a.config.BufferDirectory)
		if err != nil {
			return conn, err
		}
		if err = a.requestOffer(conn); err != nil {
			_ = conn.Close()
		}
		if !takeover.IsPeerAbsent(err) {
			return conn, err
		} else if time.Now().After(deadline) {
			return conn, fmt.Errorf("it has made no offer within %s", takeoverTimeout)
		}
	}
}

// checkCoordinators returns nil once a coordinator has accepted this agent's credentials, protocol version and
// cluster ID. It sends no hello, which would end the predecessor's sessions. A host that has never reached a cluster has nothing to lose.
func (a *Agent) checkCoordinators() error {
	if !a.pipeline.hasClusterSettings {
		return nil
	}
	path := wire.Path + "?" + url.Values{wire.ClusterParameter: {a.propagation.getClusterID()}}.Encode()
	probe := func(ctx context.Context, address string) (_ struct{}, firstErr error) {
		for isActive := true; isActive; isActive = wait.Sleep(ctx, probeInterval) {
			socket, err := a.network.DialStream(ctx, address, path)
			if err == nil {
				_ = socket.Close()
				return struct{}{}, nil
			}
			firstErr = cmp.Or(firstErr, err)
		}
		return struct{}{}, firstErr
	}
	var failures []error
	for _, result := range peerrpc.CallEach(a.closing, probeTimeout, a.config.Coordinators, probe) {
		if result.Err == nil {
			return nil
		}
		failures = append(failures, result.Err)
	}
	return cmp.Or(errors.Join(failures...), errors.New("the list is empty"))
}

func (a *Agent) waitForPredecessor() error {
	const startTimeout = 5 * time.Second
	for deadline := time.Now().Add(startTimeout); time.Now().Before(deadline); time.Sleep(pollInterval) {
		if err := a.contactPredecessor(); err != nil || a.predecessor != nil {
			return err
		}
	}
	return errors.New("the agent that has the buffer's lock does not support --takeover: stop it first")
}

func (a *Agent) requestOffer(conn takeover.Conn) error {
	_ = conn.SetDeadline(time.Now().Add(takeoverTimeout)) // It fails only for a closed socket.
	var offer takeover.Offer
	sockets, err := conn.Exchange(takeover.Call{Takeover: new(a.config.getIdentity())}, &offer)
	defer closeSockets(sockets)
	if err != nil {
		return err
	} else if offer.Refusal != "" {
		return errors.New(offer.Refusal)
	}
	return errors.Join(a.listeners.inheritSockets(&offer, sockets), conn.SetDeadline(time.Time{}))
}

// waitForRelease makes the predecessor close the buffer. It has no timeout, because the request cannot be withdrawn.
func (a *Agent) waitForRelease() error {
	a.releaseRequestedAt = time.Now()
	_, err := a.predecessor.Exchange(takeover.Proceed{}, &a.inherited)
	if takeover.IsPeerAbsent(err) {
		a.logger.Warn("the previous agent exited during the takeover; recovering its buffer", "error", err)
		return nil
	} else if err != nil {
		return err
	}
	if loaded := a.settings.cluster.Load(); a.inherited.SettingsRevision > loaded.Revision {
		a.pipeline.hasClusterSettings = false // That revision may redact more, so no span is copied until a coordinator has sent it.
		a.applyClusterRedactionLocked(loaded)
	}
	return buffer.WaitUntilClosed(a.config.BufferDirectory)
}

// announceReady tells the supervisor that this process serves, and only then lets the predecessor exit.
func (a *Agent) announceReady() error {
	if a.config.OnReady != nil {
		a.config.OnReady()
	}
	if a.predecessor != nil {
		_ = a.predecessor.Send(takeover.Proceed{}) // It fails only if the predecessor has exited.
		a.logger.Info("took over from the previous agent", "pause", time.Since(a.releaseRequestedAt).Round(time.Microsecond))
	}
	return nil
}
