package fragment

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/scrub"
	"github.com/dalmora-pay/retrace/internal/system/durable"
	"github.com/dalmora-pay/retrace/internal/system/filesystem"
)

var errDiskFull = errors.New("the remaining disk space is reserved for the Raft log")

// File is one element of an inventory.
type File struct {
	Key       Key
	Size      int64
	IsDamaged bool // It failed a verification since the node started.
}

// Committed names a file and the extents of it that a catalog refers to.
type Committed struct {
	Key     Key
	Extents catalog.ExtentSet
}

// Disk is the directory of one node's fragment files. It is safe for concurrent use.
type Disk struct {
	Directory   string
	ScrubReader scrub.Reader
	// HasSpace reports whether the disk can take data without endangering the Raft log.
	HasSpace func() bool
	// ReserveSpace fails if a new file of byteCount would endanger the Raft log. The caller calls release after the write.
	ReserveSpace func(byteCount int64) (release func(), err error)
	Logger       *slog.Logger
	CorruptBytes prometheus.Counter
	// For each piece from a leader, TransferSeconds gets the time from its first byte to its last, and SyncSeconds the time to store it.
	TransferSeconds, SyncSeconds prometheus.Observer

	openFiles   durable.FileCache[Key]
	damageCount atomic.Uint64
	damaged     sync.Map // Has a Key for each file that failed a verification.
	directories sync.Map // Log ID to its *shardDirectory.
	latestPaths sync.Map // Log ID to the path of the file that an append created last.
}

// GetDamageCount returns the number of files that have failed a verification since the node started.
func (d *Disk) GetDamageCount() uint64 { return d.damageCount.Load() }

// CountFiles returns the number of fragment files of all shards.
func (d *Disk) CountFiles() int {
	paths, _ := fs.Glob(os.DirFS(d.Directory), "*/*.fragment") // Fails only for a malformed pattern.
	return len(paths)
}

// LinkFiles makes the files of the shard childID, which has never been open, hard links to those of parentID.
func (d *Disk) LinkFiles(parentID, childID uint64) error {
	return durable.LinkFiles(d.getLogDirectory(parentID), d.getLogDirectory(childID), ".fragment")
}

// RemoveFiles undoes LinkFiles.
func (d *Disk) RemoveFiles(childID uint64) error { return os.RemoveAll(d.getLogDirectory(childID)) }

func (d *Disk) getLogDirectory(logID uint64) string {
	return filepath.Join(d.Directory, fmt.Sprintf("%016x", logID))
}

func (d *Disk) getPath(key Key) string {
	return filepath.Join(d.getLogDirectory(key.LogID), key.String())
}

// writePiece makes the parts of an encoded piece durable.
func (d *Disk) writePiece(header *Header, parts ...[]byte) error {
	return d.writeFile(header.Key, header.DurableBytes, func(file *os.File) error {
		offset := header.Extent.Start
		for _, part := range parts {
			if _, err := file.WriteAt(part, offset); err != nil {
				return err
			}
			offset += int64(len(part))
		}
		return nil
	})
}

// putFile makes a new file durable. The erased parts of content take no disk space.
func (d *Disk) putFile(key Key, content []byte) error {
	release, err := d.ReserveSpace(int64(len(content)))
	if err != nil {
		return err
	}
	defer release()
	return d.writeFile(key, 0, func(file *os.File) error { return filesystem.WriteSparse(file, content) })
}

// writeFile makes the result of write durable, in a file that must have at least durableBytes.
func (d *Disk) writeFile(key Key, durableBytes int64, write func(*os.File) error) error {
	if !d.HasSpace() {
		return errDiskFull
	}
	openFile := func() (*os.File, error) {
		if durableBytes > 0 {
			return os.OpenFile(d.getPath(key), os.O_WRONLY, 0)
		}
		return d.createFile(key)
	}
	err := d.openFiles.Write(key, openFile, func(file *os.File, size int64) error {
		if size < durableBytes {
			return fmt.Errorf("%s has %d bytes, expected at least %d", file.Name(), size, durableBytes)
		}
		if err := write(file); err != nil {
			return err
		}
		return file.Sync()
	})
	if err != nil || durableBytes > 0 {
		return err
	}
	// Few stored traces are read, and later writes are faster into recycled pages (journal/store-packs.md).
	path := d.getPath(key)
	if previous, _ := d.latestPaths.Swap(key.LogID, path); previous != nil && previous != path {
		filesystem.DropCache(previous.(string))
	}
	return d.syncDirectories(key.LogID)
}

// createFile also opens a file that exists.
func (d *Disk) createFile(key Key) (*os.File, error) {
	directory := d.getShardDirectory(key.LogID)
	file, err := os.OpenFile(d.getPath(key), os.O_WRONLY|os.O_CREATE, 0o600)
	if errors.Is(err, fs.ErrNotExist) {
		directory.isDurable.Store(false)
		if err := os.MkdirAll(d.getLogDirectory(key.LogID), 0o700); err != nil {
			return nil, err
		}
		file, err = os.OpenFile(d.getPath(key), os.O_WRONLY|os.O_CREATE, 0o600)
	}
	if err == nil {
		directory.addKey(key)
	}
	return file, err
}

// syncDirectories makes the name of a new file durable.
func (d *Disk) syncDirectories(logID uint64) error {
	directory := d.getShardDirectory(logID)
	if !directory.isDurable.Load() {
		if err := errors.Join(durable.SyncDirectory(d.Directory), durable.SyncDirectory(filepath.Dir(d.Directory))); err != nil {
			return err
		}
		directory.isDurable.Store(true)
	}
	return durable.SyncDirectory(d.getLogDirectory(logID))
}

// isDataLoss reports whether a read failed because the bytes are gone, and not for a lack of resources.
func isDataLoss(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EIO)
}

// fileReader keeps the file of its last read open.
type fileReader struct {
	disk *Disk
	key  Key
	file *os.File
}

// readAt returns zeros for bytes that are gone. The checksums of the content reveal them.
func (r *fileReader) readAt(key Key, offset int64, buffer []byte) (err error) {
	if r.file == nil || r.key != key {
		r.close()
		r.key = key
		r.file, err = os.Open(r.disk.getPath(key))
	}
	count := 0
	if err == nil {
		count, err = r.file.ReadAt(buffer, offset)
	}
	if clear(buffer[count:]); isDataLoss(err) {
		return nil
	}
	return err
}

func (r *fileReader) close() {
	if r.file != nil {
		r.file.Close()
	}
}

func (d *Disk) deleteFiles(_ context.Context, keys []Key) (_ struct{}, err error) {
	for _, key := range keys {
		d.damaged.Delete(key)
		if removalErr := os.RemoveAll(d.getPath(key)); removalErr != nil {
			err = errors.Join(err, removalErr)
		} else {
			d.getShardDirectory(key.LogID).removeKey(key)
		}
	}
	return struct{}{}, err
}

// verifyFile lists the file as damaged unless valid pieces cover its committed extents.
func (d *Disk) verifyFile(ctx context.Context, committed Committed) (struct{}, error) {
	path := d.getPath(committed.Key)
	content, err := d.ScrubReader.ReadFile(ctx, path)
	if err != nil && !isDataLoss(err) {
		return struct{}{}, err
	}
	filesystem.DropCache(path)
	if invalid := committed.Extents.Subtract(catalog.NewExtentSet(FindPieces(committed.Key, content))); len(invalid) > 0 {
		if _, wasKnown := d.damaged.Swap(committed.Key, true); !wasKnown {
			d.damageCount.Add(1)
			d.CorruptBytes.Add(float64(invalid.CountBytes()))
			d.Logger.Error("fragment is corrupt or missing and will be repaired", "path", path, "offset", invalid[0].Start, "length", invalid.CountBytes())
		}
	}
	return struct{}{}, nil
}

// trimFile removes the pieces of failed writes, which a deletion could not find.
func (d *Disk) trimFile(_ context.Context, committed Committed) (struct{}, error) {
	if err := durable.Unshare(d.getPath(committed.Key)); err != nil {
		return struct{}{}, err
	}
	file, err := os.OpenFile(d.getPath(committed.Key), os.O_RDWR, 0)
	if err != nil {
		return struct{}{}, err
	}
	size, err := file.Seek(0, io.SeekEnd)
	if end := min(size, committed.Extents.GetEnd()); err == nil {
		err = file.Truncate(end)
		for _, hole := range (catalog.ExtentSet{{End: end}}).Subtract(committed.Extents) {
			// Zeros may be a hole of the file, which a write would allocate.
			content := make([]byte, hole.Length())
			if _, readErr := file.ReadAt(content, hole.Start); readErr != nil || slices.Max(content) != 0 {
				clear(content)
				_, writeErr := file.WriteAt(content, hole.Start)
				err = errors.Join(err, writeErr)
			}
		}
	}
	return struct{}{}, errors.Join(err, file.Sync(), file.Close())
}
