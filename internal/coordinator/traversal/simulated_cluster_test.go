package traversal_test

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/coordinator/feed"
	"github.com/dalmora-pay/retrace/internal/coordinator/shard"
	"github.com/dalmora-pay/retrace/internal/coordinator/traversal"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/otlp/block"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
)

const (
	tickInterval = 100 * time.Millisecond
	anyTerm      = 0
)

// simulatedCluster surrounds the production engine, tracker and shard state with a clock, a network, hosts and a store.
// It implements traversal.Effects and feed.Sender, and all its choices come from one seed.
type simulatedCluster struct {
	random *rand.Rand
	now    time.Duration
	events []simulatedEvent // In descending order of time.
	hosts  []*simulatedHost

	gateways                   []*simulatedGateway
	gatewayCount, sessionCount uint64
	tick                       time.Duration // Of the node's clock.
	held                       []func()      // The events that wait for a paused leader, in order.

	maxDelay        time.Duration
	commitDelay     time.Duration // Added for each revision.
	lossProbability float64
	maxTraceBytes   uint64
	budget          int64
	wallClockOffset time.Duration // Of the leader.

	engine                *traversal.Engine
	tracker               *feed.Tracker
	term                  uint64
	pausedUntil           time.Duration
	recheckVersion        int
	firstRecord           []byte // Of the term, until it is committed. It precedes every other command.
	unsettled, unanswered []*committedTrigger

	state        *shard.State
	logIndex     uint64
	traces       []*committedTrace // By the last byte of the ID.
	traceIDs     []model.TraceID   // Replace the IDs of the first traces.
	onCommit     func(*committedTrace)
	onAcceptance func()
	hasHadFault  func(*simulatedHost) bool
	history      []string
	violations   []string
}

// committedTrigger is a named trigger of the current term.
type committedTrigger struct {
	id    model.TraceID
	fedAt time.Duration
	// heldSpans lists the spans that the host of each session had at the commit.
	heldSpans map[*simulatedSession][]uint64
	outcome   model.Outcome
}

type simulatedEvent struct {
	time time.Duration
	run  func()
}

// committedTrace is what the store holds of one trace.
type committedTrace struct {
	id        model.TraceID
	revisions []model.Revision
	manifest  manifest.Manifest
	missing   []manifest.Missing
	spanHosts map[uint64]string
	// triggerIndex is the last trigger that the last revision covers.
	triggerIndex uint64
}

func newSimulatedCluster(seed uint64) *simulatedCluster {
	c := &simulatedCluster{
		random: rand.New(rand.NewPCG(seed, 0)), budget: 64 << 20, maxTraceBytes: model.MaxTraceBytes, state: shard.NewState(nil),
		onCommit: func(*committedTrace) {}, onAcceptance: func() {}, hasHadFault: func(host *simulatedHost) bool { return host.isArenaFull },
	}
	c.addGateway()
	c.addGateway()
	return c
}

func (c *simulatedCluster) addTrace() *committedTrace {
	trace := &committedTrace{id: model.TraceID{0: 1, 15: byte(len(c.traces))}, spanHosts: map[uint64]string{}}
	if len(c.traces) < len(c.traceIDs) {
		trace.id = c.traceIDs[len(c.traces)]
	}
	c.traces = append(c.traces, trace)
	return trace
}

func (c *simulatedCluster) addHost(name, service string, input model.InputKind) *simulatedHost {
	host := &simulatedHost{cluster: c, key: model.HashHostName(name), service: service, input: input}
	host.Registration = feed.Registration{Name: name, Services: []manifest.ServiceKey{manifest.HashService([]byte(service))}}
	host.createBuffer()
	c.hosts = append(c.hosts, host)
	host.session = c.gateways[len(c.hosts)%2].openSession(host)
	return host
}

func (h *simulatedHost) isRegistered() bool {
	return !h.HasLeft || h.cluster.now < h.LeftAt+model.LateWindow
}

func (c *simulatedCluster) publishRegistry() {
	for _, host := range c.hosts {
		if view := c.tracker.Resolve(host.key); host.isRegistered() {
			c.tracker.SetHost(c.now, host.Registration)
		} else if view != nil {
			c.tracker.RemoveHost(c.now, view)
		}
	}
}

// electLeader discards the engine and everything that it had in flight.
func (c *simulatedCluster) electLeader() {
	c.term, c.unsettled, c.unanswered = c.term+1, nil, nil
	var registrations []feed.Registration
	for _, host := range c.hosts {
		if host.isRegistered() {
			registrations = append(registrations, host.Registration)
		}
	}
	c.tracker = feed.NewTracker(c.now, feed.Options{
		Term: c.term, Log: c.state.GetFeed(), Record: c.state.GetCoverage(), CommittedAt: c.state.GetTime(), ReplayBytesPerSecond: 1 << 30,
	}, registrations, c)
	c.firstRecord = c.tracker.TakeRecord(c.now)
	c.scheduleInTerm(c.commitFirstRecord)
	c.tracker.Tick, c.pausedUntil, c.recheckVersion = c.tick, 0, -1
	for _, host := range c.hosts {
		c.announceSession(host)
	}
	defer c.resumeLeader()
	options := traversal.Options{MaxTraceBytes: c.maxTraceBytes, GetWallTime: func() time.Time { return time.Unix(0, int64(c.now+c.wallClockOffset)) }}
	c.engine = traversal.NewEngine(c.now, options, c.tracker, c)
	c.engine.SetDataBudget(c.budget)
	pending := c.state.ListPending()
	for _, trace := range pending {
		c.engine.ResumeTrace(trace.TraceID, trace.TriggerIndex, trace.Triggers, trace.PendingSince, trace.TriggeredAt, trace.Age)
	}
}

// pauseLeader delays everything that the leader would handle in the next duration.
func (c *simulatedCluster) pauseLeader(duration time.Duration) {
	if c.now >= c.pausedUntil {
		c.pausedUntil = c.now + duration
		c.engine.HandlePause(c.pausedUntil, duration)
		c.scheduleAt(c.pausedUntil, c.resumeLeader)
	}
}

func (c *simulatedCluster) resumeLeader() {
	for len(c.held) > 0 && c.now >= c.pausedUntil {
		run := c.held[0]
		c.held = c.held[1:]
		run()
	}
}

func (c *simulatedCluster) logEvent(format string, arguments ...any) {
	c.history = append(c.history, fmt.Sprintf("%.3f ", c.now.Seconds())+fmt.Sprintf(format, arguments...))
}

func (c *simulatedCluster) reportViolation(format string, arguments ...any) {
	c.violations = append(c.violations, fmt.Sprintf("at %v: ", c.now)+fmt.Sprintf(format, arguments...))
}

// scheduleAt runs the events of one time in the order of the calls.
func (c *simulatedCluster) scheduleAt(at time.Duration, run func()) {
	index := len(c.events)
	for c.events = append(c.events, simulatedEvent{}); index > 0 && c.events[index-1].time <= at; index-- {
		c.events[index] = c.events[index-1]
	}
	c.events[index] = simulatedEvent{at, run}
}

func (c *simulatedCluster) runFor(duration time.Duration) {
	for end := c.now + duration; c.now < end; {
		tickTime := min(c.now+tickInterval, end)
		for len(c.events) > 0 && c.events[len(c.events)-1].time <= tickTime {
			event := c.events[len(c.events)-1]
			c.events, c.now = c.events[:len(c.events)-1], max(c.now, event.time)
			event.run()
		}
		if c.now = tickTime; c.now >= c.pausedUntil {
			c.tickLeader()
		}
	}
}

func (c *simulatedCluster) tickLeader() {
	c.engine.Tick(c.now, 0)
	c.tracker.SendDueSections(c.now, c.state.CountPending() > 0)
	if record := c.tracker.TakeRecord(c.now); record != nil {
		c.scheduleInTerm(func() { c.applyCommand(shard.Command{Coverage: record}) })
	}
	c.settleTriggers()
	if c.recheckVersion != c.engine.GetRecheckVersion() {
		c.recheckVersion = c.engine.GetRecheckVersion()
		c.scheduleOnLeader(c.now+2*time.Second, c.term, c.recheckTraces)
	}
}

// settleTriggers handles the triggers that the gateways have written. From that earliest time of an acceptance on, no host may
// overwrite their spans.
func (c *simulatedCluster) settleTriggers() {
	for len(c.unsettled) > 0 && c.unsettled[0].fedAt <= c.tracker.GetSettledTime() {
		accepted := c.unsettled[0]
		c.unsettled = c.unsettled[1:]
		c.logEvent("trace %d: settled", accepted.id[15])
		for _, host := range c.hosts {
			host.recordAcceptance(accepted)
		}
		c.scheduleAt(c.now, c.onAcceptance)
	}
}

func (c *simulatedCluster) recheckTraces() {
	absences, withLoss := c.engine.ListAbsences()
	defer c.engine.FinishAbsences(absences)
	overwrites := c.engine.TakeOverwrites()
	for _, trace := range c.traces {
		if len(trace.revisions) > 0 {
			c.engine.RecheckOverwritten(trace.id, overwrites)
			c.engine.RecheckAbsences(trace.id, &trace.manifest.Facts, trace.missing, withLoss)
		}
		if last := len(trace.revisions) - 1; last >= 0 && trace.revisions[last].Header.Terms.Contains(model.TermUnreachable, nil) {
			c.engine.Recheck(trace.id, &trace.manifest, trace.manifest.ListUnreachableHosts(trace.revisions[last].Shared))
		}
	}
}

func (c *simulatedCluster) drawDuration(limit time.Duration) time.Duration {
	return time.Millisecond + time.Duration(c.random.Int64N(int64(limit)+1))
}

func (c *simulatedCluster) drawBool(probability float64) bool {
	return c.random.Float64() < probability
}

// scheduleOnLeader runs an event on the leader of term, unless another leader is elected first.
func (c *simulatedCluster) scheduleOnLeader(at time.Duration, term uint64, run func()) {
	c.scheduleAt(at, func() {
		c.held = append(c.held, func() {
			if c.term == term || term == anyTerm {
				run()
			}
		})
		c.resumeLeader()
	})
}

func (c *simulatedCluster) scheduleInTerm(run func()) {
	c.scheduleOnLeader(c.now+c.drawDuration(c.maxDelay), c.term, run)
}

func (c *simulatedCluster) commitFirstRecord() {
	if record := c.firstRecord; record != nil {
		c.firstRecord = nil
		c.state.Apply(c.logIndex, c.term, &shard.Command{Time: c.now, Coverage: record})
	}
}

func (c *simulatedCluster) applyCommand(command shard.Command) {
	c.commitFirstRecord()
	c.logIndex++
	command.Time = c.now
	c.state.Apply(c.logIndex, c.term, &command)
}

func (c *simulatedCluster) commitTrigger(id model.TraceID, trigger model.Trigger) {
	trigger.AcceptedAtUnixMicro = c.now.Microseconds()
	c.applyCommand(shard.Command{Submissions: []shard.Submission{{TraceID: id, Trigger: trigger}}})
	committed := &committedTrigger{id, c.tracker.GetNextSectionTime(c.now), c.listHeldSpans(id), model.OutcomeUnknown}
	if trigger.Name != "" {
		c.unsettled, c.unanswered = append(c.unsettled, committed), append(c.unanswered, committed)
	}
	c.engine.AddTrigger(c.now, id, c.logIndex, trigger, committed)
}

func (c *simulatedCluster) AcceptTrigger(requester traversal.Requester) {
	c.checkAcceptance(c.answerTrigger(requester, model.OutcomeAccepted))
}

func (c *simulatedCluster) AbandonTrigger(requester traversal.Requester) {
	if trigger := c.answerTrigger(requester, model.OutcomeUnknown); c.now-trigger.fedAt < 10*time.Second {
		c.reportViolation("a trigger of trace %d is abandoned after %v", trigger.id[15], c.now-trigger.fedAt)
	}
}

func (c *simulatedCluster) answerTrigger(requester traversal.Requester, outcome model.Outcome) *committedTrigger {
	trigger := requester.(*committedTrigger)
	trigger.outcome = outcome
	c.logEvent("trace %d: %v", trigger.id[15], outcome)
	if index := slices.Index(c.unanswered, trigger); index >= 0 {
		c.unanswered = slices.Delete(c.unanswered, index, index+1)
	} else {
		c.reportViolation("a trigger of trace %d is answered twice", trigger.id[15])
	}
	return trigger
}

func (c *simulatedCluster) commitRevision(revision model.Revision, triggerIndex uint64) {
	trace := c.traces[revision.Header.TraceID[15]]
	if last := len(trace.revisions) - 1; revision.Header.Revision > 1 && revision.Header.Revision != trace.revisions[last].Header.Revision+1 {
		c.reportViolation("revision %d follows revision %d", revision.Header.Revision, trace.revisions[last].Header.Revision)
	}
	if err := trace.addRevision(revision); err != nil {
		c.reportViolation("read revision: %v", err)
	}
	if revision.Header.Status != model.StatusCollecting {
		c.applyCommand(shard.Command{Completions: []shard.Completion{{TraceID: trace.id, TriggerIndex: triggerIndex}}})
	}
	trace.triggerIndex = triggerIndex
	c.logEvent("trace %d: revision %d is %s", trace.id[15], revision.Header.Revision, trace)
	c.onCommit(trace)
}

func (t *committedTrace) addRevision(revision model.Revision) (err error) {
	t.revisions = append(t.revisions, revision)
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
	t.missing, err = t.manifest.ListMissing(revision.Shared)
	return err
}

func (t *committedTrace) String() string {
	text := fmt.Sprintf("%v with %d spans", t.manifest.Status, len(t.spanHosts))
	for _, missing := range t.missing {
		if text += fmt.Sprintf(", %s %s", missing.Host, missing.Reason); missing.Confirmed {
			text += " confirmed"
		}
	}
	return text
}

func (c *simulatedCluster) SendPin(view *feed.Host, request *model.PinRequest) {
	term, copied := c.term, *request
	c.sendToHost(view.Key, func(host *simulatedHost) { host.handlePin(term, copied) })
}

func (c *simulatedCluster) SendRelease(view *feed.Host, release *model.Release) {
	copied := *release
	c.sendToHost(view.Key, func(host *simulatedHost) { host.handleRelease(copied) })
}

func (c *simulatedCluster) LoadRevisions(load traversal.Load) {
	revisions := slices.Clone(c.traces[load.TraceID[15]].revisions) // The oldest result that linearizability allows.
	for index := 0; index < len(revisions) && !load.WithData; index++ {
		revisions[index].Data = nil
	}
	c.scheduleInTerm(func() { c.engine.HandleLoaded(c.now, load, revisions) })
}

func (c *simulatedCluster) StoreRevision(revision *model.Revision, triggerIndex uint64) {
	copied := model.Revision{Header: revision.Header, Manifest: slices.Clone(revision.Manifest), Shared: revision.Shared, Data: slices.Clone(revision.Data)}
	copied.Header.Terms = slices.Clone(copied.Header.Terms)
	c.scheduleOnLeader(c.now+c.commitDelay+c.drawDuration(c.maxDelay), c.term, func() {
		c.commitRevision(copied, triggerIndex)
		c.engine.HandleCommitted(c.now, copied.Header.TraceID)
	})
}

func (c *simulatedCluster) DiscardTrace(id model.TraceID, triggerIndex uint64) {
	c.scheduleOnLeader(c.now+c.commitDelay+c.drawDuration(c.maxDelay), c.term, func() {
		c.logEvent("trace %d: discarded", id[15])
		c.applyCommand(shard.Command{Completions: []shard.Completion{{TraceID: id, TriggerIndex: triggerIndex}}})
		c.engine.HandleCommitted(c.now, id)
	})
}

func (c *simulatedCluster) Reopen(id model.TraceID, host string) {
	c.scheduleInTerm(func() {
		c.logEvent("trace %d: reopened by %q", id[15], host)
		c.commitTrigger(id, model.Trigger{Host: host})
	})
}

func (*simulatedCluster) CountGaps(model.TraceID, []manifest.Missing) {}
