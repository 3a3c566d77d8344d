// Package scrub paces the background verification of stored files, so that it causes no latency peak.
package scrub

import (
	"cmp"
	"context"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"golang.org/x/time/rate"
)

const (
	maxBytesPerSecond = 64 << 20
	chunkBytes        = 1 << 20
)

// Schedule selects the files of one shard in turn. It starts at a random file and time, so the shards of a node are not
// in phase, and frequent restarts do not leave the same files unverified.
type Schedule struct {
	interval  time.Duration
	updatedAt time.Time
	progress  float64 // A file is due at 1.
	nextIndex uint32
}

// NewSchedule returns a Schedule that selects every file once per interval.
func NewSchedule(interval time.Duration, now time.Time) *Schedule {
	return &Schedule{interval, now, rand.Float64(), rand.Uint32()}
}

// SelectFile returns the index of the file that is due, if any.
func (s *Schedule) SelectFile(now time.Time, fileCount int) (index int, isDue bool) {
	s.progress += float64(fileCount) * float64(now.Sub(s.updatedAt)) / float64(s.interval)
	if s.updatedAt = now; s.progress < 1 || fileCount == 0 {
		return 0, false
	}
	s.progress, s.nextIndex = min(s.progress-1, 1), s.nextIndex%uint32(fileCount)+1
	return int(s.nextIndex - 1), true
}

// Reader limits the rate at which all shards of a node read files. It is safe for concurrent use.
type Reader struct{ limiter *rate.Limiter }

// NewReader returns a Reader for one node.
func NewReader() Reader { return Reader{rate.NewLimiter(maxBytesPerSecond, chunkBytes)} }

// ReadFile is os.ReadFile at a limited rate.
func (r Reader) ReadFile(ctx context.Context, path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	status, err := file.Stat()
	if err != nil {
		return nil, err
	}
	content := make([]byte, status.Size())
	length, err := r.LimitRate(ctx, file).ReadAt(content, 0)
	return content[:length], err
}

// LimitRate returns a reader of file that shares the rate of r.
func (r Reader) LimitRate(ctx context.Context, file io.ReaderAt) io.ReaderAt {
	return limitedFile{file, func(byteCount int) error { return r.limiter.WaitN(ctx, byteCount) }}
}

type limitedFile struct {
	file        io.ReaderAt
	waitForRate func(byteCount int) error
}

func (f limitedFile) ReadAt(buffer []byte, offset int64) (length int, err error) {
	for chunk := range slices.Chunk(buffer, chunkBytes) {
		count, err := f.file.ReadAt(chunk, offset+int64(length))
		if length, err = length+count, cmp.Or(f.waitForRate(count), err); err != nil {
			return length, err
		}
	}
	return length, nil
}
