package durable

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
)

// LinkFiles makes the files in target with one of extensions hard links to exactly those in source. A source that does not exist is
// empty. A file that is removed during the call may be absent from target.
func LinkFiles(source, target string, extensions ...string) error {
	if err := CreateDirectory(target); err != nil {
		return err
	}
	sourceEntries, err := os.ReadDir(source)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	targetEntries, err := os.ReadDir(target)
	if err != nil {
		return err
	}
	isDone := make(map[string]bool, len(sourceEntries))
	for _, entry := range slices.Concat(sourceEntries, targetEntries) {
		if name := entry.Name(); !isDone[name] && slices.Contains(extensions, filepath.Ext(name)) {
			isDone[name] = true
			if err := linkFile(filepath.Join(source, name), filepath.Join(target, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
	}
	return SyncDirectory(target)
}

func linkFile(source, target string) error {
	if linked, err := os.Lstat(target); err == nil {
		if original, err := os.Lstat(source); err == nil && os.SameFile(original, linked) {
			return nil
		}
		if err := os.Remove(target); err != nil {
			return err
		}
	}
	return os.Link(source, target)
}

// Unshare replaces a file that has another hard link with a copy, so that a change of it affects only path.
func Unshare(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if status, err := file.Stat(); err != nil || status.Sys().(*syscall.Stat_t).Nlink == 1 {
		return err
	}
	return CreateFile(path, func(output *os.File) error {
		_, err := io.Copy(output, file)
		return err
	})
}
