package buffer

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/agent/mapped"
	"github.com/dalmora-pay/retrace/internal/model"
)

// spillTrace pins a trace of 3 MB in 30 blocks, most of them in the spill file, and evicts it from the ring.
func (f *fixture) spillTrace(id model.TraceID) (spans [][]byte) {
	for visitID := range uint64(30) {
		spans = append(spans, f.addVisit(id, visitID+1, 1, 100_000)...)
		f.arena.WaitForDisk(time.Minute) // A block would otherwise stay in memory while the disk is busy.
		f.pinTrace(id)
	}
	f.evictEverything()
	f.arena.WaitForDisk(time.Minute)
	return spans
}

func (f *fixture) getSpillPath() string {
	return filepath.Join(f.options.SpillDirectory, spillFileName)
}

// corruptSpillFile flips one bit at offset from each occurrence of content.
func (f *fixture) corruptSpillFile(content []byte, offset int) {
	data, err := os.ReadFile(f.getSpillPath())
	require.NoError(f.t, err)
	require.True(f.t, bytes.Contains(data, content))
	for rest := data; bytes.Contains(rest, content); rest = rest[len(content):] {
		rest = rest[bytes.Index(rest, content):]
		rest[offset] ^= 1
	}
	require.NoError(f.t, os.WriteFile(f.getSpillPath(), data, 0o600))
}

func TestChangedFileMetadataKeepsSpansAndPins(t *testing.T) {
	t.Parallel()
	f, pinnedID, bufferedID := newFixture(t), makeTraceID(1), makeTraceID(2)
	pinnedSpans, incarnation := f.spillTrace(pinnedID), f.Incarnation()
	bufferedSpans := f.addVisit(bufferedID, 1, 2, 100)
	changeMode := func(path string) {
		lastUse := time.UnixMicro(f.header.usedAtUnixMicro)
		f.restartBuffer(func() {
			time.Sleep(max(time.Until(lastUse), 0) + 2*mapped.ChangeTolerance)
			require.NoError(t, os.Chmod(path, 0o660))
		})
		requireSpans(t, pinnedSpans, f.pinTrace(pinnedID).Data)
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.EqualValues(t, 0o600, info.Mode())
	}
	changeMode(f.getSpillPath())
	require.Equal(t, incarnation, f.Incarnation())
	changeMode(filepath.Join(f.options.Directory, bufferFileName))
	requireSpans(t, bufferedSpans, f.pinTrace(bufferedID).Data)
}

func TestDamagedSpilledBlockCostsOnlyItsSpans(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		f, damagedID, otherID := newFixture(t), makeTraceID(1), makeTraceID(2)
		spans, otherSpans, incarnation := f.spillTrace(damagedID), f.spillTrace(otherID), f.Incarnation()
		before := f.pinTrace(damagedID)
		f.corruptSpillFile(spans[20][500:520], 0)
		if restarts {
			f.restartBuffer()
		}
		report, other := f.pinTrace(damagedID), f.pinTrace(otherID)
		require.Equal(t, incarnation, f.Incarnation())
		require.NotZero(t, report.Flags&model.ReportPinCapacity)
		require.Greater(t, report.PinID, before.PinID)
		require.Len(t, report.Data, int(report.EndOffset))
		requireSpans(t, append(spans[:20], spans[21:]...), report.Data)
		require.Equal(t, model.ReportAnswer, other.Flags)
		requireSpans(t, otherSpans, other.Data)
		f.releaseReport(report, true)
		f.releaseReport(other, true)
		require.Empty(t, f.collectReports(time.Minute))
		f.requireNoPins()
	}
}

func TestLostOrOutdatedSpillFileCostsOnlySpilledSpans(t *testing.T) {
	for _, isRemoved := range []bool{false, true} {
		f, id, bufferedID := newFixture(t), makeTraceID(2), makeTraceID(3)
		f.spillTrace(makeTraceID(1))
		outdated, err := os.ReadFile(f.getSpillPath())
		require.NoError(t, err)
		f.releaseReport(f.pinTrace(makeTraceID(1)), true)
		f.collectReports(time.Minute) // Truncates the file, so the next trace has the same extents.
		spans, bufferedSpans, incarnation := f.spillTrace(id), f.addVisit(bufferedID, 1, 2, 100), f.Incarnation()
		f.restartBuffer(func() {
			require.NoError(t, os.WriteFile(f.getSpillPath(), outdated, 0o600))
			if isRemoved {
				require.NoError(t, os.RemoveAll(f.options.SpillDirectory))
			}
		})
		report := f.pinTrace(id)
		require.Equal(t, incarnation, f.Incarnation())
		require.NotZero(t, report.Flags&model.ReportPinCapacity)
		require.NotEmpty(t, report.Data)
		require.Subset(t, spans, decodeSpans(t, report.Data))
		requireSpans(t, bufferedSpans, f.pinTrace(bufferedID).Data)
	}
}

func TestTraceWithDamagedPinStateIsReportedAgain(t *testing.T) {
	const traceIDOffset, pinIDOffset = 0, 16
	for _, test := range []struct {
		offset   int
		restarts bool
	}{{traceIDOffset, false}, {pinIDOffset, false}, {pinIDOffset, true}} {
		f, id := newFixture(t), makeTraceID(6000)
		f.triggers.Add([]model.FeedKey{id.FeedKey()})
		for number := range uint64(9000) {
			f.startVisit(makeTraceID(number), 1)
			f.pinTrace(makeTraceID(number))
			f.arena.WaitForDisk(time.Minute)
		}
		f.corruptSpillFile(id[:], test.offset)
		if test.restarts {
			f.restartBuffer()
		}
		reported := map[model.TraceID]bool{}
		for range 20 {
			f.advanceTime(time.Second)
			ack, reports := f.sendFeed(model.FeedHeader{})
			for _, report := range reports {
				reported[report.TraceID] = true
			}
			for _, match := range ack.Matches {
				reported[match] = true
			}
			f.arena.WaitForDisk(time.Minute)
		}
		require.True(t, reported[id], "%+v", test)
		require.Equal(t, 9000, len(reported))
	}
}

func TestRollbackToARecentCopyStartsNewIncarnation(t *testing.T) {
	f := newFixture(t)
	f.advanceTime(time.Hour) // The change time of the file is before its last use.
	incarnation, outdated := f.Incarnation(), bytes.Clone(f.file.Data)
	f.advanceTime(time.Microsecond)
	f.addVisit(makeTraceID(1), 1, 1, 100)
	f.restartBuffer(func() {
		require.NoError(t, os.WriteFile(filepath.Join(f.options.Directory, bufferFileName), outdated, 0o600))
	})
	f.requireNewIncarnation(incarnation)
}

func TestOpenRefusesFilesOfAnotherUser(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("chown needs root")
	}
	for _, name := range []string{"memory", "memory/buffer", "disk", "disk/pins"} {
		f := newFixture(t)
		require.NoError(t, f.Close())
		require.NoError(t, os.Chown(filepath.Join(f.options.Directory, "..", name), 65534, 65534))
		_, err := Open(f.options)
		require.ErrorContains(t, err, name+" belongs to user 65534")
	}
}
