package fault

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/dalmora-pay/retrace/internal/sim/scenario"
)

const maxParallelCopies = 8

// diskSnapshot is the copy of some processes' disks for one fault. The disk of a coordinator is its data directory,
// without its Raft marks. That of an agent includes its buffer. Each copy lies beside its original, on the same file
// system, so that it can use hard links and is restored by a rename.
type diskSnapshot struct {
	faultIndex int
	processes  []*process
}

func (p *process) listDirectories() []string {
	return slices.DeleteFunc([]string{p.node.DataDirectory, p.node.BufferDirectory}, func(path string) bool { return path == "" })
}

func (s *diskSnapshot) getCopyPath(directory string) string {
	return fmt.Sprintf("%s.fault-%d", directory, s.faultIndex)
}

// create stops one process at a time, so that each shard keeps its quorum.
func (s *diskSnapshot) create(processes []*process) error {
	s.processes = processes
	for _, p := range processes {
		err := p.runWhileStopped(func() (err error) {
			for _, directory := range p.listDirectories() {
				err = errors.Join(err, copyTree(directory, s.getCopyPath(directory)))
			}
			return err
		})
		if err != nil {
			return fmt.Errorf("copy the disk of %s: %w", p.node.Name, err)
		}
	}
	return nil
}

// applyDiskMode empties or rolls back the directories of a process that is not running.
func (s *diskSnapshot) applyDiskMode(p *process, mode string) (err error) {
	for _, directory := range p.listDirectories() {
		switch mode {
		case scenario.DiskEmpty:
			err = errors.Join(err, os.RemoveAll(directory))
		case scenario.DiskOld:
			err = errors.Join(err, os.RemoveAll(directory), os.Rename(s.getCopyPath(directory), directory))
		}
	}
	return err
}

func (s *diskSnapshot) remove() {
	for _, p := range s.processes {
		for _, directory := range p.listDirectories() {
			os.RemoveAll(s.getCopyPath(directory))
		}
	}
}

// copyTree copies directories and regular files. The copy of a missing source is empty.
func copyTree(source, destination string) error {
	if _, err := os.Stat(source); errors.Is(err, fs.ErrNotExist) {
		return os.Mkdir(destination, 0o700)
	}
	var copies errgroup.Group
	copies.SetLimit(maxParallelCopies)
	err := fs.WalkDir(os.DirFS(source), ".", func(name string, entry fs.DirEntry, err error) error {
		from, to := filepath.Join(source, name), filepath.Join(destination, name)
		switch {
		case err != nil:
			return err
		case entry.IsDir():
			return os.Mkdir(to, 0o700)
		case isImmutable(from):
			return os.Link(from, to)
		case entry.Type().IsRegular():
			copies.Go(func() error { return copyFile(from, to) })
		}
		return nil
	})
	return errors.Join(err, copies.Wait())
}

// isImmutable recognizes the index files and complete packs of the store, which hold nearly all of its bytes.
func isImmutable(path string) bool {
	if stem, isPack := strings.CutSuffix(path, ".pack"); isPack {
		_, err := os.Stat(stem + ".complete")
		return err == nil
	}
	return slices.Contains([]string{".run", ".table"}, filepath.Ext(path))
}

func copyFile(from, to string) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	destination, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(destination, source)
	return errors.Join(err, destination.Close())
}
