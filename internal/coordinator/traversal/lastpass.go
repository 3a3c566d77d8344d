package traversal

import (
	"maps"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/coordinator/broadcast"
	"github.com/dalmora-pay/retrace/internal/manifest"
	"github.com/dalmora-pay/retrace/internal/model"
)

const (
	// probeTriggerIndex marks a PinRequest for a finished trace. Its answer is handled like a reminder.
	probeTriggerIndex = 0
	// lastPassResolution is the width of the deadlines that share a batch.
	lastPassResolution = 100 * time.Millisecond
	// recheckInterval lets hosts that return together share one scan of the waiting entries.
	recheckInterval = time.Second
	// Exporters retry with a backoff, so a host that has returned is asked again in each exportRetryInterval of the
	// next exportRetryPeriod.
	exportRetryInterval = 3 * time.Second
	exportRetryPeriod   = 20 * time.Second
)

// lastPassQueue holds finished traces until one more pass has looked for spans that arrived late on a host with no
// watch. An entry takes 32 bytes and 4 for each host, and holds no pointer.
type lastPassQueue struct {
	waiting  map[int64]*lastPassBatch // By deadline, in units of lastPassResolution.
	nextSlot int64                    // The lowest key that waiting may have.
	running  []*lastPassBatch         // In order of sequence.

	absentHosts []absentHost
	recheckedAt time.Duration
}

// absentHost is a warning in some complete trace, and may hold or still receive spans of it.
type absentHost struct {
	key                      model.HostKey
	nextRecheckAt, expiresAt time.Duration
}

type lastPassBatch struct {
	entries []lastPassEntry
	peers   []uint32 // The numbers of the peers that watch the traces.

	startedAt                   time.Duration
	firstSequence, lastSequence uint64
	indexes                     map[model.TraceID]int // Built at the first match.
}

type lastPassEntry struct {
	id            model.TraceID
	requestStart  int32 // In units of lastPassResolution since the engine started, rounded down.
	peersStart    uint32
	peersEnd      uint32
	hasAbsentHost bool // The trace is complete without the proof of a host in absentHosts.
}

// GetLastPassWindow returns the age of the oldest trigger whose last pass an earlier leader may not have completed.
func (e *Engine) GetLastPassWindow() time.Duration {
	return e.options.LastPassDelay + broadcast.ReplyTimeout
}

// ResumeLastPass schedules the last pass of a trace that an earlier leader finished. revisions are those of a trace
// that has model.TermLastPass, and need no data.
func (e *Engine) ResumeLastPass(now time.Duration, id model.TraceID, revisions []model.Revision) {
	e.setTime(now)
	stored, isValid := decodeLastManifest(revisions)
	if !isValid || e.traces.findTrace(id) != nil {
		return
	}
	// These times are estimates from the earlier leader's wall clock. They affect no status.
	header := &revisions[len(revisions)-1].Header
	triggeredAt := now - max(e.options.GetWallTime().Sub(time.UnixMicro(header.AcceptedAtUnixMicro)), 0)
	duration := time.Duration(min(header.EndUnixNano-header.StartUnixNano, uint64(time.Hour)))
	e.scheduleLastPass(id, &stored, triggeredAt, triggeredAt-duration-e.options.SettleWindow, func(peers []uint32) []uint32 {
		for _, host := range stored.Hosts {
			if !slices.Contains(stored.Progress.AwaitedHosts, host.Name) {
				peers = append(peers, e.getPeer(model.HashHostName(host.Name), host.Name).number)
			}
		}
		return peers
	})
}

// scheduleLastPass adds an entry for a finished trace. appendWatchers appends the numbers of the peers that watch it.
func (e *Engine) scheduleLastPass(
	id model.TraceID, finished *manifest.Manifest, triggeredAt, requestStart time.Duration, appendWatchers func([]uint32) []uint32,
) {
	queue := &e.lastPasses
	if len(queue.waiting) == 0 {
		queue.waiting, queue.nextSlot = make(map[int64]*lastPassBatch), int64(e.now/lastPassResolution)
	}
	deadline := max(triggeredAt+e.options.LastPassDelay, e.now+broadcast.PassTimeout)
	slot := int64(deadline/lastPassResolution) + 1
	batch := queue.waiting[slot]
	if batch == nil {
		batch = new(lastPassBatch)
		queue.waiting[slot] = batch
	}
	entry := lastPassEntry{
		id: id, requestStart: int32((requestStart-e.startedAt)/lastPassResolution - 1), peersStart: uint32(len(batch.peers)),
		hasAbsentHost: finished.Status == model.StatusComplete && e.recordAbsentHosts(finished),
	}
	batch.peers = appendWatchers(batch.peers)
	entry.peersEnd = uint32(len(batch.peers))
	batch.entries = append(batch.entries, entry)
	e.stats.LastPassBacklog++
}

// recordAbsentHosts remembers the unverified hosts that were unresponsive or may have refused an export, and reports
// whether there is any.
func (e *Engine) recordAbsentHosts(finished *manifest.Manifest) (hasAbsentHost bool) {
	queue := &e.lastPasses
	for _, host := range finished.Progress.Unverified {
		key := model.HashHostName(host.Name)
		index := slices.IndexFunc(queue.absentHosts, func(absent absentHost) bool { return absent.key == key })
		if index < 0 {
			wasAbsent := host.Reason == model.ReasonUnreachable || !e.isResponsive(e.fleet.Resolve(key))
			if finished.Evidence == manifest.EvidenceExact && !wasAbsent {
				continue
			}
			index, queue.absentHosts = len(queue.absentHosts), append(queue.absentHosts, absentHost{key: key})
		}
		queue.absentHosts[index].expiresAt, hasAbsentHost = e.now+exportRetryPeriod, true
	}
	return hasAbsentHost
}

// recheckReturnedHosts asks each absent host that has returned for the traces that were completed without it. By their
// last pass it may have overwritten them.
func (e *Engine) recheckReturnedHosts() {
	queue, isAnyHostDue := &e.lastPasses, false
	if e.now-queue.recheckedAt < recheckInterval {
		return
	}
	queue.recheckedAt = e.now
	queue.absentHosts = slices.DeleteFunc(queue.absentHosts, func(absent absentHost) bool {
		return e.now > absent.expiresAt || e.fleet.Resolve(absent.key) == nil
	})
	for index := range queue.absentHosts {
		if absent := &queue.absentHosts[index]; !e.isResponsive(e.fleet.Resolve(absent.key)) {
			absent.nextRecheckAt, absent.expiresAt = 0, e.now+exportRetryPeriod
		} else if e.now >= absent.nextRecheckAt {
			e.broadcasts.RequestFullBroadcast(absent.key)
			absent.nextRecheckAt, isAnyHostDue = e.now.Truncate(exportRetryInterval)+exportRetryInterval, true
		}
	}
	if isAnyHostDue {
		e.startBatch(queue.copyEntriesWithAbsentHost(), e.broadcasts.JoinRecheck)
	}
}

func (q *lastPassQueue) copyEntriesWithAbsentHost() *lastPassBatch {
	copied := new(lastPassBatch)
	for _, slot := range slices.Sorted(maps.Keys(q.waiting)) {
		batch := q.waiting[slot]
		for _, entry := range batch.entries {
			if entry.hasAbsentHost {
				peersStart := uint32(len(copied.peers))
				copied.peers = append(copied.peers, batch.peers[entry.peersStart:entry.peersEnd]...)
				entry.peersStart, entry.peersEnd = peersStart, uint32(len(copied.peers))
				copied.entries = append(copied.entries, entry)
			}
		}
	}
	return copied
}

// startBatch passes each entry to join, which returns the sequence of its pass.
func (e *Engine) startBatch(batch *lastPassBatch, join func(model.TraceID) uint64) {
	batch.startedAt, batch.firstSequence = e.now, e.broadcasts.GetNextSequence()
	for _, entry := range batch.entries {
		batch.lastSequence = join(entry.id)
	}
	if running := e.lastPasses.running; len(running) > 0 { // findEntry needs ascending values.
		batch.lastSequence = max(batch.lastSequence, running[len(running)-1].lastSequence)
	}
	e.lastPasses.running = append(e.lastPasses.running, batch)
}

func (e *Engine) startLastPasses() {
	queue := &e.lastPasses
	for len(queue.running) > 0 && e.now-queue.running[0].startedAt > broadcast.ReplyTimeout {
		popFront(&queue.running)
	}
	for ; len(queue.waiting) > 0 && queue.nextSlot <= int64(e.now/lastPassResolution); queue.nextSlot++ {
		batch := queue.waiting[queue.nextSlot]
		if batch == nil {
			continue
		}
		delete(queue.waiting, queue.nextSlot)
		e.stats.LastPassBacklog -= len(batch.entries)
		e.startBatch(batch, e.broadcasts.JoinLastPass)
	}
}

// findEntry returns the entry of a trace in the pass with this sequence and the peers that watch it, or nil.
func (q *lastPassQueue) findEntry(id model.TraceID, sequence uint64) (*lastPassEntry, []uint32) {
	for _, batch := range slices.Backward(q.running) {
		if batch.lastSequence < sequence {
			break
		}
		if batch.firstSequence > sequence {
			continue
		}
		if batch.indexes == nil {
			batch.indexes = make(map[model.TraceID]int, len(batch.entries))
			for index, entry := range batch.entries {
				batch.indexes[entry.id] = index
			}
		}
		if index, exists := batch.indexes[id]; exists {
			entry := &batch.entries[index]
			return entry, batch.peers[entry.peersStart:entry.peersEnd]
		}
	}
	return nil, nil
}

// handleLastPassMatch pins a finished trace on a host that holds it, unless the host still has the summary whose watch
// bit reports late spans.
func (e *Engine) handleLastPassMatch(id model.TraceID, host model.HostKey, reply *model.BroadcastReply) {
	entry, watchers := e.lastPasses.findEntry(id, reply.Sequence)
	if entry == nil {
		return // Another trace has the same fingerprint.
	}
	requestAge := e.getRealTime() - e.startedAt - time.Duration(entry.requestStart)*lastPassResolution
	isBufferNewer := func(loss model.LossInterval) bool {
		return loss.Reason == model.ReasonBufferLost && loss.EndAge < requestAge
	}
	hasSummary := reply.Coverage.HistoryAge > requestAge && !slices.ContainsFunc(reply.Coverage.Losses, isBufferNewer)
	if p := e.peers[host]; p != nil && hasSummary && slices.Contains(watchers, p.number) {
		return
	}
	e.stats.PinRequests++
	e.request = model.PinRequest{TraceID: id, TriggerIndex: probeTriggerIndex}
	e.effects.SendPin(host, &e.request)
}
