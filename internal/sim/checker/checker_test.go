package checker

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	resourcepb "go.opentelemetry.io/proto/otlp/resource/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/sim/clock"
	"github.com/dalmora-pay/retrace/internal/sim/hostlog"
	"github.com/dalmora-pay/retrace/internal/sim/ledger"
	"github.com/dalmora-pay/retrace/internal/sim/report"
	"github.com/dalmora-pay/retrace/internal/sim/scenario"
	"github.com/dalmora-pay/retrace/internal/sim/workload"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

// Each request is a chain of 4 visits with 2 spans each, triggered at its root.
const chainScenario = `
warmup_s: 0
duration_s: 2
drain_s: 3
fleet: {hosts: 8}
classes: [{name: chain, hosts: 4, depth: 3, spans_per_visit: 2}]
triggers: [{name: slow, classes: {chain: 1}, rate_per_s: 20}]
`

const (
	shardCount  = 3
	pinDelay    = 7 * time.Millisecond
	finishDelay = 200 * time.Millisecond
)

type storedSpan struct {
	service string
	encoded []byte
}

type storedTrace struct {
	client.Trace
	spans    []storedSpan
	storedAt time.Time // In a live store, it has no span before then.
}

// fakeStore starts with a correct trace for each request. Hosts and spans are in the order of the visits.
type fakeStore struct {
	workload    *workload.Workload
	clock       *clock.Clock
	traces      []*storedTrace // By request index.
	refused     map[ledger.Key]bool
	faults      []report.Fault
	readErr     error
	log         *hostlog.Log // Every span reaches its agent at once. No host has a history.
	answerDelay time.Duration
	retention   time.Duration // Unless zero, a trace is deleted this long after its FinishedAt.
	isUnstored  map[int]bool  // By request index: the answer is stored: false.
	isLive      bool          // A trace is collecting until its FinishedAt.
}

func newFakeStore(t testing.TB, overrides ...string) *fakeStore {
	parsed, err := scenario.Parse([]byte(chainScenario), overrides)
	if err != nil {
		t.Fatal(err)
	}
	w, epoch := workload.New(parsed), time.Now()
	store := &fakeStore{workload: w, clock: clock.New(epoch, 0), refused: map[ledger.Key]bool{}, isUnstored: map[int]bool{}, log: hostlog.New(0, time.Millisecond)}
	for tickTime := time.Duration(0); tickTime <= parsed.GetEndTime(); tickTime += time.Millisecond {
		store.log.AddTick(tickTime)
	}
	builder, encoder := w.NewBuilder(), w.NewSpanEncoder(epoch)
	for cursor := w.Streams[0].NewCursor(); cursor.IsValid(); cursor.Advance() {
		request := builder.BuildRequest(cursor.Arrival)
		triggeredAt := epoch.Add(request.Sources[0].Time)
		trace := &storedTrace{Trace: client.Trace{TraceID: request.TraceID, Status: client.StatusComplete, FinishedAt: triggeredAt.Add(finishDelay)}}
		for _, source := range request.Sources {
			trace.Triggers = append(trace.Triggers, client.Trigger{Name: "slow", Host: w.HostNames[source.Host], AcceptedAt: triggeredAt})
		}
		for _, visit := range request.Visits {
			trace.Hosts = append(trace.Hosts, client.Host{Host: w.HostNames[visit.Host], PinnedAt: triggeredAt.Add(pinDelay)})
			for spanIndex := range visit.SpanCount {
				encoded, _ := encoder.EncodeSpan(&visit, spanIndex)
				trace.spans = append(trace.spans, storedSpan{w.GetServiceName(int(visit.Host)), bytes.Clone(encoded)})
			}
		}
		for _, call := range request.Calls {
			if caller := &request.Visits[call.Caller]; call.HasSpan {
				encoded, _ := encoder.EncodeCallSpan(caller, &call)
				trace.spans = append(trace.spans, storedSpan{w.GetServiceName(int(caller.Host)), bytes.Clone(encoded)})
			}
		}
		store.traces = append(store.traces, trace)
	}
	return store
}

func (s *fakeStore) GetTraces(_ context.Context, ids []client.TraceID) ([]*client.Trace, error) {
	traces := make([]*client.Trace, len(ids))
	for _, stored := range s.traces {
		index := slices.Index(ids, stored.TraceID)
		if index < 0 || s.retention > 0 && time.Since(stored.FinishedAt) > s.retention {
			continue
		}
		var builder otlp.Builder
		for _, span := range stored.spans {
			resource, _ := proto.Marshal(&tracepb.ResourceSpans{Resource: &resourcepb.Resource{Attributes: []*commonpb.KeyValue{
				{Key: "service.name", Value: &commonpb.AnyValue{Value: &commonpb.AnyValue_StringValue{StringValue: span.service}}},
			}}})
			builder.Add(&otlp.Source{Resource: resource}, span.encoded)
		}
		traces[index] = new(stored.Trace)
		traces[index].Protobuf = builder.AppendRequest(nil)
		if s.isLive && time.Now().Before(stored.FinishedAt) {
			traces[index].Status = client.StatusCollecting
		}
		if s.isLive && time.Now().Before(stored.storedAt) {
			traces[index].Protobuf = nil
		}
		if s.isLive && time.Now().Before(stored.GrantedAt) {
			traces[index].Deferred, traces[index].GrantedAt = true, time.Time{}
		}
	}
	return traces, s.readErr
}

func (s *fakeStore) newChecker(machine workload.Machine) *Checker {
	answers := ledger.New(s.workload.TriggeredCount)
	builder := s.workload.NewBuilder()
	for cursor := s.workload.Streams[0].NewCursor(); cursor.IsValid(); cursor.Advance() {
		for sourceIndex := range builder.BuildRequest(cursor.Arrival).Sources {
			key, answer := ledger.NewKey(cursor.Index, sourceIndex), ledger.Accepted
			if s.refused[key] {
				answer = ledger.Overloaded
			} else if s.isUnstored[cursor.Index] {
				answer = ledger.AcceptedUnstored
			}
			answers.RecordAnswer(key, answer, s.answerDelay)
		}
	}
	return New(s.workload, machine, answers, func(int) *hostlog.Log { return s.log }, s.clock)
}

func (s *fakeStore) checkRequests(t *testing.T, machineCount int) *report.Outcomes {
	newOutcomes := func() *report.Outcomes { return report.NewOutcomes(s.workload.Scenario, nil, shardCount) }
	outcomes := newOutcomes()
	for index := range machineCount {
		outcomes.Merge(s.newChecker(workload.Machine{Index: index, Count: machineCount}).CheckRequests(t.Context(), s, s.faults, 2, newOutcomes))
	}
	return outcomes
}

// markIncomplete removes the spans of the visits from firstLostVisit on, and lists the host of listedVisit.
func (trace *storedTrace) markIncomplete(firstLostVisit, listedVisit int) {
	trace.Status, trace.spans = client.StatusIncomplete, trace.spans[:2*firstLostVisit]
	trace.Missing = []client.Missing{{Host: trace.Hosts[listedVisit].Host, Reason: "evicted"}}
}

func TestCheckerClassifiesEachDefect(t *testing.T) {
	for _, test := range []struct {
		name, expected string
		modify         func(store *fakeStore, first *storedTrace)
	}{
		{"dropped span", "violation silently_partial", func(_ *fakeStore, first *storedTrace) { first.spans = first.spans[1:] }},
		{"duplicated span", "violation duplicate_span", func(_ *fakeStore, first *storedTrace) { first.spans = append(first.spans, first.spans[3]) }},
		{"altered payload", "violation altered_span", func(_ *fakeStore, first *storedTrace) { first.spans[5].encoded[200] ^= 1 }},
		{"altered service", "violation altered_span", func(_ *fakeStore, first *storedTrace) { first.spans[5].service = "other" }},
		{"truncated span", "violation altered_span", func(_ *fakeStore, first *storedTrace) { first.spans[5].encoded = first.spans[5].encoded[:99] }},
		{"span of another trace", "violation foreign_span", func(store *fakeStore, first *storedTrace) {
			first.spans = append(first.spans, store.traces[1].spans[0])
		}},
		{"unknown span ID", "violation foreign_span", func(_ *fakeStore, first *storedTrace) { first.spans[0].encoded[21] ^= 1 }},
		{"lost accepted trigger", "violation lost_trigger", func(store *fakeStore, _ *storedTrace) { store.traces = store.traces[1:] }},
		{"still collecting", "violation unfinished", func(_ *fakeStore, first *storedTrace) { first.Status = client.StatusCollecting }},
		{"finished after the drain", "violation unfinished", func(_ *fakeStore, first *storedTrace) { first.FinishedAt = first.FinishedAt.Add(5 * time.Second) }},
		{"revised after the drain", "incomplete revised_after_drain", func(_ *fakeStore, first *storedTrace) {
			first.FirstFinishedAt, first.FinishedAt = first.FinishedAt, first.FinishedAt.Add(5*time.Second)
		}},
		{"incomplete with no host", "violation invalid_status", func(_ *fakeStore, first *storedTrace) { first.Status = client.StatusIncomplete }},
		{"loss before the listed host", "violation unlisted_host", func(_ *fakeStore, first *storedTrace) { first.markIncomplete(2, 3) }},
		{"loss behind the listed host", "incomplete evicted", func(_ *fakeStore, first *storedTrace) { first.markIncomplete(2, 2) }},
		{"confirmed host with every span", "violation wrongly_confirmed", func(_ *fakeStore, first *storedTrace) {
			first.markIncomplete(2, 1)
			first.Missing[0].Confirmed = true
		}},
		{"confirmed host with a loss", "incomplete evicted", func(_ *fakeStore, first *storedTrace) {
			first.markIncomplete(2, 2)
			first.Missing[0].Confirmed = true
		}},
		{"refused and not stored", "refused overloaded", func(store *fakeStore, _ *storedTrace) { store.traces, store.refused[0] = store.traces[1:], true }},
		{"refused but partial", "violation silently_partial", func(store *fakeStore, first *storedTrace) { first.spans, store.refused[0] = nil, true }},
	} {
		t.Run(test.name, func(t *testing.T) {
			store := newFakeStore(t)
			firstID := store.traces[0].TraceID
			test.modify(store, store.traces[0])
			outcomes := store.checkRequests(t, 1)
			actual := map[string]client.TraceID{}
			for outcome, findings := range map[string]report.Findings{"violation": outcomes.Violations, "incomplete": outcomes.IncompleteReasons, "refused": outcomes.RefusalReasons} {
				for kind, finding := range findings {
					actual[outcome+" "+kind] = finding.Samples[0].TraceID
				}
			}
			if expected := map[string]client.TraceID{test.expected: firstID}; !maps.Equal(expected, actual) {
				t.Errorf("expected %v, actual %v", expected, actual)
			}
			if counts, offered := outcomes.Triggers["slow"].Counts, int64(store.workload.TriggeredCount); counts.Offered != offered || counts.Complete != offered-1 {
				t.Errorf("expected all but one of %d requests complete, actual %+v", offered, counts)
			}
		})
	}
}

func TestUnreadableTracesAreViolations(t *testing.T) {
	store := newFakeStore(t)
	store.readErr = errors.New("shard unavailable")
	if actual := store.checkRequests(t, 1).Violations[violationUnreadable].Count; actual != int64(len(store.traces)) {
		t.Errorf("expected %d violations, actual %d", len(store.traces), actual)
	}
}

func TestPinLatencyIsInfiniteForALostSpanUnlessAFaultAffectsIt(t *testing.T) {
	store := newFakeStore(t)
	store.traces[0].markIncomplete(3, 3)
	if actual := store.checkRequests(t, 1).Triggers["slow"].PinLatency.GetPercentiles(); *actual.P50 < 6.9 || *actual.P50 > 7 || actual.Max != nil {
		t.Errorf("expected a median of 7 ms and an infinite maximum, actual %v and %v", *actual.P50, actual.Max)
	}
	lags, lostHost := store.checkRequests(t, 1).HostLags, slices.Index(store.workload.HostNames, store.traces[0].Hosts[3].Host)
	require.Equal(t, []int64{1, 7, 7 * lags.PinCounts[lostHost]}, []int64{lags.LostCounts[lostHost], lags.MaxesMS[lostHost], lags.SumsMS[lostHost]})
	// The fault begins after every request has ended, but within 5 s of each.
	store.faults = []report.Fault{{Agent: true, Nodes: []string{store.traces[0].Hosts[3].Host}, StartS: 4, EndS: 5}}
	var expected int64
	for _, trace := range store.traces {
		if !slices.ContainsFunc(trace.Hosts, func(host client.Host) bool { return host.Host == store.faults[0].Nodes[0] }) {
			expected++
		}
	}
	trigger := store.checkRequests(t, 1).Triggers["slow"]
	if actual := trigger.PinLatency.GetPercentiles(); trigger.Unaffected.Complete != expected || actual.SampleCount != expected || actual.Max == nil {
		t.Errorf("expected %d unaffected requests with finite latency, actual %+v and %+v", expected, trigger.Unaffected, actual)
	}
}

func TestMachinesCountEachRequestOnceAndFindALostLaterTrigger(t *testing.T) {
	store := newFakeStore(t, "triggers.0.source_count=2")
	offered := int64(len(store.traces))
	store.traces, store.refused[ledger.NewKey(0, 0)], store.refused[ledger.NewKey(1, 0)] = store.traces[1:], true, true
	for _, machineCount := range []int{1, 3, 8} {
		outcomes := store.checkRequests(t, machineCount)
		counts := outcomes.Triggers["slow"].Counts
		if counts.Offered != offered || counts.Complete != offered-1 || counts.Accepted != offered || outcomes.Violations[violationLostTrigger].Count != 1 {
			t.Errorf("%d machines: expected 1 lost trigger in %d requests, actual %+v and %+v", machineCount, offered, counts, outcomes.Violations)
		}
	}
}

// emptyStore finds no trace, and records the IDs of each read. It is not safe for concurrent use.
type emptyStore struct{ reads [][]client.TraceID }

func (s *emptyStore) GetTraces(_ context.Context, ids []client.TraceID) ([]*client.Trace, error) {
	s.reads = append(s.reads, ids)
	return make([]*client.Trace, len(ids)), nil
}

func TestMachinesReadEqualSharesOfAStormFromOneHost(t *testing.T) {
	const machineCount = 4
	parsed, err := scenario.Parse([]byte(chainScenario), []string{"triggers.0.rate_per_s=5000", "triggers.0.hot_share=1", "classes.0.span_bytes=10000"})
	require.NoError(t, err)
	w, readCounts := workload.New(parsed), map[client.TraceID]int{}
	for index := range machineCount {
		var store emptyStore
		checker := New(w, workload.Machine{Index: index, Count: machineCount}, ledger.New(w.TriggeredCount), nil, clock.New(time.Now(), 0))
		checker.CheckRequests(t.Context(), &store, nil, 1, func() *report.Outcomes { return report.NewOutcomes(parsed, nil, shardCount) })
		require.InEpsilon(t, w.TriggeredCount/machineCount, checker.GetCheckedCount(), 0.05, "requests of machine %d", index)
		for _, ids := range store.reads {
			for _, id := range ids {
				readCounts[id]++
				require.Equal(t, 1, readCounts[id])
				require.Equal(t, ids[0].Shard(shardCount), id.Shard(shardCount))
			}
		}
	}
	require.Len(t, readCounts, w.TriggeredCount)
}

func TestContinuousCheckReadsAfterTheDrainAndBeforeExpiry(t *testing.T) {
	testutil.RunWithFakeClock(t, func(t *testing.T) {
		store := newFakeStore(t, "duration_s=30")
		offered := int64(len(store.traces))
		store.isLive, store.retention, store.traces = true, 4*time.Second, store.traces[1:]
		store.traces[0].FinishedAt = store.traces[0].FinishedAt.Add(5 * time.Second)
		checker := store.newChecker(workload.Machine{Count: 1})
		checker.EnableContinuousCheck()
		outcomes := checker.CheckRequests(t.Context(), store, nil, 2, func() *report.Outcomes { return report.NewOutcomes(store.workload.Scenario, nil, shardCount) })
		counts, violations := outcomes.Triggers["slow"].Counts, outcomes.Violations
		if counts.Offered != offered || counts.Complete != offered-2 || violations[violationLostTrigger].Count != 1 || violations[violationUnfinished].Count != 1 {
			t.Errorf("expected 1 lost and 1 unfinished trace in %d requests, actual %+v and %+v", offered, counts, violations)
		}
	})
}

func TestReadableLatencyIsMeasuredByPolling(t *testing.T) {
	testutil.RunWithFakeClock(t, func(t *testing.T) {
		store := newFakeStore(t)
		store.isLive, store.traces = true, store.traces[1:]
		actual := store.pollSamples(t).Triggers["slow"].ReadableLatency.GetPercentiles()
		if *actual.P50 < 198 || *actual.P50 > 216 || actual.Max != nil || actual.SampleCount != int64(store.workload.TriggeredCount) {
			t.Errorf("expected a median just over %v and an infinite maximum, actual %v in %+v", finishDelay, *actual.P50, actual)
		}
	})
}

// delayDelivery makes every span reach its agent at deliveryTime.
func (s *fakeStore) delayDelivery(deliveryTime time.Duration) {
	for host := range s.workload.Hosts {
		s.log.MarkDelivered(s.log.AddBatch(host, -1, workload.Never), deliveryTime, deliveryTime)
	}
}

func (s *fakeStore) pollSamples(t *testing.T) *report.Outcomes {
	checker, outcomes := s.newChecker(workload.Machine{Count: 1}), report.NewOutcomes(s.workload.Scenario, nil, shardCount)
	checker.RecordPolling(outcomes, checker.PollSamples(t.Context(), s), s.faults)
	return outcomes
}

func TestFirstReadNeedsOnlySpansThatHadReachedAnAgent(t *testing.T) {
	for deliveryTime, expected := range map[time.Duration]int64{0: 1, time.Second: 0} {
		testutil.RunWithFakeClock(t, func(t *testing.T) {
			store := newFakeStore(t)
			store.isLive, store.traces[0].spans = true, store.traces[0].spans[:7]
			store.delayDelivery(deliveryTime)
			require.Equal(t, expected, store.pollSamples(t).Violations["first_read_silently_partial"].Count)
		})
	}
}

func TestClientSpansArePartOfAWholeTrace(t *testing.T) {
	store := newFakeStore(t, "client_spans=true", "classes.0.external_probability=1")
	store.traces[0].spans = store.traces[0].spans[:14]
	store.traces[1].Status, store.traces[1].Missing = client.StatusIncomplete, []client.Missing{{Host: "host-0", Reason: "unreachable"}}
	outcomes := store.checkRequests(t, 1)
	require.EqualValues(t, len(store.traces)-1, outcomes.Triggers["slow"].Whole)
	require.EqualValues(t, 1, outcomes.Violations[violationSilentlyPartial].Count)
	require.EqualValues(t, 1, outcomes.WholeIncompleteReasons["unreachable"].Count)
}

func TestOnlyAnUnreferencedVisitAfterLongSilenceIsExplained(t *testing.T) {
	for _, test := range []struct {
		override, action string
		faultStartS      float64
		expectedCount    int64
	}{
		{"classes.0.unrecorded_probability=1", scenario.ActionPartition, -61, 1},
		{"ingest=otlp", scenario.ActionKill, -61, 1},
		{"ingest=otlp", scenario.ActionKill, -55, 0},
		{"ingest=otlp", scenario.ActionSlow, -61, 0},
		{"ingest=plugin", scenario.ActionKill, -61, 0},
	} {
		store := newFakeStore(t, test.override)
		store.traces[0].spans = store.traces[0].spans[:6]
		store.faults = []report.Fault{{Action: test.action, Agent: true, Nodes: []string{store.traces[0].Hosts[3].Host}, StartS: test.faultStartS, EndS: 5}}
		actual := store.checkRequests(t, 1).Triggers["slow"]
		require.Equal(t, []int64{test.expectedCount, 1 - test.expectedCount}, []int64{actual.ExcusedVisits, actual.Violations}, "%+v", test)
	}
}

func TestUnrelatedRequestsAvoidTheServiceOfARecentFailure(t *testing.T) {
	store := newFakeStore(t, "fleet={hosts: 32, services: 8}")
	names := store.workload.HostNames
	store.faults = []report.Fault{
		{Action: scenario.ActionPause, Agent: true, Nodes: names[:1], StartS: -95, EndS: -90},
		{Action: scenario.ActionPause, Agent: true, Nodes: names, StartS: -110, EndS: -101},
		{Action: scenario.ActionUpgrade, Agent: true, Nodes: names, StartS: 1, EndS: 2},
	}
	var expected int64
	for _, trace := range store.traces {
		if !slices.ContainsFunc(trace.spans, func(span storedSpan) bool { return span.service == "service-0" }) {
			expected++
		}
	}
	actual := store.checkRequests(t, 1).Triggers["slow"]
	require.Equal(t, actual.Offered, actual.Unaffected.Complete)
	require.Equal(t, expected, actual.Unrelated.Complete)
	require.Zero(t, newFakeStore(t, "classes.0.async_probability=1").checkRequests(t, 1).Triggers["slow"].Unrelated.Offered)
}

// BenchmarkCheckRequest uses requests of the size in production.yaml.
func BenchmarkCheckRequest(b *testing.B) {
	store := newFakeStore(b, "client_spans=true", "fleet.hosts=128", "classes.0={name: chain, hosts: 6, spans_per_visit: {uniform: [1, 2]}, span_bytes: 112}")
	checker, arrival := store.newChecker(workload.Machine{Count: 1}), store.workload.Streams[0].NewCursor().Arrival
	w := checker.newWorker(checker.newFaultIndex(nil), report.NewOutcomes(store.workload.Scenario, nil, shardCount))
	traces, err := store.GetTraces(b.Context(), []client.TraceID{arrival.GetTraceID()})
	require.NoError(b, err)
	for b.Loop() {
		w.checkRequest(w.builder.BuildRequest(arrival), traces[0], nil)
	}
	require.EqualValues(b, b.N, w.outcomes.Triggers["slow"].Complete)
}
