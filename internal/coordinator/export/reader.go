package export

import (
	"container/heap"
	"context"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/coverage"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
	"github.com/dalmora-pay/retrace/internal/revision/status"
	"github.com/dalmora-pay/retrace/internal/store"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
)

// A trace is exported once it has a status, and again when the return of a host changes that. The reader follows the watermark through
// the store's log, and sets aside each trace that is not settled by then, so that it delays no other.

const (
	// maxWaitingCount bounds the traces that are set aside. Beyond it they delay the others.
	maxWaitingCount = 1 << 16
	// The status of such a trace is read again after a delay that doubles within these bounds.
	minRecheckDelay = 250 * time.Millisecond
	maxRecheckDelay = 4 * time.Second
	// noChange is the changedSince of a trace that has not been exported.
	noChange = manifest.MaxTime
)

// waitingTrace is a revision whose status is awaited.
type waitingTrace struct {
	id        model.TraceID
	positions catalog.Extent // Of its segment.
	// changedSince is the version of the coverage log with which the revision was exported, or noChange.
	changedSince time.Duration
	isInherited  bool // See logReader.
	delay        time.Duration
	dueAt        time.Time
}

// waitingTraces implements heap.Interface, in the order of dueAt.
type waitingTraces []waitingTrace

func (w waitingTraces) Len() int           { return len(w) }
func (w waitingTraces) Less(i, j int) bool { return w[i].dueAt.Before(w[j].dueAt) }
func (w waitingTraces) Swap(i, j int)      { w[i], w[j] = w[j], w[i] }
func (w *waitingTraces) Push(added any)    { *w = append(*w, added.(waitingTrace)) }

func (w *waitingTraces) Pop() (removed any) {
	last := len(*w) - 1
	removed, *w = (*w)[last], (*w)[:last]
	return removed
}

// logReader passes the traces of one shard to an encoder.
type logReader struct {
	source   Source
	encoder  traceEncoder
	position int64 // Of the next segment.
	waiting  waitingTraces
	// Traces are exported with the coverage log before version. changed holds the revisions that were exported with changedSince, and
	// have not been compared yet.
	version, changedSince time.Duration
	changed               coverage.Ranges
	// isInherited says that an earlier leader exported the revisions in changed, with any version from changedSince on.
	isInherited bool
}

func newLogReader(source Source) *logReader {
	r := &logReader{source: source, position: source.GetExportPosition(), version: source.GetCoverage().GetOldestVersion(), isInherited: true}
	r.advanceVersion()
	return r
}

// getCheckpoint returns the position before which every revision has been passed to the encoder.
func (r *logReader) getCheckpoint() int64 {
	position := r.position
	for index := range r.waiting {
		if r.waiting[index].changedSince == noChange {
			position = min(position, r.waiting[index].positions.Start)
		}
	}
	return position
}

func (r *logReader) advanceVersion() {
	log := r.source.GetCoverage()
	if next := log.GetNextVersion(); next != r.version {
		r.changedSince, r.version, r.changed = r.version, next, log.ListChangedRanges(r.version)
	}
	for index := range r.changed {
		r.changed[index].End = min(r.changed[index].End, r.position)
	}
}

// readNext takes one step, and reports whether there was one to take.
func (r *logReader) readNext(ctx context.Context) (hasAdvanced bool, err error) {
	if len(r.changed) == 0 {
		r.isInherited = false
		r.advanceVersion()
	}
	switch {
	case len(r.changed) > 0:
		err = r.readChangedSegment(ctx)
	case len(r.waiting) > 0 && !time.Now().Before(r.waiting[0].dueAt):
		err = r.readWaitingTrace(ctx)
	case len(r.waiting) < maxWaitingCount && r.position < r.source.GetCoverage().GetCoveredPosition():
		return r.readSegment(ctx)
	default:
		return false, nil
	}
	return err == nil, err
}

func (r *logReader) readSegment(ctx context.Context) (hasAdvanced bool, err error) {
	ids, positions, err := r.source.ListFinished(ctx, r.position)
	if err != nil || positions.End == r.position {
		return false, err
	}
	var unsettledIDs []model.TraceID
	err = r.source.ReadFinished(ctx, ids, positions, r.version, func(trace store.FinishedTrace) error {
		if trace.IsUnsettled {
			unsettledIDs = append(unsettledIDs, trace.Revisions[0].Header.TraceID)
			return nil
		}
		return r.addTrace(ctx, trace)
	})
	if err != nil {
		return false, err
	}
	for _, id := range unsettledIDs {
		r.postponeTrace(waitingTrace{id: id, positions: positions, changedSince: noChange})
	}
	r.position = positions.End
	return true, nil
}

func (r *logReader) addTrace(ctx context.Context, trace store.FinishedTrace) error {
	revisions := cutAtLastFinished(trace.Revisions)
	if len(revisions) <= trace.ExportedCount {
		return nil
	}
	return r.encoder.addTrace(ctx, revisions, trace.ListExportedRevisions(), trace.EndPosition)
}

func (r *logReader) postponeTrace(trace waitingTrace) {
	trace.delay = min(max(2*trace.delay, minRecheckDelay), maxRecheckDelay)
	trace.dueAt = time.Now().Add(trace.delay)
	heap.Push(&r.waiting, trace)
}

// readWaitingTrace keeps the trace in r.waiting until it is in a request, so that no checkpoint passes it.
func (r *logReader) readWaitingTrace(ctx context.Context) error {
	trace := r.waiting[0]
	isDone, err := r.exportIfSettled(ctx, trace)
	if err != nil {
		return err
	}
	if heap.Pop(&r.waiting); !isDone {
		r.postponeTrace(trace)
	}
	return nil
}

func (r *logReader) exportIfSettled(ctx context.Context, trace waitingTrace) (isDone bool, err error) {
	stored, state, err := r.source.ReadStatus(ctx, trace.id, trace.positions.End)
	if err != nil {
		return false, err
	}
	if stored != nil {
		judged := *stored
		if !status.JudgeSettled(&judged, state.Before(r.version)) {
			return false, nil
		}
		if trace.changedSince != noChange {
			return true, r.addChange(ctx, stored, &judged, state, trace)
		}
	}
	if trace.changedSince != noChange { // The export of its later revision has the status.
		return true, nil
	}
	isDone = true
	err = r.source.ReadFinished(ctx, []model.TraceID{trace.id}, trace.positions, r.version, func(finished store.FinishedTrace) error {
		if isDone = !finished.IsUnsettled; !isDone {
			return nil
		}
		return r.addTrace(ctx, finished)
	})
	return isDone, err
}

// readChangedSegment compares the statuses of the traces in the first segment of r.changed.
func (r *logReader) readChangedSegment(ctx context.Context) error {
	first := &r.changed[0]
	if first.Start >= first.End {
		r.changed = r.changed[1:]
		return nil
	}
	ids, positions, err := r.source.ListFinished(ctx, first.Start)
	for index := 0; index < len(ids) && err == nil; index++ {
		trace := waitingTrace{id: ids[index], positions: positions, changedSince: r.changedSince, isInherited: r.isInherited}
		var isDone bool
		if isDone, err = r.exportIfSettled(ctx, trace); err == nil && !isDone && !r.isWaiting(trace) {
			r.postponeTrace(trace)
		}
	}
	if err != nil {
		return err
	}
	if first.Start == positions.End { // The log ends there.
		first.End = first.Start
	}
	first.Start = positions.End
	return nil
}

// isWaiting reports whether r.waiting has that revision of the trace.
func (r *logReader) isWaiting(trace waitingTrace) bool {
	return slices.ContainsFunc(r.waiting, func(listed waitingTrace) bool { return listed.id == trace.id && listed.positions == trace.positions })
}

// addChange adds a status span if judged, which is the current form of stored, differs from what was exported.
func (r *logReader) addChange(ctx context.Context, stored, judged *model.Revision, state status.State, trace waitingTrace) error {
	facts, err := manifest.Decode(stored.Manifest)
	if err != nil || !facts.IsLive || !state.Log.MayHaveChanged(trace.changedSince, trace.id, &facts.Facts, facts.HasGap()) {
		return nil //nolint:nilerr // Its first export has counted a damaged trace.
	}
	exported := *stored
	if trace.isInherited {
		exported = *judged
		exported.Manifest = (&manifest.Manifest{Status: model.StatusCollecting}).Append(nil)
	} else if !status.JudgeSettled(&exported, status.State{Log: state.Log}.Before(trace.changedSince)) {
		return nil // Its first export is still to come.
	}
	revisions, err := r.source.LookupSettled(ctx, trace.id)
	if err != nil || len(revisions) == 0 || revisions[len(revisions)-1].Header.Revision != stored.Header.Revision {
		return err
	}
	current, err := manifest.Read(judged)
	if err != nil {
		return err
	}
	current.FinishedAtUnixMicro = max(current.FinishedAtUnixMicro+1, state.Log.GetWatermark().UnixMicro) // The destination orders by it.
	current.Write(judged)
	revisions = removeData(revisions)
	earlier := slices.Clone(revisions)
	revisions[len(revisions)-1], earlier[len(earlier)-1] = *judged, exported
	return r.encoder.addTrace(ctx, revisions, earlier, trace.positions.End)
}
