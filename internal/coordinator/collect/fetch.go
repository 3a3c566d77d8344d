package collect

import (
	"time"

	"github.com/dalmora-pay/retrace/internal/coordinator/feed"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
)

const (
	// InlineCreditBytes is the most span data that a report has unless it answers a fetch.
	InlineCreditBytes = 32 << 10
	maxFetchCredit    = 1 << 20
	fetchMarginBytes  = 1 << 10 // For spans that arrive before the fetch.
	// hostBudgetDivisor bounds the share of the budget that requests to one host may take.
	hostBudgetDivisor = 8
)

// fetcher sends requests with credit for span data, and holds that data until it is stored. It fetches the oldest first.
//
// The budget cannot deadlock: credit returns when a host answers or lags, and a trace stores what it holds after
// maxFetchHold even if it lacks other data.
type fetcher struct {
	*environment
	budget         int64
	peers          []*peer // By feed.Host.Index.
	queue          []memberReference
	unblockedPeers []*peer // Peers that have blocked fetches and returned credit.
	request        model.PinRequest
}

// peer is the state of the transfers from one host, over all traces.
type peer struct {
	host           *feed.Host
	answeredAt     time.Duration
	heardAt        time.Duration // Of its last report or match.
	requestedBytes int64
	blockedFetches []memberReference // Waiting until requestedBytes is below the cap for one host.
	isUnblocked    bool              // The peer is in fetcher.unblockedPeers.
}

type memberReference struct {
	trace      *trace
	generation uint32
	index      int32
}

func (f *fetcher) getPeer(host *feed.Host) *peer {
	f.peers = append(f.peers, make([]*peer, max(host.Index+1-len(f.peers), 0))...)
	if p := f.peers[host.Index]; p == nil || p.host != host {
		f.peers[host.Index] = &peer{host: host, heardAt: never}
	}
	return f.peers[host.Index]
}

// mayAnswer reports whether a request may reach the host. One that is far behind the feed may still deliver what it has reported.
func (f *fetcher) mayAnswer(p *peer) bool {
	return p.host.IsAwaited() || f.now-p.heardAt < feed.MaxLag && !p.host.HasLeft
}

func (f *fetcher) isPeerFull(p *peer) bool { return p.requestedBytes*hostBudgetDivisor >= f.budget }

func (f *fetcher) getUsedBytes() int64 { return f.stats.HeldBytes + f.stats.RequestedBytes }

// isMemoryLow reports whether traces should fold and store sooner, at the cost of further revisions.
func (f *fetcher) isMemoryLow() bool { return f.stats.HeldBytes >= f.budget/2 && f.budget > 0 }

// getInlineCredit returns the credit for a pin of unknown size: a match of the feed, or a request for its state. It is not
// reserved. The last quarter of the budget is for fetches, so older traces go first under load.
func (f *fetcher) getInlineCredit() uint32 {
	if f.getUsedBytes() >= f.budget/4*3 {
		return 0
	}
	return InlineCreditBytes
}

// sendRequest sends nothing to a host that cannot answer. On its return the feed finds what it holds.
func (f *fetcher) sendRequest(t *trace, m *member, credit uint32, isFetch bool) {
	host := m.peer.host
	if !m.isUnanswered && !m.isFetching {
		m.awaitedSince = f.now
	}
	if m.requestedAt, m.isFetching, m.sessionCount = f.now, isFetch, host.SessionCount; !f.mayAnswer(m.peer) {
		m.sessionCount--
		return
	}
	if f.reserveCredit(m, 0); isFetch {
		f.reserveCredit(m, credit)
	}
	f.request = model.PinRequest{TraceID: t.id, TriggerIndex: t.triggerIndex, PinID: m.pinID, Offset: m.offset, Credit: credit, Fetch: isFetch}
	f.effects.SendPin(host, &f.request)
}

// reserveCredit replaces the member's credit.
func (f *fetcher) reserveCredit(m *member, credit uint32) {
	p, change := m.peer, int64(credit)-int64(m.credit)
	if change == 0 {
		return
	}
	m.credit = credit
	p.requestedBytes += change
	f.stats.RequestedBytes += change
	if change < 0 && len(p.blockedFetches) > 0 && !p.isUnblocked {
		p.isUnblocked = true
		f.unblockedPeers = append(f.unblockedPeers, p)
	}
}

func (f *fetcher) isOverdue(m *member) bool {
	return (m.isUnanswered || m.isFetching) && f.now-m.awaitedSince >= deliveryTimeout
}

// setStream sets the member's offsets, and updates its share of the backlog. A host that lags has no share.
func (f *fetcher) setStream(t *trace, m *member, offset, endOffset uint64) {
	if m.isResponsive {
		f.stats.UnfetchedBytes -= int64(m.endOffset - m.offset)
	}
	m.offset, m.endOffset = offset, endOffset
	if setCounted(&m.isResponsive, m.isAwaited() && m.peer.host.IsResponsive() && !f.isOverdue(m), &t.responsiveCount); m.isResponsive {
		f.stats.UnfetchedBytes += int64(endOffset - offset)
	} else {
		f.reserveCredit(m, 0)
	}
}

// receiveData takes the part of a report's data that continues the member's stream, and queues a fetch for the rest.
func (f *fetcher) receiveData(t *trace, index int, report *model.Report) {
	m, isAnswer := &t.members[index], report.Flags&model.ReportAnswer != 0
	offset, endOffset, dataEnd := max(m.offset, report.ReleasedOffset), max(m.endOffset, report.EndOffset), report.DataOffset+uint64(len(report.Data))
	// Data without reserved credit can exceed the budget. It is then fetched again.
	hasCapacity := m.credit > 0 || f.stats.HeldBytes < f.budget
	// A repeated answer must not end the current fetch, or each one would start another chain of fetches.
	if isAnswer && (dataEnd > m.offset || offset == endOffset) || !m.isFetching {
		m.isFetching, m.peer.answeredAt = false, f.now
		f.reserveCredit(m, 0)
	}
	if hasCapacity && report.DataOffset <= offset && offset < dataEnd && !t.isOversized {
		blocks := report.Data[offset-report.DataOffset:]
		spanBytes := m.estimateSpanBytes(report, uint64(len(blocks)), dataEnd)
		if t.isOversized = t.evidence.SpanBytes+spanBytes > f.MaxTraceBytes; !t.isOversized {
			t.evidence.AddChunk(index, blocks, spanBytes)
			t.heldBytes += int64(len(blocks))
			f.stats.HeldBytes += int64(len(blocks))
			offset = dataEnd
		}
	}
	isCutOff := t.isOversized && offset < endOffset
	if isCutOff {
		offset = endOffset
		t.evidence.AddFlags(index, manifest.HostSizeLimit)
	}
	if offset >= endOffset {
		m.isFetching = false
		t.evidence.Parts[index].AccountForSpans(!isCutOff)
	} else if !m.isQueued && !m.isFetching {
		m.isQueued = true
		f.queue = append(f.queue, memberReference{t, t.generation, int32(index)})
	}
	f.setStream(t, m, offset, max(offset, endOffset))
}

// estimateSpanBytes returns the uncompressed size of the byteCount bytes of the stream before dataEnd. It divides only what
// earlier calls have not counted, so the sum for a pin never exceeds report.SpanBytes, however its compression ratio varies.
func (m *member) estimateSpanBytes(report *model.Report, byteCount, dataEnd uint64) uint64 {
	remainingSpanBytes := report.SpanBytes - min(m.countedSpanBytes, report.SpanBytes)
	remainingStreamBytes := max(report.EndOffset, dataEnd) - m.countedOffset
	m.countedSpanBytes += (dataEnd - m.countedOffset) * remainingSpanBytes / remainingStreamBytes
	m.countedOffset = dataEnd
	return byteCount * remainingSpanBytes / remainingStreamBytes
}

// copyChunks moves the held data of a waiting trace out of network frames, which are much larger than one chunk.
func (c *collection) copyChunks() {
	aliased, size := c.evidence.Chunks[c.copiedCount:], 0
	for _, held := range aliased {
		size += len(held.Blocks)
	}
	copied := make([]byte, 0, size)
	for index, held := range aliased {
		copied = append(copied, held.Blocks...)
		aliased[index].Blocks = copied[len(copied)-len(held.Blocks):]
	}
	c.copiedCount = len(c.evidence.Chunks)
}

func (e *environment) dropChunks(t *trace) {
	e.stats.HeldBytes -= t.heldBytes
	clear(t.evidence.Chunks)
	t.evidence.Chunks, t.copiedCount, t.heldBytes = t.evidence.Chunks[:0], 0, 0
}

// cancelTransfers returns the trace's share of the budget and of the backlog.
func (f *fetcher) cancelTransfers(t *trace) {
	for index := range t.members {
		t.members[index].isUnanswered = false
		f.setStream(t, &t.members[index], 0, 0)
	}
	f.dropChunks(t)
}

// sendFetches sends queued fetches while the budget has space.
func (f *fetcher) sendFetches() {
	for f.getUsedBytes() < f.budget {
		switch {
		case len(f.unblockedPeers) > 0:
			if p := f.unblockedPeers[0]; len(p.blockedFetches) > 0 && !f.isPeerFull(p) {
				f.sendFetch(popFront(&p.blockedFetches))
			} else {
				popFront(&f.unblockedPeers).isUnblocked = false
			}
		case len(f.queue) > 0:
			f.sendFetch(popFront(&f.queue))
		default:
			return
		}
	}
}

func (f *fetcher) sendFetch(reference memberReference) {
	if reference.generation != reference.trace.generation {
		return
	}
	switch m := &reference.trace.members[reference.index]; {
	case !m.isUnfetched() || m.isUnanswered: // An answer queues the fetch again.
		m.isQueued = false
	case f.isPeerFull(m.peer):
		m.peer.blockedFetches = append(m.peer.blockedFetches, reference)
	default:
		m.isQueued = false
		credit := min(m.endOffset-m.offset+fetchMarginBytes, maxFetchCredit, uint64(f.budget/hostBudgetDivisor)+1)
		f.sendRequest(reference.trace, m, uint32(credit), true)
	}
}
