package filesystem

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
)

const sharedMemoryRoot = "/dev/shm"

// CreateTmpfsDirectory creates or reuses the private directory /dev/shm/retrace-UID-NAME and returns its path. It uses the
// temporary directory instead if /dev/shm is absent, as on macOS, or has less than requiredBytes free.
func CreateTmpfsDirectory(name string, requiredBytes int64) (string, error) {
	root := sharedMemoryRoot
	if usage, err := GetUsage(root); err != nil || usage.FreeBytes < requiredBytes {
		root = os.TempDir()
	}
	path := filepath.Join(root, fmt.Sprintf("retrace-%d-%s", os.Getuid(), name))
	if err := os.MkdirAll(path, 0o700); err != nil {
		return "", err
	}
	// Every user can write to the root, so another user may have created the path first.
	if info, err := os.Lstat(path); err != nil || !info.IsDir() || int(info.Sys().(*syscall.Stat_t).Uid) != os.Getuid() {
		return "", fmt.Errorf("%s is not a directory of this user", path)
	}
	return path, nil
}

// IsOnTmpfs reports whether path exists and is on a Linux tmpfs.
func IsOnTmpfs(path string) bool {
	const tmpfsMagic = 0x01021994
	var fileSystem syscall.Statfs_t
	return syscall.Statfs(path, &fileSystem) == nil && fileSystem.Type == tmpfsMagic
}
