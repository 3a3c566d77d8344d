package receiver

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp/counted"
)

const (
	maxBatchEvents = 256
	// minProcessCount is the least number of recent plug-in processes whose repeated requests are recognized.
	minProcessCount = 1024
	// malformedRecordAge is assumed for a record whose trace ID is unreadable.
	malformedRecordAge = time.Second
)

// addRecords passes records of a marker to the sink.
func (b *batcher) addRecords(records iter.Seq[counted.Record]) {
	var lossAge time.Duration
	var hasOverflow bool
	var malformedIDs []model.TraceID
	for record := range records {
		switch {
		case record.Event.Kind != 0:
			if b.events = append(b.events, record.Event); len(b.events) == maxBatchEvents {
				b.flushEvents()
			}
		case record.Event.TraceID != model.TraceID{}: // The line is no span, so every span of the trace may arrive.
			malformedIDs = append(malformedIDs, record.Event.TraceID)
		default:
			lossAge, hasOverflow = max(lossAge, record.LossAge, malformedRecordAge), hasOverflow || record.LossAge > 0
		}
	}
	if b.flushEvents(); len(malformedIDs) > 0 {
		b.markRefused(slices.Compact(malformedIDs))
		b.sinkErr = cmp.Or(b.sinkErr, b.refusalErr)
	}
	switch {
	case b.sinkErr != nil:
	case hasOverflow:
		b.sinkErr = b.sink.RecordOverflow(lossAge)
	case lossAge > 0:
		b.sinkErr = b.sink.RecordDrop(lossAge)
	}
}

func (b *batcher) flushEvents() {
	if len(b.events) > 0 && b.sinkErr == nil {
		b.sinkErr = b.sink.AddEvents(b.events)
	}
	b.events = b.events[:0]
}

// sequenceTable holds the latest sequence number of each recent plug-in process, by process ID. A request that was
// stored twice would make the counts of its visits disagree, or hide a dropped span.
type sequenceTable struct{ current, previous map[uint64]uint64 }

// removeMarker reverts addMarker, so that the retry of a failed request is stored.
func (table *sequenceTable) removeMarker(marker counted.Marker) {
	delete(table.current, marker.ProcessID)
}

// addMarker reports whether the request of marker is new.
func (table *sequenceTable) addMarker(marker counted.Marker) bool {
	latest, found := table.current[marker.ProcessID]
	if !found {
		latest, found = table.previous[marker.ProcessID]
	}
	if found && marker.Sequence <= latest {
		return false
	}
	if table.current == nil || len(table.current) > minProcessCount {
		table.current, table.previous = map[uint64]uint64{}, table.current
	}
	table.current[marker.ProcessID] = marker.Sequence
	return true
}
