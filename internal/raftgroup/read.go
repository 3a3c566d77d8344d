package raftgroup

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"

	"go.etcd.io/raft/v3"
)

const readRetryTicks = 5

// readBatch is the reads that share one ReadIndex request.
type readBatch struct {
	requestID []byte // Random, so that a response to an earlier process cannot match.
	index     uint64
	done      chan struct{}
}

// readState has at most one request in flight. A read joins only a batch that has not been sent, because the index
// of an earlier request may predate a write that finished before the read began.
type readState struct {
	unsent    *readBatch
	inFlight  *readBatch
	sentTick  uint64
	confirmed []*readBatch // Waiting for their index to be applied.
}

func (r *replica) waitForReadIndex(ctx context.Context) error {
	batch, err := r.joinReadBatch()
	if err != nil {
		return err
	}
	select {
	case <-batch.done:
		return nil
	case <-r.ctx.Done():
		return fmt.Errorf("%w: replica is stopped", ErrNotReady)
	case <-ctx.Done():
		return fmt.Errorf("wait for the read index of %s: %w", r.group.key.Name, ctx.Err())
	}
}

func (r *replica) joinReadBatch() (*readBatch, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.logState != logCurrent || r.disk.err != nil && !r.leading {
		return nil, fmt.Errorf("%w: %s", ErrNotReady, r.getUnreadyReasonLocked())
	}
	if r.reads.unsent == nil {
		r.reads.unsent = &readBatch{requestID: binary.LittleEndian.AppendUint64(nil, rand.Uint64()), done: make(chan struct{})}
	}
	batch := r.reads.unsent
	if r.reads.inFlight == nil {
		r.startNextReadLocked()
		r.dispatchLocked()
	}
	return batch, nil
}

func (r *replica) startNextReadLocked() {
	r.reads.inFlight, r.reads.unsent = r.reads.unsent, nil
	r.sendReadLocked()
}

// sendReadLocked waits for a new leader to apply an entry of its term. Raft makes that check itself, except in a group
// with one voter, where it would answer with the commit index from before a restart.
func (r *replica) sendReadLocked() {
	if r.reads.inFlight != nil && r.leaderID != raft.None && (r.leading || r.role != raft.StateLeader) {
		r.reads.sentTick = r.tickCount
		r.node.ReadIndex(r.reads.inFlight.requestID)
	}
}

func (r *replica) retryReadLocked() {
	if r.tickCount >= r.reads.sentTick+readRetryTicks {
		r.sendReadLocked()
	}
}

func (r *replica) confirmReadLocked(state raft.ReadState) {
	batch := r.reads.inFlight
	if batch == nil || !bytes.Equal(batch.requestID, state.RequestCtx) {
		return
	}
	batch.index = state.Index
	r.reads.confirmed = append(r.reads.confirmed, batch)
	r.releaseReadsLocked()
	r.startNextReadLocked()
}

func (r *replica) releaseReadsLocked() {
	for len(r.reads.confirmed) > 0 && r.reads.confirmed[0].index <= r.applied.Index {
		close(r.reads.confirmed[0].done)
		r.reads.confirmed = r.reads.confirmed[1:]
		r.caughtUp = true
	}
}
