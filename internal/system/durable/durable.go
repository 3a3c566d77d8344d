// Package durable has file operations whose result survives a power loss once they return.
package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// SyncDirectory makes the creation, renaming and deletion of the directory's entries durable.
func SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// CreateDirectory creates path and its missing parents, private to their owner.
func CreateDirectory(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(filepath.Clean(path))
	if err := CreateDirectory(parent); err != nil {
		return err
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return SyncDirectory(parent)
}

// WriteFile replaces path atomically. Calls for one path must not overlap.
func WriteFile(path string, data []byte) error {
	return CreateFile(path, func(output *os.File) error {
		_, err := output.Write(data)
		return err
	})
}

// CreateFile is WriteFile for the content that write produces.
func CreateFile(path string, write func(*os.File) error) error {
	file, err := os.OpenFile(path+".tmp", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	if err = errors.Join(write(file), file.Sync(), file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return SyncDirectory(filepath.Dir(path))
}
