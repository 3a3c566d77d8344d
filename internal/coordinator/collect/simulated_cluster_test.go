package collect_test

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/coordinator/collect"
	"github.com/dalmora-pay/retrace/internal/coordinator/feed"
	"github.com/dalmora-pay/retrace/internal/coordinator/shard"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/otlp/block"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
	"github.com/dalmora-pay/retrace/internal/revision/status"
	"github.com/dalmora-pay/retrace/internal/settings"
)

const (
	tickInterval = 100 * time.Millisecond
	// eventTickDelay is the time from an event to the tick of a quiet leader.
	eventTickDelay   = 5 * time.Millisecond
	maxInFlightCount = 8
	anyTerm          = 0
	maxClockStep     = 250 * time.Millisecond
	maxClockError    = 10 * time.Millisecond
)

// simulatedCluster surrounds the production engine, tracker and shard state with a clock, a network, hosts and a store.
// It implements collect.Effects and feed.Sender, and all its choices come from one seed.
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
	// isDeferred decides on each named trigger. The leader grants the backlog from grantsStartAt on.
	isDeferred      func() bool
	grantsStartAt   time.Duration
	wallClockOffset time.Duration // Of the leader.
	loadDelay       time.Duration // Added for each load.
	settings        *settings.Settings
	// With losesTime, a leader continues the shard time from the last command. shardLag is the real time that the shard time lacks.
	losesTime bool
	shardLag  time.Duration

	engine       *collect.Engine
	tracker      *feed.Tracker
	term         uint64
	pausedUntil  time.Duration
	betweenTicks func()        // Runs when a tick has left work.
	nextTickAt   time.Duration // Of a tick that an event has scheduled.
	firstRecord  []byte        // Of the term, until it is committed. It precedes every other command.
	// correctedTerm is the last in which a host that had had the feed before has answered. After a later one, a jump may move any period.
	correctedTerm         uint64
	mayMovePeriods        bool
	clockJumpCount        int
	unsettled, unanswered []*committedTrigger

	// The revisions of the next command, and the commands in flight.
	openSegment   []model.Revision
	commitsEndAt  time.Duration
	inFlightCount int

	catalog      simulatedCatalog
	state        *shard.State
	logIndex     uint64
	traces       []*committedTrace     // By the last byte of the ID.
	traceIDs     []model.TraceID       // Replace the IDs of the first traces.
	onChange     func(*committedTrace) // It follows each change of what a reader sees.
	onAcceptance func()
	hasHadFault  func(*simulatedHost) bool
	// hasEditedRevision says that the test has replaced a stored revision.
	hasEditedRevision bool
	history           []string
	violations        []string
}

// committedTrigger is a named trigger of the current term.
type committedTrigger struct {
	id model.TraceID
	// fedAt is a shard time, and committedAt the same moment in real time.
	fedAt, committedAt time.Duration
	// heldSpans lists the spans that the host of each session had at the commit.
	heldSpans  map[*simulatedSession][]uint64
	outcome    model.Outcome
	isDeferred bool
}

type simulatedEvent struct {
	time time.Duration
	run  func()
}

// committedTrace is what the store holds of one trace, and what a reader sees of it.
type committedTrace struct {
	id        model.TraceID
	revisions []model.Revision
	position  int64 // Of the last revision.
	manifest  manifest.Manifest
	missing   []manifest.Missing
	gap       model.Gap
	spanHosts map[uint64]string
	view      string // Of the last call of onChange.
	// wasResumed says that it was pending at an election, and has had no status since.
	wasResumed     bool
	grantedAt      time.Duration // Of its last grant.
	slowLoadEndsAt time.Duration
	revisedAt      time.Duration // The commit of its last revision.
}

// simulatedCatalog gives each revision one position. A command has a byte for each.
type simulatedCatalog struct {
	shard.Catalog
	endPosition int64
}

func (c *simulatedCatalog) Apply(_, _ uint64, command []byte) { c.endPosition += int64(len(command)) }
func (*simulatedCatalog) GetStartPosition() int64             { return 0 }
func (c *simulatedCatalog) GetEndPosition() int64             { return c.endPosition }

func newSimulatedCluster(seed uint64) *simulatedCluster {
	c := &simulatedCluster{
		random: rand.New(rand.NewPCG(seed, 0)), budget: 64 << 20, maxTraceBytes: model.MaxTraceBytes, settings: settings.NewDefault(),
		onChange: func(*committedTrace) {}, onAcceptance: func() {}, isDeferred: func() bool { return false }, hasHadFault: func(host *simulatedHost) bool { return host.isArenaFull },
	}
	c.state = shard.NewState(&c.catalog)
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
	host.Registration = feed.Registration{Name: name}
	host.createBuffer()
	c.hosts = append(c.hosts, host)
	host.session = c.gateways[len(c.hosts)%2].openSession(host)
	return host
}

func (h *simulatedHost) isRegistered() bool {
	return !h.HasLeft || h.cluster.now < h.LeftAt+model.LateWindow
}

func (h *simulatedHost) getRegistration() feed.Registration {
	registration := h.Registration
	if registration.HasLeft {
		registration.LeftAt -= h.cluster.shardLag
	}
	return registration
}

func (c *simulatedCluster) getShardTime() time.Duration { return c.now - c.shardLag }

// correctClock takes a host's lower bound of the shard time from the ack of a replay, as the collector does.
func (c *simulatedCluster) correctClock(ack *model.FeedAck) {
	if ack.Position != 0 && ack.Term == c.term {
		c.correctedTerm = c.term
	}
	if missed := ack.ShardTime - c.getShardTime(); missed > maxClockError {
		c.logEvent("the shard time jumps by %v", missed)
		c.shardLag, c.clockJumpCount = c.shardLag-missed, c.clockJumpCount+1
		if missed > maxClockStep {
			c.engine.HandlePause(missed)
		}
		c.engine.HandleClockJump(c.getShardTime(), missed)
		c.firstRecord = c.tracker.TakeRecord(c.getShardTime())
		c.scheduleInTerm(c.commitFirstRecord)
	}
}

func (c *simulatedCluster) publishRegistry() {
	for _, host := range c.hosts {
		if view := c.tracker.Resolve(host.key); host.isRegistered() {
			c.tracker.SetHost(c.getShardTime(), host.getRegistration())
		} else if view != nil {
			c.tracker.RemoveHost(c.getShardTime(), view)
		}
	}
}

// electLeader discards the engine and everything that it had in flight.
func (c *simulatedCluster) electLeader() {
	c.term, c.unsettled, c.unanswered = c.term+1, nil, nil
	c.openSegment, c.commitsEndAt, c.inFlightCount = nil, 0, 0
	if c.losesTime {
		c.shardLag, c.mayMovePeriods = c.now-c.state.GetTime(), c.mayMovePeriods || c.term > 2 && c.correctedTerm < c.term-1
	}
	var registrations []feed.Registration
	for _, host := range c.hosts {
		if host.isRegistered() {
			registrations = append(registrations, host.getRegistration())
		}
	}
	c.tracker = feed.NewTracker(c.getShardTime(), feed.Options{
		Term: c.term, Log: c.state.GetFeed(), Record: c.state.GetFleetRecord(), Coverage: c.state.GetCoverage(),
		CommittedAt: c.state.GetTime(), ReplayBytesPerSecond: 1 << 30,
	}, registrations, c)
	c.firstRecord = c.tracker.TakeRecord(c.getShardTime())
	c.scheduleInTerm(c.commitFirstRecord)
	c.tracker.Tick, c.pausedUntil = c.tick, 0
	for _, host := range c.hosts {
		c.announceSession(host)
	}
	defer c.resumeLeader()
	options := collect.Options{MaxTraceBytes: c.maxTraceBytes, GetWallTime: func() time.Time { return time.Unix(0, int64(c.now+c.wallClockOffset)) }}
	c.engine = collect.NewEngine(c.getShardTime(), options, c.tracker, c)
	c.engine.SetDataBudget(c.budget)
	c.engine.SetSettings(c.settings)
	for _, trace := range c.state.ListPending() {
		c.engine.ResumeTrace(&trace)
		c.traces[trace.TraceID[15]].wasResumed = true
	}
	c.scheduleTick()
}

// pauseLeader delays everything that the leader would handle in the next duration.
func (c *simulatedCluster) pauseLeader(duration time.Duration) {
	if c.now >= c.pausedUntil {
		c.pausedUntil = c.now + duration
		c.engine.HandlePause(duration)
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

// scheduleTick follows each event of the leader, as in the collector's loop.
func (c *simulatedCluster) scheduleTick() {
	if c.nextTickAt > c.now {
		return
	}
	c.nextTickAt = c.now + max(c.tracker.Tick, eventTickDelay)
	c.scheduleAt(c.nextTickAt, func() {
		if c.now >= c.pausedUntil {
			c.tickLeader()
		}
	})
}

func (c *simulatedCluster) tickLeader() {
	for c.engine.Tick(c.getShardTime(), 0) {
		if c.betweenTicks != nil {
			c.betweenTicks()
		}
	}
	if c.now < c.grantsStartAt {
		c.engine.GrantTraces(0, 1)
	} else {
		c.engine.GrantTraces(1, 1)
	}
	if record := c.tracker.TakeRecord(c.getShardTime()); record != nil {
		clockJumpCount := c.clockJumpCount
		c.scheduleInTerm(func() {
			if c.clockJumpCount == clockJumpCount { // The record of a jump replaces it.
				c.applyCommand(shard.Command{FleetRecord: record})
			}
		})
	}
	c.tracker.SendDueSections(c.getShardTime(), c.engine.HasWork())
	c.settleTriggers()
	if c.inFlightCount < maxInFlightCount && c.engine.IsCommitDue(c.getShardTime()) {
		c.submitSegment()
	}
}

// submitSegment commits the new revisions and the engine's Commit, after the earlier ones.
func (c *simulatedCluster) submitSegment() {
	revisions, commit := c.openSegment, c.engine.TakeCommit(c.getShardTime())
	c.openSegment, c.inFlightCount = nil, c.inFlightCount+1
	c.commitsEndAt = max(c.commitsEndAt, c.now+c.commitDelay*time.Duration(min(len(revisions), 1))+c.drawDuration(c.maxDelay))
	c.scheduleOnLeader(c.commitsEndAt, c.term, func() {
		c.inFlightCount--
		for index, revision := range revisions {
			c.commitRevision(revision, c.catalog.endPosition+int64(index))
		}
		c.applyCommand(shard.Command{StoreCommand: make([]byte, len(revisions)), Completions: commit.Completions, Markers: commit.Markers, Coverage: commit.Coverage})
		for _, revision := range revisions {
			c.engine.HandleCommitted(c.getShardTime(), revision.Header.TraceID)
		}
	})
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
				c.scheduleTick()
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
		c.state.Apply(c.logIndex, c.term, &shard.Command{Time: c.getShardTime(), FleetRecord: record})
	}
}

func (c *simulatedCluster) applyCommand(command shard.Command) {
	c.commitFirstRecord()
	c.logIndex++
	command.Time = c.getShardTime()
	var decoded shard.Command
	if err := decoded.Decode(command.Encode()); err != nil {
		c.reportViolation("decode command: %v", err)
	}
	c.state.Apply(c.logIndex, c.term, &decoded)
	for _, trace := range c.traces {
		c.readTrace(trace)
	}
}

// readTrace judges a trace as a reader does.
func (c *simulatedCluster) readTrace(trace *committedTrace) {
	if len(trace.revisions) == 0 {
		return
	}
	last, state := &trace.revisions[len(trace.revisions)-1], c.state.GetTraceState(trace.id)
	judged, err := manifest.Read(last)
	if err != nil {
		c.reportViolation("read revision: %v", err)
	}
	status.Judge(trace.id, &judged, state)
	trace.manifest, trace.missing, trace.gap = judged, judged.ListMissing(), status.GetGap(&judged, last.Header.SpanCount)
	c.checkIndexedStatus(trace, state)
	if view := fmt.Sprintf("revision %d is %s", last.Header.Revision, trace); view != trace.view {
		trace.view = view
		c.logEvent("trace %d: %s", trace.id[15], view)
		if *isVerbose {
			c.logEvent("trace %d: %+v %+v", trace.id[15], judged.Facts, judged.Exceptions)
		}
		c.onChange(trace)
	}
}

func (c *simulatedCluster) commitTrigger(id model.TraceID, trigger model.Trigger) *committedTrigger {
	trigger.AcceptedAtUnixMicro = c.now.Microseconds()
	submission := shard.Submission{TraceID: id, Trigger: trigger}
	if trigger.Name != "" && c.isDeferred() {
		c.logEvent("trace %d: deferred", id[15])
		submission.Deferral = shard.Deferred
	}
	c.applyCommand(shard.Command{Submissions: []shard.Submission{submission}})
	fedAt := c.tracker.GetNextSectionTime(c.getShardTime())
	committed := &committedTrigger{id, fedAt, fedAt + c.shardLag, c.listHeldSpans(id), model.OutcomeUnknown, submission.Deferral == shard.Deferred}
	if trigger.Name != "" {
		c.unsettled, c.unanswered = append(c.unsettled, committed), append(c.unanswered, committed)
	}
	if committed.isDeferred {
		c.engine.AddDeferredTrigger(c.getShardTime(), id, c.logIndex, trigger, committed)
	} else {
		c.engine.AddTrigger(c.getShardTime(), id, c.logIndex, trigger, committed)
	}
	c.scheduleTick()
	return committed
}

func (c *simulatedCluster) AnswerTrigger(requester collect.Requester, outcome model.Outcome) {
	trigger := requester.(*committedTrigger)
	trigger.outcome = outcome
	c.logEvent("trace %d: outcome %d", trigger.id[15], outcome)
	if index := slices.Index(c.unanswered, trigger); index >= 0 {
		c.unanswered = slices.Delete(c.unanswered, index, index+1)
	} else {
		c.reportViolation("a trigger of trace %d is answered twice", trigger.id[15])
	}
	c.checkAnswer(trigger)
}

func (c *simulatedCluster) commitRevision(revision model.Revision, position int64) {
	trace := c.traces[revision.Header.TraceID[15]]
	if last := len(trace.revisions) - 1; revision.Header.Revision > 1 && revision.Header.Revision != trace.revisions[last].Header.Revision+1 {
		c.reportViolation("revision %d follows revision %d", revision.Header.Revision, trace.revisions[last].Header.Revision)
	}
	if err := trace.addRevision(revision); err != nil {
		c.reportViolation("read revision: %v", err)
	}
	trace.position, trace.revisedAt = position, c.now
}

func (t *committedTrace) addRevision(revision model.Revision) error {
	t.revisions = append(t.revisions, revision)
	stored, err := manifest.Decode(revision.Manifest)
	var decoder block.Decoder
	for index := 0; index < len(revision.Data) && err == nil; index++ {
		data := revision.Data[index]
		err = decoder.ForEachSpan(data.Blocks, func(_ *otlp.Source, span []byte) error {
			var fields otlp.SpanFields
			err := otlp.ScanSpan(span, &fields)
			t.spanHosts[binary.BigEndian.Uint64(fields.SpanID[:])] = stored.Hosts[data.HostIndex].Name
			return err
		})
	}
	return err
}

func (t *committedTrace) String() string {
	text := fmt.Sprintf("%v with %d spans", t.manifest.Status, len(t.spanHosts))
	for index := 0; index < len(t.missing) && t.manifest.Status != model.StatusCollecting; index++ {
		missing := t.missing[index]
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

func (c *simulatedCluster) LoadRevisions(load collect.Load) {
	revisions := slices.Clone(c.traces[load.TraceID[15]].revisions) // The oldest result that linearizability allows.
	for index := 0; index < len(revisions) && !load.WithData; index++ {
		revisions[index].Data = nil
	}
	for _, trace := range c.traces {
		if c.loadDelay > 0 && (trace.id == load.TraceID || c.budget < 1<<20) { // The reports that wait for the load may fill the budget.
			trace.slowLoadEndsAt = max(trace.slowLoadEndsAt, c.now+c.loadDelay+maxRecoveryTime)
		}
	}
	c.scheduleOnLeader(c.now+c.loadDelay+c.drawDuration(c.maxDelay), c.term, func() { c.engine.HandleLoaded(c.getShardTime(), load, revisions) })
}

func (c *simulatedCluster) StoreRevision(revision *model.Revision) {
	copied := model.Revision{Header: revision.Header, Manifest: slices.Clone(revision.Manifest), Shared: revision.Shared, Data: slices.Clone(revision.Data)}
	copied.Header.Terms = slices.Clone(copied.Header.Terms)
	c.openSegment = append(c.openSegment, copied)
}

func (c *simulatedCluster) RenewKey(id model.TraceID) {
	c.scheduleInTerm(func() {
		c.logEvent("trace %d: key renewed", id[15])
		c.commitTrigger(id, model.Trigger{})
	})
}

func (c *simulatedCluster) GrantTrace(id model.TraceID) {
	c.scheduleInTerm(func() {
		c.logEvent("trace %d: granted", id[15])
		c.traces[id[15]].grantedAt = c.now
		c.applyCommand(shard.Command{Submissions: []shard.Submission{{TraceID: id, Deferral: shard.Granted}}})
		c.engine.AddGrant(c.getShardTime(), id, c.logIndex, c.now.Microseconds())
	})
}

func (c *simulatedCluster) GetPending(id model.TraceID) shard.PendingTrace {
	return c.state.GetPending(id)
}

func (c *simulatedCluster) GetTraceState(id model.TraceID) status.State {
	return c.state.GetTraceState(id)
}

func (*simulatedCluster) CountFinished(model.TraceID, *manifest.Manifest, model.Gap) {}
