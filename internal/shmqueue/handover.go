package shmqueue

import "bytes"

// Handover is the read state that a Server keeps in its heap. The next Server needs it to lose no record.
type Handover struct {
	PartialSpans []PartialSpan `json:"partial_spans"`
}

// PartialSpan is a fragmented span whose last fragment has not been read.
type PartialSpan struct {
	QueueID       uint64 `json:"queue_id"`
	SubqueueIndex int    `json:"subqueue_index"`
	Data          []byte `json:"data"`
	IsDropped     bool   `json:"is_dropped"`
}

// GetHandover returns the state of a closed Server.
func (s *Server) GetHandover() *Handover { return &s.handover }

func (handover *Handover) addAssemblies(q *queueReader) {
	for index := range q.subqueues {
		if current := q.subqueues[index].assembly; current.data != nil || current.isDropped {
			handover.PartialSpans = append(handover.PartialSpans, PartialSpan{q.id, index, bytes.Clone(current.data), current.isDropped})
		}
	}
}

func (s *Server) restoreAssemblies(handover *Handover) {
	for _, q := range *s.queues.Load() {
		for _, span := range handover.PartialSpans {
			if span.QueueID == q.id && span.SubqueueIndex < len(q.subqueues) {
				q.subqueues[span.SubqueueIndex].assembly = assembly{data: span.Data, isDropped: span.IsDropped}
				s.drainer.heldBytes += cap(span.Data)
			}
		}
	}
}
