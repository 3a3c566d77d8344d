package coverage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
)

func newProof(at time.Duration) manifest.Proof {
	return manifest.Proof{AcknowledgedAt: at, ReadUntil: at, VerifiedUntil: at}
}

func newFacts(at time.Duration) *manifest.Facts {
	return &manifest.Facts{Start: at, End: at, TriggeredAt: at, FedAt: at, WrittenAt: at}
}

// applyUpdate commits update at now, when the store has one position for each second.
func applyUpdate(log *Log, now time.Duration, update Update) *Log {
	update.Watermark, update.Starts = Watermark{Proof: newProof(now), Time: now}, Starts{now, now}
	return log.Apply(now, Range{End: int64(now / time.Second)}, &update)
}

func newSilence(since time.Duration) []Silence {
	return []Silence{{Host: "a", IsListed: true, Exceptions: []manifest.Exception{{Host: "a", Proof: newProof(since), To: manifest.MaxTime}}}}
}

func newLoss(host string, from, to time.Duration) []Interval {
	return []Interval{{Exception: manifest.NewLoss(host, model.ReasonSpansDropped, from, to)}}
}

func listHosts(view View, id model.TraceID, facts *manifest.Facts) (hosts []string) {
	for _, exception := range view.AppendExceptions(nil, id, facts) {
		if exception.AppliesTo(facts, false) {
			hosts = append(hosts, exception.Host)
		}
	}
	return hosts
}

func TestViewKeepsAWithdrawnIntervalUntilItsVersionExpires(t *testing.T) {
	silent := applyUpdate(new(Log), 20*time.Second, Update{Silences: newSilence(5 * time.Second)})
	returned, facts := applyUpdate(silent, 30*time.Second, Update{Silences: []Silence{{Host: "a"}}}), newFacts(10*time.Second)
	require.Equal(t, []string{"a"}, listHosts(silent.GetView(manifest.MaxTime), model.TraceID{}, facts), "Apply must not modify a log")
	require.Equal(t, []string{"a"}, listHosts(returned.GetView(30*time.Second), model.TraceID{}, facts))
	require.Empty(t, listHosts(returned.GetView(manifest.MaxTime), model.TraceID{}, facts))
	require.True(t, returned.MayHaveChanged(25*time.Second, model.TraceID{}, facts, false))
	require.False(t, returned.MayHaveChanged(25*time.Second, model.TraceID{}, newFacts(time.Second), false))

	_, isCovered := applyUpdate(returned, time.Minute+historyDuration, Update{}).GetView(30*time.Second).FindCoveringTime(facts, 0)
	require.False(t, isCovered)
}

func TestLossAppliesOnlyToTheRevisionsThatPrecededIt(t *testing.T) {
	log := applyUpdate(new(Log), 20*time.Second, Update{Losses: newLoss("a", 5*time.Second, 15*time.Second)})
	facts := newFacts(10 * time.Second)
	require.Equal(t, []string{"a"}, listHosts(log.GetView(manifest.MaxTime), model.TraceID{}, facts))
	facts.WrittenAt = 21 * time.Second // It has the loss in its own exceptions.
	require.Empty(t, listHosts(log.GetView(manifest.MaxTime), model.TraceID{}, facts))
}

func TestGrowingLossTakesOneInterval(t *testing.T) {
	log := new(Log)
	for now := 10 * time.Second; now < time.Minute; now += time.Second {
		log = applyUpdate(log, now, Update{Losses: newLoss("a", 5*time.Second, now)})
	}
	require.Len(t, log.closed, 1)
	require.Equal(t, []string{"a"}, listHosts(log.GetView(manifest.MaxTime), model.TraceID{}, newFacts(58*time.Second)))
}

func TestOverwriteConcernsOnlyItsTraces(t *testing.T) {
	overwritten, losses := model.TraceID{1}, newLoss("a", manifest.MaxTime, manifest.MaxTime)
	losses[0].Scope, losses[0].Hashes = manifest.ScopeOverwrite, []uint64{overwritten.Hash()}
	view := applyUpdate(new(Log), 20*time.Second, Update{Losses: losses}).GetView(manifest.MaxTime)
	require.Equal(t, []string{"a"}, listHosts(view, overwritten, newFacts(time.Second)))
	require.Empty(t, listHosts(view, model.TraceID{2}, newFacts(time.Second)))
}

func TestBoundOnIntervalsMakesNoTraceComplete(t *testing.T) {
	var losses []Interval
	for index := range time.Duration(maxClosedCount + 2) {
		losses = append(losses, newLoss("a", 2*index, 2*index+1)...)
		losses[index].RemovedAt = manifest.MaxTime
	}
	log := new(Log)
	log.closed = losses
	log.limitClosed()
	require.Len(t, log.closed, maxClosedCount)
	facts := &manifest.Facts{Start: 1, End: 1, WrittenAt: -1}
	require.Equal(t, []string{ForgottenHosts}, listHosts(log.GetView(manifest.MaxTime), model.TraceID{}, facts))
}

func TestRangesHoldTheRevisionsOfAnIntervalUntilTheyExpire(t *testing.T) {
	log := new(Log)
	for now := time.Second; now <= 10*time.Minute; now += time.Second {
		var update Update
		if now == 5*time.Minute {
			update.Losses = newLoss("a", 4*time.Minute, now)
		}
		log = applyUpdate(log, now, update)
	}
	require.Equal(t, Ranges{{239, 300}}, log.ListAffectedRanges())
	require.Empty(t, log.Apply(time.Hour, Range{300, 600}, new(Update)).ListAffectedRanges())
}

func TestEncodingKeepsTheLog(t *testing.T) {
	update := Update{
		Handover: Handover{newProof(1), newProof(2), 3, 4}, Silences: newSilence(time.Second), Losses: newLoss("b", 1, 2), ClockJumps: []ClockJump{{1, 2, 3}},
	}
	update.Losses[0].Hashes = []uint64{5}
	decodedUpdate, err := DecodeUpdate(update.Encode())
	require.NoError(t, err)
	require.Equal(t, update, *decodedUpdate)
	log := applyUpdate(new(Log), 20*time.Second, update)
	decodedLog, err := DecodeLog(log.Encode())
	require.NoError(t, err)
	require.Equal(t, log, decodedLog)
}
