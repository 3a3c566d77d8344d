package fragment

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/dalmora-pay/retrace/internal/store/catalog"
)

// BlobRange holds the blobs from Start, inclusive, to End, exclusive.
type BlobRange struct{ Start, End catalog.BlobID }

// Selection names the files of one shard that a listing covers.
type Selection struct {
	LogID  uint64
	Ranges []BlobRange // They must not overlap.
	// ReadsDirectory also finds the files that another program has put there since the last such listing.
	ReadsDirectory bool
}

// shardDirectory is what a node knows of the directory of one shard, so that a listing takes time in proportion to its result.
type shardDirectory struct {
	isDurable atomic.Bool // The entries that lead to it are synced.
	isRead    atomic.Bool

	mutex sync.Mutex
	keys  []Key // Sorted. Once isRead, they include every file that this node has written.
}

func compareKeys(a, b Key) int {
	if order := a.Blob.Compare(b.Blob); order != 0 {
		return order
	}
	return cmp.Or(cmp.Compare(a.Index, b.Index), cmp.Compare(a.Version.Generation, b.Version.Generation), cmp.Compare(a.Version.Nonce, b.Version.Nonce))
}

func (s *shardDirectory) addKey(key Key) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index, found := slices.BinarySearchFunc(s.keys, key, compareKeys); !found {
		s.keys = slices.Insert(s.keys, index, key)
	}
}

func (s *shardDirectory) removeKey(key Key) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index, found := slices.BinarySearchFunc(s.keys, key, compareKeys); found && index == 0 { // Files expire in this order.
		s.keys = s.keys[1:]
	} else if found {
		s.keys = slices.Delete(s.keys, index, index+1)
	}
}

func (s *shardDirectory) selectKeys(ranges []BlobRange) (keys []Key) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	findIndex := func(id catalog.BlobID) int {
		index, _ := slices.BinarySearchFunc(s.keys, Key{Blob: id}, compareKeys)
		return index
	}
	for _, selected := range ranges {
		start := findIndex(selected.Start)
		keys = append(keys, s.keys[start:max(start, findIndex(selected.End))]...)
	}
	return keys
}

// readKeys adds the files in path. It removes no key, because a file may be created during the read.
func (s *shardDirectory) readKeys(path string, logID uint64) error {
	entries, err := os.ReadDir(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, entry := range entries { // In the order of compareKeys, so that a first read only appends.
		if key, isValid := parseFileName(logID, entry.Name()); isValid {
			s.addKey(key)
		}
	}
	s.isRead.Store(true)
	return nil
}

func (d *Disk) getShardDirectory(logID uint64) *shardDirectory {
	directory, found := d.directories.Load(logID)
	if !found {
		directory, _ = d.directories.LoadOrStore(logID, new(shardDirectory))
	}
	return directory.(*shardDirectory)
}

func (d *Disk) listFiles(_ context.Context, selection Selection) (files []File, err error) {
	directory := d.getShardDirectory(selection.LogID)
	if selection.ReadsDirectory || !directory.isRead.Load() {
		if err := directory.readKeys(d.getLogDirectory(selection.LogID), selection.LogID); err != nil {
			return nil, err
		}
	}
	for _, key := range directory.selectKeys(selection.Ranges) {
		status, err := os.Lstat(d.getPath(key))
		if err == nil {
			_, isDamaged := d.damaged.Load(key)
			files = append(files, File{key, status.Size(), isDamaged})
		} else if errors.Is(err, fs.ErrNotExist) {
			directory.removeKey(key)
		}
	}
	return files, nil
}
