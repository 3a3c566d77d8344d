// Package reload keeps a value that is parsed from small files, such as tokens or a certificate, up to date.
//
// The files are polled, so a Kubernetes secret, which changes through a symbolic link, needs no special case. Polling does
// not depend on use, because an invalid edit must not hide the revocation before it. It ends when the Value is unreachable.
package reload

import (
	"bytes"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"weak"
)

const (
	checkInterval = 500 * time.Millisecond
	// settleInterval is how long changed files must stay the same, so that a partly written file is not used.
	settleInterval = 50 * time.Millisecond
)

// Value is safe for concurrent use.
type Value[Parsed any] struct {
	paths  []string
	parse  func(contents [][]byte) (Parsed, error)
	logger *slog.Logger

	parsed atomic.Pointer[Parsed]

	mutex sync.Mutex
	seen  snapshot // The last state of the files that was parsed or reported.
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
	value := &Value[Parsed]{paths: paths, parse: parse, logger: logger}
	if err := value.applySnapshot(readSnapshot(paths)); err != nil {
		return nil, err
	}
	scheduleCheck(weak.Make(value))
	return value, nil
}

func scheduleCheck[Parsed any](reference weak.Pointer[Value[Parsed]]) {
	time.AfterFunc(checkInterval, func() {
		if value := reference.Value(); value != nil {
			value.Reload()
			scheduleCheck(reference)
		}
	})
}

func (v *Value[Parsed]) applySnapshot(current snapshot) error {
	if v.seen = current; current.err != nil {
		return current.err
	}
	parsed, err := v.parse(current.contents)
	if err == nil {
		v.parsed.Store(&parsed)
	}
	return err
}

// Get returns the value of the last valid files, as of at most a second ago.
func (v *Value[Parsed]) Get() Parsed { return *v.parsed.Load() }

// Reload checks the files now. It logs a change or a failure.
func (v *Value[Parsed]) Reload() {
	v.mutex.Lock()
	defer v.mutex.Unlock()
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
