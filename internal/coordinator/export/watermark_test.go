package export

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/coverage"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
	"github.com/dalmora-pay/retrace/internal/revision/status"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

// addLiveRevision appends a trace with one span, whose period is the instant at.
func (s *testSource) addLiveRevision(id model.TraceID, at time.Duration, gaps ...manifest.Missing) {
	s.addRevision(id, model.StatusComplete, id.String())
	revision := &s.histories[id][len(s.histories[id])-1]
	stored, _ := manifest.Read(revision)
	stored.IsLive, stored.Gaps = true, gaps
	stored.Facts = manifest.Facts{Start: at, End: at, TriggeredAt: at, FedAt: at, WrittenAt: at, DueFrom: at, WaitStart: at}
	stored.Write(revision)
}

func (s *testSource) advanceWatermark(at time.Duration, silences ...coverage.Silence) {
	proof := manifest.Proof{AcknowledgedAt: at, ReadUntil: at, VerifiedUntil: at}
	update := &coverage.Update{Watermark: coverage.Watermark{Proof: proof, Time: at, DueUntil: at - status.MaxDelay}, Silences: silences}
	s.coverage.Store(s.GetCoverage().Apply(at, coverage.Range{End: int64(len(s.finished))}, update))
}

// waitForStatuses waits until the destination has one span for each of expected, which are their statuses.
func (d *testDestination) waitForStatuses(t *testing.T, expected ...string) {
	t.Helper()
	testutil.WaitForSuccess(t, func() error {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		var actual []string
		for _, span := range d.spans {
			actual = append(actual, span.attributes["retrace.status"])
		}
		if !slices.Equal(actual, expected) {
			return fmt.Errorf("the statuses are %q, expected %q", actual, expected)
		}
		return nil
	})
}

func (s *testSource) startExport(t *testing.T) *testDestination {
	destination := startDestination(t, acceptAll)
	exporter, err := New(Config{Endpoint: destination.url}, slog.New(slog.NewTextHandler(t.Output(), nil)), prometheus.NewRegistry())
	require.NoError(t, err)
	t.Cleanup(exporter.Close)
	t.Cleanup(exporter.StartShard(s))
	return destination
}

func TestUnsettledTraceDelaysTheCheckpointButNoOtherTrace(t *testing.T) {
	source := newTestSource()
	source.addLiveRevision(model.TraceID{1}, time.Second, manifest.Missing{Host: "a", Reason: model.ReasonCallUnresolved, Cause: manifest.CauseCalleeAbsent})
	source.addLiveRevision(model.TraceID{2}, time.Second)
	source.advanceWatermark(2 * time.Second)
	destination := source.startExport(t)
	destination.waitForStatuses(t, "complete")
	require.Zero(t, source.GetExportPosition())
	source.advanceWatermark(time.Second + status.MaxGapWait)
	destination.waitForStatuses(t, "complete", "incomplete")
	testutil.WaitUntil(t, "the checkpoint has passed both traces", func() bool { return source.GetExportPosition() == 2 })
}

func TestReturnOfAHostSendsTheNewStatusOfItsTracesOnly(t *testing.T) {
	source := newTestSource()
	source.addLiveRevision(model.TraceID{1}, time.Second)
	source.addLiveRevision(model.TraceID{2}, 3*time.Second)
	proof := manifest.Proof{AcknowledgedAt: 2 * time.Second, ReadUntil: 2 * time.Second, VerifiedUntil: 2 * time.Second}
	source.advanceWatermark(15*time.Second, coverage.Silence{
		Host: "b", IsListed: true, Exceptions: []manifest.Exception{{Host: "b", Reason: model.ReasonUnreachable, Proof: proof, To: manifest.MaxTime}},
	})
	destination := source.startExport(t)
	destination.waitForStatuses(t, "complete", "incomplete")
	source.advanceWatermark(20*time.Second, coverage.Silence{Host: "b"})
	destination.waitForStatuses(t, "complete", "incomplete", "complete")
}

// A host that returns with a pin makes the trace pending in the update that withdraws its interval. The pin adds no revision.
func TestReturnOfAHostSendsTheStatusOfATraceThatWasPending(t *testing.T) {
	for name, exportsFirst := range map[string]bool{"changed status": true, "first export": false} {
		t.Run(name, func(t *testing.T) {
			source := newTestSource()
			source.addLiveRevision(model.TraceID{1}, 3*time.Second)
			proof := manifest.Proof{AcknowledgedAt: 2 * time.Second, ReadUntil: 2 * time.Second, VerifiedUntil: 2 * time.Second}
			source.advanceWatermark(15*time.Second, coverage.Silence{
				Host: "b", IsListed: true, Exceptions: []manifest.Exception{{Host: "b", Reason: model.ReasonUnreachable, Proof: proof, To: manifest.MaxTime}},
			})
			var destination *testDestination
			if exportsFirst {
				destination = source.startExport(t)
				destination.waitForStatuses(t, "incomplete")
			}
			source.pendingSince.Store(int64(20 * time.Second))
			source.advanceWatermark(20*time.Second, coverage.Silence{Host: "b"})
			if !exportsFirst {
				destination = source.startExport(t)
			}
			time.Sleep(5 * pollInterval)
			source.pendingSince.Store(0)
			source.advanceWatermark(21 * time.Second)
			testutil.WaitUntil(t, "the last status is complete", func() bool {
				destination.mutex.Lock()
				defer destination.mutex.Unlock()
				return len(destination.spans) > 0 && destination.spans[len(destination.spans)-1].attributes["retrace.status"] == "complete"
			})
		})
	}
}

func TestChangeOfAPendingRevisionWaitsBesideThatOfItsPredecessor(t *testing.T) {
	id, source := model.TraceID{1}, newTestSource()
	source.addRevision(id, model.StatusComplete, "first")
	source.addLiveRevision(id, 3*time.Second)
	source.pendingSince.Store(int64(time.Second)) // No watermark precedes it.
	source.advanceWatermark(15 * time.Second)
	reader := logReader{source: source, position: 2, version: 16 * time.Second, changed: coverage.Ranges{{Start: 1, End: 2}}}
	reader.postponeTrace(waitingTrace{id: id, positions: catalog.Extent{Start: 0, End: 1}})
	require.NoError(t, reader.readChangedSegment(t.Context()))
	require.Len(t, reader.waiting, 2)
}

// The earlier leader has exported the trace as incomplete.
func TestNewLeaderSendsTheChangedStatusOfATraceThatIsPending(t *testing.T) {
	source := newTestSource()
	source.addLiveRevision(model.TraceID{1}, 3*time.Second)
	proof := manifest.Proof{AcknowledgedAt: 2 * time.Second, ReadUntil: 2 * time.Second, VerifiedUntil: 2 * time.Second}
	source.advanceWatermark(15*time.Second, coverage.Silence{
		Host: "b", IsListed: true, Exceptions: []manifest.Exception{{Host: "b", Reason: model.ReasonUnreachable, Proof: proof, To: manifest.MaxTime}},
	})
	source.position.Store(1)
	source.pendingSince.Store(int64(20 * time.Second))
	source.advanceWatermark(20*time.Second, coverage.Silence{Host: "b"})
	destination := source.startExport(t)
	time.Sleep(2 * pollInterval)
	source.pendingSince.Store(0)
	source.advanceWatermark(21 * time.Second)
	destination.waitForStatuses(t, "complete")
}
