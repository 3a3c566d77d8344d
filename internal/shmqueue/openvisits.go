package shmqueue

import (
	"encoding/binary"
	"unsafe"

	"github.com/dalmora-pay/retrace/internal/model"
)

const (
	visitsPerBucket  = 8 // Their IDs fill one cache line.
	visitBucketBytes = int(unsafe.Sizeof(visitBucket{}))
)

// visitBucket holds open visits. A zero visit ID marks a free entry.
type visitBucket struct {
	visitIDs [visitsPerBucket]uint64
	traceIDs [visitsPerBucket]model.TraceID
}

// openVisitTable lists the visits of one queue that have started and not ended, so that the server can abort them when the
// process is gone. It is in the queue file, and so survives a restart of the agent.
//
// A full bucket forgets a visit. That costs only time: the visit stays open, and its trace waits for the coordinator's timeout.
type openVisitTable []visitBucket

func (table openVisitTable) getBucket(event *model.Event) *visitBucket {
	hash := (binary.LittleEndian.Uint64(event.TraceID[:]) ^ binary.BigEndian.Uint64(event.TraceID[8:]) + event.VisitID) * hashMultiplier
	return &table[(hash>>32)*uint64(len(table))>>32]
}

// applyEvent adds the visit that event starts, or removes the one that it ends.
func (table openVisitTable) applyEvent(event *model.Event) {
	if len(table) == 0 || event.Kind == model.EventCall {
		return
	}
	bucket := table.getBucket(event)
	if event.Kind == model.EventVisitStart {
		bucket.addVisit(event)
		return
	}
	for index := range bucket.visitIDs {
		if bucket.visitIDs[index] == event.VisitID && bucket.traceIDs[index] == event.TraceID {
			bucket.visitIDs[index] = 0
		}
	}
}

func (bucket *visitBucket) addVisit(event *model.Event) {
	freeIndex := int(event.VisitID % visitsPerBucket)
	for index := range bucket.visitIDs {
		if bucket.visitIDs[index] == 0 {
			freeIndex = index
			break
		}
	}
	bucket.traceIDs[freeIndex] = event.TraceID
	bucket.visitIDs[freeIndex] = event.VisitID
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
