package buffer

import (
	"errors"
	"math/rand/v2"
	"time"
	"unsafe"

	"github.com/dalmora-pay/retrace/internal/agent/mapped"
	"github.com/dalmora-pay/retrace/internal/agent/summary"
)

const useFileName = "last-use"

// useRecord repeats two fields of the header in a file of its own. It proves a rollback of the buffer file to a copy that
// is too recent for the file's change time to show.
type useRecord struct {
	incarnation uint64
	usedAt      uint64 // A summary.Time. It is stored after header.usedAt.
}

// openUseFile maps the useRecord. The lock of the buffer file guards its content.
func (b *Buffer) openUseFile() (err error) {
	if b.useFile, err = mapped.OpenUnlocked(b.options.Directory, useFileName); err != nil {
		return err
	}
	const sizeBytes = unsafe.Sizeof(useRecord{})
	metadata, err := b.useFile.GetMetadata()
	// An existing file keeps its change time, for isUseFileRestored.
	if err = errors.Join(err, b.useFile.Map(int(sizeBytes))); err == nil && (metadata.SizeBytes != int64(sizeBytes) || metadata.AllocatedBytes == 0) {
		err = errors.Join(b.useFile.Truncate(int64(sizeBytes)), b.useFile.AllocatePages())
	}
	if err != nil {
		return errors.Join(err, b.useFile.Close())
	}
	b.lastUse = mapped.View[useRecord](b.useFile.Data)
	return nil
}

func (b *Buffer) isRolledBack() bool {
	return b.lastUse.incarnation == b.header.incarnation && summary.Time(b.lastUse.usedAt) > b.header.usedAt
}

// isUseFileRestored reports whether the useRecord was written after the last use, as by a copy of both files. Each use stores to
// its only page right after it has read the clock, so its change time needs no tolerance.
func (b *Buffer) isUseFileRestored(metadata mapped.Metadata) bool {
	return b.lastUse.incarnation == b.header.incarnation && metadata.HasChangedAfter(time.UnixMicro(b.header.usedAtUnixMicro+1))
}

// RecordBufferLoss implements pin.InputInfo.
func (b *Buffer) RecordBufferLoss() { b.header.losses.Add(summary.LossBuffer, 0, b.clock.Now) }

// startIncarnation records that any earlier record may be lost, and makes leaders count the host's spans anew.
func (b *Buffer) startIncarnation() {
	b.RecordBufferLoss()
	b.header.incarnation = rand.Uint64() | 1
	// A delayed release for a pin of an earlier incarnation must not match a new pin of the same trace.
	b.header.lastPinID += rand.Uint64N(1 << 34)
	mapped.Commit(&b.header.identityChecksum, b.header.computeChecksum())
}
