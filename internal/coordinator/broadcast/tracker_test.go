package broadcast

import (
	"slices"
	"testing"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
)

// sendPass sends one pass to the hosts 1 to hostCount. It does not wait for host 1 if isFirstDown.
func sendPass(tracker *Tracker, now time.Duration, hostCount model.HostKey, isFirstDown bool) *Pass {
	pass := tracker.Join(model.TraceID{1})
	tracker.SendPasses(now, func(yield func(model.HostKey, bool) bool) {
		for index := range hostCount {
			if !yield(index+1, index > 0 || !isFirstDown) {
				return
			}
		}
	}, func(uint64, []model.Fingerprint) {})
	return pass
}

func TestDownHostDelaysNothingAndIsTheOnlyUnprovenHost(t *testing.T) {
	tracker := NewTracker()
	pass := sendPass(tracker, 0, 4000, true)
	for key := model.HostKey(2); key <= 4000; key++ {
		if tracker.PopEnded(0) != nil {
			t.Fatalf("the pass ended before the reply of host %d", key)
		}
		tracker.RecordReply(0, key, pass.Sequence, model.Coverage{HistoryAge: time.Minute})
		tracker.RecordReply(0, key, pass.Sequence, model.Coverage{HistoryAge: time.Minute})
	}
	if tracker.PopEnded(0) != pass {
		t.Fatal("the pass waits for a host that is down")
	}
	if actual := slices.Collect(tracker.ListUnprovenHosts([]*Pass{pass}, -time.Second, 0)); !slices.Equal(actual, []model.HostKey{1}) {
		t.Errorf("expected only host 1, actual %v", actual)
	}
}

func TestReplyAfterPassTimeoutIsProof(t *testing.T) {
	tracker := NewTracker()
	pass := sendPass(tracker, 0, 1, false)
	if tracker.PopEnded(PassTimeout) != pass || !tracker.IsUnanswered(pass, 1) {
		t.Fatal("expected the pass to end with host 1 unanswered")
	}
	if tracker.RecordReply(2*PassTimeout, 1, pass.Sequence, model.Coverage{HistoryAge: time.Minute}); tracker.IsUnanswered(pass, 1) {
		t.Error("the late reply was ignored")
	}
	if actual := slices.Collect(tracker.ListUnprovenHosts([]*Pass{pass}, 0, 0)); len(actual) > 0 {
		t.Errorf("expected no unproven host after the late reply, actual %v", actual)
	}
}

func TestPassesProveOnlyOverlappingHistories(t *testing.T) {
	tracker := NewTracker()
	var passes []*Pass
	for _, now := range []time.Duration{0, 2 * time.Second, 6 * time.Second} {
		pass := sendPass(tracker, now, 2, false)
		tracker.RecordReply(now, 1, pass.Sequence, model.Coverage{HistoryAge: 3 * time.Second})
		tracker.RecordReply(now, 2, pass.Sequence, model.Coverage{HistoryAge: 5 * time.Second})
		passes = append(passes, tracker.PopEnded(now))
	}
	for key, expected := range map[model.HostKey]time.Duration{1: 2 * time.Second, 2: 6 * time.Second} {
		if actual := tracker.GetProvenTime(passes, key, -time.Second); actual != expected {
			t.Errorf("host %d: expected proof up to %v, actual %v", key, expected, actual)
		}
	}
	if actual := slices.Collect(tracker.ListUnprovenHosts(passes, -time.Second, 0)); !slices.Equal(actual, []model.HostKey{1}) {
		t.Errorf("expected only host 1, actual %v", actual)
	}
}

func TestFindLossAppliesFilter(t *testing.T) {
	tracker := NewTracker()
	tracker.RecordReply(0, 1, sendPass(tracker, 0, 1, false).Sequence, model.Coverage{Losses: []model.LossInterval{
		{StartAge: model.UnlimitedAge, EndAge: 10, Reason: model.ReasonBufferLost},
		{StartAge: 6, EndAge: 5, Reason: model.ReasonSpansDropped, OTLPOnly: true},
	}})
	for filter, expected := range map[LossFilter]model.Reason{
		{Since: -4, IncludeOTLP: true}:  "",
		{Since: -7}:                     "",
		{Since: -7, IncludeOTLP: true}:  model.ReasonSpansDropped,
		{Since: -11, IncludeOTLP: true}: model.ReasonBufferLost,
		{Since: -11, IgnoreStart: true}: "",
	} {
		if actual := tracker.FindLoss(1, filter); actual != expected {
			t.Errorf("filter %+v: expected %q, actual %q", filter, expected, actual)
		}
	}
}

func TestPassesAreAlignedAndBounded(t *testing.T) {
	tracker := NewTracker()
	for range maxFingerprints {
		tracker.Join(model.TraceID{1})
	}
	if actual := tracker.Join(model.TraceID{1}).Sequence; actual != 2 {
		t.Errorf("expected a second pass after %d traces, actual sequence %d", maxFingerprints, actual)
	}
	if tracker.AdvanceTick(baseInterval-1) || !tracker.AdvanceTick(baseInterval) || tracker.AdvanceTick(2*baseInterval-1) {
		t.Error("expected passes to be due only at the multiple of the interval")
	}
}
