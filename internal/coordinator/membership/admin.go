package membership

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dalmora-pay/retrace/internal/model/version"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

const (
	initializeTimeout = time.Minute
	maxParallelGroups = 32
)

type nodeIdentity struct {
	Node          Node          `json:"node"`
	ClusterID     string        `json:"cluster_id"` // Empty if the node knows no cluster.
	Build         version.Build `json:"build"`
	StoreLocation string        `json:"store_location,omitempty"` // Empty for an earlier release.
	// UsedStoreLocation is the result of Cluster.getUsedStoreLocation.
	UsedStoreLocation string `json:"used_store_location,omitempty"`
	// HasStoreRecord says that UsedStoreLocation is from the data directory, and not from the flags.
	HasStoreRecord bool `json:"has_store_record,omitempty"`
}

// checkStoreLocation fails for a node that could not read what this one stores.
func (c *Cluster) checkStoreLocation(identity *nodeIdentity) error {
	if identity.StoreLocation != "" && identity.StoreLocation != c.config.StoreLocation {
		return fmt.Errorf("%w: coordinator %s has %s, expected %s as on %s",
			ErrInvalidRequest, identity.Node.Name, identity.StoreLocation, c.config.StoreLocation, c.config.Name)
	}
	return nil
}

// getUsedStoreLocation prefers the location that the data directory records to that of the flags.
func (c *Cluster) getUsedStoreLocation() string {
	if c.config.GetUsedStoreLocation == nil {
		return c.config.StoreLocation
	}
	return cmp.Or(c.config.GetUsedStoreLocation(), c.config.StoreLocation)
}

// checkMemberLocation fails if location, a member's getUsedStoreLocation, differs from the flags. An earlier release sends none.
func (c *Cluster) checkMemberLocation(location string) error {
	if location == "" || location == c.config.StoreLocation {
		return nil
	}
	mismatch := fmt.Errorf("%w: the flags are %s, but another coordinator uses %s", ErrUnavailable, c.config.StoreLocation, location)
	if c.storeMismatch.Swap(&mismatch) == nil {
		c.logger.Error("refused the cluster state", "error", mismatch)
	}
	return mismatch
}

// ConfirmStoreLocation reports whether every member answers with this node's location, in its flags and in any record.
func (c *Cluster) ConfirmStoreLocation(ctx context.Context) bool {
	topology := c.GetTopology()
	if topology == nil {
		return false
	}
	identities, err := callNodes[nodeIdentity](ctx, requestTimeout, c, topology.listAddresses(), identityPath, struct{}{})
	return err == nil && !slices.ContainsFunc(identities, func(identity nodeIdentity) bool {
		return identity.StoreLocation != c.config.StoreLocation || identity.UsedStoreLocation != c.config.StoreLocation
	})
}

// LocationPoll compares this node's store location with those of the members that answer.
type LocationPoll struct {
	IsRecorded  bool // A member has recorded this location.
	HasMajority bool // More than half of the answers have it.
}

// PollStoreLocation fails if a member has recorded another location.
func (c *Cluster) PollStoreLocation(ctx context.Context) (poll LocationPoll, err error) {
	topology := c.GetTopology()
	if topology == nil {
		return poll, fmt.Errorf("%w: this coordinator belongs to no cluster yet", ErrUnavailable)
	}
	identities, _ := callNodes[nodeIdentity](ctx, requestTimeout, c, topology.listAddresses(), identityPath, struct{}{}) // Silent members do not count.
	equalCount := 0
	for _, identity := range identities {
		if identity.UsedStoreLocation == c.config.StoreLocation {
			equalCount++
			poll.IsRecorded = poll.IsRecorded || identity.HasStoreRecord
		} else if identity.HasStoreRecord {
			return LocationPoll{}, fmt.Errorf("coordinator %s has used %s", identity.Node.Name, identity.UsedStoreLocation)
		}
	}
	poll.HasMajority = 2*equalCount > len(identities)
	return poll, nil
}

func (c *Cluster) serveIdentity(context.Context, struct{}) (nodeIdentity, error) {
	identity := nodeIdentity{Node: c.GetSelf(), Build: c.GetBuild(), StoreLocation: c.config.StoreLocation, UsedStoreLocation: c.getUsedStoreLocation()}
	identity.HasStoreRecord = c.config.GetUsedStoreLocation != nil && c.config.GetUsedStoreLocation() != ""
	if topology := c.GetTopology(); topology != nil {
		identity.ClusterID = topology.ClusterID
	}
	return identity, nil
}

type installRequest struct {
	clusterState
	// StoreLocation is the sender's. It is empty for an earlier release, and if the sender has already compared it.
	StoreLocation string `json:"store_location,omitempty"`
}

// serveInstall gives the node a cluster state, unless it belongs to another cluster.
func (c *Cluster) serveInstall(_ context.Context, request installRequest) (struct{}, error) {
	state := request.clusterState
	if c.GetTopology() == nil {
		if err := c.checkMemberLocation(request.StoreLocation); err != nil {
			return struct{}{}, err
		}
	}
	if state.Topology == nil || state.Version == 0 {
		return struct{}{}, fmt.Errorf("%w: state has no topology or version", ErrInvalidRequest)
	}
	if err := checkClusterVersion(state.getClusterVersion()); err != nil {
		return struct{}{}, fmt.Errorf("%w: coordinator %s: %w", ErrInvalidRequest, c.config.Name, err)
	}
	c.cache.publish(&state)
	if actual := c.GetTopology().ClusterID; actual != state.Topology.ClusterID {
		return struct{}{}, fmt.Errorf("%w: coordinator %s belongs to cluster %s", ErrInvalidRequest, c.config.Name, actual)
	}
	return struct{}{}, c.cache.persist()
}

// Initialize creates a cluster from this node and Config.Peers. All of them must answer, and none may know a cluster.
// A shardCount of 0 selects four shards per node, and a replicaCount of 0 selects three or the node count.
func (c *Cluster) Initialize(ctx context.Context, shardCount, replicaCount int) error {
	nodes, clusterVersion, err := c.listUninitializedNodes(ctx)
	if err != nil {
		return err
	}
	topology, err := newTopology(rand.Text(), nodes, shardCount, replicaCount)
	if err != nil {
		return err
	}
	// From here on, a caller that disconnects must not leave half a cluster.
	ctx, cancel := context.WithTimeout(c.ctx, initializeTimeout)
	defer cancel()
	// Concurrent calls all start with the first node, which accepts only one of them.
	state := &clusterState{Version: 1, Topology: topology, ClusterVersion: clusterVersion}
	if err = c.installFirstState(ctx, topology.listAddresses()[:1], state); errors.Is(err, ErrInvalidRequest) {
		return fmt.Errorf("%w by a concurrent request", ErrAlreadyInitialized)
	}
	if err == nil {
		err = c.createGroups(ctx, state)
	}
	if err != nil {
		return fmt.Errorf("initialization was interrupted; finish it with `retrace admin force-recovery --accept-data-loss`: %w", err)
	}
	return nil
}

// listUninitializedNodes also returns the highest version that all of them support.
func (c *Cluster) listUninitializedNodes(ctx context.Context) ([]Node, int, error) {
	addresses := append([]string{c.config.AdvertiseAddress}, c.config.Peers...)
	identities, err := callNodes[nodeIdentity](ctx, singleAttemptTimeout, c, addresses, identityPath, struct{}{})
	var nodes []Node
	for _, identity := range identities {
		if identity.ClusterID != "" {
			return nil, 0, fmt.Errorf("%w: coordinator %s belongs to cluster %s", ErrAlreadyInitialized, identity.Node.Name, identity.ClusterID)
		}
		if err := c.checkStoreLocation(&identity); err != nil {
			return nil, 0, err
		}
		if !slices.Contains(nodes, identity.Node) {
			nodes = append(nodes, identity.Node)
		}
	}
	if err != nil {
		return nil, 0, fmt.Errorf("%w: every coordinator in --peers must be running: %w", ErrUnavailable, err)
	}
	return nodes, getCommonVersion(identities), nil
}

// installFirstState repeats a call that fails or waits for a disk until ctx ends, because giving up leaves half a cluster.
func (c *Cluster) installFirstState(ctx context.Context, addresses []string, state *clusterState) error {
	for {
		_, err := callNodes[struct{}](ctx, requestTimeout, c, addresses, installPath, state)
		if err == nil || errors.Is(err, ErrInvalidRequest) || !wait.Sleep(ctx, retryInterval) {
			return err
		}
	}
}

func (c *Cluster) createGroups(ctx context.Context, state *clusterState) error {
	topology := state.Topology
	if err := c.installFirstState(ctx, topology.listAddresses(), state); err != nil {
		return err
	}
	err := topology.forEachGroup(func(index int) error {
		return c.raftHost.Bootstrap(ctx, topology.getGroupKey(index), topology.getPlacement(index).Peers)
	})
	if err != nil {
		return err
	}
	return c.commitChange(ctx, changeRequest{Command: command{Reset: state}})
}

// forEachGroup calls visit concurrently for every group, and returns the first error.
func (t *Topology) forEachGroup(visit func(index int) error) error {
	var calls errgroup.Group
	calls.SetLimit(maxParallelGroups)
	for index := metadataGroup; index < len(t.Shards); index++ {
		calls.Go(func() error { return visit(index) })
	}
	return calls.Wait()
}

// AddNode adds the running coordinator at address. It returns when the topology is committed; replicas move afterwards.
func (c *Cluster) AddNode(ctx context.Context, address string) error {
	return c.admitNode(ctx, address, "")
}

// RemoveNode removes the named coordinator, which may be down. It returns when the topology is committed.
func (c *Cluster) RemoveNode(ctx context.Context, name string) error {
	if err := c.checkNodeExists(ctx, name); err != nil {
		return err
	}
	return c.commitChange(ctx, changeRequest{RemoveNode: name})
}

// ReplaceNode gives the replicas of the named coordinator to the one running at newAddress. If that one has the same
// name, only the address and zone change.
func (c *Cluster) ReplaceNode(ctx context.Context, name, newAddress string) error {
	if err := c.checkNodeExists(ctx, name); err != nil {
		return err
	}
	return c.admitNode(ctx, newAddress, name)
}

func (c *Cluster) checkNodeExists(ctx context.Context, name string) error {
	return c.checkExists(ctx, fmt.Sprintf("coordinator %q", name), func(state *clusterState) bool {
		_, found := state.Topology.FindNode(name)
		return found
	})
}

// checkExists asks the metadata nodes before it reports that subject is unknown, because the cache may lag.
func (c *Cluster) checkExists(ctx context.Context, subject string, exists func(*clusterState) bool) error {
	state := c.cache.getState()
	if state.Topology == nil {
		return errNotInitialized
	}
	for _, peer := range state.Topology.getPlacement(metadataGroup).Peers {
		if !exists(c.cache.getState()) {
			c.refreshState(ctx, []string{peer.Address})
		}
	}
	if !exists(c.cache.getState()) {
		return fmt.Errorf("%w: the cluster has no %s", ErrInvalidRequest, subject)
	}
	return nil
}

func (c *Cluster) admitNode(ctx context.Context, address, replacedName string) error {
	state := c.cache.getState()
	if state.Topology == nil {
		return errNotInitialized
	}
	identity, err := callNode[nodeIdentity](ctx, singleAttemptTimeout, c, address, identityPath, struct{}{})
	if err == nil {
		err = c.checkStoreLocation(&identity)
	}
	if err == nil {
		// This also shows that the advertised address works.
		_, err = callNode[struct{}](ctx, singleAttemptTimeout, c, identity.Node.Address, installPath, state)
	}
	if errors.Is(err, ErrInvalidRequest) {
		return err
	}
	if err != nil {
		return fmt.Errorf("%w: the new coordinator must be running at %s: %w", ErrUnavailable, address, err)
	}
	return c.commitChange(ctx, changeRequest{AddNode: &identity.Node, RemoveNode: replacedName})
}
