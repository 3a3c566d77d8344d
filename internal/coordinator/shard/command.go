package shard

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/encoding/codec"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/coverage"
)

// The first byte of every command and snapshot.
const (
	commandVersion  = 3
	snapshotVersion = 4
)

// Deferral says whether hosts send a trace when they pin it. Its values are stored.
type Deferral uint8

const (
	// NotDeferred changes no deferral.
	NotDeferred Deferral = iota
	// Deferred makes the hosts only pin the trace. No completion ends it before its grant.
	Deferred
	// Granted marks a nameless trigger that ends a deferral.
	Granted
)

// Submission is a trigger for one trace.
type Submission struct {
	TraceID  model.TraceID
	Trigger  model.Trigger
	Deferral Deferral
}

// Completion says that a stored revision finishes every trigger of a trace up to the Raft index TriggerIndex.
type Completion struct {
	TraceID      model.TraceID
	TriggerIndex uint64
}

// Command is one entry of a shard's Raft log. Its parts take effect atomically.
type Command struct {
	// Sequence identifies the command to the leader that proposed it, within its term. It is zero if the leader takes no
	// action when the command is applied.
	Sequence uint64
	// Time is the shard time of the proposal. It is zero for the store's own commands.
	Time         time.Duration
	Submissions  []Submission
	StoreCommand []byte
	Completions  []Completion
	// Markers makes traces pending after the completions, with a nameless trigger that has no key in the feed.
	Markers []model.TraceID
	// FleetRecord replaces the record of package feed, unless it is empty.
	FleetRecord []byte
	// Coverage extends the coverage log, unless it is nil.
	Coverage *coverage.Update
}

// Encode returns the command as a log entry.
func (c *Command) Encode() []byte {
	dst := make([]byte, 0, 128+len(c.StoreCommand)+32*(len(c.Submissions)+len(c.Completions)+len(c.Markers)))
	dst = binary.AppendUvarint(append(dst, commandVersion), c.Sequence)
	dst = codec.AppendDuration(dst, c.Time)
	dst = binary.AppendUvarint(dst, uint64(len(c.Submissions)))
	var previous model.Trigger
	for i := range c.Submissions {
		dst = appendTrigger(append(dst, c.Submissions[i].TraceID[:]...), c.Submissions[i].Trigger, &previous)
		dst = append(dst, byte(c.Submissions[i].Deferral))
	}
	dst = codec.AppendBytes(dst, c.StoreCommand)
	dst = binary.AppendUvarint(dst, uint64(len(c.Completions)))
	for i := range c.Completions {
		dst = binary.AppendUvarint(append(dst, c.Completions[i].TraceID[:]...), c.Completions[i].TriggerIndex)
	}
	dst = binary.AppendUvarint(codec.AppendBytes(dst, c.FleetRecord), uint64(len(c.Markers)))
	for index := range c.Markers {
		dst = append(dst, c.Markers[index][:]...)
	}
	if c.Coverage == nil {
		return codec.AppendBytes(dst, "")
	}
	return codec.AppendBytes(dst, c.Coverage.Encode())
}

// Decode replaces c with the command in entry. It reuses the slices of c, and StoreCommand and FleetRecord alias entry.
func (c *Command) Decode(entry []byte) error {
	reader := codec.NewReader(entry)
	version, err := readVersion(&reader, commandVersion)
	if err != nil {
		return err
	}
	c.Sequence, c.Time = reader.ReadUvarint(), reader.ReadDuration()
	var previous model.Trigger
	c.Submissions = resizeList(c.Submissions, reader.ReadCount(len(model.TraceID{})))
	for index := range c.Submissions {
		c.Submissions[index] = Submission{reader.ReadTraceID(), readTrigger(&reader, &previous, version >= 3), readDeferral(&reader, version >= 3)}
	}
	if version == 2 { // A copy of a submission with a negative time stated its age.
		c.Submissions = slices.DeleteFunc(c.Submissions, func(submission Submission) bool { return submission.Trigger.AcceptedAtUnixMicro < 0 })
	}
	c.StoreCommand = reader.ReadBytes()
	c.Completions = resizeList(c.Completions, reader.ReadCount(len(model.TraceID{})))
	for index := range c.Completions {
		c.Completions[index] = Completion{reader.ReadTraceID(), reader.ReadUvarint()}
	}
	c.FleetRecord, c.Markers, c.Coverage = nil, c.Markers[:0], nil
	if version >= 2 {
		c.FleetRecord = reader.ReadBytes()
	}
	if version < 3 {
		return reader.Finish()
	}
	c.Markers = resizeList(c.Markers, reader.ReadCount(len(model.TraceID{})))
	for index := range c.Markers {
		c.Markers[index] = reader.ReadTraceID()
	}
	if update := reader.ReadBytes(); len(update) > 0 {
		c.Coverage, err = coverage.DecodeUpdate(update)
	}
	return cmp.Or(reader.Finish(), err)
}

// resizeList returns count elements of any value. It reuses list, unless its capacity is that of a much larger burst.
func resizeList[Element any](list []Element, count int) []Element {
	const maxCapacityRatio, smallCapacity = 128, 1024
	if count > 0 && cap(list) > max(maxCapacityRatio*count, smallCapacity) {
		list = nil
	}
	return slices.Grow(list[:0], count)[:count]
}

func readVersion(reader *codec.Reader, newest uint8) (uint8, error) {
	version := reader.ReadUint8()
	if version == 0 || version > newest {
		return 0, fmt.Errorf("shard format version is %d, expected at most %d: upgrade this binary", version, newest)
	}
	return version, nil
}

// appendTrigger encodes a trigger that equals *previous as one byte and its ID, which is the common case in a storm.
func appendTrigger(dst []byte, trigger model.Trigger, previous *model.Trigger) []byte {
	previous.ID = trigger.ID
	dst = codec.AppendBool(dst, trigger != *previous)
	if trigger != *previous {
		*previous = trigger
		dst = codec.AppendBytes(codec.AppendBytes(dst, trigger.Name), trigger.Host)
		dst = binary.LittleEndian.AppendUint64(codec.AppendBool(dst, trigger.FromCoordinator), uint64(trigger.AcceptedAtUnixMicro))
		dst = binary.AppendUvarint(dst, uint64(trigger.Weight))
	}
	return binary.LittleEndian.AppendUint64(dst, uint64(trigger.ID))
}

// readTrigger reads a trigger of an earlier release, which has no ID and no weight, unless hasID is set.
func readTrigger(reader *codec.Reader, previous *model.Trigger, hasID bool) model.Trigger {
	if reader.ReadBool() {
		reader.ReadStringInto(&previous.Name)
		reader.ReadStringInto(&previous.Host)
		previous.FromCoordinator = reader.ReadBool()
		previous.AcceptedAtUnixMicro = int64(reader.ReadFixed64())
		if hasID {
			previous.Weight = reader.ReadUvarint32()
		}
	}
	if hasID {
		previous.ID = model.TriggerID(reader.ReadFixed64())
	}
	return *previous
}

func readDeferral(reader *codec.Reader, isPresent bool) (deferral Deferral) {
	if isPresent {
		deferral = Deferral(reader.ReadUint8())
	}
	if deferral > Granted {
		reader.Fail()
	}
	return deferral
}
