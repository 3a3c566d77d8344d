package membership

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/wait"
)

const (
	registrationInterval = 50 * time.Millisecond
	// registrationJitterPerNode spreads the coordinators' submissions, so that most find a host already registered.
	registrationJitterPerNode = 20 * time.Millisecond
	maxRegistrationBytes      = 512 << 10
	// expiryRoundCount is the number of consecutive polls, spread over Config.HostExpiry, that a host must miss.
	// Counting polls instead of reading the clock excludes time in which the leader was paused.
	expiryRoundCount = 60
)

// registrationQueue holds what agents announced to this node.
type registrationQueue struct {
	submitMutex sync.Mutex // Held while a batch is submitted, and acquired before mutex.

	mutex     sync.Mutex
	announced map[string]model.HostInfo
	pending   map[string]bool // Names that are yet to be compared with the registry.
}

// RegisterHost records host in the registry, asynchronously and with retries. The caller must not modify its slices.
func (c *Cluster) RegisterHost(host model.HostInfo) {
	q := &c.registrations
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if previous, found := q.announced[host.Name]; found { // The previous incarnation may not have been submitted yet.
		host = supersedeHost(previous, host)
	}
	q.announced[host.Name], q.pending[host.Name] = host, true
}

// IsHostAnnounced reports whether this node holds an announcement of the host, which the registry may lack.
func (c *Cluster) IsHostAnnounced(name string) bool {
	c.registrations.mutex.Lock()
	defer c.registrations.mutex.Unlock()
	_, isAnnounced := c.registrations.announced[name]
	return isAnnounced
}

// takeBatch returns pending hosts that differ from the registry.
func (q *registrationQueue) takeBatch(state *clusterState) (hosts []model.HostInfo) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	batchBytes := 0
	for name := range q.pending {
		delete(q.pending, name)
		if host, found := q.announced[name]; found && !state.containsHost(host) {
			hosts = append(hosts, host)
			if batchBytes += estimateEncodedBytes(host); batchBytes > maxRegistrationBytes {
				break
			}
		}
	}
	return hosts
}

func estimateEncodedBytes(host model.HostInfo) int {
	byteCount := 80 + len(host.Name) + 42*len(host.Addresses)
	for _, service := range host.Services {
		byteCount += 3 + len(service)
	}
	return byteCount
}

func (q *registrationQueue) requeue(hosts []model.HostInfo) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, host := range hosts {
		q.pending[host.Name] = true
	}
}

// recheckConnected queues the connected hosts again and forgets the others. That repairs a record that a delayed
// submission overwrote, and one that expired while this node was cut off from the leader.
func (q *registrationQueue) recheckConnected(names []string) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, name := range names {
		q.pending[name] = true
	}
	for name := range q.announced {
		if !q.pending[name] {
			delete(q.announced, name)
		}
	}
}

func (c *Cluster) submitRegistrations() {
	for delay := registrationInterval; wait.Sleep(c.ctx, delay); {
		state := c.cache.getState()
		if state.Topology == nil {
			continue
		}
		delay = registrationInterval + rand.N(time.Duration(len(state.Topology.Nodes))*registrationJitterPerNode)
		c.submitRegistrationBatch(state)
	}
}

func (c *Cluster) submitRegistrationBatch(state *clusterState) {
	c.registrations.submitMutex.Lock()
	defer c.registrations.submitMutex.Unlock()
	hosts := c.registrations.takeBatch(state)
	if len(hosts) == 0 {
		return
	}
	if _, err := c.submitChange(c.ctx, changeRequest{Command: command{RegisterHosts: hosts}}); err != nil && c.ctx.Err() == nil {
		c.logger.Warn("register hosts", "host_count", len(hosts), "error", err)
		c.registrations.requeue(hosts)
	}
}

// SetConnectedHosts sets the function that lists the hosts whose agents are connected to this node.
func (c *Cluster) SetConnectedHosts(list func() []string) { c.listConnected.Store(&list) }

func (c *Cluster) listConnectedHosts() []string {
	if list := c.listConnected.Load(); list != nil {
		return (*list)()
	}
	return nil
}

func (c *Cluster) serveConnectedHosts(context.Context, struct{}) ([]string, error) {
	names := c.listConnectedHosts()
	c.registrations.recheckConnected(names)
	return names, nil
}

// DecommissionHost removes a stopped host from the registry, so that no trace waits for it or lists it as unverified.
func (c *Cluster) DecommissionHost(ctx context.Context, name string) error {
	topology := c.GetTopology()
	if topology == nil {
		return errNotInitialized
	}
	wasAnnounced, err := callNodes[bool](ctx, c, topology.listAddresses(), forgetHostPath, name)
	if errors.Is(err, ErrInvalidRequest) {
		return fmt.Errorf("%w: the agent of host %q is connected: stop it first", ErrInvalidRequest, name)
	}
	err = c.checkExists(ctx, fmt.Sprintf("host %q", name), func(state *clusterState) bool {
		_, found := state.findHost(name)
		return found || slices.Contains(wasAnnounced, true)
	})
	if err != nil {
		return err
	}
	return c.commitChange(ctx, changeRequest{Command: command{RemoveHosts: []string{name}}})
}

// serveForgetHost cancels a queued registration, which would undo a decommissioning. It refuses for a connected host.
func (c *Cluster) serveForgetHost(_ context.Context, name string) (wasAnnounced bool, err error) {
	if slices.Contains(c.listConnectedHosts(), name) {
		return false, ErrInvalidRequest
	}
	c.registrations.submitMutex.Lock() // A batch in flight may contain the host.
	defer c.registrations.submitMutex.Unlock()
	c.registrations.mutex.Lock()
	defer c.registrations.mutex.Unlock()
	_, wasAnnounced = c.registrations.announced[name]
	delete(c.registrations.announced, name)
	return wasAnnounced, nil
}

// expireHosts runs on the metadata leader. A new leader starts counting from zero, so no host expires early.
func (c *Cluster) expireHosts() {
	var missedCounts map[string]int
	for wait.Sleep(c.ctx, c.config.HostExpiry/expiryRoundCount) {
		group := c.replicas.getGroup(metadataGroup)
		if group == nil || !group.GetStatus().Leading {
			missedCounts = nil
			continue
		}
		missedCounts = c.pollHosts(missedCounts)
		var expired []string
		for name, missedCount := range missedCounts {
			if missedCount > expiryRoundCount {
				expired = append(expired, name)
			}
		}
		if len(expired) > 0 {
			err := group.ProposeAndWait(c.ctx, encodeVersioned(&command{RemoveHosts: expired}))
			c.logger.Info("expire hosts", "host_count", len(expired), "error", err)
		}
	}
}

// pollHosts returns the new count of missed polls for each registered host that is connected to no coordinator.
func (c *Cluster) pollHosts(previousCounts map[string]int) map[string]int {
	state := c.cache.getState()
	missedCounts := map[string]int{}
	for _, host := range state.Hosts {
		missedCounts[host.Name] = previousCounts[host.Name] + 1
	}
	connected, err := callNodes[[]string](c.ctx, c, state.Topology.listAddresses(), connectedHostsPath, struct{}{})
	if err != nil {
		c.logger.Debug("list connected hosts", "error", err)
	}
	for _, name := range slices.Concat(connected...) {
		delete(missedCounts, name)
	}
	return missedCounts
}
