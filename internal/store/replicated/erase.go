package replicated

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"time"

	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/segment"
	"github.com/dalmora-pay/retrace/internal/system/durable"
	"github.com/dalmora-pay/retrace/internal/system/filesystem"
)

// ErasePages applies Pack.Erased to the local pack files, and reports whether none is left. A pack that is being
// repaired waits. Calls must not overlap with each other or with Maintain.
func (b *Backend) ErasePages(ctx context.Context, state *catalog.Catalog, _ bool) (isFinished bool, failures error) {
	isFinished, startTime := true, time.Now()
	for _, pack := range b.listUnsettledPacks(state) {
		erasedBytes := pack.Erased.CountBytes()
		if erasedBytes == 0 || b.disk.getState(pack.ID).erasedBytes == erasedBytes {
			continue
		}
		if len(b.getMissingExtents(pack)) > 0 || len(b.disk.getState(pack.ID).incoming) > 0 || time.Since(startTime) > maxRepairRoundTime || ctx.Err() != nil {
			isFinished = false
		} else if err := b.disk.erasePages(pack); err != nil {
			isFinished, failures = false, errors.Join(failures, fmt.Errorf("erase pages of pack %s: %w", pack.ID, err))
		} else {
			b.disk.updateState(pack.ID, func(local *packState) { local.erasedBytes = erasedBytes })
		}
	}
	return isFinished, failures
}

// erasePages replaces the file atomically, so pages of zeros show that their footers are rewritten too.
func (d *disk) erasePages(pack catalog.Pack) error {
	path := d.getPath(pack.ID, packSuffix)
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	readAt := func(offset int64, buffer []byte) error {
		if _, err := file.ReadAt(buffer, offset); !errors.Is(err, io.EOF) { // A repair does not fetch removed segments at the end.
			return err
		}
		return nil
	}
	if segment.ArePagesErased(pack.Erased, readAt) {
		return nil
	}
	status, err := file.Stat()
	if err != nil {
		return err
	}
	erased, err := segment.NewErasedReader(io.NewSectionReader(file, 0, min(status.Size(), pack.Length)), d.logID, pack)
	if err != nil {
		d.markSuspect(pack.ID)
		return err
	}
	defer filesystem.DropCache(path)
	return durable.CreateFile(path, func(output *os.File) error { return filesystem.CopySparse(output, erased) })
}
