package buffer

import (
	"bytes"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/agent/mapped"
	"github.com/dalmora-pay/retrace/internal/model"
)

func TestRestartKeepsSpansAndPinsAndRecordsDowntime(t *testing.T) {
	f, pinnedID, bufferedID := newFixture(t), makeTraceID(1), makeTraceID(2)
	incarnation := f.Incarnation()
	pinnedSpans := f.addVisit(pinnedID, 1, 3, 100)
	before := f.pinTrace(pinnedID)
	f.evictEverything()
	pinnedSpans = append(pinnedSpans, f.addVisit(pinnedID, 2, 1, 100)...)
	bufferedSpans := f.addVisit(bufferedID, 1, 3, 100)
	f.AddSpan(f.source, makeTraceID(3), makeSpan(makeTraceID(3), 1, 10, false), model.InputStock)

	f.restartBuffer()
	requireEqual(t, "incarnation", incarnation, f.Incarnation())
	losses := f.GetCoverage().Losses
	if len(losses) != 2 || losses[1].Reason != model.ReasonSpansDropped {
		t.Fatalf("expected the first start and the downtime, actual %+v", losses)
	}
	reminder := f.requireOneReport(flushInterval)
	requireEqual(t, "flags", model.ReportReminder, reminder.Flags)
	requireEqual(t, "pin and summary ID", []uint64{before.PinID, before.SummaryID}, []uint64{reminder.PinID, reminder.SummaryID})
	requireSpans(t, pinnedSpans, f.pinTrace(pinnedID).Data)
	after := f.pinTrace(bufferedID)
	requireSpans(t, bufferedSpans, after.Data)
	requireEqual(t, "next pin ID", before.PinID+1, after.PinID)
}

func (f *fixture) requireNewIncarnation(previous uint64) {
	f.t.Helper()
	losses := f.GetCoverage().Losses
	if f.Incarnation() == previous || len(losses) != 1 || losses[0].Reason != model.ReasonBufferLost || losses[0].StartAge != model.UnlimitedAge {
		f.t.Fatalf("expected an incarnation other than %d and one buffer_lost interval, actual %d and %+v", previous, f.Incarnation(), losses)
	}
	f.requireNoPins()
	requireSpans(f.t, f.addVisit(makeTraceID(1), 1, 1, 100), f.pinTrace(makeTraceID(1)).Data)
}

// populateAllTiers returns three traces, by number: in a spilled pin, compacted, and in the recent log. Trace 3 has a pin
// in memory.
func (f *fixture) populateAllTiers() (spans [3][][]byte) {
	spans[0] = f.addVisit(makeTraceID(0), 1, 1, 1_000_000)
	f.pinTrace(makeTraceID(0))
	f.pinTrace(makeTraceID(3))
	spans[1] = f.addVisit(makeTraceID(1), 1, 100, 5000)
	spans[2] = f.addVisit(makeTraceID(2), 1, 200, 5000)
	return spans
}

func TestDamagedBufferStartsNewIncarnation(t *testing.T) {
	t.Parallel()
	flipBit := func(memory, content []byte) { memory[bytes.LastIndex(memory, content)] ^= 1 }
	pinnedID := makeTraceID(3)
	for name, damage := range map[string]func(f *fixture, spans [3][][]byte){
		"compacted block": func(f *fixture, spans [3][][]byte) { flipBit(f.file.Data, spans[1][0][100:120]) },
		"recent record":   func(f *fixture, spans [3][][]byte) { flipBit(f.file.Data, spans[2][199][100:120]) },
		"pin state":       func(f *fixture, _ [3][][]byte) { flipBit(f.file.Data, pinnedID[:]) },
		"identity":        func(f *fixture, _ [3][][]byte) { f.header.incarnation++ },
		"newer version": func(f *fixture, _ [3][][]byte) {
			f.header.version++
			f.header.identityChecksum = f.header.computeChecksum()
		},
		"earlier boot": func(f *fixture, _ [3][][]byte) {
			f.header.bootIDHash++
			f.header.identityChecksum = f.header.computeChecksum()
		},
		"other size": func(f *fixture, _ [3][][]byte) { f.options.SizeBytes *= 2 },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			incarnation := f.Incarnation()
			damage(f, f.populateAllTiers())
			f.restartBuffer()
			f.requireNewIncarnation(incarnation)
		})
	}
}

func TestLostOrRestoredFilesStartNewIncarnation(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(options Options, path string, backup []byte) error{
		"buffer removed":     func(o Options, _ string, _ []byte) error { return os.RemoveAll(o.Directory) },
		"buffer truncated":   func(_ Options, path string, _ []byte) error { return os.Truncate(path, 10) },
		"replaced by a copy": func(_ Options, path string, _ []byte) error { return os.Rename(path+".copy", path) },
		"overwritten by a copy": func(_ Options, path string, backup []byte) error {
			time.Sleep(2 * mapped.ChangeTolerance)
			return os.WriteFile(path, backup, 0o600)
		},
	} {
		t.Run(name, func(t *testing.T) {
			if name == "overwritten by a copy" && runtime.GOOS != "linux" {
				t.Skip("the change time of a mapped file is reliable only on Linux")
			}
			f := newFixture(t)
			incarnation, path := f.Incarnation(), filepath.Join(f.options.Directory, bufferFileName)
			backup := bytes.Clone(f.file.Data)
			require.NoError(t, os.WriteFile(path+".copy", backup, 0o600))
			f.populateAllTiers()
			f.restartBuffer(func() { require.NoError(t, change(f.options, path, backup)) })
			f.requireNewIncarnation(incarnation)
		})
	}
}

func TestReleaseForEarlierIncarnationIsIgnored(t *testing.T) {
	f, id := newFixture(t), makeTraceID(1)
	f.addVisit(id, 1, 1, 100)
	earlier := f.pinTrace(id)
	f.restartBuffer(func() { require.NoError(t, os.RemoveAll(f.options.Directory)) })
	f.addVisit(id, 2, 1, 100)
	f.pinTrace(id)
	f.releaseReport(earlier, true)
	requireEqual(t, "pin count", 1, f.GetStatus().PinCount)
}

func TestLostSpillFileWithoutSpilledPinsCostsNothing(t *testing.T) {
	f, id := newFixture(t), makeTraceID(1)
	expected := f.addVisit(id, 1, 2, 100)
	f.pinTrace(id)
	f.restartBuffer(func() { require.NoError(t, os.RemoveAll(f.options.SpillDirectory)) })
	requireSpans(t, expected, f.pinTrace(id).Data)
}

func TestOpenRefusesInvalidOptions(t *testing.T) {
	t.Parallel()
	inUse := newFixture(t).options
	for expected, change := range map[string]func(*Options){
		"another agent": func(o *Options) { *o = inUse },
		"buffer size":   func(o *Options) { o.SizeBytes = MinSizeBytes - 1 },
		"spill size":    func(o *Options) { o.SpillBytes = -1 },
	} {
		options := makeOptions(t.TempDir())
		change(&options)
		if _, err := Open(options); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("expected an error about %q, actual %v", expected, err)
		}
	}
}

// FuzzRecovery alters one byte that is in use. The buffer must then either start a new incarnation or be intact.
func FuzzRecovery(f *testing.F) {
	for _, offset := range []uint32{0, 48, 80, 770, 126_000, 1_085_000, 1_085_850, 1_200_000, 2_417_000, 2_455_000, 3_000_000} {
		f.Add(offset, uint8(0x41))
	}
	f.Fuzz(func(t *testing.T, offset uint32, mask uint8) {
		f := newFixture(t)
		incarnation, spans := f.Incarnation(), f.populateAllTiers()
		if rest := bytes.TrimLeft(f.file.Data[int(offset)%len(f.file.Data):], "\x00"); len(rest) > 0 {
			rest[0] ^= mask
		}
		if f.restartBuffer(); f.Incarnation() != incarnation {
			f.requireNewIncarnation(incarnation)
			return
		}
		for number, expected := range spans {
			requireSpans(t, expected, f.pinTrace(makeTraceID(uint64(number))).Data)
		}
	})
}

// The files keep their change times when the clock is set back, so a lower time of last use would look like a restore.
func TestRecoveryKeepsTimeOfLastUseAfterClockIsSetBack(t *testing.T) {
	f, expected := newFixture(t), time.Now().Add(time.Hour).UnixMicro()
	f.header.usedAtUnixMicro = expected
	f.restartBuffer()
	requireEqual(t, "time of last use", expected, f.header.usedAtUnixMicro)
}

func TestDowntimeBeforeTheFirstRecordIsALoss(t *testing.T) {
	f := newFixture(t)
	f.restartBuffer()
	losses := f.GetCoverage().Losses
	requireEqual(t, "loss count", 2, len(losses))
	requireEqual(t, "reason", model.ReasonSpansDropped, losses[1].Reason)
}

func TestTakeoverRecordsLossOnlyAfterCrash(t *testing.T) {
	for expectedLossCount, release := range []func(*Buffer) error{(*Buffer).Close, (*Buffer).closeFiles} {
		f := newFixture(t)
		f.evictEverything()
		spans, options := f.populateAllTiers(), f.options
		f.AddSpan(f.source, makeTraceID(4), makeSpan(makeTraceID(4), 1, 10, false), model.InputPlugin)
		options.WaitForRelease = func() error {
			f.SetTime(time.Now())
			return release(f.Buffer)
		}
		f.openBuffer(options)
		requireEqual(t, "losses after the first start", expectedLossCount, len(f.GetCoverage().Losses)-1)
		for number, expected := range spans {
			requireSpans(t, expected, f.pinTrace(makeTraceID(uint64(number))).Data)
		}
	}
}
