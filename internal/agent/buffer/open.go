package buffer

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"time"
	"unsafe"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"

	"github.com/dalmora-pay/retrace/internal/agent/arena"
	"github.com/dalmora-pay/retrace/internal/agent/fingerprint"
	"github.com/dalmora-pay/retrace/internal/agent/mapped"
	"github.com/dalmora-pay/retrace/internal/agent/pin"
	"github.com/dalmora-pay/retrace/internal/agent/ring"
	"github.com/dalmora-pay/retrace/internal/agent/summary"
	"github.com/dalmora-pay/retrace/internal/encoding/checksum"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/settings"
	"github.com/dalmora-pay/retrace/internal/system/filesystem"
)

const (
	bufferFileName = "buffer"
	spillFileName  = "pins"
	formatMagic    = 0x46425452 // "RTBF" in little-endian order.
	formatVersion  = 4

	maxRecoveryDuration = 5 * time.Second
)

// identity is the part of the header that is constant during an incarnation.
type identity struct {
	magic, version uint32
	sizeBytes      int64
	bootIDHash     uint64
	bufferInode    uint64
	incarnation    uint64
}

// header is the start of the buffer file.
type header struct {
	identity
	identityChecksum            uint32 // Committed last when a buffer is created.
	isClosed                    uint32 // Set by Close, and cleared by the next Open.
	usedAt                      summary.Time
	usedAtUnixMicro             int64
	_                           uint64 // Earlier releases store the inode of the spill file.
	lastPinID                   uint64
	losses                      summary.LossLog
	stalls                      summary.StallLog
	exportDelay                 time.Duration // See SetExportDelay. Earlier releases leave it zero.
	overflowRoot, needsRingScan uint32        // See pin.Options. Earlier releases leave them zero.
}

// trailer is the state that format version 2 added. It follows the ring. The spill log, the arrivals and the
// fingerprint sets follow it.
type trailer struct {
	input       inputLog
	clusterHash uint64 // Of the cluster that shards belongs to.
	shards      [MaxShardCount]shardPosition
}

// computeChecksum takes the version as 1, so that a migration commits with one store.
func (i identity) computeChecksum() uint32 {
	i.version = 1
	return checksum.ComputeWithSeed(0, mapped.ViewBytes(&i))
}

// Open locks and maps the buffer in options.Directory. If it can verify the content that an earlier process left, it
// keeps that. The downtime is then a loss of OTLP input, unless this is a takeover. Otherwise Open
// starts a new incarnation and records that everything before now is lost.
func Open(options Options) (*Buffer, error) {
	if options.SizeBytes < MinSizeBytes || options.SizeBytes > MaxSizeBytes {
		return nil, fmt.Errorf("buffer size is %d bytes, expected %d to %d", options.SizeBytes, MinSizeBytes, MaxSizeBytes)
	}
	if options.SpillBytes < 0 || options.SpillBytes > arena.MaxRegionBytes {
		return nil, fmt.Errorf("spill size is %d bytes, expected 0 to %d", options.SpillBytes, arena.MaxRegionBytes)
	}
	if options.PrepareToCopy == nil {
		options.PrepareToCopy = func(int) {}
	}
	if options.GetInputLag == nil {
		options.GetInputLag = func() time.Duration { return 0 }
	}
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	b := &Buffer{options: options, exportWait: settings.DefaultExportWait}
	b.feed.keyCache = newKeyCache(options.SizeBytes)
	_, err := os.Stat(filepath.Join(options.SpillDirectory, spillFileName))
	b.hadPredecessor = err == nil
	if b.file, err = mapped.OpenUnlocked(options.Directory, bufferFileName); err != nil {
		return nil, fmt.Errorf("open buffer: %w", err)
	}
	if b.spillFile, err = mapped.OpenUnlocked(options.SpillDirectory, spillFileName); err != nil {
		return nil, errors.Join(fmt.Errorf("open pin spill file: %w", err), b.file.Close())
	}
	if err := b.openUseFile(); err != nil {
		return nil, errors.Join(fmt.Errorf("open buffer: %w", err), b.spillFile.Close(), b.file.Close())
	}
	if err := b.recoverOrCreate(); err != nil {
		return nil, errors.Join(fmt.Errorf("open buffer in %s: %w", options.Directory, err), b.closeFiles())
	}
	mapped.Commit(&b.lastUse.incarnation, b.header.incarnation)
	b.loadKeyCache()
	b.recoverUnrequested()
	return b, nil
}

func (b *Buffer) getFileBytes() int64 {
	return b.options.SizeBytes - GetQueueBudget(b.options.SizeBytes)
}

// acquireFiles maps the buffer file and locks both files. In a takeover, it first does the work that needs no lock.
func (b *Buffer) acquireFiles() error {
	if err := b.file.Map(int(b.getFileBytes())); err != nil {
		return err
	}
	if b.options.WaitForRelease != nil {
		b.file.PopulatePageTable()
		if err := b.options.WaitForRelease(); err != nil {
			return err
		}
	}
	if err := b.file.Lock(); err != nil {
		return err
	}
	return b.spillFile.Lock()
}

func (b *Buffer) recoverOrCreate() error {
	if err := b.acquireFiles(); err != nil {
		return err
	}
	bufferMetadata, bufferErr := b.file.GetMetadata()
	spillMetadata, spillErr := b.spillFile.GetMetadata()
	useMetadata, useErr := b.useFile.GetMetadata()
	// This follows GetMetadata, because it updates the change time.
	modeErr := errors.Join(filesystem.RestrictMode(b.file.File), filesystem.RestrictMode(b.spillFile.File), filesystem.RestrictMode(b.useFile.File))
	if err := errors.Join(bufferErr, spillErr, useErr, modeErr, b.startClock()); err != nil {
		return err
	}
	b.header = mapped.View[header](b.file.Data)
	if bufferMetadata.SizeBytes > 0 {
		err := b.recoverContent(bufferMetadata, spillMetadata, useMetadata)
		if err == nil {
			return nil
		}
		b.options.Logger.Warn("buffer cannot be recovered; starting a new incarnation", "directory", b.options.Directory, "error", err)
	}
	return b.createContent(bufferMetadata)
}

// startClock relates time.Time to the machine's monotonic clock. The offset makes space for times before the boot.
func (b *Buffer) startClock() error {
	var sinceBoot unix.Timespec
	b.openedAt = time.Now()
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC, &sinceBoot); err != nil {
		return fmt.Errorf("read monotonic clock: %w", err)
	}
	b.openedAtClock = summary.Time(sinceBoot.Nano()).Add(model.UnlimitedAge)
	return nil
}

// assembleParts divides the mapping among the parts of the buffer.
func (b *Buffer) assembleParts() {
	memory := b.file.Data
	mapped.Cut[header](&memory, 1)
	roots := mapped.Cut[uint32](&memory, getMaxPinCount(b.options.SizeBytes)+1)
	arenaMemory := mapped.Cut[byte](&memory, getArenaBudget(b.options.SizeBytes))
	b.ring = ring.New(memory, b.getTierMemory(), b.options.Compression)
	memory = b.getTrailerMemory()
	b.trailer = &mapped.Cut[trailer](&memory, 1)[0]
	b.arena = arena.New(arenaMemory, mapped.Cut[byte](&memory, getSpillLogBytes(b.options.SizeBytes)), b.spillFile, int(b.options.SpillBytes))
	arrivals := mapped.Cut[model.TraceID](&memory, getMaxArrivalCount(b.options.SizeBytes))
	b.overwritten = fingerprint.NewOverwrittenSet(mapped.Cut[byte](&memory, getOverwrittenSetBytes(b.options.SizeBytes)), b.getExtensionMemory())
	b.triggers = fingerprint.NewTriggerSet(memory)
	memory = b.getExtraRootMemory()
	var extraRoots []uint32
	if len(memory) > 0 {
		extraRoots = mapped.Cut[uint32](&memory, len(memory)/4)
	}
	b.pins = pin.NewTable(pin.Options{
		Ring: b.ring, Arena: b.arena, Clock: &b.clock, Roots: roots, LastPinID: &b.header.lastPinID, Redact: b.options.Redact,
		PrepareToCopy: b.options.PrepareToCopy, Stalls: &b.header.stalls, Arrivals: arrivals, Input: b,
		OverflowRoot: &b.header.overflowRoot, NeedsRingScan: &b.header.needsRingScan, Logger: b.options.Logger, CanRedact: b.options.CanRedact,
		KeepsSpans: b.options.KeepsSpans, GetRedactionHash: b.options.GetRedactionHash, ExtraRoots: extraRoots,
	})
}

// getExtensionMemory returns the extension of the set of overwritten traces, which precedes the trailer. Before format version 3
// it belongs to the ring.
func (b *Buffer) getExtensionMemory() []byte {
	end := len(b.file.Data) - len(b.getTrailerMemory())
	return b.file.Data[end-getOverwrittenExtensionBytes(b.options.SizeBytes) : end]
}

// getExtraRootMemory returns the further roots of pins, which precede that extension. Before format version 3 it belongs to the ring.
func (b *Buffer) getExtraRootMemory() []byte {
	end := (len(b.file.Data) - len(b.getTrailerMemory()) - len(b.getExtensionMemory())) &^ (mapped.Alignment - 1)
	return b.file.Data[end-getExtraRootBytes(b.options.SizeBytes) : end]
}

// getTierMemory returns the state of the ring's higher tiers, which precedes those roots. Before format version 4 it belongs to the ring's pages.
func (b *Buffer) getTierMemory() []byte {
	end := len(b.file.Data) - cap(b.getExtraRootMemory())
	return b.file.Data[end-ring.GetTierBytes(int(b.options.SizeBytes)) : end]
}

// getTrailerMemory returns the end of the file, from the trailer on. In format version 1 it belongs to the ring.
func (b *Buffer) getTrailerMemory() []byte {
	size := b.options.SizeBytes
	reservedBytes := int(unsafe.Sizeof(trailer{})) + getSpillLogBytes(size) +
		getMaxArrivalCount(size)*len(model.TraceID{}) + getOverwrittenSetBytes(size) + getTriggerSetBytes(size)
	return b.file.Data[(len(b.file.Data)-reservedBytes)&^(mapped.Alignment-1):]
}

// attachTrailer takes the memory from getTierMemory on from the ring's pages, and initializes what a new file or an earlier
// format version lacks. Version 2 has only the keys of its overwritten traces, so its history starts again.
func (b *Buffer) attachTrailer() {
	b.ring.ReserveTail(cap(b.getTierMemory()), b.overwritten) // Up to the end of the file.
	if b.header.version < 2 {
		clear(b.getTrailerMemory())
		kinds, lastRecordAt := b.ring.DescribeInput()
		b.trailer.input.recordSpan(lastRecordAt, kinds)
		b.trailer.input.lastRecordAt = lastRecordAt
		b.trailer.input.lastUnlinkedVisitAt = lastRecordAt // Version 1 did not record it.
	}
	if b.header.version < 3 {
		clear(b.getExtraRootMemory())
		b.overwritten.Initialize(b.ring.GetEvictionTime())
	}
	if b.header.version < 4 {
		clear(b.getTierMemory())
		mapped.Commit(&b.header.version, formatVersion)
	}
}

func (b *Buffer) createContent(bufferMetadata mapped.Metadata) error {
	if err := b.checkFreeSpace(bufferMetadata.AllocatedBytes); err != nil {
		return err
	}
	if err := errors.Join(b.file.Truncate(0), b.spillFile.Truncate(0)); err != nil {
		return err
	}
	if err := b.file.Truncate(b.getFileBytes()); err != nil {
		return err
	}
	if err := b.file.AllocatePages(); err != nil {
		return err
	}
	b.assembleParts()
	b.ring.Initialize()
	b.attachTrailer()
	b.header.stalls.Initialize()
	b.SetTime(time.Now())
	b.RecordBacklog(model.LateWindow) // The records that producers hold have waited for an unknown time.
	if b.stall.checkedAt = b.clock.Now; b.hadPredecessor {
		b.expectRetries(maxRetryDelay)
	}
	b.header.identity = identity{
		magic: formatMagic, version: formatVersion, sizeBytes: b.options.SizeBytes, bootIDHash: xxhash.Sum64String(mapped.GetBootID()),
		bufferInode: bufferMetadata.Inode,
	}
	b.startIncarnation()
	return nil
}

// checkFreeSpace refuses a file system that is too small. Allocation would fill it before it fails. reusedBytes is the
// space of the file that is replaced.
func (b *Buffer) checkFreeSpace(reusedBytes int64) error {
	freeBytes, err := b.getFreeBytes()
	if err == nil && freeBytes < b.getFileBytes()-reusedBytes {
		return fmt.Errorf("file system has %d free bytes and the buffer needs %d: enlarge it or lower --buffer-size", freeBytes+reusedBytes, b.getFileBytes())
	}
	return err
}

// getFreeBytes returns the free space of the buffer's file system.
func (b *Buffer) getFreeBytes() (int64, error) {
	var stat unix.Statfs_t
	if err := unix.Fstatfs(int(b.file.Fd()), &stat); err != nil {
		return 0, fmt.Errorf("read free space: %w", err)
	}
	if stat.Blocks == 0 { // A tmpfs without a size limit reports no blocks.
		return math.MaxInt64, nil
	}
	return int64(min(stat.Bavail*uint64(stat.Bsize), math.MaxInt64)), nil
}

func (b *Buffer) verifyHeader(metadata mapped.Metadata) error {
	switch stored := b.header; {
	case metadata.SizeBytes != b.getFileBytes():
		return fmt.Errorf("file has %d bytes, expected %d", metadata.SizeBytes, b.getFileBytes())
	case stored.magic != formatMagic || stored.version < 1 || stored.version > formatVersion:
		return fmt.Errorf("file has magic %#x and format version %d, expected %#x and 1 to %d", stored.magic, stored.version, formatMagic, formatVersion)
	case stored.identityChecksum != stored.computeChecksum() || !stored.losses.IsValid() || !stored.stalls.IsValid():
		return errors.New("header is corrupt")
	case stored.sizeBytes != b.options.SizeBytes:
		return fmt.Errorf("buffer size changed from %d to %d bytes", stored.sizeBytes, b.options.SizeBytes)
	case stored.bootIDHash != xxhash.Sum64String(mapped.GetBootID()):
		return errors.New("machine has restarted")
	case metadata.Inode != stored.bufferInode || b.isRolledBack():
		return errors.New("file was replaced by a copy")
	}
	return nil
}

func (b *Buffer) recoverContent(bufferMetadata, spillMetadata, useMetadata mapped.Metadata) error {
	if err := b.verifyHeader(bufferMetadata); err != nil {
		return err
	}
	b.openedAtClock = max(b.openedAtClock, b.header.usedAt)
	b.clock.Now = b.openedAtClock
	storedIncarnation := b.header.incarnation
	// A restore of the whole directory looks like chown or chmod. The content is valid in both cases, but may be outdated.
	if bufferMetadata.HasChangedSince(time.UnixMicro(b.header.usedAtUnixMicro)) || b.isUseFileRestored(useMetadata) {
		b.options.Logger.Warn("buffer file changed after its last use; keeping its content in a new incarnation", "directory", b.options.Directory)
		b.startIncarnation()
	}
	// Open commits lastUse.incarnation last, so this also holds after an interrupted recovery. Earlier releases leave it zero.
	mayBeRestored := b.header.incarnation != storedIncarnation || b.lastUse.incarnation != 0 && b.lastUse.incarnation != storedIncarnation
	b.assembleParts()
	// Recovery writes to the file. If it is interrupted, the next process must not take that for a restored copy.
	usedAtUnixMicro := b.header.usedAtUnixMicro // It is in the future if the wall clock was set back.
	b.header.usedAtUnixMicro = max(usedAtUnixMicro, time.Now().Add(maxRecoveryDuration).UnixMicro())
	if b.options.WaitForRelease == nil {
		b.file.UseHugePages()
	}
	wasClosed := b.header.isClosed == 1
	isHandoff := wasClosed && b.options.WaitForRelease != nil
	mapped.Commit(&b.header.isClosed, 0)
	lateTraces, err := b.ring.Recover(isHandoff, b.header.version >= 4)
	if err != nil {
		return err
	}
	b.attachTrailer()
	if err := b.arena.Recover(int(spillMetadata.SizeBytes)); err != nil {
		return err
	}
	if err := b.pins.Recover(mayBeRestored); err != nil {
		b.arena.WaitForDisk(model.UnlimitedAge)
		return err
	}
	now := time.Now()
	stoppedAt := b.header.usedAt
	// The loss is committed before the time of last use, from which the next process would derive it after a crash.
	b.clock.Now = b.openedAtClock.Add(now.Sub(b.openedAt))
	b.stall = stallState{checkedAt: stoppedAt.Add(-b.header.exportDelay), retriesRecordedAt: stoppedAt}
	b.checkStall(0, !isHandoff)
	b.header.usedAtUnixMicro = max(usedAtUnixMicro, now.UnixMicro())
	b.SetTime(now)
	if id := b.ring.GetNewestTrace(); !wasClosed && id != (model.TraceID{}) && b.ring.GetWatch(id) != ring.WatchStored {
		b.watchNewTrace(id) // The crash may have come right after its first record.
	}
	for _, id := range lateTraces {
		b.pins.HandleRecord(id, ring.LateRecord{IsLate: true})
	}
	return nil
}
