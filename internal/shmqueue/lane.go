package shmqueue

import (
	"encoding/binary"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
)

// writeToLaneLocked reports whether the lane had space for record. The caller holds the mutex of a subqueue.
func (w *writer) writeToLaneLocked(record []byte) bool {
	lane := &w.lane
	lane.mutex.Lock()
	defer lane.mutex.Unlock()
	if !lane.hasCapacity(len(record)) {
		return false
	}
	w.publishLocked(lane, record, nil)
	w.requestWakeupLocked()
	return true
}

// dropRecordLocked reports the loss of a record for its trace alone, or for all traces if the lane is full. event is nil for a span.
func (w *writer) dropRecordLocked(subqueue *subqueueWriter, id model.TraceID, event *model.Event) {
	w.droppedCount.Add(1)
	var buffer [recordHeaderBytes + maxDroppedBytes]byte
	record := append(buffer[:recordHeaderBytes], id[:]...)
	if event != nil && event.Kind == model.EventVisitEnd {
		record = binary.BigEndian.AppendUint64(record, event.VisitID)
	} else if id == subqueue.lastDroppedID {
		return
	}
	putRecordHeader(record, recordDropped, len(record)-recordHeaderBytes)
	if w.writeToLaneLocked(record) {
		subqueue.lastDroppedID = id
	} else if w.header.lossSinceUnixNano.Load() == 0 {
		w.header.lossSinceUnixNano.CompareAndSwap(0, time.Now().UnixNano())
	}
}
