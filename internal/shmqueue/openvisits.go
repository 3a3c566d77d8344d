package shmqueue

import (
	"encoding/binary"
	"slices"
	"unsafe"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/system/prefetch"
)

const (
	visitsPerBucket   = 8 // Their IDs fill one cache line.
	recentBucketCount = 16
	visitBucketBytes  = int(unsafe.Sizeof(visitBucket{}))
)

// visitBucket holds open visits. A zero visit ID marks a free entry.
type visitBucket struct {
	visitIDs [visitsPerBucket]uint64
	traceIDs [visitsPerBucket]model.TraceID
}

// openVisitTable lists the visits of one queue that have started and not ended, so that the server can abort them when the
// process is gone. It is in the queue file, and so survives a restart of the agent.
//
// Most visits are short, so each first tries a bucket among the first recentBucketCount, which stay in the CPU cache.
// A full bucket forgets a visit. That costs only time: the visit stays open, and its trace waits for the coordinator's timeout.
type openVisitTable []visitBucket

func (table openVisitTable) getBuckets(event *model.Event) (recent, other *visitBucket) {
	hash := (binary.LittleEndian.Uint64(event.TraceID[:]) ^ binary.BigEndian.Uint64(event.TraceID[8:]) + event.VisitID) * hashMultiplier >> 32
	return &table[hash*uint64(min(len(table), recentBucketCount))>>32], &table[uint64(uint16(hash))*uint64(len(table))>>16]
}

// prefetchVisit loads what applyEvent reads if more visits are open than the recent buckets hold.
func (table openVisitTable) prefetchVisit(event *model.Event) {
	if event.Kind != model.EventCall {
		_, other := table.getBuckets(event)
		prefetch.LoadValue(other)
	}
}

// applyEvent adds the visit that event starts, or removes the one that it ends.
func (table openVisitTable) applyEvent(event *model.Event) {
	if event.Kind == model.EventCall {
		return
	}
	recent, other := table.getBuckets(event)
	switch {
	case event.Kind != model.EventVisitStart:
		if !recent.removeVisit(event) {
			other.removeVisit(event)
		}
	case !recent.addVisit(event) && !other.addVisit(event):
		other.setEntry(int(event.VisitID%visitsPerBucket), event)
	}
}

func (bucket *visitBucket) setEntry(index int, event *model.Event) {
	bucket.traceIDs[index] = event.TraceID
	bucket.visitIDs[index] = event.VisitID
}

func (bucket *visitBucket) addVisit(event *model.Event) (isAdded bool) {
	index := slices.Index(bucket.visitIDs[:], 0)
	if index >= 0 {
		bucket.setEntry(index, event)
	}
	return index >= 0
}

func (bucket *visitBucket) removeVisit(event *model.Event) (isRemoved bool) {
	for index := range bucket.visitIDs {
		if bucket.visitIDs[index] == event.VisitID && bucket.traceIDs[index] == event.TraceID {
			bucket.visitIDs[index], isRemoved = 0, true
		}
	}
	return isRemoved
}

// abortVisits empties the table into sink. After errSinkFull, the next call continues.
func (table openVisitTable) abortVisits(sink Sink) error {
	for bucketIndex := range table {
		bucket := table[bucketIndex] // A copy, because the client can write to the table.
		if bucket.visitIDs == [visitsPerBucket]uint64{} {
			continue
		}
		if sink.IsFull() {
			return errSinkFull
		}
		for index, visitID := range bucket.visitIDs {
			if visitID != 0 && bucket.traceIDs[index] != (model.TraceID{}) {
				sink.AddEvent(&model.Event{TraceID: bucket.traceIDs[index], Kind: model.EventVisitAbort, VisitID: visitID})
			}
		}
		sink.Flush()
		table[bucketIndex] = visitBucket{}
	}
	return nil
}
