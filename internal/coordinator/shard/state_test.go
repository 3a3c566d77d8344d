package shard

import (
	"math/rand/v2"
	"reflect"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/coverage"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
)

// logCatalog is a catalog whose state is the concatenation of its commands.
type logCatalog struct{ commands string }

func (c *logCatalog) Apply(_, _ uint64, command []byte) { c.commands += string(command) }
func (c *logCatalog) Snapshot() ([]byte, error)         { return []byte(c.commands), nil }
func (*logCatalog) GetStartPosition() int64             { return 0 }
func (c *logCatalog) GetEndPosition() int64             { return int64(len(c.commands)) }
func (c *logCatalog) Restore(snapshot []byte) error     { c.commands = string(snapshot); return nil }

func newSubmission(trace byte, name, host string) Submission {
	return Submission{TraceID: model.TraceID{trace}, Trigger: model.Trigger{Name: name, Host: host, FromCoordinator: host == "coordinator", AcceptedAtUnixMicro: 7}}
}

func applyEncoded(t *testing.T, state *State, index uint64, command Command) {
	t.Helper()
	var decoded Command
	if err := decoded.Decode(command.Encode()); err != nil {
		t.Fatal(err)
	}
	state.Apply(index, 1, &decoded)
}

func TestCompletionLeavesLaterTriggerPending(t *testing.T) {
	state, id := NewState(&logCatalog{}), model.TraceID{1}
	applyEncoded(t, state, 10, Command{Submissions: []Submission{newSubmission(1, "slow", "a")}})
	applyEncoded(t, state, 11, Command{Submissions: []Submission{newSubmission(1, "slow", "a")}})
	applyEncoded(t, state, 12, Command{Completions: []Completion{{id, 10}}})
	if actual := state.GetTriggers(id); len(actual) != 1 {
		t.Fatalf("pending triggers are %v, expected one", actual)
	}
	applyEncoded(t, state, 13, Command{Completions: []Completion{{id, 11}}})
	if actual := state.CountPending(); actual != 0 {
		t.Errorf("%d traces are pending, expected 0", actual)
	}
}

// A marker may be taken before a submission commits, and follow it in the log.
func TestMarkerKeepsATracePendingAndItsCoverageUnchanged(t *testing.T) {
	state, id := NewState(&logCatalog{}), model.TraceID{1}
	applyEncoded(t, state, 1, Command{Time: time.Second, Markers: []model.TraceID{id}, Coverage: &coverage.Update{Watermark: coverage.Watermark{Time: time.Second}}})
	require.Equal(t, []model.Trigger{{}}, state.GetTriggers(id))
	require.Zero(t, state.GetFeed().GetPosition())
	pending := state.GetTraceState(id)
	require.Equal(t, manifest.EmptyProof, pending.Log.GetView(pending.PendingSince).GetWatermark().Proof)

	applyEncoded(t, state, 2, Command{Submissions: []Submission{newSubmission(1, "slow", "a")}})
	applyEncoded(t, state, 3, Command{Markers: []model.TraceID{id}})
	applyEncoded(t, state, 4, Command{Completions: []Completion{{id, 1}}})
	require.NotEmpty(t, state.GetTriggers(id))
	applyEncoded(t, state, 5, Command{Completions: []Completion{{id, 2}}})
	require.Empty(t, state.GetTriggers(id))
}

func TestOnlyAGrantEndsADeferralAlsoAfterASnapshot(t *testing.T) {
	state, deferred := NewState(&logCatalog{}), newSubmission(1, "storm", "a")
	deferred.Deferral = Deferred
	id := deferred.TraceID
	applyEncoded(t, state, 1, Command{Time: time.Second, Submissions: []Submission{newSubmission(1, "slow", "a"), deferred}})
	applyEncoded(t, state, 2, Command{Submissions: []Submission{newSubmission(1, "rare", "a")}, Completions: []Completion{{id, 2}}})
	snapshot, err := state.Snapshot()
	require.NoError(t, err)
	restored := NewState(&logCatalog{})
	require.NoError(t, restored.Restore(snapshot))
	require.Equal(t, state.GetPending(id), restored.GetPending(id))
	require.True(t, restored.GetPending(id).IsPromoted)
	require.Equal(t, 1, restored.CountDeferred())
	require.Equal(t, state.GetFeed().AppendSnapshot(nil), restored.GetFeed().AppendSnapshot(nil))

	applyEncoded(t, restored, 3, Command{Submissions: []Submission{{TraceID: id, Deferral: Granted}}})
	require.Zero(t, restored.CountDeferred())
	require.Len(t, restored.GetTriggers(id), 3)
	applyEncoded(t, restored, 4, Command{Completions: []Completion{{id, 3}}})
	require.Zero(t, restored.CountPending())
}

func TestRetainPendingForgetsAlsoDeferredTraces(t *testing.T) {
	state := NewState(&logCatalog{})
	submissions := []Submission{newSubmission(1, "slow", "a"), newSubmission(2, "slow", "a"), newSubmission(3, "slow", "a"), newSubmission(4, "slow", "a")}
	submissions[0].Deferral, submissions[3].Deferral = Deferred, Deferred
	applyEncoded(t, state, 1, Command{Submissions: submissions, Markers: []model.TraceID{{5}}})
	state.RetainPending(func(id model.TraceID) bool { return id[0] <= 2 })
	require.Equal(t, []int{2, 1}, []int{state.CountPending(), state.CountDeferred()})
	require.Equal(t, Deferred, state.GetPending(model.TraceID{1}).Deferral)
}

func TestSnapshotRestoresTriggersAndCatalog(t *testing.T) {
	state := NewState(&logCatalog{})
	first, second, added := newSubmission(1, "slow", "a"), newSubmission(2, "slow", "a"), newSubmission(2, "error", "coordinator")
	applyEncoded(t, state, 1, Command{Time: time.Second, Submissions: []Submission{first, second}})
	applyEncoded(t, state, 2, Command{Time: 2 * time.Second, Submissions: []Submission{added}})
	reopening := newSubmission(1, "", "b")
	applyEncoded(t, state, 3, Command{Time: 3 * time.Second, Submissions: []Submission{reopening}})
	silence := coverage.Silence{Host: "b", IsListed: true, Exceptions: []manifest.Exception{{Host: "b", Reason: model.ReasonUnreachable, To: manifest.MaxTime}}}
	applyEncoded(t, state, 4, Command{StoreCommand: []byte("segment"), Coverage: &coverage.Update{Silences: []coverage.Silence{silence}}})
	snapshot, err := state.Snapshot()
	if err != nil {
		t.Fatal(err)
	}
	catalog := &logCatalog{}
	restored := NewState(catalog)
	applyEncoded(t, restored, 1, Command{Submissions: []Submission{newSubmission(3, "replaced", "a")}})
	if err := restored.Restore(snapshot); err != nil {
		t.Fatal(err)
	}
	expected := []PendingTrace{
		{second.TraceID, 2, 2 * time.Second, []model.Trigger{second.Trigger, added.Trigger}, time.Second, NotDeferred, false},
		{first.TraceID, 3, time.Second, []model.Trigger{first.Trigger, reopening.Trigger}, time.Second, NotDeferred, false},
	}
	if actual := restored.ListPending(); !reflect.DeepEqual(actual, expected) || catalog.commands != "segment" {
		t.Errorf("restored %v with catalog %q, expected %v", actual, catalog.commands, expected)
	}
	if actual := restored.GetTime(); actual != 3*time.Second {
		t.Errorf("shard time is %v, expected 3s", actual)
	}
	require.Equal(t, state.GetCoverage(), restored.GetCoverage())
	snapshot[0]++
	if err := restored.Restore(snapshot); err == nil || !strings.Contains(err.Error(), "version is 5") {
		t.Errorf("error is %v, expected it to name the version", err)
	}
}

// The backlog grows and drains repeatedly, so the set reuses source indexes and shrinks.
func TestPendingTriggersEqualThoseOfAPlainMap(t *testing.T) {
	state, expected, random := NewState(&logCatalog{}), map[model.TraceID][]model.Trigger{}, rand.New(rand.NewPCG(1, 2))
	for index := range uint64(12) {
		var command Command
		for range 2 * minShrinkCount {
			id := model.TraceID{byte(random.IntN(256)), byte(random.IntN(64))}
			trigger := model.Trigger{Name: strconv.Itoa(random.IntN(2)), Host: strconv.Itoa(random.IntN(500)), AcceptedAtUnixMicro: random.Int64()}
			command.Submissions, expected[id] = append(command.Submissions, Submission{TraceID: id, Trigger: trigger}), model.MergeTrigger(expected[id], trigger)
		}
		for id := range expected {
			if int(id[0]) >= 256>>(index%6) || index == 11 {
				command.Completions = append(command.Completions, Completion{id, index})
				delete(expected, id)
			}
		}
		applyEncoded(t, state, index, command)
		actual := map[model.TraceID][]model.Trigger{}
		for _, trace := range state.ListPending() {
			actual[trace.TraceID] = trace.Triggers
		}
		if !reflect.DeepEqual(actual, expected) {
			t.Fatalf("the triggers of %d pending traces differ from the expected %d after index %d", len(actual), len(expected), index)
		}
	}
	if pending := state.pending; len(pending.triggerLists)+len(pending.sources.indexes) > 0 {
		t.Errorf("%d trigger lists and %d sources remain, expected none", len(pending.triggerLists), len(pending.sources.indexes))
	}
}

func FuzzDecode(f *testing.F) {
	f.Add((&Command{
		Sequence: 1, Time: time.Second, Submissions: []Submission{newSubmission(1, "slow", "a")}, StoreCommand: []byte("s"),
		Completions: []Completion{{model.TraceID{2}, 3}}, Markers: []model.TraceID{{4}}, FleetRecord: []byte("c"), Coverage: new(coverage.Update),
	}).Encode())
	f.Fuzz(func(t *testing.T, input []byte) {
		_ = NewState(&logCatalog{}).Restore(input)
		var expected, actual Command
		if expected.Decode(input) == nil && (actual.Decode(expected.Encode()) != nil || !reflect.DeepEqual(actual, expected)) {
			t.Errorf("second decoding is %+v, expected %+v", actual, expected)
		}
	})
}

func TestDecodeDoesNotKeepTheCapacityOfABurst(t *testing.T) {
	var decoded Command
	for _, count := range []int{10_000, 1} {
		command := Command{Submissions: make([]Submission, count), Completions: make([]Completion, count)}
		if err := decoded.Decode(command.Encode()); err != nil {
			t.Fatal(err)
		}
	}
	if actual := max(cap(decoded.Submissions), cap(decoded.Completions)); actual > 1024 {
		t.Errorf("expected a capacity of at most 1024, actual %d", actual)
	}
}
