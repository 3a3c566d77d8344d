package traversal_test

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dalmora-pay/retrace/internal/coordinator/traversal"
	"github.com/dalmora-pay/retrace/internal/manifest"
	"github.com/dalmora-pay/retrace/internal/model"
)

var (
	firstSeed     = flag.Uint64("seed", 1, "seed of the first simulated schedule")
	scheduleCount = flag.Uint64("schedules", 3000, "count of simulated schedules")
	faultLimit    = flag.Int("fault-limit", 8, "exclusive upper bound on the faults of one schedule")
)

const (
	faultPeriod = 8 * time.Second
	// maxExportDelay keeps every OTLP span inside the settle window of the first trigger.
	maxExportDelay = 2 * time.Second
)

// TestSimulation runs the engine under seeded schedules. The oracle knows only what the requests wrote.
func TestSimulation(t *testing.T) {
	outcomes := make(map[string]int)
	for offset := range *scheduleCount {
		schedule := requireNoViolation(t, *firstSeed+offset, *faultLimit)
		for _, trace := range schedule.traces {
			outcomes[trace.manifest.Status.String()]++
			for _, missing := range trace.manifest.Missing {
				outcomes[string(missing.Reason)]++
			}
		}
	}
	t.Log(outcomes)
}

func TestSchedulesThatFoundBugs(t *testing.T) {
	for limit, seeds := range map[int][]uint64{
		8:  {1011139, 1164836, 3257449, 3645765, 4018246, 4137659, 4628475, 4628559, 5225907},
		24: {6291503, 7341704, 8095962, 11166093, 41294005, 61386468},
		40: {63408861, 72421497},
	} {
		for _, seed := range seeds {
			requireNoViolation(t, seed, limit)
		}
	}
}

func requireNoViolation(t *testing.T, seed uint64, faultLimit int) *randomSchedule {
	t.Helper()
	schedule := runSchedule(seed, faultLimit)
	if len(schedule.violations) > 0 {
		t.Fatalf("reproduce with -seed %d -schedules 1 -fault-limit %d\n%s\nviolations:\n%s",
			seed, faultLimit, strings.Join(schedule.history, "\n"), strings.Join(schedule.violations, "\n"))
	}
	return schedule
}

func TestSimulationIsReproducible(t *testing.T) {
	for seed := range uint64(50) {
		if expected, actual := runSchedule(seed, *faultLimit).history, runSchedule(seed, *faultLimit).history; !slices.Equal(expected, actual) {
			t.Fatalf("seed %d: expected history %q, actual %q", seed, expected, actual)
		}
	}
}

// randomSchedule is a cluster with random requests and faults.
type randomSchedule struct {
	*simulatedCluster
	requests map[model.TraceID]*simulatedRequest
	lastID   uint64
	// isLossless says that no fault destroys data or outlasts a timeout, so every trace must be complete.
	isLossless bool
	// hasSilentLoss says that messages are lost without a reconnection, so a late OTLP span may be reported late.
	hasSilentLoss bool
	history       []string
}

// simulatedRequest is the oracle's record of what a request wrote, or will write.
type simulatedRequest struct {
	id          model.TraceID
	isOTLP      bool
	spans       []writtenSpan
	neighbors   map[string][]string // Hosts that a call links, in both directions.
	sources     []string
	hadAllSpans bool // A complete revision had every span.
}

type writtenSpan struct {
	id        uint64
	host      *simulatedHost
	writtenAt time.Duration
}

func runSchedule(seed uint64, faultLimit int) *randomSchedule {
	s := &randomSchedule{simulatedCluster: newSimulatedCluster(seed), requests: make(map[model.TraceID]*simulatedRequest)}
	s.onCommit, s.isLossless = s.checkCommit, s.drawBool(0.3)
	s.maxDelay = []time.Duration{time.Millisecond, 30 * time.Millisecond, 300 * time.Millisecond}[s.random.IntN(3)]
	s.budget = []int64{1, 4 << 10, 64 << 20}[s.random.IntN(3)]
	s.engine.SetDataBudget(s.budget)
	s.duplicateProbability = 0.2 * s.random.Float64()
	if s.hasSilentLoss = s.drawBool(0.5); s.hasSilentLoss {
		s.lossProbability = 0.2 * s.random.Float64()
	}
	s.logEvent("lossless=%v delay=%v budget=%d loss=%.2f", s.isLossless, s.maxDelay, s.budget, s.lossProbability)
	for index := range 2 * (1 + s.random.IntN(4)) {
		s.addHost(fmt.Sprint("host-", index), fmt.Sprint("service-", index/2))
	}
	for index := range 1 + s.random.IntN(3) {
		s.planRequest(model.TraceID{15: byte(index + 1)})
	}
	for range s.random.IntN(faultLimit) {
		s.schedule(s.drawDuration(s.drawDuration(faultPeriod)), s.injectFault)
	}
	s.runFor(2 * faultPeriod)
	s.lossProbability = 0
	s.runUntilIdle()
	s.checkFinalState()
	for _, id := range slices.SortedFunc(maps.Keys(s.traces), compareTraceIDs) {
		if s.requests[id].isOTLP && s.traces[id].manifest.Status == model.StatusIncomplete {
			s.reopenAfterEviction(s.requests[id])
		}
	}
	return s
}

func (s *randomSchedule) runUntilIdle() {
	for deadline := s.now + 5*time.Minute; s.now < deadline && !s.isIdle(); {
		s.runFor(time.Second)
	}
}

// reopenAfterEviction replaces each stored host's summary with that of a late span, which makes the request seem young.
// It then triggers the trace twice, so that the second traversal starts from a revision with the new summaries.
func (s *randomSchedule) reopenAfterEviction(request *simulatedRequest) {
	for _, stored := range s.traces[request.id].manifest.Hosts {
		s.logEvent("trace %d: %s evicts summaries and gets a late span", request.id[15], stored.Name)
		host := s.findHost(model.HashHostName(stored.Name))
		host.evictSummaries()
		s.runFor(time.Second)
		s.lastID++
		request.spans = append(request.spans, writtenSpan{s.lastID, host, s.now})
		host.addSpan(request.id, simulatedSpan{id: s.lastID}, model.ReportHintSpans)
	}
	for range 2 {
		s.commitTrigger(request.id, model.Trigger{Name: "slow", Host: "coordinator", FromCoordinator: true})
		s.runUntilIdle()
	}
}

func (s *randomSchedule) logEvent(format string, arguments ...any) {
	s.history = append(s.history, fmt.Sprintf("%.3f ", s.now.Seconds())+fmt.Sprintf(format, arguments...))
}

func (s *randomSchedule) isIdle() bool {
	stats := s.engine.GetStats()
	return len(s.events)+stats.ActiveTraces+stats.LastPassBacklog+stats.BroadcastBacklog == 0
}

func (s *randomSchedule) injectFault() {
	host, kindCount, maxOutage := s.hosts[s.random.IntN(len(s.hosts))], 5, 50*time.Second
	if s.isLossless {
		kindCount, maxOutage = 2, time.Second
	}
	switch s.random.IntN(kindCount) {
	case 0:
		s.logEvent("failover")
		s.electLeader()
	case 1:
		outage := s.drawDuration(s.drawDuration(maxOutage))
		s.logEvent("%s is down for %v", host.Name, outage)
		host.setConnected(false)
		s.schedule(outage, func() { host.setConnected(true) })
	case 2:
		s.logEvent("%s evicts spans", host.Name)
		host.evictSpans()
	case 3:
		s.logEvent("%s evicts summaries", host.Name)
		host.evictSummaries()
	default:
		s.logEvent("%s loses its buffer", host.Name)
		host.loseBuffer()
	}
}

func (s *randomSchedule) planRequest(id model.TraceID) {
	request := &simulatedRequest{id: id, isOTLP: s.drawBool(0.3), neighbors: make(map[string][]string)}
	s.requests[id] = request
	start := s.drawDuration(time.Second)
	s.planVisit(request, visitPlan{
		hostIndex: s.random.IntN(len(s.hosts)), visit: model.Visit{Flags: model.VisitRoot},
		start: start, end: start + s.drawDuration(time.Second),
	})
	for range 1 + s.random.IntN(3) {
		source := request.spans[s.random.IntN(len(request.spans))]
		trigger := model.Trigger{Name: "slow", Host: source.host.Name}
		if s.drawBool(0.1) {
			trigger.Host, trigger.FromCoordinator = "coordinator", true
		}
		s.schedule(source.writtenAt+s.drawDuration(s.drawDuration(s.drawDuration(2*faultPeriod))), func() {
			s.logEvent("trace %d: trigger on %s", id[15], trigger.Host)
			request.sources = append(request.sources, trigger.Host)
			s.commitTrigger(id, trigger)
		})
	}
}

type visitPlan struct {
	hostIndex, depth int
	visit            model.Visit
	parentSpanID     uint64
	start, end       time.Duration
}

func (s *randomSchedule) planVisit(request *simulatedRequest, plan visitPlan) {
	host := s.hosts[plan.hostIndex]
	s.logEvent("trace %d: otlp=%v depth %d on %s from %v to %v", request.id[15], request.isOTLP, plan.depth, host.Name, plan.start, plan.end)
	var endVisit func()
	if !request.isOTLP {
		s.schedule(plan.start, func() { endVisit = host.startVisit(request.id, plan.visit) })
		defer s.schedule(plan.end, func() { endVisit() })
	}
	spanID := s.planSpan(request, host, plan.parentSpanID, plan.end)
	if s.drawBool(0.5) {
		s.planSpan(request, host, spanID, (plan.start+plan.end)/2)
	}
	for range s.random.IntN(4 - plan.depth) {
		s.planCall(request, plan, spanID)
	}
}

func (s *randomSchedule) planSpan(request *simulatedRequest, host *simulatedHost, parent uint64, writtenAt time.Duration) uint64 {
	s.lastID++
	span, flags := simulatedSpan{id: s.lastID, parent: parent, padding: s.random.IntN(1200)}, model.ReportFlags(0)
	if request.isOTLP {
		writtenAt, flags = writtenAt+s.drawDuration(maxExportDelay), model.ReportHintSpans
	}
	request.spans = append(request.spans, writtenSpan{span.id, host, writtenAt})
	s.schedule(writtenAt, func() {
		// An agent derives the age of an OTLP span from its timestamps. This one lasts from the start of the schedule.
		if request.isOTLP {
			host.record(request.id, func(summary *simulatedSummary) { summary.createdAt, summary.flags = 0, summary.flags|flags })
		}
		host.addSpan(request.id, span, flags)
	})
	return span.id
}

func (s *randomSchedule) planCall(request *simulatedRequest, parent visitPlan, parentSpanID uint64) {
	s.lastID++
	caller, callID := s.hosts[parent.hostIndex], model.CallID(s.lastID)
	callTime := parent.start + (parent.end-parent.start)/4
	child := visitPlan{
		hostIndex: s.random.IntN(len(s.hosts)), depth: parent.depth + 1, parentSpanID: parentSpanID,
		visit: model.Visit{CallID: callID, Caller: caller.Key}, start: (parent.start + parent.end) / 2, end: parent.end,
	}
	isAsync, isProxied := s.drawBool(0.2), s.drawBool(0.15)
	if isAsync {
		child.start += s.drawDuration(400 * time.Millisecond)
		child.end = child.start + s.drawDuration(400*time.Millisecond)
		if !request.isOTLP && s.drawBool(0.3) {
			child.end += 3 * time.Second // Long enough for a collecting revision.
		}
	}
	call := model.Call{ID: callID, Callee: s.hosts[child.hostIndex].Key, Flags: model.CallDirect}
	result := call
	if isProxied {
		call, result.Flags = model.Call{ID: callID, Flags: model.CallAwaitingResult}, 0
		if isAsync {
			result.Callee = 0
		}
	}
	if !request.isOTLP {
		s.schedule(callTime, func() { caller.addCall(request.id, call) })
		s.schedule(parent.end, func() { caller.addCall(request.id, result) })
	}
	children := []visitPlan{child}
	if isProxied && s.drawBool(0.5) { // The proxy first tries the other host of the service.
		child.hostIndex, child.start, child.end, child.depth = child.hostIndex^1, callTime, child.start, 3
		children = append(children, child)
	}
	for _, child := range children {
		callee := s.hosts[child.hostIndex].Name
		request.neighbors[caller.Name] = append(request.neighbors[caller.Name], callee)
		request.neighbors[callee] = append(request.neighbors[callee], caller.Name)
		s.planVisit(request, child)
	}
}

// checkCommit checks P2 for every revision that readers see as finished.
func (s *randomSchedule) checkCommit(id model.TraceID, trace *committedTrace) {
	s.logEvent("trace %d: %s", id[15], describeRevision(trace))
	if len(trace.pending) == 0 {
		s.checkFinishedTrace(id, trace)
	}
}

func (s *randomSchedule) checkFinishedTrace(id model.TraceID, trace *committedTrace) {
	request, isComplete := s.requests[id], trace.manifest.Status == model.StatusComplete
	if isComplete != (len(trace.manifest.Missing) == 0) {
		s.reportViolation("trace %d is %v with missing=%v", id[15], trace.manifest.Status, trace.manifest.Missing)
	}
	if request.hadAllSpans && !isComplete {
		s.reportViolation("trace %d was complete with every span and became incomplete", id[15])
	}
	request.hadAllSpans = isComplete && len(trace.spanHosts) == len(request.spans)
	storedCount, earliestActivity := 0, s.now
	for _, span := range request.spans {
		if trace.spanHosts[span.id] != "" {
			earliestActivity = min(earliestActivity, span.writtenAt)
		}
	}
	for _, span := range request.spans {
		isDue := !request.isOTLP || !s.hasSilentLoss || span.writtenAt <= trace.triggeredAt
		if !isComplete && len(trace.spanHosts) > 0 {
			// Nothing can name the host of a future span, or of one that is older than all that survives.
			isDue = isDue && earliestActivity <= span.writtenAt && span.writtenAt < s.now-2*s.maxDelay
		}
		if trace.spanHosts[span.id] == span.host.Name {
			storedCount++
		} else if isDue && !request.isAbsenceDeclared(&trace.manifest, span.host.Name) {
			s.reportViolation("trace %d silently lacks span %d of %s, written at %v", id[15], span.id, span.host.Name, span.writtenAt)
		}
	}
	if storedCount != len(trace.spanHosts) {
		s.reportViolation("trace %d has a foreign span, or a span with the wrong host", id[15])
	}
}

// isAbsenceDeclared applies the outcome rules of scenarios/FORMAT.md to a host whose spans are not all stored.
func (r *simulatedRequest) isAbsenceDeclared(stored *manifest.Manifest, host string) bool {
	if r.isOTLP { // Without breadcrumbs, a warning may be the only possible declaration.
		return stored.Status == model.StatusIncomplete ||
			slices.Contains(stored.Warnings, manifest.Warning{Kind: manifest.WarningHostUnverified, Host: host})
	}
	visited := make(map[string]bool)
	for _, missing := range stored.Missing {
		visited[missing.Host] = true
	}
	for queue := slices.Clone(r.sources); len(queue) > 0; queue = queue[1:] {
		if visited[queue[0]] {
			continue
		}
		if queue[0] == host {
			return false
		}
		visited[queue[0]], queue = true, append(queue, r.neighbors[queue[0]]...)
	}
	return stored.Status == model.StatusIncomplete
}

// checkFinalState checks liveness after the faults have ended.
func (s *randomSchedule) checkFinalState() {
	for id, trace := range s.traces {
		if len(trace.pending) > 0 {
			s.reportViolation("trace %d is not finished", id[15])
		} else if s.checkFinishedTrace(id, trace); s.isLossless && !s.requests[id].hadAllSpans {
			s.reportViolation("trace %d is not complete although nothing was lost", id[15])
		}
	}
	stats := s.engine.GetStats()
	backlog := traversal.Stats{
		ActiveTraces: stats.ActiveTraces, AwaitingTraces: stats.AwaitingTraces, BroadcastBacklog: stats.BroadcastBacklog,
		HeldBytes: stats.HeldBytes, RequestedBytes: stats.RequestedBytes, UnfetchedBytes: stats.UnfetchedBytes,
		LastPassBacklog: stats.LastPassBacklog,
	}
	if backlog != (traversal.Stats{}) || s.countPins() > 0 {
		s.reportViolation("expected no backlog and no pin, actual %+v and %d pins", backlog, s.countPins())
	}
}
