package traversal

import (
	"github.com/dalmora-pay/retrace/internal/manifest"
	"github.com/dalmora-pay/retrace/internal/model"
)

const (
	minInlineCredit = 1 << 10
	maxInlineCredit = 32 << 10
	maxFetchCredit  = 1 << 20
	// hostBudgetDivisor bounds the share of the budget that requests to one host may take.
	hostBudgetDivisor = 8
)

// fetcher schedules requests for pinned data, oldest first.
//
// The budget cannot deadlock: credit returns when a host answers or falls silent, and a trace stores what it holds
// after Options.CollectingDelay even if it lacks other data.
type fetcher struct {
	budget         int64
	queue          []memberReference
	unblockedPeers []*peer // Peers that have blocked fetches and returned credit.
	scaledPinBytes uint64  // pinAverageWeight times the moving average of the size of a pin.
}

const pinAverageWeight = 64

type memberReference struct {
	trace      *trace
	member     *member
	generation uint32
}

func (f *fetcher) recordPinSize(size uint64) {
	f.scaledPinBytes += min(size, maxInlineCredit) - f.scaledPinBytes/pinAverageWeight
}

func (f *fetcher) isPeerFull(p *peer) bool { return p.requestedBytes*hostBudgetDivisor >= f.budget }

func (e *Engine) getUsedBytes() int64 { return e.stats.HeldBytes + e.stats.RequestedBytes }

// getInlineCredit returns the credit for a request to a host whose data size is unknown. The last quarter of the
// budget is for fetches, so older traces go first under load.
func (e *Engine) getInlineCredit(p *peer) uint32 {
	f := &e.fetcher
	switch used := e.getUsedBytes(); {
	case used >= f.budget/4*3 || f.isPeerFull(p):
		return 0
	case used+maxInlineCredit <= f.budget/(2*hostBudgetDivisor):
		return maxInlineCredit
	default:
		return uint32(min(max(3*f.scaledPinBytes/pinAverageWeight, minInlineCredit), maxInlineCredit))
	}
}

// reserveCredit replaces the member's credit.
func (e *Engine) reserveCredit(m *member, credit uint32) {
	p, change := m.peer, int64(credit)-int64(m.credit)
	m.credit = credit
	p.requestedBytes += change
	e.stats.RequestedBytes += change
	if change < 0 && len(p.blockedFetches) > 0 && !p.isUnblocked {
		p.isUnblocked = true
		e.fetcher.unblockedPeers = append(e.fetcher.unblockedPeers, p)
	}
}

func (e *Engine) returnCredit(m *member) { e.reserveCredit(m, 0) }

func (e *Engine) setStream(t *trace, m *member, offset, endOffset uint64) {
	e.stats.UnfetchedBytes += int64(endOffset-offset) - int64(m.endOffset-m.offset)
	m.offset, m.endOffset = offset, endOffset
	setCounted(&m.isUnfetched, offset < endOffset, &t.unfetchedCount)
}

// receiveData takes the part of a report's data that continues the member's stream, and queues a fetch for the rest.
func (e *Engine) receiveData(t *trace, m *member, report *model.Report) {
	offset, endOffset := m.offset, max(m.endOffset, report.EndOffset)
	if report.ReleasedOffset > offset {
		offset, m.hasSkipped = report.ReleasedOffset, true
		e.loadRevisions(t)
	}
	dataEnd := report.DataOffset + uint64(len(report.Data))
	// Credit that an answer left is not reserved, so updates can exceed the budget. They are then fetched again.
	hasCapacity := report.Flags&model.ReportAnswer != 0 || e.stats.HeldBytes < e.fetcher.budget
	if hasCapacity && report.DataOffset <= offset && offset < dataEnd && !t.isOversized {
		blocks := report.Data[offset-report.DataOffset:]
		spanBytes := t.spanBytes + uint64(len(blocks))*report.SpanBytes/max(report.EndOffset, dataEnd)
		if t.isOversized = spanBytes > e.options.MaxTraceBytes; !t.isOversized {
			e.holdChunk(t, chunk{member: m, blocks: blocks})
			offset, t.spanBytes = dataEnd, spanBytes
		}
	}
	if t.isOversized && offset < endOffset {
		offset, m.AccountedSpanCount = endOffset, m.seenSpanCount
		m.Flags |= manifest.HostSizeLimit
	}
	e.setStream(t, m, offset, max(offset, endOffset))
	if m.isUnfetched {
		e.queueFetch(t, m)
	} else if m.seenSpanCount > m.AccountedSpanCount {
		m.SpanCount += m.seenSpanCount - m.AccountedSpanCount
		m.AccountedSpanCount, t.hasGrown = m.seenSpanCount, true
	}
}

func (e *Engine) holdChunk(t *trace, received chunk) {
	if len(t.chunks) == 0 {
		t.heldSince = e.now
		e.timers.schedule(t, e.now+e.options.CollectingDelay)
	}
	if t.chunks = append(t.chunks, received); len(t.chunks) == inlineLength+1 {
		clear(t.inline.chunks[:]) // The list has moved. Its old copy would keep network frames alive.
	}
	t.heldBytes += int64(len(received.blocks))
	e.stats.HeldBytes += int64(len(received.blocks))
}

// copyChunks moves the held data of a waiting trace out of network frames, which are much larger than one chunk.
func (t *trace) copyChunks() {
	aliased, size := t.chunks[t.copiedCount:], 0
	prefetchChunks(aliased)
	for _, held := range aliased {
		size += len(held.blocks)
	}
	copied := make([]byte, 0, size)
	for index, held := range aliased {
		copied = append(copied, held.blocks...)
		aliased[index].blocks = copied[len(copied)-len(held.blocks):]
	}
	t.copiedCount = len(t.chunks)
}

func (e *Engine) dropChunks(t *trace) {
	e.stats.HeldBytes -= t.heldBytes
	clear(t.chunks)
	t.chunks, t.copiedCount, t.heldBytes = t.chunks[:0], 0, 0
}

func (e *Engine) queueFetch(t *trace, m *member) {
	if !m.isQueued && !m.isFetching {
		m.isQueued = true
		e.fetcher.queue = append(e.fetcher.queue, memberReference{t, m, t.generation})
	}
}

// sendFetches sends queued fetches while the budget has space.
func (e *Engine) sendFetches() {
	f := &e.fetcher
	for e.getUsedBytes() < f.budget {
		switch {
		case len(f.unblockedPeers) > 0:
			if p := f.unblockedPeers[0]; len(p.blockedFetches) > 0 && !f.isPeerFull(p) {
				e.sendFetch(popFront(&p.blockedFetches))
			} else {
				popFront(&f.unblockedPeers).isUnblocked = false
			}
		case len(f.queue) > 0:
			e.sendFetch(popFront(&f.queue))
		default:
			return
		}
	}
}

func (e *Engine) sendFetch(reference memberReference) {
	t, m := reference.trace, reference.member
	switch {
	case reference.generation != t.generation:
	case !m.isUnfetched || m.isUnanswered: // An answer queues the fetch again.
		m.isQueued = false
	case e.fetcher.isPeerFull(m.peer):
		m.peer.blockedFetches = append(m.peer.blockedFetches, reference)
	default:
		m.isQueued = false
		e.stats.Fetches++
		credit := min(m.endOffset-m.offset+minInlineCredit, maxFetchCredit, uint64(e.fetcher.budget/hostBudgetDivisor)+1)
		e.sendRequest(t, m, uint32(credit), true)
	}
}
