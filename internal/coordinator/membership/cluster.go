// Package membership keeps a coordinator's view of the cluster, and runs the Raft replicas that the view assigns to it.
//
// The metadata group, a Raft group of at most five nodes, holds the topology (nodes and shard map), the host
// registry, the settings and the cluster version.
// Every node keeps a copy of that state in memory and on disk, which it updates from its own replica or by
// polling other nodes. The copy's version only increases. Shards use nothing but the copy, so they keep running while
// the metadata group has no leader.
//
// A topology is a target: committing one moves no data. Each shard's leader then changes its own members, one at a
// time, and a node deletes a replica only after that leader has removed it.
package membership

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/dalmora-pay/retrace/internal/network/peerrpc"
	"github.com/dalmora-pay/retrace/internal/network/transport"
	"github.com/dalmora-pay/retrace/internal/raftgroup"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

const (
	pathPrefix          = "/membership/v2/"
	identityPath        = pathPrefix + "identity"
	deltaPath           = pathPrefix + "delta"
	installPath         = pathPrefix + "install"
	changePath          = pathPrefix + "change"
	forgetHostPath      = pathPrefix + "forget-host"
	responsiveHostsPath = pathPrefix + "responsive-hosts"
	assessmentPath      = pathPrefix + "assessment"

	// requestTimeout limits a call that is repeated or optional. singleAttemptTimeout limits one whose failure ends an
	// operator's command.
	requestTimeout       = 3 * time.Second
	singleAttemptTimeout = 15 * time.Second
	retryInterval        = 100 * time.Millisecond
)

var (
	// ErrInvalidRequest means that an operation was refused because of its arguments, and changed nothing.
	ErrInvalidRequest = peerrpc.ErrInvalidRequest
	// ErrAlreadyInitialized is returned by Initialize if a peer already belongs to a cluster.
	ErrAlreadyInitialized = errors.New("cluster is already initialized")
	// ErrUnavailable means that a node or a quorum did not answer. The operation may have taken effect.
	ErrUnavailable = errors.New("cluster is unavailable")

	errNotInitialized = fmt.Errorf("%w: no peer has supplied the cluster state; a new cluster needs `retrace admin init`", ErrUnavailable)
)

// ReplicaHost owns the state machines of this node's shard replicas.
type ReplicaHost interface {
	SplitHost
	// OpenReplica is called before group starts. directory exists and belongs to the
	// state machine; it is deleted when the replica leaves the node. Several shards may open concurrently.
	OpenReplica(shard int, directory string, group *raftgroup.Group) (raftgroup.StateMachine, error)
	// HoldsAllData reports whether the replica has all data that its log refers to. It is called concurrently.
	HoldsAllData(shard int) bool
	// AcceptDataLoss gives up the stored data of which no replica has a copy, and returns its size. It fails unless
	// this node leads the shard. It is called concurrently.
	AcceptDataLoss(ctx context.Context, shard int) (lostBytes int64, err error)
	// GetLastWriteTime returns when the shard last stored a trace, or the zero time. It is called concurrently.
	GetLastWriteTime(shard int) time.Time
	// CloseReplica is called after the group has stopped.
	CloseReplica(shard int)
}

// Cluster is one coordinator's membership in a cluster. Its methods are safe for concurrent use.
type Cluster struct {
	config         Config
	client         *http.Client
	logger         *slog.Logger
	directoryLock  *os.File
	raftHost       *raftgroup.Host
	cache          *stateCache
	metadata       *metadataMachine
	replicas       *replicaSet
	splitDeadline  splitDeadline
	registrations  registrationQueue
	fleet          Fleet
	publishMutex   sync.Mutex // Guards publishedState.
	publishedState *clusterState
	storeMismatch  atomic.Pointer[error] // The last mismatch that checkMemberLocation has found.
	ctx            context.Context
	cancel         context.CancelFunc
	goroutines     sync.WaitGroup
}

// Open registers the handlers for other coordinators on mux. Start must follow.
func Open(config Config, network *transport.Network, mux *http.ServeMux, host ReplicaHost, logger *slog.Logger,
	registry prometheus.Registerer) (*Cluster, error) {
	if err := config.resolve(); err != nil {
		return nil, err
	}
	lock, err := lockDataDirectory(config.DataDirectory)
	if err != nil {
		return nil, err
	}
	c := &Cluster{config: config, client: network.Client(), logger: logger, directoryLock: lock}
	c.replicas = &replicaSet{cluster: c, host: host, groups: map[int]*raftgroup.Group{}}
	if c.replicas.split, err = loadFile[splitRecord](c.replicas.getSplitPath()); err == nil {
		c.cache, err = loadStateCache(filepath.Join(config.DataDirectory, "cluster-state"), logger)
	}
	if err == nil {
		c.raftHost, err = raftgroup.NewHost(raftgroup.HostOptions{
			NodeName: config.Name, LogDirectory: filepath.Join(config.DataDirectory, "raft"), MarkDirectory: config.MarkDirectory,
			Network: network, Logger: logger, Registry: registry,
		})
	}
	if err != nil {
		lock.Close()
		return nil, err
	}
	c.registrations.announced, c.registrations.pending = map[string]HostRecord{}, map[string]bool{}
	c.registrations.wake = wait.NewSignal()
	c.metadata = newMetadataMachine(c.cache)
	c.ctx, c.cancel = context.WithCancel(context.Background())
	mux.Handle(raftgroup.PathPrefix, transport.RequireRole(transport.RoleCoordinator, c.raftHost.NewHandler()))
	mux.Handle(pathPrefix, transport.RequireRole(transport.RoleCoordinator, c.newHandler()))
	return c, nil
}

// Start starts this node's replicas in the background.
func (c *Cluster) Start(fleet Fleet) {
	c.fleet = fleet
	c.LimitSplit(c.replicas.split.Attempt, 0)
	for _, task := range []func(){
		c.followRegistry, c.replicas.followTopology, c.pollState, c.persistState, c.submitRegistrations, c.expireHosts, c.raiseClusterVersion,
		c.abortLateSplits,
	} {
		c.goroutines.Go(task)
	}
}

func (c *Cluster) newHandler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("POST "+identityPath, peerrpc.NewHandler(c.serveIdentity))
	mux.Handle("POST "+deltaPath, peerrpc.NewHandler(c.serveDelta))
	mux.Handle("POST "+installPath, peerrpc.NewHandler(c.serveInstall))
	mux.Handle("POST "+changePath, peerrpc.NewHandler(c.serveChange))
	mux.Handle("POST "+splitPath, peerrpc.NewHandler(c.serveSplit))
	mux.Handle("POST "+responsiveHostsPath, peerrpc.NewHandler(c.serveResponsiveHosts))
	mux.Handle("POST "+forgetHostPath, peerrpc.NewHandler(c.serveForgetHost))
	mux.Handle("POST "+assessmentPath, peerrpc.NewAcknowledgingHandler(c.serveAssessment))
	return mux
}

// Close stops all replicas and waits for the background work.
func (c *Cluster) Close() {
	c.cancel()
	c.goroutines.Wait()
	c.raftHost.Close()
	c.directoryLock.Close()
}

// GetSelf returns this node, with the defaults of Config filled in.
func (c *Cluster) GetSelf() Node {
	return Node{Name: c.config.Name, Zone: c.config.Zone, Address: c.config.AdvertiseAddress}
}

// GetTopology returns the cached topology, which is immutable, or nil if the node knows no cluster yet.
func (c *Cluster) GetTopology() *Topology { return c.cache.getState().Topology }

// GetHosts returns the cached host registry, which is immutable and sorted by name.
func (c *Cluster) GetHosts() []*HostRecord { return c.cache.getState().Hosts }

// Changed returns a channel that is closed at the next change of the topology, the registry or the settings.
// Call it before reading them, and again after each change.
func (c *Cluster) Changed() <-chan struct{} { return c.cache.current.Load().replaced }

// CheckReady returns nil if the node is a member, and each of its shard replicas is a current voter with all data.
func (c *Cluster) CheckReady() error {
	if err := c.cache.unsupported.Load(); err != nil {
		return *err
	}
	topology := c.GetTopology()
	if mismatch := c.storeMismatch.Load(); topology == nil && mismatch != nil {
		return *mismatch
	}
	if topology == nil {
		return errNotInitialized
	}
	return c.replicas.checkReady(topology)
}

// SetTimeoutScales is raftgroup.Host.SetTimeoutScales.
func (c *Cluster) SetTimeoutScales(election, stream int) {
	c.raftHost.SetTimeoutScales(election, stream)
}

// SetCondition is raftgroup.Host.SetCondition, with the groups of shedShards as condition.ShedGroups. A node that sheds a shard
// also sheds the metadata group.
func (c *Cluster) SetCondition(shedShards []int, condition raftgroup.Condition) {
	if len(shedShards) > 0 {
		condition.ShedGroups = []string{formatGroupName(metadataGroup)}
	}
	for _, shard := range shedShards {
		condition.ShedGroups = append(condition.ShedGroups, formatGroupName(shard))
	}
	c.raftHost.SetCondition(condition)
}

// getLedMetadataGroup returns nil unless this node leads the metadata group.
func (c *Cluster) getLedMetadataGroup() *raftgroup.Group {
	if group := c.replicas.getGroup(metadataGroup); group != nil && group.GetStatus().Leading {
		return group
	}
	return nil
}

func callNode[Response any](ctx context.Context, timeout time.Duration, c *Cluster, address, path string, request any) (Response, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return peerrpc.Call[Response](ctx, c.client, address, path, request)
}

// callNodes calls all addresses in parallel. It returns the responses that arrived, and the errors of the other calls.
func callNodes[Response any](
	ctx context.Context, timeout time.Duration, c *Cluster, addresses []string, path string, request any,
) (responses []Response, err error) {
	call := func(ctx context.Context, address string) (Response, error) {
		return peerrpc.Call[Response](ctx, c.client, address, path, request)
	}
	for _, result := range peerrpc.CallEach(ctx, timeout, addresses, call) {
		if err = errors.Join(err, result.Err); result.Err == nil {
			responses = append(responses, result.Response)
		}
	}
	return responses, err
}
