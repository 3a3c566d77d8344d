package uplink

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/wire"
	"github.com/dalmora-pay/retrace/internal/system/wait"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

const inputDelay = 3 * time.Second

// fakeBuffer has unlimited data for every trace. The uplink's mutex guards it.
type fakeBuffer struct {
	provisionalCount int
	resyncCount      int
	releases         []model.Release
	updates, matches []model.Report
	status           model.HostStatus
	roles            model.HostRoles
	services         []string
}

func (*fakeBuffer) Lock(time.Time)                                    {}
func (*fakeBuffer) PrefetchForOutcomes([]model.Fingerprint)           {}
func (*fakeBuffer) PrefetchForPins([]model.TraceID)                   {}
func (*fakeBuffer) Unlock()                                           {}
func (*fakeBuffer) SetIndexedAttributes([]string)                     {}
func (b *fakeBuffer) GetStatus() model.HostStatus                     { return b.status }
func (b *fakeBuffer) GetServices() []string                           { return b.services }
func (b *fakeBuffer) PinProvisional(model.TraceID) bool               { b.provisionalCount++; return true }
func (b *fakeBuffer) ResolveProvisional(model.TraceID, model.Outcome) { b.provisionalCount-- }
func (b *fakeBuffer) Release(release *model.Release)                  { b.releases = append(b.releases, *release) }

func (b *fakeBuffer) Pin(request *model.PinRequest) *model.Report {
	b.status.PinCount++
	return &model.Report{TraceID: request.TraceID, Data: make([]byte, request.Credit)}
}

func (b *fakeBuffer) FlushReports(send func(*model.Report)) {
	for _, update := range b.updates {
		send(&update)
	}
	b.updates = nil
}

func (*fakeBuffer) DrainInput() time.Time       { return time.Now().Add(-inputDelay) }
func (*fakeBuffer) GetIdleTime() time.Duration  { return time.Minute }
func (*fakeBuffer) SetCluster(string, int)      {}
func (*fakeBuffer) SetExportWait(time.Duration) {}
func (b *fakeBuffer) GetRoles() model.HostRoles { return b.roles }

func (*fakeBuffer) HandleFeed(feed *model.Feed, _ func(*model.Report), ack *model.FeedAck) {
	ack.FeedHeader = feed.FeedHeader
}

func (b *fakeBuffer) HandleBatch(batch *model.FeedBatch, send func(*model.Report), getAck func(uint32) *model.FeedAck) {
	for _, match := range b.matches {
		send(&match)
	}
	b.matches = nil
	for _, section := range batch.Sections {
		getAck(section.Shard).FeedHeader = section.FeedHeader
	}
}

func (*fakeBuffer) PrepareBatchAck(*model.BatchAck, func(int)) {}

func (*fakeBuffer) FinishAck(_ func(*model.Report), ack *model.FeedAck) { ack.Backlog = 0 }

func (b *fakeBuffer) Resync(int) { b.resyncCount++ }

// fakeCoordinator answers heartbeats and records all messages.
type fakeCoordinator struct {
	name      string
	roundTrip time.Duration // Delays the answers to the hello and to heartbeats.
	conn      atomic.Pointer[wire.Conn]
	term      atomic.Uint64 // It claims the only shard if this is not zero.
	isSilent  atomic.Bool   // It reads nothing, and connection attempts that start now get no answer.
	inbox     [wire.TypeBatchAck + 1]chan []byte
}

func (c *fakeCoordinator) send(messages []byte) { c.conn.Load().Send(wire.Immediate, messages) }

func (c *fakeCoordinator) claimShard(term uint64) {
	c.term.Store(term)
	routing := wire.Routing{ClusterID: "cluster", ShardCount: 1, Sender: c.name, Coordinators: []wire.Coordinator{{Name: "a", Address: "a"}, {Name: "b", Address: "b"}}}
	if routing.Targets = []wire.Target{{Name: c.name}}; term > 0 {
		routing.Targets[0].Leading = []wire.Leadership{{Term: term}}
	}
	c.send(wire.AppendRouting(nil, &routing))
}

func (c *fakeCoordinator) serve(ctx context.Context, conn *wire.Conn) {
	defer conn.Close()
	c.conn.Store(conn)
	time.Sleep(c.roundTrip)
	c.claimShard(c.term.Load())
	var heartbeatCount uint64
	for {
		for c.isSilent.Load() && ctx.Err() == nil {
			time.Sleep(10 * time.Millisecond)
		}
		frame, err := conn.ReadFrame(nil)
		if err != nil {
			return
		}
		for messageType, body := range wire.Messages(frame) {
			if c.inbox[messageType] <- body; messageType == wire.TypeHeartbeat {
				heartbeatCount++
				keepalive := wire.AppendKeepalive(nil, heartbeatCount)
				time.AfterFunc(c.roundTrip, func() { conn.Send(wire.Immediate, keepalive) })
			}
		}
	}
}

// answerTrigger waits for a trigger request and answers it.
func (c *fakeCoordinator) answerTrigger(t *testing.T, outcome model.Outcome) {
	request := receiveMessage(t, c, wire.TypeTriggerRequest, wire.DecodeTriggerRequest)
	c.send(wire.AppendTriggerResult(nil, &model.TriggerResult{RequestID: request.RequestID, Outcome: outcome}))
	time.Sleep(time.Millisecond)
}

func receiveMessage[Message any](t *testing.T, c *fakeCoordinator, messageType wire.Type, decode func([]byte, *Message) error) (message Message) {
	t.Helper()
	select {
	case body := <-c.inbox[messageType]:
		if err := decode(body, &message); err != nil {
			t.Fatal(err)
		}
	case <-time.After(time.Minute):
		t.Fatalf("coordinator %s received no message of type %d", c.name, messageType)
	}
	return message
}

// fixture is an uplink that knows only an alias of the leader a, and has learned a's address and b from it.
type fixture struct {
	*Uplink
	fake *fakeBuffer
	a, b *fakeCoordinator
}

// runWithFixture runs test on a simulated clock.
func runWithFixture(t *testing.T, test func(*testing.T, *fixture)) {
	testutil.RunWithFakeClock(t, func(t *testing.T) {
		f := &fixture{fake: new(fakeBuffer), a: &fakeCoordinator{name: "a"}, b: &fakeCoordinator{name: "b", roundTrip: 80 * time.Millisecond}}
		for index := range f.a.inbox {
			f.a.inbox[index], f.b.inbox[index] = make(chan []byte, 1<<15), make(chan []byte, 1<<15)
		}
		f.a.term.Store(1)
		var servers sync.WaitGroup
		t.Cleanup(servers.Wait)
		dial := func(ctx context.Context, address, _ string) (net.Conn, error) {
			coordinator := map[string]*fakeCoordinator{"alias": f.a, "a": f.a, "b": f.b}[address]
			if coordinator.isSilent.Load() {
				wait.Sleep(ctx, 10*time.Second)
				return nil, context.DeadlineExceeded
			}
			client, server := net.Pipe()
			servers.Go(func() { coordinator.serve(t.Context(), wire.NewConn(server, wire.ConnOptions{})) })
			return client, nil
		}
		f.Uplink = New(Options{
			Host: model.HostInfo{Name: "host"}, Addresses: []string{"alias"}, DialStream: dial,
			BacklogBytes: 3 << 20, TriggerBytes: 1 << 20,
			Buffer: f.fake, Logger: slog.New(slog.DiscardHandler), Registry: prometheus.NewRegistry(),
		})
		f.Start()
		defer f.Close()
		time.Sleep(5 * time.Second)
		test(t, f)
	})
}

func (f *fixture) accessBuffer(access func(*fakeBuffer)) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	access(f.fake)
}

func (f *fixture) startTrigger(name string) outcomeChannel {
	outcomes := make(outcomeChannel, 1)
	f.SubmitTriggers(outcomes, []model.TriggerRequest{{TraceID: model.TraceID{1}, Name: name}})
	return outcomes
}

func (*fakeBuffer) GetLoad() model.HostLoad { return model.HostLoad{} }
