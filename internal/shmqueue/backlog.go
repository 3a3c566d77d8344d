package shmqueue

const backlogChunkBytes = 32 << 10

// backlog is a first-in, first-out list of records in the heap. No record spans two chunks, and no chunk is empty.
// Unlike one growing buffer, it never copies old records while a service waits for the subqueue.
type backlog struct {
	chunks    []backlogChunk
	byteCount int
}

type backlogChunk struct {
	records       []byte
	sinceUnixNano int64 // No record of this or a later chunk was written earlier.
}

func (b *backlog) isEmpty() bool { return len(b.chunks) == 0 }

// push appends the concatenation of prefix and body, which is one or more whole records.
func (b *backlog) push(prefix, body []byte, sinceUnixNano int64) {
	byteCount, last := len(prefix)+len(body), len(b.chunks)-1
	if last < 0 || cap(b.chunks[last].records)-len(b.chunks[last].records) < byteCount {
		b.chunks = append(b.chunks, backlogChunk{make([]byte, 0, max(byteCount, backlogChunkBytes)), sinceUnixNano})
		last++
	}
	b.byteCount += byteCount
	b.chunks[last].records = append(append(b.chunks[last].records, prefix...), body...)
}

func (b *backlog) peekRecord() []byte {
	_, recordBytes := parseRecordHeader(b.chunks[0].records)
	return b.chunks[0].records[:recordBytes]
}

func (b *backlog) discard(recordBytes int) {
	b.byteCount -= recordBytes
	first := &b.chunks[0]
	if first.records = first.records[recordBytes:]; len(first.records) == 0 {
		first.records, b.chunks = nil, b.chunks[1:]
	}
}
