package traversal_test

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/dalmora-pay/retrace/internal/coordinator/traversal"
	"github.com/dalmora-pay/retrace/internal/model"
)

// replayCluster answers every request from prepared reports, so that a measurement covers little but the engine.
// Every trace has the same binary call tree on the first hosts of the fleet.
type replayCluster struct {
	engine  *traversal.Engine
	now     time.Duration
	hosts   []*traversal.Host
	indexes map[model.HostKey]int
	reports []model.Report

	triggerIndex           uint64
	ids                    map[model.Fingerprint]model.TraceID // Of inferred traces only.
	random                 *rand.Rand
	pins, answeredPins     []traversal.Access
	broadcasts             []model.Broadcast
	loads, stores, commits []model.TraceID
	manifestBytes          int
}

func newReplayCluster(fleetSize, traceSize int, isInferred bool) *replayCluster {
	c := &replayCluster{indexes: make(map[model.HostKey]int), reports: make([]model.Report, traceSize)}
	c.engine = traversal.NewEngine(traversal.Options{GetWallTime: func() time.Time { return time.UnixMicro(20_000) }}, c, c)
	c.random = rand.New(rand.NewPCG(1, 0))
	for index := range fleetSize {
		name := fmt.Sprintf("host-%03d", index)
		c.hosts = append(c.hosts, &traversal.Host{Key: model.HashHostName(name), Name: name, Incarnation: 1, Connected: true})
		c.indexes[c.hosts[index].Key] = index
	}
	for index := range c.reports {
		data := encodeSpanBlock(model.TraceID{1}, simulatedSpan{id: uint64(index + 1), parent: uint64(index+1) / 2, padding: 130})
		service := fmt.Sprint("service-", index%20)
		c.reports[index] = model.Report{
			PinID: 1, SummaryID: 1, SeenSpanCount: 1, Flags: model.ReportAnswer, HistoryAge: model.UnlimitedAge,
			Data: data, EndOffset: uint64(len(data)), SpanBytes: uint64(len(data)),
			Terms: model.AppendTerm(model.AppendTerm(nil, model.TermService, service), model.TermOperation, service+"\x00GET /pay"),
		}
		switch parent := (index - 1) / 2; {
		case isInferred:
			c.reports[index].Flags |= model.ReportHintSpans
			c.ids = make(map[model.Fingerprint]model.TraceID)
		case index == 0:
			c.reports[0].Visits = []model.Visit{{Flags: model.VisitRoot}}
		default:
			call := model.Call{ID: model.CallID(index), Callee: c.hosts[index].Key, Flags: model.CallDirect}
			c.reports[parent].Calls = append(c.reports[parent].Calls, call)
			c.reports[index].Visits = []model.Visit{{CallID: call.ID, Caller: c.hosts[parent].Key}}
		}
	}
	return c
}

// runTick triggers traceCount traces on a leaf, and answers what the engine has asked, so each hop takes one tick.
func (c *replayCluster) runTick(traceCount int) {
	for range traceCount {
		c.triggerIndex++
		var id model.TraceID
		binary.LittleEndian.PutUint64(id[:], c.triggerIndex)
		if c.ids != nil {
			c.ids[id.Fingerprint()] = id
		}
		c.engine.AddTrigger(c.now, id, c.triggerIndex, model.Trigger{Name: "slow", Host: c.hosts[len(c.reports)-1].Name}, false)
	}
	c.answerBroadcasts()
	for _, id := range c.loads {
		c.engine.HandleLoaded(c.now, id, nil)
	}
	c.loads = c.loads[:0]
	c.commits, c.stores = c.stores, c.commits[:0]
	c.engine.HandleCommitted(c.now, c.commits...)
	c.answerPins()
	c.now += tickInterval
	c.engine.Tick(c.now)
}

// answerPins answers in random order, as independent hosts do.
func (c *replayCluster) answerPins() {
	c.answeredPins, c.pins = c.pins, c.answeredPins[:0]
	pins := c.answeredPins
	c.random.Shuffle(len(pins), func(i, j int) { pins[i], pins[j] = pins[j], pins[i] })
	for batch := range slices.Chunk(pins, traversal.PrefetchBatchLength) {
		c.engine.PrefetchTraces(batch)
		for _, pin := range batch {
			index := c.indexes[pin.Host]
			report := &c.reports[index]
			report.TraceID, report.TriggerIndex, c.hosts[index].LastMessageAt = pin.TraceID, c.triggerIndex, c.now
			c.engine.HandleReport(c.now, pin.Host, 1, report)
		}
	}
}

func (c *replayCluster) answerBroadcasts() {
	for _, message := range c.broadcasts {
		reply := model.BroadcastReply{Sequence: message.Sequence, IsFull: message.IsFull, Number: message.Sequence}
		for _, fingerprint := range message.Fingerprints {
			reply.Matches = append(reply.Matches, c.ids[fingerprint])
		}
		for index, host := range c.hosts {
			if index == len(c.reports) {
				reply.Matches = nil
			}
			host.LastMessageAt, reply.Coverage.HistoryAge = c.now, time.Minute+time.Duration(host.Key>>32)
			c.engine.HandleBroadcastReply(c.now, host.Key, 1, &reply)
		}
	}
	c.broadcasts = c.broadcasts[:0]
}

func (c *replayCluster) Resolve(key model.HostKey) *traversal.Host { return c.hosts[c.indexes[key]] }
func (c *replayCluster) GetHosts() []*traversal.Host               { return c.hosts }
func (c *replayCluster) SendRelease(model.HostKey, *model.Release) {}
func (c *replayCluster) Reopen(model.TraceID, model.HostKey)       {}
func (c *replayCluster) LoadRevisions(id model.TraceID)            { c.loads = append(c.loads, id) }

func (c *replayCluster) SendPin(key model.HostKey, request *model.PinRequest) {
	c.pins = append(c.pins, traversal.Access{TraceID: request.TraceID, Host: key})
}

func (c *replayCluster) SendBroadcast(message *model.Broadcast) {
	c.broadcasts = append(c.broadcasts, cloneBroadcast(message))
}

func (c *replayCluster) SendBroadcastTo(_ []model.HostKey, message *model.Broadcast) {
	c.SendBroadcast(message)
}

func (c *replayCluster) StoreRevision(revision *model.Revision, _ uint64) {
	c.stores, c.manifestBytes = append(c.stores, revision.Header.TraceID), len(revision.Manifest)
}

// BenchmarkTrace measures one trace from its trigger to its releases. An exact trace of 6 hosts is in flight for 4
// ticks, and an inferred one for 600.
func BenchmarkTrace(b *testing.B) {
	for _, shape := range []struct {
		fleetSize, traceSize, tracesPerTick int
		isInferred                          bool
	}{{128, 6, 100, false}, {128, 6, 5000, false}, {128, 20, 2000, false}, {4000, 300, 10, false}, {128, 6, 100, true}, {4000, 21, 20, true}} {
		b.Run(fmt.Sprintf("inferred=%v/fleet=%d/hosts=%d/per_tick=%d", shape.isInferred, shape.fleetSize, shape.traceSize, shape.tracesPerTick), func(b *testing.B) {
			c := newReplayCluster(shape.fleetSize, shape.traceSize, shape.isInferred)
			b.ReportAllocs()
			for remaining := b.N; remaining > 0 || c.engine.GetStats().ActiveTraces > 0; remaining -= shape.tracesPerTick {
				c.runTick(min(remaining, shape.tracesPerTick))
			}
			if actual := c.engine.GetStats().CompleteTraces; actual != uint64(b.N) {
				b.Fatalf("expected %d complete traces, actual %d", b.N, actual)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*shape.traceSize), "ns/host")
			b.ReportMetric(float64(c.manifestBytes), "manifest-bytes")
		})
	}
}

func TestClosedTraceAllocatesNothing(t *testing.T) {
	const traceCount, runCount = 100, 20
	c := newReplayCluster(128, 6, false)
	for c.engine.GetStats().CompleteTraces == 0 {
		c.runTick(traceCount)
	}
	allocationCount := testing.AllocsPerRun(runCount, func() { c.runTick(traceCount) })
	if expected, actual := uint64(traceCount*(runCount+2)), c.engine.GetStats().CompleteTraces; actual != expected {
		t.Fatalf("expected %d complete traces, actual %d", expected, actual)
	}
	if allocationCount > traceCount/5 { // The slots of the timer wheel grow at first.
		t.Errorf("expected no allocation per trace, actual %v for %d traces", allocationCount, traceCount)
	}
}

func TestResumedInferredTraceIsNotInPinningBacklog(t *testing.T) {
	for isResumed, expected := range map[bool]int{false: 1, true: 0} {
		c, id := newReplayCluster(8, 6, true), model.TraceID{1}
		c.ids[id.Fingerprint()], c.triggerIndex = id, 1
		c.engine.AddTrigger(0, id, c.triggerIndex, model.Trigger{Name: "slow", Host: c.hosts[0].Name}, isResumed)
		for len(c.broadcasts) == 0 {
			c.runTick(0)
		}
		c.answerBroadcasts()
		if actual := c.engine.GetStats().AwaitingTraces; actual != expected {
			t.Errorf("resumed=%v: expected %d pinning traces, actual %d", isResumed, expected, actual)
		}
	}
}
