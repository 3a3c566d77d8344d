package buffer

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/dalmora-pay/retrace/internal/agent/mapped"
)

// Without a leader, only an exact match lets a late span use the spill file. So the key cache passes from one process to the
// next in a file. Its entries stay true at any age. The file is mapped, so that they also survive a crash. If the file system lacks the
// space for that, the cache is on the heap, and the file exists only from Close until the next Open.
const keyCacheFileName = "keys"

func (b *Buffer) getKeyCachePath() string {
	return filepath.Join(b.options.Directory, keyCacheFileName)
}

func (b *Buffer) saveKeyCache() {
	if b.keyFile != nil {
		return
	}
	if err := os.WriteFile(b.getKeyCachePath(), b.feed.keyCache.GetMemory(), 0o600); err != nil {
		b.options.Logger.Warn("the key cache was not saved", "error", err)
	}
}

// loadKeyCache keeps the prefix of a file that a crash has truncated. It must precede the first SetCluster, which discards the
// keys of another cluster or buffer size.
func (b *Buffer) loadKeyCache() {
	err := b.mapKeyCache()
	if err == nil {
		return
	}
	b.options.Logger.Info("the key cache is not mapped, and will not survive a crash", "error", err)
	file, err := os.Open(b.getKeyCachePath())
	if err == nil {
		_, err = io.ReadFull(file, b.feed.keyCache.GetMemory())
		err = errors.Join(err, file.Close(), os.Remove(file.Name()))
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		b.options.Logger.Warn("the key cache was not loaded", "error", err)
	}
}

// mapKeyCache requires the lock of the buffer file. It takes no space that the producer queues may need.
func (b *Buffer) mapKeyCache() error {
	sizeBytes := int64(len(b.feed.keyCache.GetMemory()))
	var reusedBytes int64
	if existing, err := os.Stat(b.getKeyCachePath()); err == nil {
		reusedBytes = existing.Size()
	}
	freeBytes, err := b.getFreeBytes()
	if err != nil {
		return err
	}
	if neededBytes := sizeBytes - reusedBytes + GetQueueBudget(b.options.SizeBytes); freeBytes < neededBytes {
		return fmt.Errorf("file system has %d free bytes, and the key cache and the producer queues may need %d", freeBytes, neededBytes)
	}
	file, err := mapped.OpenUnlocked(b.options.Directory, keyCacheFileName)
	if err != nil {
		return err
	}
	if err = errors.Join(file.Truncate(sizeBytes), file.Map(int(sizeBytes))); err == nil {
		err = file.AllocatePages()
	}
	if err != nil {
		return errors.Join(err, file.Close())
	}
	b.keyFile = file
	b.feed.keyCache.SetMemory(file.Data)
	return nil
}
