package receiver

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/dalmora-pay/retrace/internal/agent/connlimit"
)

// Backlog tracks the requests that wait for the agent: for memory, or to be stored. It is safe for concurrent use.
type Backlog struct {
	mutex   sync.Mutex
	readAts []time.Time // In ascending order.
}

// GetAge returns the time for which the oldest of them has waited.
func (b *Backlog) GetAge() time.Duration {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.readAts) == 0 {
		return 0
	}
	return time.Since(b.readAts[0])
}

// startWait holds back the host's watermark and keeps the request's connection from counting as idle, until endWait is called.
func (b *Backlog) startWait(requestContext context.Context) (endWait func()) {
	readAt, release := b.addRequest(), connlimit.HoldConnection(requestContext)
	return func() {
		release()
		b.removeRequest(readAt)
	}
}

func (b *Backlog) addRequest() (readAt time.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	readAt = time.Now()
	b.readAts = append(b.readAts, readAt)
	return readAt
}

func (b *Backlog) removeRequest(readAt time.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	index := slices.Index(b.readAts, readAt)
	b.readAts = slices.Delete(b.readAts, index, index+1)
}
