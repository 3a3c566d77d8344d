// Package reload keeps a value that is parsed from small files, such as tokens or a certificate, up to date.
//
// The files are checked when the value is used, so there is no goroutine to stop, and a Kubernetes secret, which
// changes through a symbolic link, needs no special case.
package reload

import (
	"bytes"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"slices"
	"sync"
	"time"
)

const (
	checkInterval = time.Second
	// settleInterval is how long changed files must stay the same, so that a partly written file is not used.
	settleInterval = 50 * time.Millisecond
)

// Value is safe for concurrent use.
type Value[Parsed any] struct {
	paths  []string
	parse  func(contents [][]byte) (Parsed, error)
	logger *slog.Logger

	mutex     sync.Mutex
	checkedAt time.Time
	seen      snapshot // The last state of the files that was parsed or reported.
	parsed    Parsed
}

type snapshot struct {
	contents [][]byte
	err      error
}

func readSnapshot(paths []string) (result snapshot) {
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return snapshot{err: err}
		}
		result.contents = append(result.contents, content)
	}
	return result
}

func (s snapshot) equals(other snapshot) bool {
	return slices.EqualFunc(s.contents, other.contents, bytes.Equal)
}

// Load parses the files. parse receives their contents in the order of paths, with nil for a file that does not exist.
func Load[Parsed any](logger *slog.Logger, parse func(contents [][]byte) (Parsed, error), paths ...string) (*Value[Parsed], error) {
	value := &Value[Parsed]{paths: paths, parse: parse, logger: logger, checkedAt: time.Now()}
	return value, value.applySnapshot(readSnapshot(paths))
}

func (v *Value[Parsed]) applySnapshot(current snapshot) error {
	if v.seen = current; current.err != nil {
		return current.err
	}
	parsed, err := v.parse(current.contents)
	if err == nil {
		v.parsed = parsed
	}
	return err
}

// Get returns the value of the last valid files, as of at most a second ago.
func (v *Value[Parsed]) Get() Parsed {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if time.Since(v.checkedAt) >= checkInterval {
		v.checkFilesLocked()
	}
	return v.parsed
}

// Reload checks the files now. Like Get, it logs a change or a failure.
func (v *Value[Parsed]) Reload() {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.checkFilesLocked()
}

func (v *Value[Parsed]) checkFilesLocked() {
	v.checkedAt = time.Now()
	current := readSnapshot(v.paths)
	if current.equals(v.seen) {
		return
	}
	if time.Sleep(settleInterval); !current.equals(readSnapshot(v.paths)) {
		return
	}
	if err := v.applySnapshot(current); err != nil {
		v.logger.Error("reload failed: the previous content stays in force", "files", v.paths, "error", err)
	} else {
		v.logger.Info("reloaded", "files", v.paths)
	}
}
