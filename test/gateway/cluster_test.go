// Package gateway tests real hubs with real uplinks, on a simulated clock and network.
package gateway

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/agent/buffer"
	"github.com/dalmora-pay/retrace/internal/agent/uplink"
	"github.com/dalmora-pay/retrace/internal/coordinator/hub"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/model/version"
	"github.com/dalmora-pay/retrace/internal/network/wire"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

const (
	// settleTime exceeds every timeout and backoff of the connections.
	settleTime = 10 * time.Second
	// answerTime is enough for a request and its answer through a gateway.
	answerTime = 100 * time.Millisecond
)

// cluster is coordinators, of which number i leads shard i, and agents. A node's name is also its address.
type cluster struct {
	*network
	t                  *testing.T
	names              []string
	coordinators       map[string]*coordinator
	agents             map[string]*uplink.Uplink
	usesDirectSessions bool
	handlers           sync.WaitGroup

	mutex    sync.Mutex
	isKilled map[string]bool
}

// runWithCluster runs test once the coordinators have had time to open their links.
func runWithCluster(t *testing.T, coordinatorCount int, test func(*testing.T, *cluster)) {
	testutil.RunWithFakeClock(t, func(t *testing.T) {
		c := &cluster{
			network: newNetwork(), t: t, coordinators: map[string]*coordinator{}, agents: map[string]*uplink.Uplink{},
			isKilled: map[string]bool{},
		}
		t.Cleanup(c.handlers.Wait)
		for index := range coordinatorCount {
			name, node := fmt.Sprint("coordinator-", index), &coordinator{messageCounts: map[messageKey]int{}}
			node.Hub = hub.New(node, c.newDialer(name), nil, slog.New(slog.DiscardHandler))
			t.Cleanup(node.Close)
			c.names, c.coordinators[name] = append(c.names, name), node
		}
		for _, name := range c.names {
			c.setRouting(name, 0)
		}
		time.Sleep(time.Second)
		test(t, c)
	})
}

func (c *cluster) newDialer(from string) wire.Dialer {
	return func(_ context.Context, to, path string) (net.Conn, error) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.isKilled[to] {
			return nil, syscall.ECONNREFUSED
		}
		// Unequal latencies let a message on one path overtake an earlier one on another.
		latency := time.Duration(1+xxhash.Sum64String(from+to)%5000) * time.Microsecond
		client, server := c.connectSockets(from, to, latency)
		serve := c.coordinators[to].ServeAgent
		if path == wire.LinkPath {
			serve = c.coordinators[to].ServeGateway
		}
		request := httptest.NewRequest(http.MethodGet, path, nil)
		request.Header.Set("Upgrade", fmt.Sprint("retrace-stream/", version.Newest))
		c.handlers.Go(func() {
			defer server.Close()
			serve(upgradeWriter{httptest.NewRecorder(), server}, request)
		})
		return client, nil
	}
}

func (c *cluster) killCoordinator(name string) {
	c.mutex.Lock()
	c.isKilled[name] = true
	c.mutex.Unlock()
	c.coordinators[name].Close()
}

// setRouting makes a coordinator lead the shard with its index.
func (c *cluster) setRouting(name string, shedShare float32) {
	routing := &wire.Routing{
		ClusterID: "cluster", ShardCount: len(c.names), Sender: name,
		Targets: []wire.Target{{Name: name, ShedShare: shedShare, Leading: []wire.Leadership{{Shard: slices.Index(c.names, name), Term: 1}}}},
	}
	for _, member := range c.names {
		routing.Coordinators = append(routing.Coordinators, wire.Coordinator{Name: member, Address: member})
	}
	c.coordinators[name].SetRouting(routing)
}

// listCoordinatorsExcept returns the names of the other coordinators.
func (c *cluster) listCoordinatorsExcept(excluded ...string) []string {
	return slices.DeleteFunc(slices.Clone(c.names), func(name string) bool { return slices.Contains(excluded, name) })
}

// hostBuffer implements uplink.Buffer. The uplink's mutex guards it.
type hostBuffer struct{ *buffer.Buffer }

func (b hostBuffer) Lock(now time.Time)  { b.SetTime(now) }
func (hostBuffer) DrainInput() time.Time { return time.Now() }

func (hostBuffer) GetLoad() model.HostLoad { return model.HostLoad{} }
func (hostBuffer) Unlock()                 {}
func (hostBuffer) GetServices() []string   { return nil }

// startAgent starts an agent with a new buffer, which knows only the first two coordinators, and returns its incarnation.
func (c *cluster) startAgent(host string) uint64 {
	opened, err := buffer.Open(buffer.Options{Directory: c.t.TempDir(), SpillDirectory: c.t.TempDir(), SizeBytes: 8e6})
	require.NoError(c.t, err)
	agent := uplink.New(uplink.Options{
		Host: model.HostInfo{Name: host, Incarnation: opened.Incarnation()}, Addresses: c.names[:2], DialStream: c.newDialer(host), TriggerBytes: 1 << 20,
		DirectSessions: c.usesDirectSessions,
		Buffer:         hostBuffer{opened}, Logger: slog.New(slog.DiscardHandler), Registry: prometheus.NewRegistry(),
	})
	c.agents[host] = agent
	agent.Start()
	c.t.Cleanup(func() {
		agent.Close()
		require.NoError(c.t, opened.Close())
	})
	return opened.Incarnation()
}

// requireExchange checks that each of coordinators gets one answer from host to a pin and to a broadcast, and that it
// answers a trigger of host.
func (c *cluster) requireExchange(host string, coordinators ...string) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), answerTime)
	defer cancel()
	var triggers sync.WaitGroup
	outcomes := make([]model.Outcome, len(coordinators))
	for index, name := range coordinators {
		shard := slices.Index(c.names, name)
		id := findTraceID(shard, len(c.names))
		c.coordinators[name].sendRequests(host, shard, id)
		triggers.Go(func() { outcomes[index] = c.agents[host].SubmitTrigger(ctx, id, "slow") })
	}
	<-ctx.Done()
	triggers.Wait()
	for index, name := range coordinators {
		require.Equal(c.t, model.OutcomeAccepted, outcomes[index], "trigger from %s to %s", host, name)
		require.Equal(c.t, 1, c.coordinators[name].countMessages(host, wire.TypeGatewayAck), "feed from %s to %s", name, host)
		require.NotZero(c.t, c.coordinators[name].countMessages(host, wire.TypeReport), "pin from %s to %s", name, host)
	}
}

func findTraceID(shard, shardCount int) model.TraceID {
	id := model.TraceID{1}
	for id.Shard(shardCount) != shard {
		id[1]++
	}
	return id
}

type messageKey struct {
	host        string
	messageType wire.Type
}

// coordinator is a hub whose handler accepts every trigger and counts messages.
type coordinator struct {
	*hub.Hub
	mutex         sync.Mutex
	messageCounts map[messageKey]int // Since sendRequests.
	sessions      map[string]*hub.Session
	position      uint64
}

func (*coordinator) HandleHello(*hub.Host) {}

func (n *coordinator) HandleSession(session *hub.Session, isOpen bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.sessions == nil {
		n.sessions = map[string]*hub.Session{}
	}
	if isOpen {
		n.sessions[session.Host.Name] = session
	} else if n.sessions[session.Host.Name] == session {
		delete(n.sessions, session.Host.Name)
	}
}

func (n *coordinator) HandleShardMessages(_ int, messages []hub.Message) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, message := range messages {
		var ack model.GatewayAck
		if message.Type == wire.TypeGatewayAck && wire.DecodeGatewayAck(message.Body, &ack) == nil {
			n.countGatewayAckLocked(message.Session.GatewayID, &ack)
			continue
		}
		n.messageCounts[messageKey{message.Session.Host.Name, message.Type}]++
		var request model.TriggerRequest
		if message.Type == wire.TypeTriggerRequest && wire.DecodeTriggerRequest(message.Body, &request) == nil {
			result := model.TriggerResult{RequestID: request.RequestID, Outcome: model.OutcomeAccepted}
			message.Session.Send(wire.Paced, wire.AppendTriggerResult(nil, &result))
		}
	}
}

// countGatewayAckLocked counts an ack of the latest section for each host of the gateway that is no straggler.
func (n *coordinator) countGatewayAckLocked(gatewayID uint64, ack *model.GatewayAck) {
	for name, session := range n.sessions {
		isStraggler := func(straggler model.Straggler) bool { return straggler.ConnectionID == session.ConnectionID }
		if session.GatewayID == gatewayID && ack.To == n.position && !slices.ContainsFunc(ack.Stragglers, isStraggler) {
			n.messageCounts[messageKey{name, wire.TypeGatewayAck}]++
		}
	}
}

func (n *coordinator) countMessages(host string, messageType wire.Type) int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.messageCounts[messageKey{host, messageType}]
}

// findHost returns nil for a host that never had a session.
func (n *coordinator) findHost(name string) *hub.Host {
	for _, host := range n.ListHosts() {
		if host.Name == name {
			return host
		}
	}
	return nil
}

func (n *coordinator) sendRequests(hostName string, shard int, id model.TraceID) {
	n.mutex.Lock()
	clear(n.messageCounts)
	n.position++
	header := model.FeedHeader{Shard: uint32(shard), Term: 1, To: n.position}
	n.mutex.Unlock()
	if host := n.findHost(hostName); host != nil {
		host.Send(wire.Paced, wire.AppendPinRequest(nil, &model.PinRequest{TraceID: id, TriggerIndex: 1}))
	}
	n.SendFeed(&model.Feed{FeedHeader: header, Keys: model.FeedKeys{}.Append(id.FeedKey())})
}
