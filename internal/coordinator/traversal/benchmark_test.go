package traversal_test

import (
	"encoding/binary"
	"fmt"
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

	triggerIndex  uint64
	ids           map[model.Fingerprint]model.TraceID // Of inferred traces only.
	pins          []replayedPin
	broadcasts    []model.Broadcast
	loads, stores []model.TraceID
	manifestBytes int
}

type replayedPin struct {
	hostIndex int
	request   model.PinRequest
}

func newReplayCluster(fleetSize, traceSize int, isInferred bool) *replayCluster {
	c := &replayCluster{indexes: make(map[model.HostKey]int), reports: make([]model.Report, traceSize)}
	c.engine = traversal.NewEngine(traversal.Options{GetWallTime: func() time.Time { return time.UnixMicro(20_000) }}, c, c)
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

// runTick triggers traceCount traces on a leaf, and answers everything that the engine asks within one tick.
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
	for index := 0; index < len(c.pins); index++ {
		pin := &c.pins[index]
		report := &c.reports[pin.hostIndex]
		report.TraceID, report.TriggerIndex = pin.request.TraceID, pin.request.TriggerIndex
		c.hosts[pin.hostIndex].LastHeard = c.now
		c.engine.HandleReport(c.now, c.hosts[pin.hostIndex].Key, 1, report)
	}
	c.pins = c.pins[:0]
	for _, id := range c.loads {
		c.engine.HandleLoaded(c.now, id, nil)
	}
	c.loads = c.loads[:0]
	for index := 0; index < len(c.stores); index++ {
		c.engine.HandleCommitted(c.now, c.stores[index])
	}
	c.stores, c.now = c.stores[:0], c.now+tickInterval
	c.engine.Tick(c.now)
}

func (c *replayCluster) answerBroadcasts() {
	for _, message := range c.broadcasts {
		reply := model.BroadcastReply{Sequence: message.Sequence}
		for _, fingerprint := range message.Fingerprints {
			reply.Matches = append(reply.Matches, c.ids[fingerprint])
		}
		for index, host := range c.hosts {
			if index == len(c.reports) {
				reply.Matches = nil
			}
			host.LastHeard, reply.Coverage.HistoryAge = c.now, time.Minute+time.Duration(host.Key>>32)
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
	c.pins = append(c.pins, replayedPin{c.indexes[key], *request})
}

func (c *replayCluster) SendBroadcast(message *model.Broadcast) {
	c.broadcasts = append(c.broadcasts, model.Broadcast{Sequence: message.Sequence, Fingerprints: slices.Clone(message.Fingerprints)})
}

func (c *replayCluster) StoreRevision(revision *model.Revision, _ uint64) {
	c.stores, c.manifestBytes = append(c.stores, revision.Header.TraceID), len(revision.Manifest)
}

// BenchmarkTrace measures one trace from its trigger to its releases, at 10,000 triggers per simulated second.
func BenchmarkTrace(b *testing.B) {
	for _, shape := range []struct {
		fleetSize, traceSize int
		isInferred           bool
	}{{128, 6, false}, {4000, 300, false}, {128, 6, true}, {4000, 6, true}} {
		b.Run(fmt.Sprintf("inferred=%v/fleet=%d/hosts=%d", shape.isInferred, shape.fleetSize, shape.traceSize), func(b *testing.B) {
			c := newReplayCluster(shape.fleetSize, shape.traceSize, shape.isInferred)
			b.ReportAllocs()
			for remaining := b.N; remaining > 0 || c.engine.GetStats().ActiveTraces > 0; remaining -= 100 {
				c.runTick(min(remaining, 100))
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
	allocationCount := testing.AllocsPerRun(runCount, func() { c.runTick(traceCount) })
	if expected, actual := uint64(traceCount*(runCount+1)), c.engine.GetStats().CompleteTraces; actual != expected {
		t.Fatalf("expected %d complete traces, actual %d", expected, actual)
	}
	if allocationCount > traceCount/5 { // The slots of the timer wheel grow at first.
		t.Errorf("expected no allocation per trace, actual %v for %d traces", allocationCount, traceCount)
	}
}
