package status

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/coverage"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
)

const triggeredAt = time.Hour

var (
	firstTrigger   = model.Trigger{ID: 1, Name: "slow", Host: "a"}
	unresolvedCall = manifest.Missing{Host: "b", Reason: model.ReasonCallUnresolved, Cause: manifest.CauseVisitAbsent}
)

func newManifest(gaps ...manifest.Missing) manifest.Manifest {
	stored := manifest.Manifest{IsLive: true, Triggers: []model.Trigger{firstTrigger}, Hosts: []manifest.Host{{Name: "a"}}, Gaps: gaps}
	stored.Facts = manifest.Facts{
		Start: triggeredAt, End: triggeredAt, TriggeredAt: triggeredAt, FedAt: triggeredAt, WrittenAt: triggeredAt, DueFrom: triggeredAt, WaitStart: triggeredAt,
	}
	stored.Status = stored.ComputeStatus()
	return stored
}

// newLog returns the log at age after the trigger. Its watermark is lag behind, and passes silentHosts.
func newLog(age, lag time.Duration, silentHosts ...string) *coverage.Log {
	now := triggeredAt + age
	proof := manifest.Proof{AcknowledgedAt: now - lag, ReadUntil: now - lag, VerifiedUntil: now - lag}
	update := coverage.Update{Watermark: coverage.Watermark{Proof: proof, Time: now, DueUntil: now - MaxDelay}}
	for _, host := range silentHosts {
		exception := manifest.Exception{Host: host, Reason: model.ReasonUnreachable, To: manifest.MaxTime}
		update.Silences = append(update.Silences, coverage.Silence{Host: host, IsListed: true, Exceptions: []manifest.Exception{exception}})
	}
	return new(coverage.Log).Apply(now, coverage.Range{End: 1}, &update)
}

func formatStatus(stored manifest.Manifest, state State) string {
	Judge(model.TraceID{}, &stored, state)
	if stored.Status == model.StatusCollecting {
		return "collecting"
	}
	text := fmt.Sprint(stored.Status, " ", GetGap(&stored, 1))
	for _, entry := range stored.ListMissing() {
		text += fmt.Sprint(", ", entry.Host, " ", entry.Reason)
	}
	return text
}

func TestJudge(t *testing.T) {
	newPending := func(log *coverage.Log, age time.Duration, trigger model.Trigger) State {
		return State{Log: log, Triggers: []model.Trigger{trigger}, PendingSince: triggeredAt + age}
	}
	partial, silentOrigin := newManifest(), newManifest()
	partial.Status, silentOrigin.Hosts = model.StatusCollecting, nil
	evicted := manifest.Missing{Host: "a", Reason: model.ReasonEvicted, Cause: manifest.CauseEvicted, Confirmed: true}
	for name, test := range map[string]struct {
		stored   manifest.Manifest
		state    State
		expected string
	}{
		"no watermark":                {newManifest(), State{Log: new(coverage.Log)}, "collecting"},
		"earlier watermark":           {newManifest(), State{Log: newLog(time.Second, 2*time.Second)}, "collecting"},
		"later watermark":             {newManifest(), State{Log: newLog(time.Second, 0)}, "complete none"},
		"partial revision":            {partial, State{Log: newLog(time.Minute, 0)}, "collecting"},
		"silent host":                 {newManifest(), State{Log: newLog(time.Second, 0, "b")}, "incomplete none, b unreachable"},
		"silent origin with a record": {newManifest(), State{Log: newLog(time.Second, 0, "a")}, "incomplete none, a unreachable"},
		"silent origin with none":     {silentOrigin, State{Log: newLog(time.Second, 0, "a")}, "incomplete suspected, a unreachable"},
		"eviction":                    {newManifest(evicted), State{Log: newLog(time.Second, 0)}, "incomplete confirmed, a evicted"},
		"gap in its wait":             {newManifest(unresolvedCall), State{Log: newLog(34*time.Second, 0)}, "collecting"},
		"gap after its wait":          {newManifest(unresolvedCall), State{Log: newLog(35*time.Second, 0)}, "incomplete suspected, b call_unresolved"},
		"gap on a silent host":        {newManifest(unresolvedCall), State{Log: newLog(2*time.Second, 0, "b")}, "incomplete suspected, b unreachable"},
		"overdue":                     {newManifest(), State{Log: newLog(40*time.Second, time.Minute)}, "incomplete none, a still_running"},
		"report before the watermark": {newManifest(), newPending(newLog(time.Second, 0), time.Second, model.Trigger{}), "collecting"},
		"report after the watermark":  {newManifest(), newPending(newLog(time.Second, 0), 2*time.Second, model.Trigger{}), "complete none"},
		"resubmission":                {newManifest(), newPending(newLog(time.Second, 0), 2*time.Second, firstTrigger), "complete none"},
		"new trigger":                 {newManifest(), newPending(newLog(time.Second, 0), 2*time.Second, model.Trigger{ID: 2, Name: "slow"}), "collecting"},
	} {
		t.Run(name, func(t *testing.T) { require.Equal(t, test.expected, formatStatus(test.stored, test.state)) })
	}
}

func TestJudgedRevisionNeedsNoLog(t *testing.T) {
	var revision model.Revision
	stored := newManifest()
	stored.Write(&revision)
	require.True(t, JudgeSettled(&revision, State{Log: newLog(time.Second, 0, "b")}))
	judged, err := manifest.Read(&revision)
	require.NoError(t, err)
	require.Equal(t, "incomplete none, b unreachable", formatStatus(judged, State{Log: new(coverage.Log)}))
}

func TestRevisionWithoutItsLogIsNotComplete(t *testing.T) {
	var revision model.Revision
	stored := newManifest()
	stored.Write(&revision)
	require.NoError(t, Detach(&revision))
	detached, err := manifest.Read(&revision)
	require.NoError(t, err)
	require.Equal(t, "incomplete none, (forgotten hosts) history_expired", formatStatus(detached, State{Log: newLog(time.Second, 0)}))
}

// By the latest log the first revision is overdue, which it would have become only after its successor.
func TestSupersededRevisionFinishesBeforeItsSuccessor(t *testing.T) {
	const successorAge = 10 * time.Second
	first, second := newManifest(unresolvedCall), newManifest()
	first.StoredAtUnixMicro, second.StoredAtUnixMicro = triggeredAt.Microseconds(), (triggeredAt + successorAge).Microseconds()
	second.Facts.DueFrom, second.Facts.WrittenAt = triggeredAt+successorAge, triggeredAt+successorAge
	var revision, successor model.Revision
	first.Write(&revision)
	second.Write(&successor)
	require.NoError(t, JudgeSuperseded(&revision, &successor, newLog(time.Minute, 0)))
	judged, err := manifest.Read(&revision)
	require.NoError(t, err)
	require.Equal(t, model.StatusIncomplete, judged.Status)
	require.Less(t, judged.FinishedAtUnixMicro, second.StoredAtUnixMicro)
}
