package buffer

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// Without a leader, only an exact match lets a late span use the spill file. So the key cache passes from one process to the
// next in a file. Its entries stay true at any age, and the file is deleted once it is read.
const keyCacheFileName = "keys"

func (b *Buffer) getKeyCachePath() string {
	return filepath.Join(b.options.Directory, keyCacheFileName)
}

func (b *Buffer) saveKeyCache() {
	if err := os.WriteFile(b.getKeyCachePath(), b.feed.keyCache.GetMemory(), 0o600); err != nil {
		b.options.Logger.Warn("the key cache was not saved", "error", err)
	}
}

// loadKeyCache keeps the prefix of a file that a crash has truncated. It must precede the first SetCluster, which discards the
// keys of another cluster or buffer size.
func (b *Buffer) loadKeyCache() {
	file, err := os.Open(b.getKeyCachePath())
	if err == nil {
		_, err = io.ReadFull(file, b.feed.keyCache.GetMemory())
		err = errors.Join(err, file.Close(), os.Remove(file.Name()))
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		b.options.Logger.Warn("the key cache was not loaded", "error", err)
	}
}
