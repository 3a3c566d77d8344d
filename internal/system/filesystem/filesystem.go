// Package filesystem has the file system operations that package os lacks: free space, locks, bounded reads and
// private directories in memory.
package filesystem

import (
	"fmt"
	"io"
	"os"
	"syscall"
)

// Usage is the size of a file system, and the space on it that an unprivileged process can still use.
type Usage struct{ TotalBytes, FreeBytes int64 }

// GetUsage describes the file system that holds path.
func GetUsage(path string) (Usage, error) {
	var status syscall.Statfs_t
	if err := syscall.Statfs(path, &status); err != nil {
		return Usage{}, fmt.Errorf("measure free space of %s: %w", path, err)
	}
	blockBytes := uint64(status.Bsize)
	return Usage{TotalBytes: int64(status.Blocks * blockBytes), FreeBytes: int64(status.Bavail * blockBytes)}, nil
}

// Lock waits for an exclusive lock on an existing file or directory. Closing the result, or an exit, releases it.
func Lock(path string) (*os.File, error) { return lockPath(path, syscall.LOCK_EX) }

// TryLock is Lock, but it fails instead of waiting.
func TryLock(path string) (*os.File, error) { return lockPath(path, syscall.LOCK_EX|syscall.LOCK_NB) }

func lockPath(path string, operation int) (*os.File, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), operation); err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}

// ReadPrefix returns at most the first maxBytes of a file.
func ReadPrefix(path string, maxBytes int64) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, maxBytes))
}
