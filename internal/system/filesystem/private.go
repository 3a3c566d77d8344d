package filesystem

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// checkOwner refuses a file whose owner could read or replace this user's data. Root can do that in any case.
func checkOwner(path string, info fs.FileInfo) error {
	if owner := int(info.Sys().(*syscall.Stat_t).Uid); owner != os.Geteuid() && owner != 0 {
		return fmt.Errorf("%s belongs to user %d, and this process runs as user %d: delete it or change its owner", path, owner, os.Geteuid())
	}
	return nil
}

// CreatePrivateDirectory creates a directory with mode 0700, or reuses one. It refuses a directory or a symbolic link that
// another user has created, as every user can in /dev/shm.
func CreatePrivateDirectory(path string) error {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	for _, getInfo := range []func(string) (fs.FileInfo, error){os.Lstat, os.Stat} {
		info, err := getInfo(filepath.Clean(path))
		if err != nil {
			return err
		}
		if err := checkOwner(path, info); err != nil {
			return err
		}
	}
	return nil
}

// RestrictMode sets the mode of file to 0600 if other users have access. That updates its change time.
func RestrictMode(file *os.File) error {
	info, err := file.Stat()
	if err != nil || info.Mode().Perm()&0o077 == 0 {
		return err
	}
	return file.Chmod(0o600)
}

// OpenPrivateFile opens or creates a file and its directory. It refuses those of another user. Call RestrictMode before writing.
func OpenPrivateFile(path string) (*os.File, error) {
	if err := CreatePrivateDirectory(filepath.Dir(path)); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|syscall.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err == nil {
		err = checkOwner(path, info)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
