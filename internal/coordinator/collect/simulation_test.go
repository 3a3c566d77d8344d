package collect_test

import (
	"flag"
	"fmt"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
)

var (
	firstSeed     = flag.Uint64("seed", 1, "seed of the first simulated schedule")
	scheduleCount = flag.Uint64("schedules", 2000, "count of simulated schedules")
	isVerbose     = flag.Bool("facts", false, "log the facts and exceptions of each status")
)

const maxFailureCount = 10

func TestMain(m *testing.M) {
	debug.SetGCPercent(400) // The schedules allocate much and keep little.
	m.Run()
}

// TestSimulation runs the engine under seeded schedules of requests and faults.
func TestSimulation(t *testing.T) { checkSchedules(t) }

func TestSimulationWithDeferral(t *testing.T) { checkSchedules(t, deferTriggers) }

func deferTriggers(s *randomSchedule) {
	share := []float64{0.5, 1}[s.random.IntN(2)]
	s.isDeferred, s.grantsStartAt = func() bool { return s.drawBool(share) }, s.drawDuration(s.drawDuration(4*time.Minute))
	s.endsAt = s.grantsStartAt
}

// The first two requests have the same feed key, so the trigger of one is a false match for the other.
func TestSimulationWithSharedKey(t *testing.T) {
	first, second := model.TraceID{0, 0x0f, 0x28, 0xfc}, model.TraceID{0, 0x06, 0x67, 0x07, 15: 1}
	require.Equal(t, first.FeedKey(), second.FeedKey())
	checkSchedules(t, func(s *randomSchedule) {
		s.traceIDs, s.isDeferred, s.grantsStartAt = []model.TraceID{first, second}, func() bool { return s.drawBool(0.2) }, 20*time.Second
	})
}

func checkSchedules(t *testing.T, options ...func(*randomSchedule)) {
	t.Parallel()
	outcomes := make(map[string]int)
	failureCount := 0
	for offset := range *scheduleCount {
		schedule := checkSchedule(t, *firstSeed+offset, getBusyTick(*firstSeed+offset), options...)
		if failureCount += min(len(schedule.violations), 1); failureCount == maxFailureCount {
			t.Fatalf("stopped after %d failures in %d schedules", failureCount, offset+1)
		}
		for _, trace := range schedule.traces {
			outcomes[trace.manifest.Status.String()]++
			for _, missing := range trace.missing {
				outcomes[string(missing.Reason)]++
			}
		}
	}
	t.Log(outcomes)
}

// Each seed failed at an earlier commit. See journal/traversal-simulation.md.
func TestRegressionSeeds(t *testing.T) {
	for name, seeds := range map[string][]uint64{
		"export wait of a late second round": {
			100244905, 100711617, 101161887, 101271502, 101274465, 101599552, 101607431, 101832037, 101869190, 101927821,
			102060458, 102064448, 102184310, 102649709, 102969384, 103581528, 103897007, 104417702, 104586114,
		},
		"root stored between two elections": {103893930},
		"order of updated visits":           {100021218, 103261567, 103285310, 103333302, 104981615},
		"caller that the registry forgot":   {102351227, 102684539},
		"fold postponed past the deadline":  {103979959},
		"visit killed before the period":    {301918786},
		"callee that the registry forgot":   {304338665},
		"silence that ends while overdue":   {74900},
		"host that lags at an acceptance":   {600005600, 602307513, 602467568},
	} {
		t.Run(name, func(t *testing.T) {
			for _, seed := range seeds {
				checkSchedule(t, seed, 40*time.Millisecond)
			}
		})
	}
}

func checkSchedule(t *testing.T, seed uint64, busyTick time.Duration, options ...func(*randomSchedule)) *randomSchedule {
	t.Helper()
	schedule := runSchedule(seed, busyTick, options...)
	if len(schedule.violations) > 0 {
		t.Errorf("reproduce with -seed %d -schedules 1\n%s\nviolations:\n%s", seed, strings.Join(schedule.history, "\n"), strings.Join(schedule.violations, "\n"))
	}
	return schedule
}

func TestSimulationIsReproducible(t *testing.T) {
	for seed := range uint64(50) {
		if expected, actual := runSchedule(seed, getBusyTick(seed)).history, runSchedule(seed, getBusyTick(seed)).history; !slices.Equal(expected, actual) {
			t.Fatalf("seed %d: expected history %q, actual %q", seed, expected, actual)
		}
	}
}

// randomSchedule is a cluster with random requests and faults.
type randomSchedule struct {
	*simulatedCluster
	requests []*simulatedRequest
	faults   map[*simulatedHost]*hostFaults
	endsAt   time.Duration // Of the last record, trigger or temporary fault.
	// isLossless says that no fault destroys data, so every trace must end complete.
	isLossless bool
	// leaderFaultEndsAt is the end of the last election, pause, loss of messages or downtime of a coordinator.
	leaderFaultEndsAt time.Duration
	// hasOldTriggers says that some triggers follow their request by more than the registry remembers a dead host.
	hasOldTriggers bool
	// isExtended adds the features of extendSchedule. Without it, the regression seeds keep their schedules.
	isExtended, hasHadOutage bool
}

type hostFaults struct {
	endsAt           time.Duration // Zero if the host has had no fault.
	mayHaveLostSpans bool
	wasSlow          bool
}

// getBusyTick returns 40 or 80 ms. It draws no random number, so that the regression seeds keep their schedules.
func getBusyTick(seed uint64) time.Duration { return 40 * time.Millisecond << (seed % 2) }

// newRandomSchedule returns hosts with no request and no leader. The tick is zero or busyTick.
func newRandomSchedule(seed uint64, busyTick time.Duration) *randomSchedule {
	s := &randomSchedule{simulatedCluster: newSimulatedCluster(seed), faults: map[*simulatedHost]*hostFaults{}}
	s.isLossless = s.drawBool(0.3)
	s.maxDelay = []time.Duration{time.Millisecond, 30 * time.Millisecond, 200 * time.Millisecond}[s.random.IntN(3)]
	s.budget = []int64{1, 4 << 10, 64 << 20, 64 << 20}[s.random.IntN(4)]
	s.tick = []time.Duration{0, busyTick}[s.random.IntN(2)]
	s.hasOldTriggers = s.drawBool(0.03)
	inputKindCount := 1 + s.random.IntN(3)
	for service := range 1 + s.random.IntN(4) {
		input := model.InputKind(1 << s.random.IntN(inputKindCount))
		for range 2 {
			s.faults[s.addHost(fmt.Sprint("host-", len(s.hosts)), fmt.Sprint("service-", service), input)] = new(hostFaults)
		}
	}
	return s
}

func runSchedule(seed uint64, busyTick time.Duration, options ...func(*randomSchedule)) *randomSchedule {
	s := newRandomSchedule(seed, busyTick)
	for _, apply := range options {
		apply(s)
	}
	s.onChange, s.onAcceptance = s.checkStatus, s.overwriteAfterAcceptance
	s.hasHadFault = func(host *simulatedHost) bool { return s.faults[host].endsAt > 0 }
	for range 1 + s.random.IntN(3) {
		s.planTriggers(s.planRequest())
	}
	if visit := s.requests[0].visits[s.random.IntN(len(s.requests[0].visits))]; !s.isLossless && s.drawBool(0.1) {
		s.scheduleAt(visit.start+s.drawDuration(200*time.Millisecond), func() { s.killProducer(visit.host) })
	}
	s.electLeader()
	for range s.random.IntN([]int{4, 8, 24}[s.random.IntN(3)]) {
		s.scheduleAt(s.drawDuration(s.drawDuration(s.endsAt+10*time.Second)), s.injectFault)
	}
	if s.isExtended {
		s.planExtendedFaults()
	}
	for ; s.now < s.endsAt+30*time.Second || !s.isIdle(); s.runFor(time.Second) {
		for _, host := range s.hosts {
			s.endsAt = max(s.endsAt, host.getWakeTime())
		}
		if s.now > s.endsAt+5*time.Minute {
			s.reportViolation("%d traces are pending, or pins remain; the backlog is %+v", s.state.CountPending(), s.engine.GetStats())
			return s
		}
	}
	s.checkFinalState()
	return s
}

func (s *randomSchedule) drawHost() *simulatedHost { return s.hosts[s.random.IntN(len(s.hosts))] }

func (s *randomSchedule) planRequest() *simulatedRequest {
	r := s.addRequest()
	r.hasClientSpans, r.maxPadding, s.requests = s.drawBool(0.5), 600, append(s.requests, r)
	start := s.now + s.drawDuration(2*time.Second)
	if s.drawBool(0.1) { // After a dead host has expired.
		start += 70 * time.Second
	}
	if s.isExtended && s.drawBool(0.3) {
		s.planEdgeRequest(r, start)
		return r
	}
	s.planVisit(r, r.addVisit(s.drawHost(), nil, start, start+s.drawLongTailedDuration()), 0)
	return r
}

func (s *randomSchedule) planTriggers(r *simulatedRequest) {
	for range 1 + s.random.IntN(3) {
		visit := r.visits[s.random.IntN(len(r.visits))]
		source, at := visit.host.Name, visit.spans[s.random.IntN(len(visit.spans))].endedAt+s.drawLongTailedDuration()
		if s.drawBool(0.1) {
			source = "coordinator"
		}
		if s.hasOldTriggers && s.drawBool(0.5) {
			at += model.LateWindow + s.drawDuration(4*time.Minute)
		}
		s.endsAt = max(s.endsAt, at)
		s.scheduleAt(at, func() { r.trigger(source) })
		for s.isExtended && s.drawBool(0.4) {
			at += s.drawDuration(s.drawDuration(20 * time.Second))
			s.endsAt = max(s.endsAt, at)
			s.scheduleAt(at, r.resubmitTrigger)
		}
	}
}

func (s *randomSchedule) drawLongTailedDuration() time.Duration {
	if s.drawBool(0.15) {
		return s.drawDuration(s.drawDuration(80 * time.Second))
	}
	return s.drawDuration(s.drawDuration(time.Second))
}

func (s *randomSchedule) planVisit(r *simulatedRequest, visit *simulatedVisit, depth int) {
	if s.endsAt = max(s.endsAt, visit.end); s.drawBool(0.5) {
		r.addSpan(visit, visit.spanID, otlp.SpanKindInternal, (visit.start+visit.end)/2)
	}
	for range s.random.IntN(4 - depth) {
		calleeIndex := s.random.IntN(len(s.hosts))
		call := r.addCall(simulatedCall{
			caller: visit, sentAt: visit.start + (visit.end-visit.start)/4,
			isProxied: s.drawBool(0.3), isMessage: s.drawBool(0.1), isUnrecorded: s.drawBool(0.07), isTimedOut: s.drawBool(0.1),
		}, s.hosts[calleeIndex])
		start, end := (visit.start+visit.end)/2, visit.end
		if call.isMessage || call.isTimedOut {
			start += s.drawLongTailedDuration()
			end = start + s.drawLongTailedDuration()
		}
		s.planVisit(r, r.addVisit(s.hosts[calleeIndex], call, start, end), depth+1)
		if call.isMessage && s.drawBool(0.3) { // A second subscriber.
			start += s.drawLongTailedDuration()
			s.planVisit(r, r.addVisit(s.drawHost(), call, start, start+s.drawDuration(time.Second)), 3)
		} else if call.isProxied && s.drawBool(0.4) { // The proxy also tries the other host of the service.
			start = call.sentAt + s.drawDuration(end-call.sentAt)
			s.planVisit(r, r.addVisit(s.hosts[calleeIndex^1], call, start, start+s.drawDuration(time.Second)), 3)
		}
	}
}

// injectFault injects one of the first losslessFaultCount kinds into a lossless schedule.
func (s *randomSchedule) injectFault() {
	const leaderFaultCount, losslessFaultCount = 4, 6
	host, duration := s.drawHost(), s.drawDuration(s.drawDuration(s.drawDuration(2*time.Minute)))
	kinds := []struct {
		name   string
		inject func()
	}{
		{"failover", func() { s.recordLeaderFault(0); s.electLeader() }},
		{"leader pause", func() { s.recordLeaderFault(duration / 4); s.pauseLeader(duration / 4) }},
		{"message loss", func() {
			s.recordLeaderFault(duration)
			s.lossProbability = 0.2 * s.random.Float64()
			s.scheduleAt(s.now+duration, func() { s.lossProbability = 0 })
			for _, host := range s.hosts {
				s.recordFault(host, duration)
			}
		}},
		{"gateway kill", func() { s.killCoordinator(duration / 8) }},
		{"partition", func() { host.setConnected(false); s.scheduleAt(s.now+duration, func() { host.setConnected(true) }) }},
		{"slow host", func() {
			host.extraDelay, s.faults[host].wasSlow = duration/8, true
			s.faults[host].endsAt = max(s.faults[host].endsAt, s.now+duration+host.extraDelay) // The last delayed message arrives.
			s.scheduleAt(s.now+duration, func() { host.extraDelay = 0 })
		}},
		{"span eviction", func() { host.evictAfterReading(host.evictSpans) }},
		{"summary eviction", func() { host.evictAfterReading(host.evictSummaries) }},
		{"fingerprint eviction", func() { host.evictAfterReading(host.evictFingerprints) }},
		{"buffer loss", host.loseBuffer},
		{"input loss", func() { host.dropInput(duration / 16) }},
		{"producer kill", func() { s.killProducer(host) }},
		{"partition beyond the late window", func() { s.partitionUntilForgotten(host) }},
		{"death", func() { host.stop(); s.faults[host].endsAt = manifest.MaxTime }},
		{"drain", func() { s.drainHost(host) }},
	}
	if s.isLossless {
		kinds = kinds[:losslessFaultCount]
	}
	index := s.random.IntN(len(kinds))
	if s.endsAt = max(s.endsAt, s.now+duration/4); host.isStopped {
		return
	}
	if s.logEvent("%s, %s, %v", kinds[index].name, host.Name, duration); index >= leaderFaultCount {
		s.recordFault(host, duration)
		s.faults[host].mayHaveLostSpans = s.faults[host].mayHaveLostSpans || index >= losslessFaultCount
	}
	kinds[index].inject()
}

// killCoordinator kills a gateway, which may also be the leader.
func (s *randomSchedule) killCoordinator(downtime time.Duration) {
	index := s.random.IntN(len(s.gateways))
	for _, session := range s.gateways[index].sessions {
		s.recordFault(session.host, downtime)
	}
	if s.killGateway(index, downtime); s.drawBool(0.5) {
		s.electLeader()
	}
	s.recordLeaderFault(downtime)
}

// overwriteAfterAcceptance sometimes kills all coordinators right after an acceptance, and wraps every ring.
func (s *randomSchedule) overwriteAfterAcceptance() {
	if s.isLossless || !s.drawBool(0.03) {
		return
	}
	downtime := s.drawDuration(3 * time.Second)
	s.logEvent("all coordinators are killed for %v, and all rings wrap", downtime)
	for index := range s.gateways {
		s.killGateway(index, downtime)
	}
	s.electLeader()
	s.recordLeaderFault(downtime)
	for _, host := range s.hosts {
		s.recordFault(host, downtime)
		s.faults[host].mayHaveLostSpans = true
		host.evictAfterReading(host.evictSpans)
	}
}

func (s *randomSchedule) recordLeaderFault(duration time.Duration) {
	s.leaderFaultEndsAt = max(s.leaderFaultEndsAt, s.now+duration)
}

func (s *randomSchedule) recordFault(host *simulatedHost, duration time.Duration) {
	s.faults[host].endsAt, s.endsAt = max(s.faults[host].endsAt, s.now+duration), max(s.endsAt, s.now+duration)
}

// partitionUntilForgotten makes a host return after the registry has forgotten it. It requires hasOldTriggers, for speed.
func (s *randomSchedule) partitionUntilForgotten(host *simulatedHost) {
	if duration := model.LateWindow + s.drawDuration(4*time.Minute); s.hasOldTriggers {
		s.recordFault(host, duration)
		host.setConnected(false)
		s.scheduleAt(s.now+duration, func() { host.setConnected(true); host.hasMissedGrant = true })
	}
}

// killProducer kills the counted process of a host and starts another. The visits that it has not exported lose their
// remaining records, but their calls still happen.
func (s *randomSchedule) killProducer(host *simulatedHost) {
	if host.input == model.InputStock || host.isStopped {
		return // The loss of a stock SDK would be invisible.
	}
	s.logEvent("the process on %s is killed", host.Name)
	s.recordFault(host, watermarkTimeout)
	s.faults[host].mayHaveLostSpans = true
	for _, r := range s.requests {
		for _, visit := range r.visits {
			if !visit.isKilled && visit.host == host && visit.start <= s.now && visit.end+inputDelays[host.input] >= s.now {
				visit.isKilled, visit.killedAt = true, s.now
			}
		}
	}
	if host.input == model.InputPlugin { // The agent still reads the queue of the Go library.
		host.awaitWatermark()
	}
}

// drainHost makes the host leave once its last visit is 15 s old and its pins are stored.
func (s *randomSchedule) drainHost(host *simulatedHost) {
	var lastSpanAt time.Duration
	for _, r := range s.requests {
		for _, visit := range r.visits {
			if visit.host == host {
				lastSpanAt = max(lastSpanAt, visit.end+inputDelays[host.input])
			}
		}
	}
	s.scheduleAt(max(s.now, lastSpanAt+15*time.Second), func() {
		if host.wakePins(); host.session != nil && !host.hasPins() {
			s.logEvent("%s leaves", host.Name)
			s.faults[host].endsAt = manifest.MaxTime
			host.leaveFleet(lastSpanAt)
		}
	})
}

// Each seed listed a host that had no fault during the request.
func TestHostWithNoFaultIsNotListed(t *testing.T) {
	for name, seeds := range map[string][]uint64{
		"record shortly before the timeout":     {33559, 35022, 710006972, 710016851, 720006409, 730022127},
		"loss reported to a paused leader":      {93207509},
		"election before the first record":      {94248305},
		"message that a slow host still awaits": {710014357},
		"fault before the request":              {94512448},
	} {
		t.Run(name, func(t *testing.T) {
			for _, seed := range seeds {
				checkSchedule(t, seed, getBusyTick(seed))
			}
		})
	}
}

func TestHostStaysListedAfterTheLateWindow(t *testing.T) {
	for _, seed := range []uint64{1819, 17732, 36688, 42730} {
		checkSchedule(t, seed, getBusyTick(seed))
	}
}

func TestRegressionSeedsOfTheStatus(t *testing.T) {
	for name, test := range map[string]struct {
		seed    uint64
		options []func(*randomSchedule)
	}{
		"expired host while an origin has no record": {38520, nil},
		"lag that ends while a trace is overdue":     {101723, nil},
		"exporter of a host of an overdue trace":     {40977, []func(*randomSchedule){deferTriggers}},
		"short lag on an idle shard":                 {215714, []func(*randomSchedule){extendSchedule}},
		"host that has missed a grant":               {58236, []func(*randomSchedule){deferTriggers}},
	} {
		t.Run(name, func(t *testing.T) { checkSchedule(t, test.seed, getBusyTick(test.seed), test.options...) })
	}
}
