package feed

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/dalmora-pay/retrace/internal/encoding/codec"
	"github.com/dalmora-pay/retrace/internal/model"
)

const (
	// Above maxLateKeys the log keeps only minLateWindow.
	maxLateKeys   = 1 << 20
	minLateWindow = 2 * time.Minute
	// A chunk is the unit of expiry.
	maxChunkKeys     = 1 << 15
	maxChunkDuration = 20 * time.Second
)

// Log holds the keys of a shard's triggers in the late window. It is part of the replicated state. The zero value is
// empty, and its methods are thread-safe.
type Log struct {
	mutex  sync.Mutex
	chunks []*chunk
}

type chunk struct {
	keys    model.FeedKeys
	entries []logEntry // Not empty.
}

// logEntry is one Raft entry with triggers.
type logEntry struct {
	position uint64
	time     time.Duration
	endIndex int // Of its keys in the chunk.
}

func (c *chunk) getLastEntry() *logEntry { return &c.entries[len(c.entries)-1] }

// getKeys returns the keys of the entry at index.
func (c *chunk) getKeys(index int) model.FeedKeys {
	startIndex := 0
	if index > 0 {
		startIndex = c.entries[index-1].endIndex
	}
	return c.keys[startIndex*model.FeedKeyBytes : c.entries[index].endIndex*model.FeedKeyBytes]
}

// Append adds the keys of the Raft entry at position, which has at most maxChunkKeys, and discards expired chunks.
func (l *Log) Append(position uint64, now time.Duration, keys model.FeedKeys) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if last := len(l.chunks) - 1; last < 0 || l.chunks[last].keys.Len()+keys.Len() > maxChunkKeys || now-l.chunks[last].entries[0].time > maxChunkDuration {
		l.discardExpiredLocked(now)
		l.chunks = append(l.chunks, new(chunk))
	}
	c := l.chunks[len(l.chunks)-1]
	c.keys = append(c.keys, keys...)
	c.entries = append(c.entries, logEntry{position, now, c.keys.Len()})
}

func (l *Log) discardExpiredLocked(now time.Duration) {
	keyCount := 0
	for index, c := range slices.Backward(l.chunks) {
		if age := now - c.getLastEntry().time; age > model.LateWindow || age > minLateWindow && keyCount >= maxLateKeys {
			l.chunks = slices.Delete(l.chunks, 0, index+1)
			return
		}
		keyCount += c.keys.Len()
	}
}

// GetPosition returns the latest position, or zero.
func (l *Log) GetPosition() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.chunks) == 0 {
		return 0
	}
	return l.chunks[len(l.chunks)-1].getLastEntry().position
}

// appendKeys appends the keys after position from, up to position to or until dst has maxKeyCount. It returns the
// position that it reached.
func (l *Log) appendKeys(dst model.FeedKeys, from, to uint64, maxKeyCount int) (model.FeedKeys, uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	firstChunk, _ := slices.BinarySearchFunc(l.chunks, from+1, func(c *chunk, position uint64) int { return cmp.Compare(c.getLastEntry().position, position) })
	for _, c := range l.chunks[firstChunk:] {
		index, _ := slices.BinarySearchFunc(c.entries, from+1, func(entry logEntry, position uint64) int { return cmp.Compare(entry.position, position) })
		for ; index < len(c.entries) && c.entries[index].position <= to; index++ {
			if dst.Len() >= maxKeyCount {
				return dst, from
			}
			dst, from = append(dst, c.getKeys(index)...), c.entries[index].position
		}
	}
	return dst, to
}

// AppendSnapshot appends the encoding of docs/formats/shard.md.
func (l *Log) AppendSnapshot(dst []byte) []byte {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	entryCount := 0
	for _, c := range l.chunks {
		entryCount += len(c.entries)
	}
	dst = binary.AppendUvarint(dst, uint64(entryCount))
	for _, c := range l.chunks {
		for index, entry := range c.entries {
			dst = codec.AppendBytes(codec.AppendDuration(binary.AppendUvarint(dst, entry.position), entry.time), c.getKeys(index))
		}
	}
	return dst
}

// ReadLog reads what AppendSnapshot wrote.
func ReadLog(reader *codec.Reader) *Log {
	log := new(Log)
	for range reader.ReadCount(3) {
		position, now, keys := reader.ReadUvarint(), reader.ReadDuration(), model.FeedKeys(reader.ReadBytes())
		if len(keys)%model.FeedKeyBytes != 0 || keys.Len() > maxChunkKeys {
			reader.Fail()
			break
		}
		log.Append(position, now, keys)
	}
	return log
}
