// Package hub holds a coordinator node's sessions with agents and its view of the fleet: the hosts of the replicated
// registry together with those that are connected. It splits incoming frames by shard and interprets nothing else.
//
// In a cluster of more than wire.AgentConnectionCount nodes, each node is also the gateway of the agents that dial it.
// It keeps a link to every peer and copies envelopes between agent connections and links. The messages of all leaders
// for one agent then share a frame, and so do those of all the gateway's agents for one leader (journal/gateways.md).
// Only an agent opens a session. A session ends with the connection or link that carries it, and is never resumed.
package hub

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/wait"
	"github.com/dalmora-pay/retrace/internal/wire"
)

// Hub is thread-safe.
type Hub struct {
	handler Handler
	dial    wire.Dialer
	logger  *slog.Logger

	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	fleetVersion   atomic.Uint64
	linksChanged   wait.Signal
	forwardedCount atomic.Int64 // Envelopes for agents that may each cost a frame, since monitorLinks last read it.
	isBusy         atomic.Bool

	mutex      sync.RWMutex
	hosts      map[model.HostKey]*Host
	registered map[model.HostKey]bool
	routing    *wire.Routing // With this node as the only target. Nil before the cluster is initialized.
	published  encodedRouting
	settings   encodedSettings
	streams    map[*stream]bool
	dialers    map[wire.Coordinator]context.CancelFunc
	links      map[wire.ChannelID]*link
	lastLinkID wire.ChannelID
}

// New returns a Hub that refuses connections until SetRouting is called.
func New(handler Handler, dial wire.Dialer, logger *slog.Logger) *Hub {
	hub := &Hub{
		handler: handler, dial: dial, logger: logger, linksChanged: wait.NewSignal(),
		hosts: map[model.HostKey]*Host{}, streams: map[*stream]bool{},
		dialers: map[wire.Coordinator]context.CancelFunc{}, links: map[wire.ChannelID]*link{},
	}
	hub.ctx, hub.cancel = context.WithCancel(context.Background())
	hub.goroutines.Go(hub.closeSilentStreams)
	hub.goroutines.Go(hub.publishLinkChanges)
	hub.goroutines.Go(hub.monitorLinks)
	return hub
}

// Close ends every connection and waits for its goroutines.
func (h *Hub) Close() {
	h.mutex.Lock()
	h.cancel()
	h.mutex.Unlock()
	h.goroutines.Wait()
}

// Broadcast sends an encoded broadcast to every agent that has a session. Each gateway gets one copy.
func (h *Hub) Broadcast(message []byte) {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	for stream := range h.streams {
		if stream.receivesBroadcasts.Load() {
			stream.conn.Send(wire.Paced, message)
		}
	}
}

// SetRegistry replaces the registered hosts. Any other host is removed, unless it is connected, or isAnnounced
// holds for its name and it has not been registered yet.
func (h *Hub) SetRegistry(infos []model.HostInfo, isAnnounced func(name string) bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	registered := make(map[model.HostKey]bool, len(infos))
	for _, info := range infos {
		host := h.getOrAddHostLocked(info.Name)
		registered[host.Key] = true
		host.mergeInfo(info, !host.IsConnected())
	}
	for key, host := range h.hosts {
		switch {
		case registered[key]:
		case host.IsConnected():
			registered[key] = h.registered[key] // Checked again at the next change.
		case h.registered[key] || !isAnnounced(host.Name):
			delete(h.hosts, key)
		}
	}
	h.registered = registered
	h.fleetVersion.Add(1)
}

func (h *Hub) getOrAddHostLocked(name string) *Host {
	key := model.HashHostName(name)
	if h.hosts[key] == nil {
		h.hosts[key] = newHost(name)
	}
	return h.hosts[key]
}

// GetFleetVersion returns a number that changes when a host is added, removed or announces itself.
func (h *Hub) GetFleetVersion() uint64 { return h.fleetVersion.Load() }

// ListHosts returns the registered and the connected hosts, in no order.
func (h *Hub) ListHosts() []*Host {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return slices.AppendSeq(make([]*Host, 0, len(h.hosts)), maps.Values(h.hosts))
}
