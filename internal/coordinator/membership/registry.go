package membership

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/dalmora-pay/retrace/internal/system/wait"
)

const (
	registrationInterval = 50 * time.Millisecond
	// registrationJitterPerNode spreads the coordinators' submissions, so that most find a host already registered.
	registrationJitterPerNode = 20 * time.Millisecond
	maxRegistrationBytes      = 512 << 10
	recheckInterval           = 2 * time.Second
)

// Fleet is a node's sessions with agents.
type Fleet interface {
	// SetRegistry replaces the registered hosts. It is called before any replica opens, and after each change. Records are
	// immutable, and one that has not changed usually keeps its address.
	SetRegistry(records []*HostRecord, isAnnounced func(name string) bool)
	// ListResponsiveHosts returns the announcements of the agents that the node hears.
	ListResponsiveHosts() []HostRecord
}

// registrationQueue holds what agents announced to this node.
type registrationQueue struct {
	submitMutex sync.Mutex // Held while a batch is submitted, and acquired before mutex.

	wake wait.Signal // A host may be pending.

	mutex     sync.Mutex
	announced map[string]HostRecord
	pending   map[string]bool // Names that are yet to be compared with the registry.
}

// RegisterHost records host in the registry, asynchronously and with retries. The caller must not modify its slices.
func (c *Cluster) RegisterHost(host HostRecord) {
	q := &c.registrations
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if previous, found := q.announced[host.Name]; found { // The previous incarnation may not have been submitted yet.
		host = supersedeHost(previous, host)
	}
	q.announced[host.Name], q.pending[host.Name] = host, true
	q.wake.Notify()
}

// isAnnounced reports whether this node holds an announcement of the host, which the registry may lack.
func (q *registrationQueue) isAnnounced(name string) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	_, isAnnounced := q.announced[name]
	return isAnnounced
}

// takeBatch returns pending hosts that differ from the registry.
func (q *registrationQueue) takeBatch(state *clusterState) (hosts []HostRecord) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	batchBytes := 0
	for name := range q.pending {
		delete(q.pending, name)
		if host, found := q.announced[name]; found && !state.containsHost(host) {
			hosts = append(hosts, host)
			if batchBytes += estimateEncodedBytes(host); batchBytes > maxRegistrationBytes {
				q.wake.Notify()
				break
			}
		}
	}
	return hosts
}

func estimateEncodedBytes(host HostRecord) int {
	byteCount := 160 + len(host.Name) + 42*len(host.Addresses)
	for _, service := range host.Services {
		byteCount += 3 + len(service)
	}
	return byteCount
}

// requeueLocked queues hosts, unless a later announcement is pending.
func (q *registrationQueue) requeueLocked(hosts []HostRecord) {
	for _, host := range hosts {
		if !q.pending[host.Name] {
			q.announced[host.Name], q.pending[host.Name] = host, true
			q.wake.Notify()
		}
	}
}

// recheckHosts forgets the announcements that are registered, and queues those of responsive agents that are not. That
// repairs a record that a delayed submission overwrote, and one that expired while its agent was paused or cut off.
func (q *registrationQueue) recheckHosts(responsive []HostRecord, state *clusterState) {
	responsive = slices.DeleteFunc(responsive, state.containsHost)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for name := range q.announced {
		if host := state.getHost(name); host != nil && !host.Departure.IsArchived && !q.pending[name] {
			delete(q.announced, name)
		}
	}
	q.requeueLocked(responsive)
}

func (c *Cluster) submitRegistrations() {
	for delay := registrationInterval; wait.ForChannel(c.ctx, c.registrations.wake) && wait.Sleep(c.ctx, delay); {
		state := c.cache.getState()
		if state.Topology == nil {
			c.registrations.wake.Notify()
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
		c.registrations.mutex.Lock()
		defer c.registrations.mutex.Unlock()
		c.registrations.requeueLocked(hosts)
	}
}

// publishRegistry gives the fleet the cached registry, unless it has it.
func (c *Cluster) publishRegistry() {
	c.publishMutex.Lock()
	defer c.publishMutex.Unlock()
	if state := c.cache.getState(); state != c.publishedState {
		c.publishedState = state
		c.fleet.SetRegistry(state.Hosts, c.registrations.isAnnounced)
	}
}

// followRegistry publishes each state, and compares it with the responsive agents in every recheckInterval.
func (c *Cluster) followRegistry() {
	rechecks := rate.Sometimes{Interval: recheckInterval}
	for running := true; running; {
		changed := c.Changed()
		c.publishRegistry()
		rechecks.Do(func() { c.registrations.recheckHosts(c.fleet.ListResponsiveHosts(), c.cache.getState()) })
		running = wait.ForChannelOrTimeout(c.ctx, changed, recheckInterval)
	}
}

// DecommissionHost makes a stopped host leave the fleet now, so that no later request lists it as unverified.
func (c *Cluster) DecommissionHost(ctx context.Context, name string) error {
	topology := c.GetTopology()
	if topology == nil {
		return errNotInitialized
	}
	wasAnnounced, err := callNodes[bool](ctx, requestTimeout, c, topology.listAddresses(), forgetHostPath, name)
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
	return c.commitChange(ctx, changeRequest{Command: command{DecommissionHosts: []string{name}}})
}

// serveForgetHost cancels a queued registration, which would undo a decommissioning. It refuses for a connected host.
func (c *Cluster) serveForgetHost(_ context.Context, name string) (wasAnnounced bool, err error) {
	if c.getResponsiveNames()[name] {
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
