package hub

import (
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/transport"
	"github.com/dalmora-pay/retrace/internal/network/wire"
	"github.com/dalmora-pay/retrace/internal/system/pacing"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

const eventTimeout = 30 * time.Second

// recordingHandler describes a leader's events, in their order.
type recordingHandler struct {
	events chan string
	// hasPeerGateway omits the acks of the leader's own relay, which then has no agent.
	hasPeerGateway bool
}

func (recordingHandler) HandleHello(*Host) {}

func (h recordingHandler) HandleSession(session *Session, isOpen bool) {
	h.events <- fmt.Sprintf("session %s open=%t", session.Host.Name, isOpen)
}

func (h recordingHandler) HandleShardMessages(_ int, messages []Message) {
	for _, message := range messages {
		var ack model.GatewayAck
		if message.Type != wire.TypeGatewayAck {
			h.events <- "message " + message.Session.Host.Name
		} else if err := wire.DecodeGatewayAck(message.Body, &ack); err != nil {
			h.events <- err.Error()
		} else if h.hasPeerGateway == (message.Session.GatewayID != 0) {
			h.events <- fmt.Sprintf("ack to=%d stragglers=%d", ack.To, len(ack.Stragglers))
		}
	}
}

// relayFixture is a leader and the gateway of its agents, which may be one node.
type relayFixture struct {
	*testing.T
	network        *transport.Network
	leader         *Hub
	events         chan string
	gatewayAddress string
	clock          pacing.Clock
}

func runOnBothPaths(t *testing.T, test func(*relayFixture)) {
	t.Parallel()
	for _, gatewayName := range []string{"leader", "peer"} {
		t.Run("gateway "+gatewayName, func(t *testing.T) {
			t.Parallel()
			network, err := transport.New(transport.Config{}, transport.RoleCoordinator)
			require.NoError(t, err)
			f := &relayFixture{T: t, network: network, events: make(chan string, 64)}
			handler := recordingHandler{f.events, gatewayName == "peer"}
			if f.leader, f.gatewayAddress = f.startHub("leader", handler); handler.hasPeerGateway {
				_, f.gatewayAddress = f.startHub("peer", discardingHandler{}, wire.Coordinator{Name: "leader", Address: f.gatewayAddress})
			}
			test(f)
		})
	}
}

func (f *relayFixture) startHub(name string, handler Handler, peers ...wire.Coordinator) (hub *Hub, address string) {
	hub, mux := New(handler, f.network.DialStream, &f.clock, slog.New(slog.DiscardHandler)), http.NewServeMux()
	mux.HandleFunc("/agent", hub.ServeAgent)
	mux.HandleFunc(wire.LinkPath, hub.ServeGateway)
	server := httptest.NewServer(mux)
	f.Cleanup(server.Close)
	f.Cleanup(hub.Close)
	hub.SetRouting(&wire.Routing{ClusterID: "cluster", ShardCount: 1, Sender: name, Coordinators: peers, Targets: []wire.Target{{Name: name}}})
	return hub, server.Listener.Addr().String()
}

func (f *relayFixture) receiveEvent() string {
	select {
	case event := <-f.events:
		return event
	case <-time.After(eventTimeout):
		return "timeout"
	}
}

func (f *relayFixture) requireEvents(expected ...string) {
	f.Helper()
	for _, event := range expected {
		require.Equal(f, event, f.receiveEvent())
	}
}

func (f *relayFixture) sendSection(position uint64) {
	f.leader.SendFeed(&model.Feed{FeedHeader: model.FeedHeader{Term: 1, Time: time.Duration(position), From: position - 1, To: position}})
}

// scriptedAgent has one session, with the leader.
type scriptedAgent struct {
	*testing.T
	wire.Channel
	unread []wire.Message
}

func (f *relayFixture) connectAgent(name string, generation uint64) *scriptedAgent {
	socket, err := f.network.DialStream(f.Context(), f.gatewayAddress, "/agent")
	require.NoError(f, err)
	require.NoError(f, socket.SetReadDeadline(time.Now().Add(eventTimeout)))
	a := &scriptedAgent{T: f.T, Channel: wire.Channel{Conn: wire.NewConn(socket, wire.ConnOptions{})}}
	f.Cleanup(func() { _ = a.Conn.Close() })
	a.Conn.SendInline(wire.AppendHello(nil, &wire.Hello{HostInfo: model.HostInfo{Name: name}, Generation: generation}))
	for {
		var routing wire.Routing
		require.NoError(f, wire.DecodeRouting(a.receiveBody(wire.TypeRouting), &routing))
		if index := slices.IndexFunc(routing.Targets, func(target wire.Target) bool { return target.Name == "leader" }); index >= 0 {
			a.ID = routing.Targets[index].Channel
			a.Conn.SendInline(wire.AppendAttach(nil, &wire.Attach{Sequence: 1, Channels: []wire.ChannelID{a.ID}}))
			return a
		}
	}
}

// receiveBody skips the messages of other types.
func (a *scriptedAgent) receiveBody(messageType wire.Type) []byte {
	for {
		if index := slices.IndexFunc(a.unread, func(message wire.Message) bool { return message.Type == messageType }); index >= 0 {
			body := a.unread[index].Body
			a.unread = a.unread[index+1:]
			return body
		}
		frame, err := a.Conn.ReadFrame(nil)
		require.NoError(a, err)
		for _, message := range wire.ChannelMessages(frame) {
			a.unread = append(a.unread, message)
		}
	}
}

// receiveBatch returns the ack of the next batch.
func (a *scriptedAgent) receiveBatch() []byte {
	var ack model.BatchAck
	require.NoError(a, wire.DecodeBatchEnd(a.receiveBody(wire.TypeBatchEnd), &ack.Number))
	return wire.AppendBatchAck(nil, &ack)
}

func (a *scriptedAgent) encodeFeedAck(shard uint32) []byte {
	return wire.AppendOnChannel(nil, a.ID, wire.Paced, func(dst []byte) []byte {
		return wire.AppendFeedAck(dst, &model.FeedAck{FeedHeader: model.FeedHeader{Shard: shard}})
	})
}

func (a *scriptedAgent) requireClose(expectedGeneration uint64) {
	var actual wire.Close
	require.NoError(a, wire.DecodeClose(a.receiveBody(wire.TypeClose), &actual))
	require.Equal(a, expectedGeneration, actual.Generation)
}

// An ack without a straggler verifies every host of the gateway, so it must not overtake what one of them has sent.
func TestGatewayAckFollowsTheMessagesOfTheAgentsThatItVerifies(t *testing.T) {
	runOnBothPaths(t, func(f *relayFixture) {
		a := f.connectAgent("a", 1)
		f.requireEvents("session a open=true")
		f.sendSection(1)
		a.Conn.SendInline(slices.Concat(a.encodeFeedAck(0), a.receiveBatch()))
		actual := []string{f.receiveEvent(), f.receiveEvent()}
		if actual[0] != "ack to=1 stragglers=1" { // A slow test exceeds the ack timeout, which verifies nothing.
			require.Equal(f, []string{"message a", "ack to=1 stragglers=0"}, actual)
		}
	})
}

func TestGatewayAckListsAnAgentThatDoesNotAnswer(t *testing.T) {
	runOnBothPaths(t, func(f *relayFixture) {
		f.connectAgent("a", 1)
		f.requireEvents("session a open=true")
		f.sendSection(1)
		f.requireEvents("ack to=1 stragglers=1")
	})
}

func TestSessionEndsBeforeAGatewayAckOmitsItsAgent(t *testing.T) {
	runOnBothPaths(t, func(f *relayFixture) {
		a := f.connectAgent("a", 1)
		f.requireEvents("session a open=true")
		f.sendSection(1)
		a.receiveBatch()
		require.NoError(f, a.Conn.Close())
		require.Contains(f, []string{"session a open=false", "ack to=1 stragglers=1"}, f.receiveEvent())
	})
}

func TestInvalidMessageEndsOnlyItsSession(t *testing.T) {
	runOnBothPaths(t, func(f *relayFixture) {
		a := f.connectAgent("a", 7)
		f.requireEvents("session a open=true")
		b := f.connectAgent("b", 1)
		f.requireEvents("session b open=true")
		a.Conn.SendInline(slices.Concat(a.encodeFeedAck(1), a.encodeFeedAck(0))) // There is only shard 0.
		a.requireClose(7)
		b.Conn.SendInline(b.encodeFeedAck(0))
		f.requireEvents("session a open=false", "message b")
	})
}

func TestOnlyTheHighestGenerationOfAHostHasASession(t *testing.T) {
	runOnBothPaths(t, func(f *relayFixture) {
		replaced := f.connectAgent("a", 2)
		f.requireEvents("session a open=true")
		current := f.connectAgent("a", 3)
		f.requireEvents("session a open=true")
		replaced.requireClose(3)
		f.connectAgent("a", 1).requireClose(3)
		current.Conn.SendInline(current.encodeFeedAck(0))
		f.requireEvents("message a")
	})
}

func TestAgentReceivesTheKeysOfSectionsThatCannotBeMerged(t *testing.T) {
	runOnBothPaths(t, func(f *relayFixture) {
		a := f.connectAgent("a", 1)
		f.requireEvents("session a open=true")
		expected := []model.FeedKey{1, 2, 3, 4, 5, 6}
		for _, key := range expected {
			header := model.FeedHeader{Term: uint64(key+1) / 2, From: uint64(key - 1), To: uint64(key)}
			f.leader.SendFeed(&model.Feed{FeedHeader: header, Keys: model.FeedKeys{}.Append(key)})
		}
		var decoder wire.BatchDecoder
		var actual []model.FeedKey
		for len(actual) < len(expected) {
			var batch model.FeedBatch
			require.NoError(f, decoder.Decode(a.receiveBody(wire.TypeFeedBatch), 1, &batch))
			for _, key := range batch.Keys[model.KeyReport] {
				require.EqualValues(f, (key+1)/2, batch.Sections[0].Term)
				actual = append(actual, key)
			}
		}
		require.Equal(f, expected, actual)
		if a.ID == wire.DirectChannel {
			require.Greater(f, f.leader.CountFeedBytes(), uint64(len(expected)*model.FeedKeyBytes))
		}
	})
}

func TestBusyGatewayClosesABatchAfterItsLastSection(t *testing.T) {
	runOnBothPaths(t, func(f *relayFixture) {
		a := f.connectAgent("a", 1)
		f.requireEvents("session a open=true")
		testutil.WaitUntil(f, "the node is busy", func() bool {
			f.clock.AddItems(100)
			return f.clock.GetTick() > 0
		})
		for position := range uint64(3) {
			f.sendSection(position + 1)
			a.Conn.SendInline(a.receiveBatch())
			require.Contains(f, f.receiveEvent(), fmt.Sprint("ack to=", position+1))
		}
	})
}
