package collect

import (
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
	"github.com/dalmora-pay/retrace/internal/revision/status"
)

// A trace with a gap is parked until the gap's wait ends, because a further report is then likely. Parking is only a cache, and counts
// the trace once it has a status. A trace that is not parked leaves a small record for that count.

const (
	// maxParkedBytes is the memory of one shard's parked traces. It holds the export wait of a storm.
	maxParkedBytes = 48 << 20
	// traceBytes is the memory of a trace beside its revision.
	traceBytes = 512
	// minParkDuration covers the answers to hints and reminders that were in flight.
	minParkDuration = 2 * time.Second
)

func (t *trace) countParkedBytes() int {
	return traceBytes + t.last.manifest.CountBytes() + len(t.last.header.Terms) + t.last.structure.CountBytes()
}

// parkTrace takes a trace with nothing unstored and no collection.
func (e *Engine) parkTrace(t *trace) {
	if len(t.submissions) == 0 && (t.last.manifest == nil || e.parkedBytes > maxParkedBytes) {
		e.evictTrace(t)
		return
	}
	e.setState(t, stateParked)
	t.timerTick, t.parkedUntil, t.hinted = 0, max(t.parkedUntil, e.now+minParkDuration), nil
	e.reviewParked(t)
}

// unparkTrace precedes the next trigger or report of a trace. One that was parked only for an answer may lack its manifest.
func (e *Engine) unparkTrace(t *trace) {
	switch {
	case t.state != stateParked:
	case t.last.manifest == nil:
		e.setState(t, stateQueued)
	default:
		e.setState(t, stateOpen)
	}
}

func (e *Engine) reviewParked(t *trace) {
	e.answerStored(t, e.getStoredTime(t))
	switch {
	case len(t.submissions) > 0:
		e.timers.scheduleReview(t, e.now+answerInterval)
	case e.now < t.parkedUntil:
		e.timers.scheduleReview(t, t.parkedUntil)
	default:
		e.evictTrace(t)
	}
}

// uncountedTrace is a trace that Effects.CountFinished gets once it has a status.
type uncountedTrace struct {
	id        model.TraceID
	spanCount uint32
	facts     manifest.Facts
	// described is nil for a trace with no gap and no exception, which has a record of each origin.
	described *manifest.Manifest
}

func (e *Engine) evictTrace(t *trace) {
	if stored := t.last.manifest; t.isUncounted && stored != nil {
		e.uncounted = append(e.uncounted, uncountedTrace{t.id, t.last.header.SpanCount, stored.Facts, stored})
	}
	e.removeTrace(t)
}

// countSettled passes the traces that have a status to Effects.CountFinished.
func (e *Engine) countSettled() {
	state := status.State{Log: e.tracker.GetCoverage()}
	watermark := state.Log.GetWatermark()
	for len(e.uncounted) > 0 && watermark.Covers(&e.uncounted[0].facts) && watermark.Time >= e.uncounted[0].facts.WrittenAt {
		next, judged := popFront(&e.uncounted), &e.writeScratch.judged
		if *judged = (manifest.Manifest{Status: model.StatusComplete, IsLive: true, Facts: next.facts}); next.described != nil {
			*judged = *next.described
			judged.Facts.WaitStart = never // A trace that the cache had no space for does not delay the count of the others.
		}
		status.Judge(next.id, judged, state)
		e.effects.CountFinished(next.id, judged, status.GetGap(judged, next.spanCount))
	}
}
