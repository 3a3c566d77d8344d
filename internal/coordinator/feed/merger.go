package feed

import (
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
)

const (
	// intervalPerReceiver keeps the fixed cost of a gateway's batches, about 15 µs for each agent, near a tenth of a core.
	intervalPerReceiver = 125 * time.Microsecond
	// ackTimeout is how long a batch waits for an agent that has kept up so far, and the highest backlog that is shared by
	// all agents of a gateway.
	ackTimeout = 250 * time.Millisecond
)

// GetBatchInterval returns the least time between the batches of a gateway with receiverCount agents.
func GetBatchInterval(receiverCount int) time.Duration {
	return intervalPerReceiver * time.Duration(receiverCount)
}

// Merger is a gateway's side of the feed. It numbers the batches and combines the agents' acks. A batch is settled once
// every agent that acknowledged the previous settled batch has acknowledged it, or after ackTimeout. The other agents
// are stragglers. Its times are on any monotonic clock.
type Merger struct {
	receivers []*Receiver
	headers   []model.FeedHeader // Of the next batch.
	// settled.number <= latest.number. awaitedCount counts the receivers whose last ack is for settled.
	settled, latest *batch
	awaitedCount    int
	ack             model.GatewayAck
}

type batch struct {
	number  uint64
	sentAt  time.Duration
	headers []model.FeedHeader // By shard: the latest section in this batch or an earlier one.
	next    *batch
}

// Receiver is one agent's connection.
type Receiver struct {
	connectionID uint64
	acknowledged *batch
	watermark    model.Watermark
	retryDelay   time.Duration
	load         receiverLoad
}

// NewMerger returns a Merger with no receiver.
func NewMerger() *Merger {
	first := new(batch)
	return &Merger{settled: first, latest: first}
}

// AddReceiver adds an agent that gets every later batch. The replay for its session covers the earlier ones.
func (m *Merger) AddReceiver(connectionID uint64) *Receiver {
	added := &Receiver{connectionID: connectionID, acknowledged: m.latest, watermark: model.Watermark{WatchAge: model.UnlimitedAge}}
	m.receivers = append(m.receivers, added)
	m.countAwaited(added, 1)
	return added
}

// RemoveReceiver removes an agent.
func (m *Merger) RemoveReceiver(removed *Receiver) {
	m.receivers = slices.DeleteFunc(m.receivers, func(other *Receiver) bool { return other == removed })
	m.countAwaited(removed, -1)
}

func (m *Merger) countAwaited(receiver *Receiver, change int) {
	if receiver.acknowledged == m.settled {
		m.awaitedCount += change
	}
}

// AddSection adds a section to the next batch. It returns false if a later term of the shard has sent one, which then gets
// the acks.
func (m *Merger) AddSection(header model.FeedHeader) bool {
	m.headers = append(m.headers, make([]model.FeedHeader, max(int(header.Shard)+1-len(m.headers), 0))...)
	isCurrent := header.Term >= m.headers[header.Shard].Term
	if isCurrent {
		m.headers[header.Shard] = header
	}
	return isCurrent
}

// CloseBatch returns the number of the batch that has the sections since the previous call.
func (m *Merger) CloseBatch(now time.Duration) uint64 {
	m.latest.next = &batch{number: m.latest.number + 1, sentAt: now, headers: slices.Clone(m.headers)}
	m.latest = m.latest.next
	return m.latest.number
}

// HandleAck reports whether Settle is due.
func (m *Merger) HandleAck(now time.Duration, receiver *Receiver, ack *model.BatchAck) bool {
	wasSilent := receiver.isSilent(now)
	m.countAwaited(receiver, -1)
	for next := receiver.acknowledged.next; next != nil && next.number <= ack.Number; next = next.next {
		receiver.acknowledged, receiver.watermark = next, ack.Watermark
		receiver.retryDelay = ack.RetryDelay
	}
	receiver.recordLoad(now, wasSilent, ack.HostLoad)
	m.countAwaited(receiver, 1)
	return m.awaitedCount == 0
}

// Settle passes an ack to send for each shard with a section that is newly settled. It returns the time after which to call
// it again, or zero.
func (m *Merger) Settle(now time.Duration, send func(*model.GatewayAck)) time.Duration {
	previous := m.settled
	for m.settled.next != nil && (m.awaitedCount == 0 || now-m.settled.next.sentAt >= ackTimeout) {
		m.settled, m.awaitedCount = m.settled.next, 0
		for _, receiver := range m.receivers {
			m.countAwaited(receiver, 1)
		}
	}
	if m.settled != previous {
		m.measureLags(now, &m.ack.Lags)
		m.sendAcks(previous, send)
	}
	if m.settled.next == nil {
		return 0
	}
	return m.settled.next.sentAt + ackTimeout - now
}

// GetSettledTime returns when the latest settled batch was closed.
func (m *Merger) GetSettledTime() time.Duration { return m.settled.sentAt }

func (m *Merger) sendAcks(previous *batch, send func(*model.GatewayAck)) {
	ack := &m.ack
	ack.Watermark = model.Watermark{WatchAge: model.UnlimitedAge}
	var stragglers []*Receiver
	for _, receiver := range m.receivers {
		ack.WatchAge = min(ack.WatchAge, receiver.watermark.WatchAge)
		if receiver.acknowledged.number < m.settled.number || receiver.watermark.Backlog > ackTimeout {
			stragglers = append(stragglers, receiver)
		} else {
			ack.Backlog = max(ack.Backlog, receiver.watermark.Backlog)
		}
	}
	for shard, header := range m.settled.headers {
		if header == previous.getHeader(shard) {
			continue
		}
		ack.FeedHeader, ack.Stragglers = header, ack.Stragglers[:0]
		for _, receiver := range stragglers {
			straggler := model.Straggler{ConnectionID: receiver.connectionID, Backlog: receiver.watermark.Backlog, RetryDelay: receiver.retryDelay}
			if last := receiver.acknowledged.getHeader(shard); last.Term == header.Term {
				straggler.Time, straggler.To = last.Time, last.To
			}
			ack.Stragglers = append(ack.Stragglers, straggler)
		}
		send(ack)
	}
}

func (b *batch) getHeader(shard int) model.FeedHeader {
	if shard >= len(b.headers) {
		return model.FeedHeader{}
	}
	return b.headers[shard]
}
