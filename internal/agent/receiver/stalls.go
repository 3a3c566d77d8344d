package receiver

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dalmora-pay/retrace/internal/system/wait"
)

// A process can be paused in the middle of an upload. Its request then holds memory, and perhaps the mapping slot, until
// readTimeout. Other requests take back what they need: the slot, which costs the paused one nothing, and if memory is short
// the memory, for which the paused request gets a retryable refusal.
const (
	// stallTimeout is the wait for the next minProgressBytes after which a sender counts as stalled. It is below buffer.MinStall,
	// so that the waiting requests do not count as a stall of the host.
	stallTimeout      = 500 * time.Millisecond
	stallPollInterval = 50 * time.Millisecond
	// A process on the same host that sends less than minProgressBytes in that time is throttled or starved.
	minProgressBytes = 64 << 10
)

var errStalled = errors.New("the request did not arrive in time: retry later")

// upload is the transport's side of a request that is being read.
type upload struct {
	source    io.Reader
	list      *uploadList
	interrupt func() // It makes a blocked read of source fail. It is nil if the transport cannot do that.

	// progressBytes have arrived in reads that took waitTime. Both restart at minProgressBytes.
	progressBytes int
	waitTime      time.Duration

	stallsAt      atomic.Int64 // A time.Duration since list.epoch, or zero between two reads.
	holdsMemory   atomic.Bool  // It holds more than minBodyBytes.
	holdsSlot     atomic.Bool  // Whoever clears it releases requestMemory.mappingSlot.
	isInterrupted atomic.Bool
}

func (u *upload) Read(destination []byte) (int, error) {
	startedAt := time.Since(u.list.epoch)
	u.stallsAt.Store(int64(max(startedAt+stallTimeout-u.waitTime, 1)))
	count, err := u.source.Read(destination)
	u.stallsAt.Store(0)
	u.waitTime += time.Since(u.list.epoch) - startedAt
	u.progressBytes += count
	if u.progressBytes >= minProgressBytes {
		u.progressBytes, u.waitTime = 0, 0
	}
	if err != nil && !errors.Is(err, io.EOF) && (u.isInterrupted.Load() || errors.Is(err, os.ErrDeadlineExceeded)) {
		err = fmt.Errorf("%w: %w", errStalled, err)
	}
	return count, err
}

func (u *upload) isStalled() bool {
	stallsAt := time.Duration(u.stallsAt.Load())
	return stallsAt != 0 && time.Since(u.list.epoch) >= stallsAt
}

func (u *upload) interruptRead() {
	if u.interrupt != nil && !u.isInterrupted.Swap(true) {
		u.interrupt()
	}
}

// uploadList holds the uploads in progress. It is safe for concurrent use.
type uploadList struct {
	epoch   time.Time
	mutex   sync.Mutex
	uploads map[*upload]struct{}
}

func (list *uploadList) addUpload(u *upload) {
	list.mutex.Lock()
	defer list.mutex.Unlock()
	u.list, list.uploads[u] = list, struct{}{}
}

// removeUpload returns once nothing calls u.interrupt any more.
func (list *uploadList) removeUpload(u *upload) {
	list.mutex.Lock()
	defer list.mutex.Unlock()
	delete(list.uploads, u)
}

func (list *uploadList) forEachStalled(visit func(*upload)) {
	list.mutex.Lock()
	defer list.mutex.Unlock()
	for u := range list.uploads {
		if u.holdsMemory.Load() && u.isStalled() {
			visit(u)
		}
	}
}

// reclaimMappingSlot takes the slot from a stalled request. That keeps its bytes, and waits for the slot again if it resumes.
func (m *requestMemory) reclaimMappingSlot() {
	m.uploads.forEachStalled(func(u *upload) {
		switch {
		case !u.holdsSlot.Load():
		case !m.budget.HasFreeMemory():
			u.interruptRead()
		case u.holdsSlot.Swap(false):
			m.mappingSlot.Release(1)
		}
	})
}

// reclaimMemory ends every stalled request that holds memory.
func (m *requestMemory) reclaimMemory() { m.uploads.forEachStalled((*upload).interruptRead) }

// pollUntilStopped calls action at each stallPollInterval.
func pollUntilStopped(ctx context.Context, action func()) (stop func()) {
	ctx, stop = context.WithCancel(ctx)
	go func() {
		for wait.Sleep(ctx, stallPollInterval) {
			action()
		}
	}()
	return stop
}
