// Package hub holds a coordinator node's sessions with agents and its view of the fleet: the hosts of the replicated
// registry together with those that are connected. It splits incoming frames by shard and interprets nothing else.
//
// Each node is also the gateway of the agents that dial it.
// It keeps a link to every peer and copies envelopes between agent connections and links. The messages of all leaders
// for one agent then share a frame, and so do those of all the gateway's agents for one leader (journal/gateways.md).
// Only an agent opens a session. A session ends with the connection or link that carries it, and is never resumed.
package hub

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/dalmora-pay/retrace/internal/coordinator/hub/health"
	"github.com/dalmora-pay/retrace/internal/coordinator/membership"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/wire"
	"github.com/dalmora-pay/retrace/internal/system/pacing"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

// Hub is thread-safe.
type Hub struct {
	handler Handler
	dial    wire.Dialer
	clock   *pacing.Clock
	logger  *slog.Logger
	metrics *metrics
	relay   *relay

	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	fleetVersion     atomic.Uint64
	feedBytes        atomic.Uint64
	lastStreamID     atomic.Uint64
	linksChanged     wait.Signal
	schedulingDelay  atomic.Int64 // The sum of the samples.
	networkDelay     atomic.Int64
	healthChanged    wait.Signal
	settingsReported wait.Signal
	worstPeerDelay   atomic.Int64
	isSaturated      atomic.Bool

	mutex        sync.RWMutex
	hosts        map[model.HostKey]*Host
	registered   map[model.HostKey]bool
	archived     map[string]*membership.HostRecord // By name.
	routing      *wire.Routing                     // With this node as the only target. Nil before the cluster is initialized.
	published    encodedRouting
	settings     encodedSettings
	streams      map[*stream]bool
	gateways     map[*stream]bool // The links on which a session has opened.
	dialers      map[wire.Coordinator]context.CancelFunc
	links        map[wire.ChannelID]*link
	lastLinkID   wire.ChannelID
	health       health.Monitor
	timeoutScale health.TimeoutScale

	lastTargets   map[string]wire.Target  // By the peer's name.
	gatewayInputs map[uint64]gatewayInput // By Session.GatewayID.
}

// New returns a Hub that refuses connections until SetRouting is called.
func New(handler Handler, dial wire.Dialer, clock *pacing.Clock, logger *slog.Logger) *Hub {
	hub := &Hub{
		handler: handler, dial: dial, clock: clock, logger: logger, metrics: newMetrics(),
		linksChanged: wait.NewSignal(), healthChanged: wait.NewSignal(),
		hosts: map[model.HostKey]*Host{}, streams: map[*stream]bool{}, gateways: map[*stream]bool{},
		dialers: map[wire.Coordinator]context.CancelFunc{}, links: map[wire.ChannelID]*link{}, lastTargets: map[string]wire.Target{},
	}
	hub.relay, hub.settingsReported = newRelay(hub), wait.NewSignal()
	hub.ctx, hub.cancel = context.WithCancel(context.Background())
	hub.goroutines.Go(hub.closeSilentStreams)
	hub.goroutines.Go(hub.publishLinkChanges)
	hub.goroutines.Go(hub.monitorLinks)
	hub.goroutines.Go(hub.relay.run)
	return hub
}

// Close ends every connection and waits for its goroutines.
func (h *Hub) Close() {
	h.mutex.Lock()
	h.cancel()
	h.mutex.Unlock()
	h.goroutines.Wait()
}
