package shmqueue

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"sync/atomic"
	"time"
)

// The client of a named queue has no atomic operation and no memory fence, so the server may see any subset of the bytes of a
// write. Everything that such a client writes therefore validates itself: records are in frames with a checksum, and each
// header field is a word.

const (
	framePayloadBytes = 8
	frameHeaderBytes  = recordHeaderBytes + framePayloadBytes
	frameMarker       = uint32(recordFrame)<<24 | framePayloadBytes

	wordMultiplier = 0x9e3779b1
)

var errInvalidWord = errors.New("a word of the header has a wrong check")

// word is a 32-bit value and its check.
type word struct{ bits atomic.Uint64 }

func encodeWord(value uint32) uint64 { return uint64(value) | uint64(value*wordMultiplier)<<32 }

func (w *word) store(value uint32) { w.bits.Store(encodeWord(value)) }

// load returns false during a write.
func (w *word) load() (value uint32, isValid bool) {
	bits := w.bits.Load()
	return uint32(bits), bits == encodeWord(uint32(bits))
}

// getWordAge returns the age of a time in a word, or zero if the clock has been set back since.
func getWordAge(unixMilli uint32) time.Duration {
	return time.Duration(max(int32(uint32(time.Now().UnixMilli())-unixMilli)+1, 0)) * time.Millisecond
}

// readNamedHeader reports the loss that the client of a named queue has counted, and returns the age of its backlog.
func (q *queueReader) readNamedHeader(sink Sink) (backlogAge time.Duration, err error) {
	// The order is the reverse of the client's writes.
	backlogSince, isBacklogValid := q.header.backlogSince.load()
	lossCount, isCountValid := q.header.lossCount.load()
	lossSince, isLossValid := q.header.lossSince.load()
	if !isBacklogValid || !isCountValid || !isLossValid {
		age := time.Since(q.wordsReadAt)
		if q.isLastPass || age > MaxUnreadAge {
			return 0, errInvalidWord
		}
		return age, nil
	}
	q.wordsReadAt = time.Now()
	if reportedCount, _ := q.header.reportedLossCount.load(); reportedCount != lossCount {
		q.reportClientLoss(getWordAge(lossSince), sink)
		q.header.reportedLossCount.store(lossCount)
	}
	if backlogSince == 0 {
		return 0, nil
	}
	return max(getWordAge(backlogSince), time.Millisecond), nil
}

// publishFrames advances head over the whole frames that follow it, and returns it. head - tail must not exceed the capacity.
func (r *ring) publishFrames(queueID, head, tail uint64) uint64 {
	var header [frameHeaderBytes]byte
	previousHead, limit := head, tail+uint64(len(r.data))
	for {
		r.copyOut(header[:], head)
		recordBytes := uint64(binary.LittleEndian.Uint32(header[4:]))
		if binary.LittleEndian.Uint32(header[:]) != frameMarker || recordBytes == 0 || frameHeaderBytes+recordBytes > limit-head {
			break
		}
		// The position rejects a frame of an earlier lap. The secret ID rejects one that an attribute value imitates.
		expected := r.computeChecksum(head+frameHeaderBytes, recordBytes) ^ uint32(queueID) ^ uint32(head)
		if binary.LittleEndian.Uint32(header[8:]) != expected {
			break
		}
		head += frameHeaderBytes + recordBytes
	}
	if head != previousHead {
		r.head.Store(head)
	}
	return head
}

func (r *ring) computeChecksum(position, byteCount uint64) uint32 {
	first := r.data[position%uint64(len(r.data)):]
	if byteCount <= uint64(len(first)) {
		return crc32.ChecksumIEEE(first[:byteCount])
	}
	return crc32.Update(crc32.ChecksumIEEE(first), crc32.IEEETable, r.data[:byteCount-uint64(len(first))])
}
