package shard

import (
	"encoding/binary"
	"maps"
	"time"

	"github.com/dalmora-pay/retrace/internal/encoding/codec"
	"github.com/dalmora-pay/retrace/internal/model"
)

// A map keeps its largest capacity, so one that had minShrinkCount pending traces is copied after that backlog.
const minShrinkCount = 2048

// pendingSet holds the traces with unfinished triggers. A node has millions in a storm, so entries has no pointer for the
// garbage collector to follow, and adding one allocates nothing.
type pendingSet struct {
	entries map[model.TraceID]pendingEntry
	// triggerLists has all triggers of the traces that have more than one.
	triggerLists map[model.TraceID][]model.Trigger
	sources      sourceTable
	peakCount    int // Of entries, since they were last copied.
}

type pendingEntry struct {
	triggerIndex uint64
	triggeredAt  time.Duration
	// The first trigger.
	acceptedAtUnixMicro int64
	sourceIndex         uint32
	hasTriggerList      bool
}

func newPendingSet() *pendingSet {
	return &pendingSet{
		entries: map[model.TraceID]pendingEntry{}, triggerLists: map[model.TraceID][]model.Trigger{},
		sources: sourceTable{indexes: map[model.Trigger]uint32{}},
	}
}

func (p *pendingSet) addTrigger(id model.TraceID, triggerIndex uint64, now time.Duration, trigger model.Trigger) {
	entry, found := p.entries[id]
	if !found {
		p.entries[id] = pendingEntry{triggerIndex, now, trigger.AcceptedAtUnixMicro, p.sources.addReference(trigger), false}
		return
	}
	if entry.triggerIndex = triggerIndex; trigger.Name != "" {
		entry.triggeredAt = now
	}
	triggers := p.triggerLists[id]
	if !entry.hasTriggerList {
		triggers = p.appendTriggers(nil, id, entry)
	}
	if triggers = model.MergeTrigger(triggers, trigger); len(triggers) > 1 {
		p.triggerLists[id], entry.hasTriggerList = triggers, true
	}
	p.entries[id] = entry
}

func (p *pendingSet) appendTriggers(dst []model.Trigger, id model.TraceID, entry pendingEntry) []model.Trigger {
	if entry.hasTriggerList {
		return append(dst, p.triggerLists[id]...)
	}
	trigger := p.sources.sources[entry.sourceIndex].Trigger
	trigger.AcceptedAtUnixMicro = entry.acceptedAtUnixMicro
	return append(dst, trigger)
}

func (p *pendingSet) applyCompletions(completions []Completion) {
	p.peakCount = max(p.peakCount, len(p.entries))
	for _, completion := range completions {
		if entry, found := p.entries[completion.TraceID]; found && entry.triggerIndex <= completion.TriggerIndex {
			delete(p.entries, completion.TraceID)
			if p.sources.removeReference(entry.sourceIndex); entry.hasTriggerList {
				delete(p.triggerLists, completion.TraceID)
			}
		}
	}
	if p.peakCount >= minShrinkCount && len(p.entries) < p.peakCount/8 {
		shrunk := newPendingSet()
		maps.Copy(shrunk.triggerLists, p.triggerLists)
		for id, entry := range p.entries {
			entry.sourceIndex = shrunk.sources.addReference(p.sources.sources[entry.sourceIndex].Trigger)
			shrunk.entries[id] = entry
		}
		*p = *shrunk
	}
}

// appendSnapshot appends the traces in any order.
func (p *pendingSet) appendSnapshot(dst []byte) []byte {
	var previous model.Trigger
	var triggers []model.Trigger
	dst = binary.AppendUvarint(dst, uint64(len(p.entries)))
	for id, entry := range p.entries {
		triggers = p.appendTriggers(triggers[:0], id, entry)
		dst = binary.AppendUvarint(append(dst, id[:]...), entry.triggerIndex)
		dst = binary.AppendUvarint(codec.AppendDuration(dst, entry.triggeredAt), uint64(len(triggers)))
		for _, trigger := range triggers {
			dst = appendTrigger(dst, trigger, &previous)
		}
	}
	return dst
}

func readPendingSet(reader *codec.Reader) *pendingSet {
	p := newPendingSet()
	var previous model.Trigger
	for range reader.ReadCount(len(model.TraceID{})) {
		id, triggerIndex, triggeredAt := reader.ReadTraceID(), reader.ReadUvarint(), reader.ReadDuration()
		for range reader.ReadCount(1) {
			p.addTrigger(id, triggerIndex, triggeredAt, readTrigger(reader, &previous))
		}
	}
	return p
}

// sourceTable numbers the distinct triggers that are in use, disregarding their acceptance times.
type sourceTable struct {
	sources     []source
	indexes     map[model.Trigger]uint32
	freeIndexes []uint32
}

type source struct {
	model.Trigger
	referenceCount int
}

func (t *sourceTable) addReference(trigger model.Trigger) uint32 {
	trigger.AcceptedAtUnixMicro = 0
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
