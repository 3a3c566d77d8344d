package checker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/sim/hostlog"
	"github.com/dalmora-pay/retrace/internal/sim/report"
	"github.com/dalmora-pay/retrace/internal/sim/scenario"
	"github.com/dalmora-pay/retrace/internal/sim/workload"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

// deferTrace makes a request's answer stored: false, and sets the scenario times of its grant and its status.
func (s *fakeStore) deferTrace(index int, grantS, finishS float64) {
	trace := s.traces[index]
	trace.GrantedAt = s.clock.Epoch.Add(scenario.ToDuration(grantS))
	trace.storedAt = trace.GrantedAt
	trace.FinishedAt = s.clock.Epoch.Add(scenario.ToDuration(finishS))
	s.isUnstored[index] = true
}

func TestTheTimeToFinishCountsFromTheGrant(t *testing.T) {
	for _, test := range []struct {
		name                        string
		finishS                     float64
		isUnstored                  bool
		expectedLate, expectedCount int64
	}{
		{"40 s", 90, true, 0, 1},
		{"41 s", 91, true, 1, 1},
		{"grant after the answer stored: true", 51, false, 1, 0},
	} {
		t.Run(test.name, func(t *testing.T) {
			store := newFakeStore(t, "drain_s=100")
			store.deferTrace(0, 50, test.finishS)
			store.isUnstored[0] = test.isUnstored
			actual := store.checkRequests(t, 1)
			require.Equal(t, test.expectedLate, actual.Violations[violationLateFinish].Count)
			require.Equal(t, test.expectedCount, actual.Triggers["slow"].Deferred)
			require.Empty(t, actual.SlowFinishes)
		})
	}
}

func TestATraceThatIsStillDeferredIsUnfinished(t *testing.T) {
	store := newFakeStore(t)
	first := store.traces[0]
	first.Status, first.Deferred, first.spans = client.StatusCollecting, true, nil
	store.isUnstored[0] = true
	outcomes := store.checkRequests(t, 1)
	require.EqualValues(t, 1, outcomes.Violations[violationUnfinished].Count)
	require.Nil(t, store.buildReport(outcomes).Goodput.TimeToDrainS)
}

func TestADeferredTraceMayLoseOnlyTheSpansOfAHostThatFailedBeforeDelivery(t *testing.T) {
	for _, test := range []struct {
		name       string
		fault      report.Fault
		isExempted bool
	}{
		{"crash before the grant", report.Fault{Action: scenario.ActionCrash, StartS: 15, EndS: 15}, true},
		{"crash before the status", report.Fault{Action: scenario.ActionCrash, StartS: 21, EndS: 21}, true},
		{"crash after the status", report.Fault{Action: scenario.ActionCrash, StartS: 23, EndS: 23}, false},
		{"retirement before the grant", report.Fault{Action: scenario.ActionRetire, StartS: 15, EndS: 16}, false},
		{"upgrade before the grant", report.Fault{Action: scenario.ActionUpgrade, StartS: 15, EndS: 16}, false},
		{"slow agent before the grant", report.Fault{Action: scenario.ActionSlow, StartS: 15, EndS: 19}, false},
		{"killed service", report.Fault{Action: scenario.ActionRestart, Target: scenario.TargetRandomService, StartS: 15, EndS: 16}, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			store := newStoreWithLoss(t, 1.7, "drain_s=30")
			store.deferTrace(0, 20, 22)
			test.fault.Agent, test.fault.Nodes = true, []string{store.traces[0].Hosts[3].Host}
			store.faults = []report.Fault{test.fault}
			actual := store.checkRequests(t, 1)
			trigger := actual.Triggers["slow"]
			require.Equal(t, test.isExempted, actual.Violations[violationLostAfterAcceptance].Count == 0)
			require.Equal(t, test.isExempted, trigger.Unaffected.Offered == trigger.Offered-1)
		})
	}
}

func (s *fakeStore) buildReport(outcomes *report.Outcomes) *report.Report {
	result := report.Result{Run: report.RunIdentity{Scenario: *s.workload.Scenario, MachineCount: 1}, Outcomes: outcomes, Leaders: make([]string, shardCount)}
	return result.BuildReport()
}

// runLive polls during the run and then checks every request, as a run does.
func (s *fakeStore) runLive(t *testing.T) *report.Report {
	s.isLive = true
	checker := s.newChecker(workload.Machine{Count: 1})
	polled := checker.PollSamples(t.Context(), s)
	s.clock.WaitUntil(t.Context(), s.workload.Scenario.GetEndTime())
	outcomes := s.checkRequests(t, 1)
	checker.RecordPolling(outcomes, polled, s.faults)
	return s.buildReport(outcomes)
}

// The cluster stores 25 of 100 traces per second in order, so it needs 30 s after the peak of 10 s.
func TestDeferralCannotRaiseTheStoredRate(t *testing.T) {
	for name, claimedGrantShare := range map[string]float64{"true grant times": 1, "grant times that claim no backlog": 0.25} {
		t.Run(name, func(t *testing.T) {
			testutil.RunWithFakeClock(t, func(t *testing.T) {
				store := newFakeStore(t, "duration_s=10", "drain_s=35", "triggers.0.rate_per_s=100", "classes.0.duration_ms=1", "classes.0.span_bytes=48")
				for index, trace := range store.traces {
					storedS := 4 * store.clock.ConvertTimestamp(trace.Triggers[0].AcceptedAt).Seconds()
					store.deferTrace(index, claimedGrantShare*storedS, storedS+1)
					trace.storedAt = store.clock.Epoch.Add(scenario.ToDuration(storedS))
				}
				actual := store.runLive(t)
				require.Empty(t, actual.Violations)
				require.Equal(t, actual.Goodput.OfferedPerS, actual.Goodput.TracesPerS)
				require.InEpsilon(t, 25, actual.Goodput.StoredPerS, 0.1)
				require.InEpsilon(t, 30, *actual.Goodput.TimeToDrainS, 0.07)
				require.Equal(t, report.VerdictAbsorbed, actual.Goodput.Verdict)
			})
		})
	}
}

func TestLatenciesOfAStockSDKRunFromItsExport(t *testing.T) {
	for ingest, expected := range map[string]report.Verdict{"otlp": report.VerdictSustained, "plugin": report.VerdictAbsorbed} {
		t.Run(ingest, func(t *testing.T) {
			testutil.RunWithFakeClock(t, func(t *testing.T) {
				store := newFakeStore(t, "ingest="+ingest, "export_delay_ms=5000", "drain_s=8")
				const exportTime = 5 * time.Second
				store.delayDelivery(exportTime)
				for _, trace := range store.traces {
					trace.storedAt = store.clock.Epoch.Add(exportTime + 100*time.Millisecond)
					trace.FinishedAt = trace.storedAt.Add(time.Second)
					for index := range trace.Hosts {
						trace.Hosts[index].PinnedAt = trace.storedAt
					}
				}
				actual := store.runLive(t)
				require.Empty(t, actual.Violations)
				require.Equal(t, expected, actual.Goodput.Verdict)
				require.Equal(t, expected == report.VerdictSustained, *actual.Triggers["slow"].PinLatencyMS.Max <= 100)
			})
		})
	}
}

func TestARefusedShareMakesTheRateMissed(t *testing.T) {
	testutil.RunWithFakeClock(t, func(t *testing.T) {
		store := newFakeStore(t)
		store.answerDelay = 300 * time.Millisecond
		store.traces, store.refused[0] = store.traces[1:], true
		actual := store.runLive(t)
		require.Equal(t, report.VerdictMissed, actual.Goodput.Verdict)
		require.InEpsilon(t, 300, *actual.Triggers["slow"].AcceptanceLatencyMS.P99, 0.03)
	})
}

func TestTheAnswerStoredMustCoverTheTriggeringHost(t *testing.T) {
	for isUnstored, expected := range map[bool]int64{false: 1, true: 0} {
		testutil.RunWithFakeClock(t, func(t *testing.T) {
			store := newFakeStore(t)
			store.traces[0].storedAt = store.traces[0].FinishedAt
			store.isUnstored[0] = isUnstored
			require.Equal(t, expected, store.runLive(t).Violations[violationEarlyAnswer].Count)
		})
	}
}

func TestASpanThatAKilledProcessNeverWroteIsNotLostAfterAcceptance(t *testing.T) {
	store := newFakeStore(t, "fleet={hosts: 8, services: 2}", "classes.0.duration_ms=1000", "triggers.0.delay_ms=500",
		"faults=[{at_s: 1, action: restart, target: random_service, count: 3, duration_s: 0.1}]")
	for host := range store.workload.Hosts {
		store.log.AddHistory(host, hostlog.HistorySample{History: time.Minute})
	}
	builder := store.workload.NewBuilder()
	var killedCount int64
	for cursor := store.workload.Streams[0].NewCursor(); cursor.IsValid(); cursor.Advance() {
		leaf := builder.BuildRequest(cursor.Arrival).Visits[3]
		if store.workload.Hosts[leaf.Host].GetKillTime(leaf.Start) <= leaf.End {
			store.traces[cursor.Index].removeSpans(7)
			killedCount++
		}
	}
	actual := store.checkRequests(t, 1)
	require.Positive(t, killedCount)
	require.Equal(t, killedCount, actual.Triggers["slow"].Incomplete)
	require.Empty(t, actual.Violations)
}
