package broadcast

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
)

// recordingSender keeps the latest message of each kind.
type recordingSender struct {
	toAll, toSome model.Broadcast
	hosts         []model.HostKey
}

func (s *recordingSender) SendBroadcast(message *model.Broadcast) { s.toAll = *message }

func (s *recordingSender) SendBroadcastTo(hosts []model.HostKey, message *model.Broadcast) {
	s.hosts, s.toSome = hosts, *message
}

func recordFullReply(tracker *Tracker, now time.Duration, host model.HostKey, sequence uint64, coverage model.Coverage) {
	tracker.RecordReply(now, host, &model.BroadcastReply{Sequence: sequence, IsFull: true, Coverage: coverage})
}

// sendPass sends one pass to the hosts 1 to hostCount. It does not wait for host 1 if isFirstDown.
func sendPass(tracker *Tracker, now time.Duration, hostCount model.HostKey, isFirstDown bool) *Pass {
	pass := tracker.Join(model.TraceID{1}, NeverSubscribed)
	tracker.SendPasses(now, func(yield func(model.HostKey, bool) bool) {
		for index := range hostCount {
			if !yield(index+1, index > 0 || !isFirstDown) {
				return
			}
		}
	}, new(recordingSender))
	return pass
}

func TestDownHostDelaysNothingAndIsTheOnlyUnprovenHost(t *testing.T) {
	tracker := NewTracker(0, 1)
	pass := sendPass(tracker, 0, 4000, true)
	for key := model.HostKey(2); key <= 4000; key++ {
		if tracker.PopEnded(0) != nil {
			t.Fatalf("the pass ended before the reply of host %d", key)
		}
		recordFullReply(tracker, 0, key, pass.Sequence, model.Coverage{HistoryAge: time.Minute})
		recordFullReply(tracker, 0, key, pass.Sequence, model.Coverage{HistoryAge: time.Minute})
	}
	if tracker.PopEnded(0) != pass {
		t.Fatal("the pass waits for a host that is down")
	}
	if actual := slices.Collect(tracker.ListUnprovenHosts([]*Pass{pass}, -time.Second, 0)); !slices.Equal(actual, []model.HostKey{1}) {
		t.Errorf("expected only host 1, actual %v", actual)
	}
}

func TestReplyAfterPassTimeoutIsProof(t *testing.T) {
	tracker := NewTracker(0, 1)
	pass := sendPass(tracker, 0, 1, false)
	if tracker.PopEnded(PassTimeout) != pass || !tracker.IsUnanswered(1, pass) {
		t.Fatal("expected the pass to end with host 1 unanswered")
	}
	if recordFullReply(tracker, 2*PassTimeout, 1, pass.Sequence, model.Coverage{HistoryAge: time.Minute}); tracker.IsUnanswered(1, pass) {
		t.Error("the late reply was ignored")
	}
	if actual := slices.Collect(tracker.ListUnprovenHosts([]*Pass{pass}, 0, 0)); len(actual) > 0 {
		t.Errorf("expected no unproven host after the late reply, actual %v", actual)
	}
}

func TestPassesProveOnlyOverlappingHistories(t *testing.T) {
	tracker := NewTracker(0, 1)
	var passes []*Pass
	for _, now := range []time.Duration{0, 2 * time.Second, 6 * time.Second} {
		pass := sendPass(tracker, now, 2, false)
		recordFullReply(tracker, now, 1, pass.Sequence, model.Coverage{HistoryAge: 3 * time.Second})
		recordFullReply(tracker, now, 2, pass.Sequence, model.Coverage{HistoryAge: 5 * time.Second})
		passes = append(passes, tracker.PopEnded(now))
	}
	for key, expected := range map[model.HostKey]time.Duration{1: 2 * time.Second, 2: 6 * time.Second} {
		if actual := tracker.GetProvenTime(slices.Values(passes), key, -time.Second); actual != expected {
			t.Errorf("host %d: expected proof up to %v, actual %v", key, expected, actual)
		}
	}
	if actual := slices.Collect(tracker.ListUnprovenHosts(passes, -time.Second, 0)); !slices.Equal(actual, []model.HostKey{1}) {
		t.Errorf("expected only host 1, actual %v", actual)
	}
}

func TestFindLossAppliesFilter(t *testing.T) {
	tracker := NewTracker(0, 1)
	recordFullReply(tracker, 0, 1, sendPass(tracker, 0, 1, false).Sequence, model.Coverage{Losses: []model.LossInterval{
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
	tracker := NewTracker(0, 1)
	for range maxTracesPerPass {
		tracker.Join(model.TraceID{1}, NeverSubscribed)
	}
	if actual := tracker.Join(model.TraceID{1}, NeverSubscribed).Sequence; actual != 2 {
		t.Errorf("expected a second pass after %d traces, actual sequence %d", maxTracesPerPass, actual)
	}
	if tracker.AdvanceTick(baseInterval-1) || !tracker.AdvanceTick(baseInterval) || tracker.AdvanceTick(2*baseInterval-1) {
		t.Error("expected passes to be due only at the multiple of the interval")
	}
}

// sendTrace sends one pass with one trace to host 1.
func sendTrace(tracker *Tracker, now time.Duration, id model.TraceID, subscribedAt time.Duration) (*Pass, *recordingSender) {
	pass, sender := tracker.Join(id, subscribedAt), new(recordingSender)
	tracker.SendPasses(now, maps.All(map[model.HostKey]bool{1: true}), sender)
	return pass, sender
}

func TestFingerprintIsRepeatedOnlyAfterItsSubscriptionExpires(t *testing.T) {
	tracker, id := NewTracker(0, 1), model.TraceID{1}
	sendTrace(tracker, 0, id, NeverSubscribed)
	_, sender := sendTrace(tracker, subscriptionTimeout, id, 0)
	require.Equal(t, model.Broadcast{Term: 1, Sequence: 2}, sender.toAll)
	_, sender = sendTrace(tracker, subscriptionTimeout+1, id, 0)
	require.Equal(t, model.Broadcast{Term: 1, Sequence: 3, IsFull: true, Fingerprints: []model.Fingerprint{id.Fingerprint()}}, sender.toAll)
}

func TestReplyAfterGapIsNoProofUntilFullBroadcast(t *testing.T) {
	for name, replies := range map[string][]model.BroadcastReply{
		"lost broadcast":     {{Sequence: 3, Number: 11}},
		"lost reply":         {{Sequence: 3, Number: 12}},
		"discarded arrivals": {{Sequence: 2, Number: 11}, {Sequence: 3, Number: 50}},
	} {
		t.Run(name, func(t *testing.T) {
			tracker := NewTracker(0, 1)
			var pass *Pass
			var fingerprints []model.Fingerprint
			for index := range byte(3) {
				pass, _ = sendTrace(tracker, 0, model.TraceID{index}, NeverSubscribed)
				fingerprints = append(fingerprints, model.TraceID{index}.Fingerprint())
			}
			tracker.RecordReply(0, 1, &model.BroadcastReply{Sequence: 1, IsFull: true, Number: 10})
			for _, reply := range replies {
				tracker.RecordReply(0, 1, &reply)
			}
			require.True(t, tracker.IsUnanswered(1, pass))
			for range fingerprints {
				require.NotNil(t, tracker.PopEnded(0), "a pass waits for a reply that cannot be proof")
			}

			pass, sender := sendTrace(tracker, 0, model.TraceID{}, 0)
			require.Equal(t, []model.HostKey{1}, sender.hosts)
			require.Equal(t, model.Broadcast{Term: 1, Sequence: 4, IsFull: true, Fingerprints: fingerprints}, sender.toSome)
			tracker.RecordReply(0, 1, &model.BroadcastReply{Sequence: 4, Number: 60})
			require.True(t, tracker.IsReplyExpected(pass, 1), "the reply to the full broadcast is still in flight")
			tracker.RecordReply(0, 1, &model.BroadcastReply{Sequence: 4, IsFull: true, Number: 61})
			require.False(t, tracker.IsUnanswered(1, pass))

			pass, sender = sendTrace(tracker, 0, model.TraceID{}, 0)
			require.Empty(t, sender.hosts)
			tracker.RecordReply(0, 1, &model.BroadcastReply{Sequence: 5, Number: 62})
			require.False(t, tracker.IsUnanswered(1, pass))
		})
	}
}

func TestIntervalIgnoresHostsThatLeftTheFleet(t *testing.T) {
	tracker := NewTracker(0, 1)
	sendPass(tracker, 0, 4000, false)
	sendPass(tracker, 0, 10, false)
	tracker.Join(model.TraceID{2}, NeverSubscribed)
	require.True(t, tracker.AdvanceTick(baseInterval))
}
