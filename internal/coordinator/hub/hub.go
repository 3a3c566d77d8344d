// Package hub holds a coordinator node's agent connections and its view of the fleet: the hosts of the replicated
// registry together with those that are connected. It splits incoming frames by shard and interprets nothing else.
package hub

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/wait"
	"github.com/dalmora-pay/retrace/internal/wire"
)

// silenceTimeout is the period of the check that closes connections with no frame since the previous check.
const silenceTimeout = 30 * time.Second

// Hub is thread-safe.
type Hub struct {
	handler Handler
	logger  *slog.Logger

	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	fleetVersion atomic.Uint64
	shardCount   atomic.Int64

	mutex      sync.RWMutex
	hosts      map[model.HostKey]*Host
	registered map[model.HostKey]bool
	routing    []byte // An encoded Routing message, or nil before the cluster is initialized.
}

// New returns a Hub that refuses agents until SetRouting is called.
func New(handler Handler, logger *slog.Logger) *Hub {
	hub := &Hub{handler: handler, logger: logger, hosts: map[model.HostKey]*Host{}}
	hub.ctx, hub.cancel = context.WithCancel(context.Background())
	hub.goroutines.Go(hub.closeSilentConnections)
	return hub
}

// Close ends every connection and waits for its goroutines.
func (h *Hub) Close() {
	h.mutex.Lock()
	h.cancel()
	h.mutex.Unlock()
	h.goroutines.Wait()
}

// SetRouting sends routing to every agent, now and when it connects, unless it is unchanged.
func (h *Hub) SetRouting(routing *wire.Routing) {
	message := wire.AppendRouting(nil, routing)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if slices.Equal(message, h.routing) {
		return
	}
	h.routing = message
	h.shardCount.Store(int64(routing.ShardCount))
	for _, host := range h.hosts {
		host.Send(wire.Immediate, message)
	}
}

// SetRegistry replaces the registered hosts. A host that has left the registry is forgotten unless it is connected.
func (h *Hub) SetRegistry(infos []model.HostInfo) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	registered := make(map[model.HostKey]bool, len(infos))
	for _, info := range infos {
		host := h.getOrAddHostLocked(info.Name)
		registered[host.Key] = true
		host.mergeInfo(info, !host.IsConnected())
	}
	for key := range h.registered {
		switch {
		case registered[key]:
		case h.hosts[key].IsConnected():
			registered[key] = true // Checked again at the next change.
		default:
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

func (h *Hub) closeSilentConnections() {
	var previousCounts map[*wire.Conn]uint64
	for wait.Sleep(h.ctx, silenceTimeout) {
		counts := map[*wire.Conn]uint64{}
		for _, host := range h.ListHosts() {
			if conn := host.conn.Load(); conn != nil {
				counts[conn] = host.CountFrames()
				if previous, found := previousCounts[conn]; found && previous == counts[conn] {
					conn.Abort()
				}
			}
		}
		previousCounts = counts
	}
}
