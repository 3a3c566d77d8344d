package shmqueue

const backlogChunkBytes = 32 << 10

// backlog is a first-in, first-out list of records in the heap. No record spans two chunks, and no chunk is empty.
// Unlike one growing buffer, it never copies old records while a service waits for the subqueue.
type backlog struct {
	chunks [][]byte
}

func (b *backlog) isEmpty() bool { return len(b.chunks) == 0 }

// push appends the concatenation of prefix and body, which is one or more whole records.
func (b *backlog) push(prefix, body []byte) {
	byteCount, last := len(prefix)+len(body), len(b.chunks)-1
	if last < 0 || cap(b.chunks[last])-len(b.chunks[last]) < byteCount {
		b.chunks = append(b.chunks, make([]byte, 0, max(byteCount, backlogChunkBytes)))
		last++
	}
	b.chunks[last] = append(append(b.chunks[last], prefix...), body...)
}

func (b *backlog) peekRecord() []byte {
	_, recordBytes := parseRecordHeader(b.chunks[0])
	return b.chunks[0][:recordBytes]
}

func (b *backlog) discard(recordBytes int) {
	if b.chunks[0] = b.chunks[0][recordBytes:]; len(b.chunks[0]) == 0 {
		b.chunks[0] = nil
		b.chunks = b.chunks[1:]
	}
}
