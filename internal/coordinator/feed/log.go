package feed

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dalmora-pay/retrace/internal/encoding/codec"
	"github.com/dalmora-pay/retrace/internal/model"
)

const (
	// Above maxLateKeys the log keeps only minLateWindow and the reserved keys.
	maxLateKeys   = 1 << 20
	minLateWindow = 2 * time.Minute
	// expiryInterval is the least time between two removals of expired entries, each of which copies the log.
	expiryInterval = 20 * time.Second
)

// Log holds the keys of a shard's triggers in the late window. It is part of the replicated state. The zero value is
// empty, and its methods are thread-safe.
type Log struct {
	mutex     sync.Mutex
	keys      model.FeedKeys // No key is overwritten, so a slice of them stays valid.
	entries   []logEntry
	expiredAt time.Duration
	// shortenedUntil follows the time of each entry that was discarded within the late window, or zero.
	shortenedUntil time.Duration
	// lastDiscarded is the latest entry that the log no longer has.
	lastDiscarded logEntry
	// deferred has the keys of the class model.KeyDeferred. The log itself has an entry for each of its entries.
	deferred atomic.Pointer[Log]
}

// logEntry is one Raft entry with triggers.
type logEntry struct {
	position  uint64
	time      time.Duration
	endOffset int // In Log.keys.
}

// getOffsetLocked returns the offset of the keys of the entry at index.
func (l *Log) getOffsetLocked(index int) int {
	if index == 0 {
		return 0
	}
	return l.entries[index-1].endOffset
}

// Append adds the keys of the Raft entry at position, and discards expired entries.
func (l *Log) Append(position uint64, now time.Duration, keys model.FeedKeys) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.keys = append(l.keys, keys...)
	if l.entries = append(l.entries, logEntry{position, now, len(l.keys)}); now-l.expiredAt < expiryInterval {
		return
	}
	expiredCount := slices.IndexFunc(l.entries, func(entry logEntry) bool {
		return now-entry.time <= minLateWindow || now-entry.time <= model.LateWindow && l.keys[entry.endOffset:].Len() < maxLateKeys
	})
	if expiredCount > 0 && now-l.entries[expiredCount-1].time <= model.LateWindow {
		l.shortenedUntil = l.entries[expiredCount].time
	}
	start, end := l.findReservedLocked(now, maxReservedKeys)
	if index := expiredCount - 1; index >= 0 && (index < start || index >= end) && l.entries[index].position > l.lastDiscarded.position {
		l.lastDiscarded = l.entries[index]
	}
	kept := new(Log)
	kept.copyEntries(l, min(start, expiredCount), min(end, expiredCount))
	kept.copyEntries(l, expiredCount, len(l.entries))
	l.keys, l.entries, l.expiredAt = kept.keys, kept.entries, now
}

// AppendDeferred follows Append. Only one goroutine may call it.
func (l *Log) AppendDeferred(position uint64, now time.Duration, keys model.FeedKeys) {
	deferred := l.deferred.Load()
	if deferred == nil && len(keys) == 0 {
		return
	}
	deferred = cmp.Or(deferred, new(Log))
	if deferred.Append(position, now, keys); len(deferred.keys) == 0 {
		deferred = nil
	}
	l.deferred.Store(deferred)
}

// hasDeferredKeys reports whether there is one after position from, up to position to.
func (l *Log) hasDeferredKeys(from, to uint64) bool {
	deferred := l.deferred.Load()
	if deferred == nil {
		return false
	}
	keys, _ := deferred.getKeys(from, to, 1)
	return len(keys) > 0
}

// getAllKeys is getKeys for both classes. It omits the deferred keys up to position deferredFrom.
func (l *Log) getAllKeys(from, deferredFrom, to uint64, maxKeyCount int) (keys, deferredKeys model.FeedKeys, position uint64) {
	keys, position = l.getKeys(from, to, maxKeyCount)
	if deferred := l.deferred.Load(); deferred != nil {
		deferredKeys, position = deferred.getKeys(max(from, deferredFrom), position, maxKeyCount)
		keys, _ = l.getKeys(from, position, maxKeyCount)
	}
	return keys, deferredKeys, position
}

// copyEntries appends the entries of source from index start up to end. The caller holds the mutex of source.
func (l *Log) copyEntries(source *Log, start, end int) {
	firstIndex, shift := len(l.entries), len(l.keys)-source.getOffsetLocked(start)
	l.keys = append(l.keys, source.keys[source.getOffsetLocked(start):source.getOffsetLocked(end)]...)
	l.entries = append(l.entries, source.entries[start:end]...)
	for index := firstIndex; index < len(l.entries); index++ {
		l.entries[index].endOffset += shift
	}
}

// GetPosition returns the latest position, or zero.
func (l *Log) GetPosition() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.entries) == 0 {
		return 0
	}
	return l.entries[len(l.entries)-1].position
}

func (l *Log) getLastDiscarded() logEntry {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.lastDiscarded
}

// getKeys returns the keys after position from, up to position to or until there are maxKeyCount, and the position that it
// reached. The caller must not modify them.
func (l *Log) getKeys(from, to uint64, maxKeyCount int) (keys model.FeedKeys, position uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	index, _ := slices.BinarySearchFunc(l.entries, from+1, func(entry logEntry, position uint64) int { return cmp.Compare(entry.position, position) })
	for offset := l.getOffsetLocked(index); index < len(l.entries) && l.entries[index].position <= to; index++ {
		if keys.Len() >= maxKeyCount {
			return keys, from
		}
		keys, from = l.keys[offset:l.entries[index].endOffset], l.entries[index].position
	}
	return keys, to
}

// AppendSnapshot appends the encoding of docs/formats/shard.md.
func (l *Log) AppendSnapshot(dst []byte) []byte {
	return cmp.Or(l.deferred.Load(), new(Log)).appendEntries(l.appendEntries(dst))
}

func (l *Log) appendEntries(dst []byte) []byte {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	dst = binary.AppendUvarint(dst, uint64(len(l.entries)))
	for index, entry := range l.entries {
		dst = codec.AppendDuration(binary.AppendUvarint(dst, entry.position), entry.time)
		dst = codec.AppendBytes(dst, l.keys[l.getOffsetLocked(index):entry.endOffset])
	}
	return codec.AppendDuration(binary.AppendUvarint(dst, l.lastDiscarded.position), l.lastDiscarded.time)
}

// ReadLog reads what AppendSnapshot wrote. The snapshots of earlier releases end before the last discarded entry.
func ReadLog(reader *codec.Reader, isOfVersion4 bool) *Log {
	log := readEntries(reader, isOfVersion4)
	if isOfVersion4 {
		log.deferred.Store(readEntries(reader, true))
	}
	return log
}

func readEntries(reader *codec.Reader, hasLastDiscarded bool) *Log {
	log := new(Log)
	for range reader.ReadCount(3) {
		position, now, keys := reader.ReadUvarint(), reader.ReadDuration(), model.FeedKeys(reader.ReadBytes())
		if len(keys)%model.FeedKeyBytes != 0 {
			reader.Fail()
			break
		}
		log.Append(position, now, keys)
	}
	if hasLastDiscarded {
		if discarded := (logEntry{position: reader.ReadUvarint(), time: reader.ReadDuration()}); discarded.position > log.lastDiscarded.position {
			log.lastDiscarded = discarded
		}
	}
	return log
}
