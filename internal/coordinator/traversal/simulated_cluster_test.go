package traversal_test

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"github.com/dalmora-pay/retrace/internal/block"
	"github.com/dalmora-pay/retrace/internal/coordinator/traversal"
	"github.com/dalmora-pay/retrace/internal/manifest"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
)

const tickInterval = 10 * time.Millisecond

// simulatedCluster surrounds the production engine with a clock, a network, hosts and a replicated log. It implements
// traversal.Fleet and traversal.Effects, and all its choices come from one seed.
type simulatedCluster struct {
	random          *rand.Rand
	now, pausedTime time.Duration
	events          []simulatedEvent // In descending order of time.
	hosts           []*simulatedHost

	maxDelay                              time.Duration
	lossProbability, duplicateProbability float64

	options traversal.Options
	budget  int64
	engine  *traversal.Engine
	term    uint64

	logIndex   uint64
	traces     map[model.TraceID]*committedTrace
	onCommit   func(model.TraceID, *committedTrace)
	loadCount  int
	storeCount int
	violations []string
}

type simulatedEvent struct {
	time time.Duration
	run  func()
}

// committedTrace is the replicated state of one trace.
type committedTrace struct {
	pending      []model.Trigger
	committedAt  time.Duration
	triggerIndex uint64
	triggeredAt  time.Duration // Of the first trigger.
	revisions    []model.Revision
	manifest     manifest.Manifest
	spanHosts    map[uint64]string
}

func newSimulatedCluster(seed uint64) *simulatedCluster {
	c := &simulatedCluster{
		random: rand.New(rand.NewPCG(seed, 0)), budget: 64 << 20, traces: make(map[model.TraceID]*committedTrace),
	}
	c.options.GetWallTime = func() time.Time { return time.Unix(0, int64(c.now)) }
	c.electLeader()
	return c
}

func (c *simulatedCluster) addHost(name, service string) *simulatedHost {
	host := &simulatedHost{cluster: c}
	host.Host = traversal.Host{Key: model.HashHostName(name), Name: name, Services: []string{service}, Connected: true}
	host.loseBuffer()
	c.hosts = append(c.hosts, host)
	return host
}

// electLeader discards the engine and everything that it had in flight.
func (c *simulatedCluster) electLeader() {
	c.term++
	c.options.Term, c.options.ShardTimeOffset = c.term, c.pausedTime
	c.engine = traversal.NewEngine(c.options, c, c)
	c.engine.SetDataBudget(c.budget)
	c.engine.Tick(c.getEngineTime())
	for _, id := range slices.SortedFunc(maps.Keys(c.traces), compareTraceIDs) {
		for _, trigger := range c.traces[id].pending {
			c.engine.AddTrigger(c.getEngineTime(), id, c.traces[id].triggerIndex, trigger, true)
			c.engine.SetTriggerTime(id, c.traces[id].committedAt)
		}
		if revisions := c.traces[id].revisions; len(revisions) > 0 && revisions[len(revisions)-1].Header.Terms.Contains(model.TermLastPass, nil) {
			c.engine.ResumeLastPass(c.getEngineTime(), id, revisions)
		}
	}
}

// pauseLeader lets real time pass in which the engine does not run.
func (c *simulatedCluster) pauseLeader(duration time.Duration) {
	c.now, c.pausedTime = c.now+duration, c.pausedTime+duration
	c.engine.HandlePause(duration)
}

func (c *simulatedCluster) getEngineTime() time.Duration { return c.now - c.pausedTime }

func (c *simulatedCluster) reportViolation(format string, arguments ...any) {
	c.violations = append(c.violations, fmt.Sprintf("at %v: ", c.now)+fmt.Sprintf(format, arguments...))
}

func (c *simulatedCluster) schedule(delay time.Duration, run func()) {
	index := sort.Search(len(c.events), func(index int) bool { return c.events[index].time <= c.now+delay })
	c.events = slices.Insert(c.events, index, simulatedEvent{c.now + delay, run})
}

func (c *simulatedCluster) runFor(duration time.Duration) {
	for end := c.now + duration; c.now < end; {
		tickTime := min(c.now+tickInterval, end)
		for len(c.events) > 0 && c.events[len(c.events)-1].time <= tickTime {
			event := c.events[len(c.events)-1]
			c.events, c.now = c.events[:len(c.events)-1], max(c.now, event.time)
			event.run()
		}
		c.now = tickTime
		for _, host := range c.hosts {
			if host.Connected && !host.dropsHeartbeats {
				host.LastMessageAt = c.getEngineTime()
			}
		}
		c.engine.Tick(c.getEngineTime())
	}
}

func (c *simulatedCluster) drawDuration(limit time.Duration) time.Duration {
	return time.Millisecond + time.Duration(c.random.Int64N(int64(limit)+1))
}

func (c *simulatedCluster) drawBool(probability float64) bool {
	return c.random.Float64() < probability
}

func (c *simulatedCluster) transmit(host *simulatedHost, deliver func()) {
	if !host.Connected || c.drawBool(c.lossProbability) {
		return
	}
	c.schedule(host.extraDelay+c.drawDuration(c.maxDelay), deliver)
	if c.drawBool(c.duplicateProbability) {
		c.schedule(c.drawDuration(10*c.maxDelay), deliver)
	}
}

func (c *simulatedCluster) sendToHost(key model.HostKey, handle func(*simulatedHost)) {
	host := c.findHost(key)
	if host == nil || host.dropsRequests {
		return
	}
	incarnation := host.Incarnation
	c.transmit(host, func() {
		if host.Connected && host.Incarnation == incarnation {
			handle(host)
		}
	})
}

func (c *simulatedCluster) sendToLeader(host *simulatedHost, term uint64, handle func(now time.Duration)) {
	c.transmit(host, func() {
		if c.term == term {
			handle(c.getEngineTime())
		}
	})
}

// scheduleInTerm runs an operation of the current leader after a delay, unless another leader is elected first.
func (c *simulatedCluster) scheduleInTerm(run func()) {
	term := c.term
	c.schedule(time.Millisecond+c.drawDuration(c.maxDelay), func() {
		if c.term == term {
			run()
		}
	})
}

func (c *simulatedCluster) commitTrigger(id model.TraceID, trigger model.Trigger) {
	if c.traces[id] == nil {
		c.traces[id] = &committedTrace{triggeredAt: c.now, spanHosts: make(map[uint64]string)}
	}
	c.logIndex++
	trace := c.traces[id]
	trigger.AcceptedAtUnixMicro = c.options.GetWallTime().UnixMicro()
	if trigger.Name != "" || trace.pending == nil {
		trace.committedAt = c.now
	}
	trace.pending, trace.triggerIndex = model.MergeTrigger(trace.pending, trigger), c.logIndex
	c.engine.AddTrigger(c.getEngineTime(), id, c.logIndex, trigger, false)
}

func (c *simulatedCluster) commitRevision(revision model.Revision, triggerIndex uint64) {
	id := revision.Header.TraceID
	trace := c.traces[id]
	if revision.Header.Revision == 1 {
		trace.revisions, trace.spanHosts = nil, make(map[uint64]string)
	} else if int(revision.Header.Revision) != len(trace.revisions)+1 {
		c.reportViolation("revision %d follows %d revisions", revision.Header.Revision, len(trace.revisions))
	}
	trace.revisions = append(trace.revisions, revision)
	if err := trace.readRevision(revision); err != nil {
		c.reportViolation("read revision: %v", err)
	}
	if revision.Header.Status != model.StatusCollecting && trace.triggerIndex == triggerIndex {
		trace.pending = nil
	}
	c.onCommit(id, trace)
}

func (t *committedTrace) readRevision(revision model.Revision) (err error) {
	if t.manifest, err = manifest.Decode(revision.Manifest); err != nil {
		return err
	}
	var decoder block.Decoder
	for _, data := range revision.Data {
		if err := decoder.ForEachSpan(data.Blocks, func(_ *otlp.Source, span []byte) error {
			var fields otlp.SpanFields
			err := otlp.ScanSpan(span, &fields)
			t.spanHosts[binary.BigEndian.Uint64(fields.SpanID[:])] = t.manifest.Hosts[data.HostIndex].Name
			return err
		}); err != nil {
			return err
		}
	}
	return nil
}

func (c *simulatedCluster) checkReleasedSpan(id model.TraceID, host *simulatedHost, spanID uint64) {
	if c.traces[id].spanHosts[spanID] != host.Name && c.options.MaxTraceBytes == 0 {
		c.reportViolation("host %s released span %d, which no committed revision holds", host.Name, spanID)
	}
}

func (c *simulatedCluster) countPins() int {
	count := 0
	for _, host := range c.hosts {
		count += len(host.pins)
	}
	return count
}

func (c *simulatedCluster) findHost(key model.HostKey) *simulatedHost {
	if index := slices.IndexFunc(c.hosts, func(host *simulatedHost) bool { return host.Key == key }); index >= 0 {
		return c.hosts[index]
	}
	return nil
}

func (c *simulatedCluster) Resolve(key model.HostKey) *traversal.Host {
	if host := c.findHost(key); host != nil {
		return &host.Host
	}
	return nil
}

func (c *simulatedCluster) GetHosts() []*traversal.Host {
	hosts := make([]*traversal.Host, len(c.hosts))
	for index, host := range c.hosts {
		hosts[index] = &host.Host
	}
	return hosts
}

func (c *simulatedCluster) SendPin(key model.HostKey, request *model.PinRequest) {
	term, copied := c.term, *request
	c.sendToHost(key, func(host *simulatedHost) { host.handlePin(term, copied) })
}

func (c *simulatedCluster) SendRelease(key model.HostKey, release *model.Release) {
	copied := *release
	c.sendToHost(key, func(host *simulatedHost) { host.handleRelease(copied) })
}

func (c *simulatedCluster) SendBroadcast(message *model.Broadcast) {
	for _, host := range c.hosts {
		c.SendBroadcastTo([]model.HostKey{host.Key}, message)
	}
}

func (c *simulatedCluster) SendBroadcastTo(keys []model.HostKey, message *model.Broadcast) {
	copied := cloneBroadcast(message)
	for _, key := range keys {
		c.sendToHost(key, func(host *simulatedHost) { host.handleBroadcast(copied) })
	}
}

func cloneBroadcast(message *model.Broadcast) model.Broadcast {
	copied := *message
	copied.Fingerprints, copied.LastPassFingerprints = slices.Clone(message.Fingerprints), slices.Clone(message.LastPassFingerprints)
	return copied
}

func (c *simulatedCluster) LoadRevisions(id model.TraceID) {
	c.loadCount++
	revisions := slices.Clone(c.traces[id].revisions) // The oldest result that linearizability allows.
	c.scheduleInTerm(func() { c.engine.HandleLoaded(c.getEngineTime(), id, revisions) })
}

func (c *simulatedCluster) StoreRevision(revision *model.Revision, triggerIndex uint64) {
	c.storeCount++
	copied := model.Revision{Header: revision.Header, Manifest: slices.Clone(revision.Manifest)}
	copied.Header.Terms = slices.Clone(copied.Header.Terms)
	for _, data := range revision.Data {
		copied.Data = append(copied.Data, model.HostData{HostIndex: data.HostIndex, Blocks: slices.Clone(data.Blocks)})
	}
	c.scheduleInTerm(func() {
		c.commitRevision(copied, triggerIndex)
		c.engine.HandleCommitted(c.getEngineTime(), copied.Header.TraceID)
	})
}

func (c *simulatedCluster) Reopen(id model.TraceID, key model.HostKey) {
	c.scheduleInTerm(func() { c.commitTrigger(id, model.Trigger{Host: c.findHost(key).Name}) })
}
