package checker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/sim/hostlog"
	"github.com/dalmora-pay/retrace/internal/sim/ledger"
	"github.com/dalmora-pay/retrace/internal/sim/report"
	"github.com/dalmora-pay/retrace/internal/sim/scenario"
)

// newStoreWithLoss returns a store whose first request lacks the spans of its last visit, and lists that host. They are
// written within the first 0.3 s, and are 1 s to 1.2 s old at the acceptance.
func newStoreWithLoss(t *testing.T, historyS float64, overrides ...string) *fakeStore {
	store := newFakeStore(t, append(overrides, "triggers.0.delay_ms=1000", "triggers.0.source_count=2")...)
	store.traces[0].markIncomplete(3, 3)
	for host := range store.workload.Hosts {
		for sampleTime := time.Duration(0); sampleTime < 5*time.Second; sampleTime += time.Second / 2 {
			store.log.AddHistory(host, hostlog.HistorySample{Time: sampleTime, History: scenario.ToDuration(historyS), IsWrapped: true})
		}
	}
	return store
}

func TestLossInLaterFaultIsAViolation(t *testing.T) {
	store := newStoreWithLoss(t, 1.7)
	listed := &store.traces[0].Missing[0]
	listed.Reason = "buffer_lost"
	require.EqualValues(t, 1, store.checkRequests(t, 1).Violations[violationLostAfterAcceptance].Count)
	store.faults = []report.Fault{{Action: scenario.ActionRestart, Agent: true, Nodes: []string{listed.Host}, StartS: 3, EndS: 4}}
	require.EqualValues(t, 1, store.checkRequests(t, 1).Violations[violationLostInLaterFault].Count)
}

func TestLossAfterAcceptance(t *testing.T) {
	addFault := func(action string, isAgent bool, startS, endS float64) func(*fakeStore) {
		return func(store *fakeStore) {
			store.faults = []report.Fault{{Action: action, Agent: isAgent, Nodes: []string{store.traces[0].Hosts[3].Host}, StartS: startS, EndS: endS}}
		}
	}
	for _, test := range []struct {
		name          string
		historyS      float64
		modify        func(*fakeStore)
		expectedCount int64
	}{
		{"young span", 1.7, func(*fakeStore) {}, 1},
		{"span in the last quarter of the history", 1.3, func(*fakeStore) {}, 0},
		{"span that aged before the answer", 1.7, func(store *fakeStore) { store.answerDelay = time.Second }, 0},
		{"span that arrived after the acceptance", 1.7, func(store *fakeStore) { store.delayDelivery(2 * time.Second) }, 0},
		{"span that arrived between the trigger and its admission", 4, func(store *fakeStore) {
			store.delayDelivery(2 * time.Second)
			store.answerDelay, store.traces[0].Triggers[0].AcceptedAt = 1200*time.Millisecond, store.clock.Epoch.Add(2100*time.Millisecond)
		}, 1},
		{"only the second trigger is accepted", 1.7, func(store *fakeStore) { store.refused[ledger.NewKey(0, 0)] = true }, 1},
		{"no trigger is accepted", 1.7, func(store *fakeStore) {
			store.refused[ledger.NewKey(0, 0)], store.refused[ledger.NewKey(0, 1)] = true, true
		}, 0},
		{"pause before the overwrite", 1.7, addFault(scenario.ActionPause, true, 1.5, 4), 0},
		{"crash before the overwrite", 1.7, addFault(scenario.ActionCrash, true, 1.5, 1.5), 0},
		{"pause after the overwrite", 1.7, addFault(scenario.ActionPause, true, 3, 4), 1},
		{"pause that ended before the span", 1.7, addFault(scenario.ActionPause, true, -2, -1), 1},
		{"slow host", 1.7, addFault(scenario.ActionSlow, true, 0, 4), 1},
		{"upgrade", 1.7, addFault(scenario.ActionUpgrade, true, 0, 4), 1},
		{"retirement", 1.7, addFault(scenario.ActionRetire, true, 0, 4), 1},
		{"coordinator fault", 1.7, addFault(scenario.ActionKill, false, 0, 4), 1},
	} {
		t.Run(test.name, func(t *testing.T) {
			store := newStoreWithLoss(t, test.historyS)
			test.modify(store)
			actual := store.checkRequests(t, 1)
			require.Equal(t, test.expectedCount, actual.Violations[violationLostAfterAcceptance].Count)
			require.Equal(t, 1-test.expectedCount, actual.Triggers["slow"].Incomplete)
		})
	}
}
