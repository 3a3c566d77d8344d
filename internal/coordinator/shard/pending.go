package shard

import (
	"encoding/binary"
	"maps"
	"math"
	"time"

	"github.com/dalmora-pay/retrace/internal/encoding/codec"
	"github.com/dalmora-pay/retrace/internal/model"
)

// Tables keep their largest capacity, so those that had minShrinkCount pending traces are copied after that backlog.
const minShrinkCount = 2048

// pendingSet holds the traces with unfinished triggers. A node has millions in a storm, so entries has no pointer for the
// garbage collector to follow, and adding one allocates nothing.
type pendingSet struct {
	entries pendingTable
	// triggerLists has all triggers of the traces that have had more than one.
	triggerLists  map[model.TraceID][]model.Trigger
	sources       sourceTable
	deferredCount int
}

func newPendingSet() *pendingSet {
	return &pendingSet{entries: newPendingTable(), triggerLists: map[model.TraceID][]model.Trigger{}, sources: newSourceTable()}
}

func (p *pendingSet) applySubmissions(submissions []Submission, triggerIndex uint64, now time.Duration, finishedBefore int64) {
	forEachPrefetched(&p.entries, submissions, func(s *Submission) model.TraceID { return s.TraceID }, func(s *Submission, hash uint32) {
		index, found := p.entries.findSlot(s.TraceID, hash)
		if !found {
			p.insertEntry(index, hash, s, triggerIndex, now, finishedBefore)
			return
		}
		entry := &p.entries.slots[index]
		entry.triggerIndex = triggerIndex
		if s.Deferral != NotDeferred {
			p.deferredCount += countDeferred(s.Deferral) - countDeferred(entry.deferral)
			entry.deferral, entry.isPromoted = s.Deferral, s.Deferral == Deferred && (entry.isPromoted || entry.deferral != Deferred)
		}
		if s.Trigger.Name != "" || s.Deferral == Granted {
			entry.triggeredAt = now
		}
		if s.Deferral == Granted {
			return
		}
		triggers := p.triggerLists[s.TraceID]
		if triggers == nil {
			triggers = p.appendTriggers(nil, entry)
		}
		p.triggerLists[s.TraceID] = model.MergeTrigger(triggers, s.Trigger)
	})
}

func countDeferred(deferral Deferral) int {
	if deferral == Deferred {
		return 1
	}
	return 0
}

// applyMarkers changes nothing for a trace that is pending. Any completion ends a marker.
func (p *pendingSet) applyMarkers(ids []model.TraceID, now time.Duration, finishedBefore int64) {
	forEachPrefetched(&p.entries, ids, func(id *model.TraceID) model.TraceID { return *id }, func(id *model.TraceID, hash uint32) {
		if index, found := p.entries.findSlot(*id, hash); !found {
			p.insertEntry(index, hash, &Submission{TraceID: *id}, 0, now, finishedBefore)
		}
	})
}

func (p *pendingSet) insertEntry(index int, hash uint32, first *Submission, triggerIndex uint64, now time.Duration, finishedBefore int64) {
	p.entries.insertEntry(index, pendingEntry{
		hash: hash, sourceIndex: p.sources.addReference(first.Trigger), id: first.TraceID, triggerIndex: triggerIndex, triggeredAt: now,
		acceptedAtUnixMicro: first.Trigger.AcceptedAtUnixMicro, triggerID: first.Trigger.ID, pendingSince: now, finishedBefore: finishedBefore,
		deferral: first.Deferral,
	})
	p.deferredCount += countDeferred(first.Deferral)
}

func (p *pendingSet) appendTriggers(dst []model.Trigger, entry *pendingEntry) []model.Trigger {
	if triggers := p.triggerLists[entry.id]; triggers != nil {
		return append(dst, triggers...)
	}
	trigger := p.sources.sources[entry.sourceIndex].Trigger
	trigger.AcceptedAtUnixMicro, trigger.ID = entry.acceptedAtUnixMicro, entry.triggerID
	return append(dst, trigger)
}

func (e *pendingEntry) isCompletedBy(completion *Completion) bool {
	return e.triggerIndex <= completion.TriggerIndex && e.deferral != Deferred
}

func (p *pendingSet) describeEntry(entry *pendingEntry) PendingTrace {
	return PendingTrace{entry.id, entry.triggerIndex, entry.triggeredAt, p.appendTriggers(nil, entry), entry.pendingSince, entry.deferral, entry.isPromoted}
}

func (p *pendingSet) applyCompletions(completions []Completion) {
	forEachPrefetched(&p.entries, completions, func(c *Completion) model.TraceID { return c.TraceID }, func(c *Completion, hash uint32) {
		if index, found := p.entries.findSlot(c.TraceID, hash); found && p.entries.slots[index].isCompletedBy(c) {
			p.sources.removeReference(p.entries.slots[index].sourceIndex)
			p.entries.removeEntry(index)
			delete(p.triggerLists, c.TraceID)
		} else if found {
			entry := &p.entries.slots[index]
			entry.pendingSince, entry.finishedBefore = entry.triggeredAt, math.MaxInt64
		}
	})
	if slotCount := len(p.entries.slots); slotCount >= 2*minShrinkCount && p.entries.count < slotCount/16 {
		p.entries.resizeSlots()
		sources := newSourceTable()
		for entry := range p.entries.iterateEntries() {
			entry.sourceIndex = sources.addReference(p.sources.sources[entry.sourceIndex].Trigger)
		}
		p.triggerLists, p.sources = maps.Collect(maps.All(p.triggerLists)), sources
	}
}

// appendSnapshot appends the traces in any order. One with a later named trigger is preceded by an element for its oldest
// trigger, from which readPendingSet takes pendingSince.
func (p *pendingSet) appendSnapshot(dst []byte) []byte {
	var previous model.Trigger
	var triggers []model.Trigger
	elementCount := p.entries.count
	for entry := range p.entries.iterateEntries() {
		if entry.pendingSince < entry.triggeredAt {
			elementCount++
		}
	}
	dst = binary.AppendUvarint(dst, uint64(elementCount))
	appendElement := func(entry *pendingEntry, at time.Duration, triggers []model.Trigger) {
		dst = binary.AppendUvarint(append(dst, entry.id[:]...), entry.triggerIndex)
		dst = binary.AppendUvarint(codec.AppendDuration(dst, at), uint64(len(triggers)))
		for _, trigger := range triggers {
			dst = appendTrigger(dst, trigger, &previous)
		}
		dst = codec.AppendBool(append(dst, byte(entry.deferral)), entry.isPromoted)
	}
	for entry := range p.entries.iterateEntries() {
		if triggers = p.appendTriggers(triggers[:0], entry); entry.pendingSince < entry.triggeredAt {
			appendElement(entry, entry.pendingSince, triggers[:1])
		}
		appendElement(entry, entry.triggeredAt, triggers)
	}
	return dst
}

func readPendingSet(reader *codec.Reader, isOfVersion4 bool) *pendingSet {
	p := newPendingSet()
	var previous model.Trigger
	for range reader.ReadCount(len(model.TraceID{})) {
		id, triggerIndex, triggeredAt := reader.ReadTraceID(), reader.ReadUvarint(), reader.ReadDuration()
		for range reader.ReadCount(1) {
			p.applySubmissions([]Submission{{TraceID: id, Trigger: readTrigger(reader, &previous, isOfVersion4)}}, triggerIndex, triggeredAt, math.MaxInt64)
		}
		deferral, isPromoted := readDeferral(reader, isOfVersion4), isOfVersion4 && reader.ReadBool()
		if index, found := p.entries.findSlot(id, p.entries.hashID(id)); found {
			p.deferredCount += countDeferred(deferral) - countDeferred(p.entries.slots[index].deferral)
			p.entries.slots[index].deferral, p.entries.slots[index].isPromoted = deferral, isPromoted
		}
	}
	return p
}

// sourceTable numbers the distinct triggers that are in use, disregarding their acceptance times and IDs.
type sourceTable struct {
	sources     []source
	indexes     map[model.Trigger]uint32
	freeIndexes []uint32
}

type source struct {
	model.Trigger
	referenceCount int
}

func newSourceTable() sourceTable { return sourceTable{indexes: map[model.Trigger]uint32{}} }

func (t *sourceTable) addReference(trigger model.Trigger) uint32 {
	trigger.AcceptedAtUnixMicro, trigger.ID = 0, 0
	index, found := t.indexes[trigger]
	if !found {
		if last := len(t.freeIndexes) - 1; last >= 0 {
			index, t.freeIndexes = t.freeIndexes[last], t.freeIndexes[:last]
		} else {
			index, t.sources = uint32(len(t.sources)), append(t.sources, source{})
		}
		t.sources[index].Trigger, t.indexes[trigger] = trigger, index
	}
	t.sources[index].referenceCount++
	return index
}

func (t *sourceTable) removeReference(index uint32) {
	if t.sources[index].referenceCount--; t.sources[index].referenceCount == 0 {
		delete(t.indexes, t.sources[index].Trigger)
		t.sources[index], t.freeIndexes = source{}, append(t.freeIndexes, index)
	}
}
