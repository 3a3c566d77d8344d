package catalog

import (
	"slices"

	"github.com/dalmora-pay/retrace/internal/encoding/codec"
	"github.com/dalmora-pay/retrace/internal/model"
)

// MaxRefusalCount bounds the refusals of one shard. At that count the export stops at the next refused trace.
const MaxRefusalCount = 10_000

// Refusal is a trace that the export has passed although the destination refused it.
type Refusal struct {
	TraceID            model.TraceID
	Position           int64 // The end of the segment with the refused revision.
	RefusedAtUnixMicro int64
	Reason             string
	IsQueued           bool // The leader will send the trace again.
}

// Refusals has at most one element per trace, in the order of their last change. It is immutable.
type Refusals []Refusal

// RefusalChange removes and then inserts or replaces refusals.
type RefusalChange struct {
	Removed []model.TraceID
	Updated Refusals
}

// Apply returns the list after change.
func (refusals Refusals) Apply(change RefusalChange) Refusals {
	isChanged := make(map[model.TraceID]bool, len(change.Removed)+len(change.Updated))
	for _, id := range change.Removed {
		isChanged[id] = true
	}
	for _, refusal := range change.Updated {
		isChanged[refusal.TraceID] = true
	}
	return append(refusals.remove(func(refusal Refusal) bool { return isChanged[refusal.TraceID] }), change.Updated...)
}

// Expire returns the refusals whose revisions end after startPosition.
func (refusals Refusals) Expire(startPosition int64) Refusals {
	return refusals.remove(func(refusal Refusal) bool { return refusal.Position <= startPosition })
}

// remove returns a new list, which is nil if it is empty.
func (refusals Refusals) remove(isRemoved func(Refusal) bool) (kept Refusals) {
	if kept = slices.DeleteFunc(slices.Clone(refusals), isRemoved); len(kept) == 0 {
		return nil
	}
	return kept
}

func appendRefusals(dst []byte, refusals Refusals) []byte {
	dst = appendIntegers(dst, int64(len(refusals)))
	for _, refusal := range refusals {
		dst = appendIntegers(append(dst, refusal.TraceID[:]...), refusal.Position, refusal.RefusedAtUnixMicro)
		dst = codec.AppendBool(codec.AppendBytes(dst, refusal.Reason), refusal.IsQueued)
	}
	return dst
}

func readRefusals(reader *codec.Reader) (refusals Refusals) {
	for range reader.ReadCount(len(model.TraceID{})) {
		refusals = append(refusals, Refusal{reader.ReadTraceID(), readInteger(reader), readInteger(reader), reader.ReadString(), reader.ReadBool()})
	}
	return refusals
}

func appendRefusalChange(dst []byte, change RefusalChange) []byte {
	dst = appendIntegers(dst, int64(len(change.Removed)))
	for _, id := range change.Removed {
		dst = append(dst, id[:]...)
	}
	return appendRefusals(dst, change.Updated)
}

func readRefusalChange(reader *codec.Reader) (change RefusalChange) {
	for range reader.ReadCount(len(model.TraceID{})) {
		change.Removed = append(change.Removed, reader.ReadTraceID())
	}
	change.Updated = readRefusals(reader)
	return change
}
