package localcluster

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"

	"github.com/dalmora-pay/retrace/internal/system/durable"
	"github.com/dalmora-pay/retrace/internal/system/filesystem"
)

const logDirectoryName = "logs"

func (c *Cluster) acquireDataDirectory() error {
	path := c.options.DataDirectory
	if err := durable.CreateDirectory(filepath.Join(path, logDirectoryName)); err != nil {
		return fmt.Errorf("create the data directory: %w", err)
	}
	lock, err := filesystem.TryLock(path)
	if err != nil {
		return fmt.Errorf("lock data directory %s, which another cluster may be using: %w", path, err)
	}
	descriptionPath := filepath.Join(path, descriptionFile)
	c.cleanups = append(c.cleanups, func() {
		os.Remove(descriptionPath)
		lock.Close()
	})
	return os.RemoveAll(descriptionPath)
}

// acquireRuntimeDirectory derives the name from the data directory, so that a resumed cluster has the same socket
// paths. The name is short because a socket path has at most 103 bytes on macOS.
func (c *Cluster) acquireRuntimeDirectory() error {
	var totalBytes int64
	for _, name := range c.options.HostNames {
		totalBytes += c.options.getBufferBytes(name)
	}
	parent, err := filesystem.CreateTmpfsDirectory("local.clusters", totalBytes)
	if err != nil {
		return err
	}
	// The parent's lock keeps another launcher from seeing the new directory before it is locked.
	parentLock, err := filesystem.Lock(parent)
	if err != nil {
		return err
	}
	defer parentLock.Close()
	path := filepath.Join(parent, fmt.Sprintf("%.6x", sha256.Sum256([]byte(c.options.DataDirectory))))
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	lock, err := filesystem.TryLock(path)
	if err != nil {
		return fmt.Errorf("lock %s: %w", path, err)
	}
	c.runtimeDirectory = path
	c.cleanups = append(c.cleanups, func() {
		os.RemoveAll(path)
		lock.Close()
	})
	return removeUnlockedDirectories(parent)
}

// removeUnlockedDirectories frees the memory of clusters whose launcher was killed.
func removeUnlockedDirectories(parent string) error {
	entries, err := os.ReadDir(parent)
	for _, entry := range entries {
		path := filepath.Join(parent, entry.Name())
		if lock, err := filesystem.TryLock(path); err == nil {
			os.RemoveAll(path)
			lock.Close()
		}
	}
	return err
}
