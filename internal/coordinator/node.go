// Package coordinator is one coordinator node: the cluster listener, the node's shard replicas, and the routing of
// triggers and reads to whichever node can serve them.
package coordinator

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/dalmora-pay/retrace/internal/coordinator/collector"
	"github.com/dalmora-pay/retrace/internal/coordinator/export"
	"github.com/dalmora-pay/retrace/internal/coordinator/hub"
	"github.com/dalmora-pay/retrace/internal/coordinator/membership"
	"github.com/dalmora-pay/retrace/internal/network/transport"
	"github.com/dalmora-pay/retrace/internal/network/wire"
	"github.com/dalmora-pay/retrace/internal/query"
	"github.com/dalmora-pay/retrace/internal/query/spanindex"
	"github.com/dalmora-pay/retrace/internal/store"
	"github.com/dalmora-pay/retrace/internal/system/pacing"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

// Node is a running coordinator. Its methods are thread-safe.
type Node struct {
	config  Config
	logger  *slog.Logger
	network *transport.Network
	server  *http.Server
	cluster *membership.Cluster
	store   *store.Node
	export  *export.Exporter
	hub     *hub.Hub
	metrics *collector.Metrics
	limits  triggerLimits
	queries *query.Engine

	indexScheduler    *spanindex.Scheduler
	clock             pacing.Clock
	replicas          sync.Map // Shard index to *replica.
	leaderCount       atomic.Int64
	collectedCount    atomic.Int64 // Traces whose collection has started since the last sample.
	work              atomic.Pointer[workShare]
	attempts          attemptLimiter
	triggerHistory    triggerHistory
	pauses            pauseDetector
	leadershipChanged wait.Signal
	collectorAwaited  wait.Signal
	tombstonesLogged  wait.Signal
	cancel            context.CancelFunc
	goroutines        sync.WaitGroup
}

// Start opens the node's data directory and cluster listener. The node joins its cluster in the background.
func Start(config Config, logger *slog.Logger, registry prometheus.Registerer) (*Node, error) {
	network, err := transport.New(config.Transport, transport.RoleCoordinator)
	if err != nil {
		return nil, err
	}
	listener, err := network.Listen(config.ClusterAddress)
	if err != nil {
		return nil, err
	}
	config.Membership.AdvertiseAddress = cmp.Or(config.Membership.AdvertiseAddress, listener.Addr().String())
	config.Membership.StoreLocation = config.Store.FormatLocation()
	config.BroadcastBytesPerSecond = cmp.Or(config.BroadcastBytesPerSecond, defaultBroadcastBytesPerSecond)
	node := &Node{
		config: config, logger: logger, network: network, queries: query.NewEngine(config.Budget), indexScheduler: spanindex.NewScheduler(),
		metrics: collector.NewMetrics(registry), leadershipChanged: wait.NewSignal(), tombstonesLogged: wait.NewSignal(), collectorAwaited: wait.NewSignal(),
	}
	node.work.Store(&workShare{share: 1})
	node.hub = hub.New(agentRouter{node}, network.DialStream, &node.clock, logger)
	peerMux := http.NewServeMux()
	node.limits = newTriggerLimits(peerMux)
	config.Store.RetainUnexported = config.Export.Endpoint != ""
	config.Export.Budget = config.Budget
	node.store, err = store.NewNode(config.Store, config.Membership.Name, network, peerMux, logger, registry)
	if err == nil {
		node.export, err = export.New(config.Export, logger, registry)
	}
	if err == nil {
		config.Membership.GetUsedStoreLocation = node.store.GetUsedLocation
		node.cluster, err = membership.Open(config.Membership, network, peerMux, replicaHost{node}, logger, registry)
	}
	if err != nil {
		node.hub.Close()
		return nil, errors.Join(err, listener.Close())
	}
	node.startStore()
	node.cluster.Start(node.hub)
	node.registerPeerHandlers(peerMux)
	peerMux.HandleFunc(wire.LinkPath, node.hub.ServeGateway)
	network.RegisterMetrics(registry)
	node.registerFleetMetrics(promauto.With(registry))
	registry.MustRegister(node.hub.GetMetrics())
	node.registerQueryMetrics(promauto.With(registry))

	mux := http.NewServeMux()
	mux.Handle("/", transport.RequireRole(transport.RoleCoordinator, peerMux))
	mux.Handle(wire.Path, transport.RequireRole(transport.RoleAgent, http.HandlerFunc(node.serveAgent)))
	node.server = network.NewServer(mux)
	ctx, cancel := context.WithCancel(context.Background())
	node.cancel = cancel
	node.goroutines.Go(func() { node.publishRouting(ctx) })
	node.goroutines.Go(func() { node.confirmAgentSettings(ctx) })
	node.goroutines.Go(func() { node.followLimits(ctx) })
	node.goroutines.Go(func() { node.reportAdmissions(ctx) })
	node.goroutines.Go(func() { node.followCondition(ctx) })
	node.goroutines.Go(func() { node.followShare(ctx) })
	node.goroutines.Go(func() { node.followFences(ctx) })
	node.goroutines.Go(func() { node.repeatOwnDeletions(ctx) })
	node.goroutines.Go(func() { node.triggerHistory.sampleCounts(ctx, node.metrics) })
	node.goroutines.Go(func() {
		if err := node.server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			logger.Error("cluster listener failed", "error", err)
		}
	})
	return node, nil
}

// Membership returns the interface for administrative operations.
func (n *Node) Membership() *membership.Cluster { return n.cluster }

// GetIndexedAttributes returns the attribute keys that agents put in the header of a trace: those of --indexed-attributes and of the settings.
func (n *Node) GetIndexedAttributes() []string {
	keys := slices.Concat(n.config.IndexedAttributes, n.cluster.GetSettings().IndexedAttributes)
	slices.Sort(keys)
	return slices.Compact(keys)
}

// GetRecoveryAdvice says why a shard may need a forced recovery, or is empty.
func (n *Node) GetRecoveryAdvice() string { return n.hub.GetRecoveryAdvice() }

// ReloadCredentials is transport.Network.ReloadCredentials.
func (n *Node) ReloadCredentials() { n.network.ReloadCredentials() }

// CheckReady returns nil if every replica of the node has caught up, and otherwise the reason.
func (n *Node) CheckReady() error { return n.store.CheckReady(n.cluster.CheckReady()) }

// Close stops the node and waits for its goroutines.
func (n *Node) Close() {
	n.cancel()
	_ = n.server.Close() // Fails only if the listener is already closed.
	n.hub.Close()
	n.cluster.Close()
	n.store.Close()
	n.goroutines.Wait()
	n.export.Close()
	n.network.Close()
}
