package ring

import (
	"encoding/binary"

	"github.com/dalmora-pay/retrace/internal/agent/mapped"
	"github.com/dalmora-pay/retrace/internal/encoding/checksum"
	"github.com/dalmora-pay/retrace/internal/system/bufferpool"
)

const (
	pageBytes = 64 << 10

	// A frame is a 32-bit descriptor (body length<<2 | frameKind), the body's checksum, a Watch and the body.
	frameHeaderBytes = 9
	frameWatchOffset = 8
)

type frameKind uint8

const (
	frameRawBlock frameKind = iota
	frameCompressedBlock
	frameFragment
	frameSource
)

// pagePool is the memory that the span log and the summary log share.
type pagePool struct {
	data []byte
	free []uint32
}

func (p *pagePool) getPageCount() int { return len(p.data) / pageBytes }

func (p *pagePool) collectFreePages(used []bool) {
	for page := len(used) - 1; page >= 0; page-- {
		if !used[page] {
			p.free = append(p.free, uint32(page))
		}
	}
}

func (p *pagePool) allocatePage() (page uint32) {
	last := len(p.free) - 1
	page, p.free = p.free[last], p.free[:last]
	return page
}

func (p *pagePool) getPage(page uint32) []byte { return p.data[int(page)*pageBytes:][:pageBytes] }

// hasCapacity reports whether either log can grow by sizeBytes.
func (p *pagePool) hasCapacity(sizeBytes int) bool { return len(p.free)*pageBytes >= sizeBytes }

// pagedLog is a log of frames on pages of the pool. A frame may cross pages. The log owns the pages from the one that
// contains its tail to the one that contains the byte before its head.
type pagedLog struct {
	*bounds
	pool  *pagePool
	pages []uint32 // Maps a position's page number, modulo the length (a power of two), to a page of the pool.
}

// frame describes one record of a pagedLog.
type frame struct {
	bodyPosition uint64
	bodyBytes    int
	kind         frameKind
	watch        Watch
}

func (f frame) isVisibleFragment() bool { return f.kind == frameFragment && f.watch != watchRetired }

func (f frame) getEnd() uint64 { return f.bodyPosition + uint64(f.bodyBytes) }

func (l *pagedLog) getPageEntry(position uint64) *uint32 {
	return &l.pages[position/pageBytes&uint64(len(l.pages)-1)]
}

// getBytesFrom returns the bytes from position to the end of its page.
func (l *pagedLog) getBytesFrom(position uint64) []byte {
	return l.pool.getPage(*l.getPageEntry(position))[position%pageBytes:]
}

// readBytes returns length bytes at position. It copies them to *scratch only if they cross pages.
func (l *pagedLog) readBytes(position uint64, length int, scratch *[]byte) []byte {
	if length == 0 {
		return nil
	}
	if data := l.getBytesFrom(position); len(data) >= length {
		return data[:length]
	}
	*scratch = bufferpool.GrowScratch((*scratch)[:0], length)
	l.copyBytes((*scratch)[:length], position)
	return (*scratch)[:length]
}

func (l *pagedLog) copyBytes(dst []byte, position uint64) {
	for offset := 0; offset < len(dst); {
		offset += copy(dst[offset:], l.getBytesFrom(position+uint64(offset)))
	}
}

func (l *pagedLog) readFrame(position uint64) frame {
	header := l.getBytesFrom(position)
	if len(header) < frameHeaderBytes {
		header = make([]byte, frameHeaderBytes)
		l.copyBytes(header, position)
	}
	descriptor := binary.LittleEndian.Uint32(header)
	return frame{position + frameHeaderBytes, int(descriptor >> 2), frameKind(descriptor & 3), Watch(header[frameWatchOffset])}
}

func (l *pagedLog) readBody(f frame, scratch *[]byte) []byte {
	return l.readBytes(f.bodyPosition, f.bodyBytes, scratch)
}

func (l *pagedLog) setWatch(position uint64, watch Watch) {
	l.getBytesFrom(position + frameWatchOffset)[0] = byte(watch)
}

func computeFrameChecksum(position uint64, descriptor uint32, body []byte) uint32 {
	return checksum.Hash(uint32(position)^descriptor, body)
}

// appendFrame commits a frame and returns its position. The pool must have space.
func (l *pagedLog) appendFrame(kind frameKind, watch Watch, body []byte) uint64 {
	position, descriptor := l.head, uint32(len(body))<<2|uint32(kind)
	var header [frameHeaderBytes]byte
	binary.LittleEndian.PutUint64(header[:], uint64(computeFrameChecksum(position, descriptor, body))<<32|uint64(descriptor))
	header[frameWatchOffset] = byte(watch)
	mapped.Commit(&l.head, l.writeBytes(l.writeBytes(position, header[:]), body))
	return position
}

// writeBytes writes data past the head, takes pages from the pool as needed, and returns the end position.
func (l *pagedLog) writeBytes(position uint64, data []byte) uint64 {
	for len(data) > 0 {
		if position%pageBytes == 0 {
			*l.getPageEntry(position) = l.pool.allocatePage()
		}
		count := copy(l.getBytesFrom(position), data)
		position, data = position+uint64(count), data[count:]
	}
	return position
}

// evictOldest removes the oldest frame and returns its pages to the pool.
func (l *pagedLog) evictOldest() {
	pageStart := l.tail - l.tail%pageBytes
	mapped.Commit(&l.tail, l.readFrame(l.tail).getEnd())
	for ; pageStart+pageBytes <= l.tail; pageStart += pageBytes {
		l.pool.free = append(l.pool.free, *l.getPageEntry(pageStart))
	}
}

// movePagesBelow copies each of the log's pages with an index of pageCount or more to a free page.
func (l *pagedLog) movePagesBelow(pageCount int) {
	for position := l.tail - l.tail%pageBytes; position < l.head; position += pageBytes {
		if entry := l.getPageEntry(position); int(*entry) >= pageCount {
			page := l.pool.allocatePage()
			copy(l.pool.getPage(page), l.pool.getPage(*entry))
			mapped.Commit(entry, page)
		}
	}
}
