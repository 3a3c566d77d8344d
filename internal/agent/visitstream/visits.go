package visitstream

import "github.com/dalmora-pay/retrace/internal/model"

// maxVisitCount limits each map of a visitSet to about 0.5 MB.
const maxVisitCount = 8192

type visitKey struct {
	traceID model.TraceID
	visitID uint64
}

// visitSet pairs the starts from the streams with the ends from OTLP, which arrive in either order. It only hastens statuses.
// If it forgets a start, that trace waits for the coordinator's timeout. If it forgets an end, the buffer ignores the abort.
type visitSet struct {
	open  map[visitKey]*stream
	ended map[visitKey]struct{} // Those with no start yet. The process may have no stream.
}

func newVisitSet() visitSet {
	return visitSet{open: map[visitKey]*stream{}, ended: map[visitKey]struct{}{}}
}

func (set *visitSet) addStart(owner *stream, event *model.Event) (hasEnded bool) {
	key := visitKey{event.TraceID, event.VisitID}
	if _, hasEnded = set.ended[key]; hasEnded {
		delete(set.ended, key)
	} else if len(set.open) < maxVisitCount {
		set.open[key] = owner
	}
	return hasEnded
}

func (set *visitSet) addEnd(event *model.Event) {
	key := visitKey{event.TraceID, event.VisitID}
	if _, isOpen := set.open[key]; isOpen {
		delete(set.open, key)
		return
	}
	if len(set.ended) >= maxVisitCount {
		clear(set.ended)
	}
	set.ended[key] = struct{}{}
}

// abortVisits reports whether sink had space for all open visits of owner. The next call continues.
func (set *visitSet) abortVisits(owner *stream, sink Sink) (isDone bool) {
	for key, other := range set.open {
		if other != owner {
			continue
		}
		if sink.IsFull() {
			return false
		}
		sink.AddEvent(&model.Event{TraceID: key.traceID, Kind: model.EventVisitAbort, VisitID: key.visitID})
		delete(set.open, key)
	}
	return true
}
