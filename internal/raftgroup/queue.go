package raftgroup

import (
	"context"
	"sync"
)

// batchQueue is a FIFO queue for one consumer. Pushing never blocks; raft's flow control bounds its length.
type batchQueue[T any] struct {
	mutex    sync.Mutex
	items    []T
	nonEmpty chan struct{}
}

func newBatchQueue[T any]() *batchQueue[T] { return &batchQueue[T]{nonEmpty: make(chan struct{}, 1)} }

func (q *batchQueue[T]) push(item T) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.items = append(q.items, item); len(q.items) == 1 {
		q.nonEmpty <- struct{}{}
	}
}

// popAll waits for an item and returns all that are queued. It returns nil once ctx has ended.
func (q *batchQueue[T]) popAll(ctx context.Context) []T {
	select {
	case <-ctx.Done():
	case <-q.nonEmpty:
	}
	if ctx.Err() != nil {
		return nil
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	items := q.items
	q.items = nil
	return items
}
