package query

import (
	"context"
	"sync"
	"time"

	"github.com/dalmora-pay/retrace/internal/system/tuning/budget"
)

const (
	// reservationTimeout is how long a query waits for memory before it fails.
	reservationTimeout = 5 * time.Second
	// reservationStep is the memory that a query may use on a shard before it reserves any. Most need no more.
	reservationStep = 256 << 10
	// These estimate the heap of a query's state, with spare capacity.
	bytesPerCandidate = 96
	bytesPerCell      = 320
	bytesPerSketch    = 2 << 10
)

func reserveMemory(ctx context.Context, limits *budget.Budget, byteCount int64) (release func(), err error) {
	ctx, cancel := context.WithTimeout(ctx, reservationTimeout)
	defer cancel()
	return limits.Reserve(ctx, byteCount)
}

// memoryAccount reserves the memory of one growing structure. A reservation of its largest size for each shard would exhaust a small
// node with one query. It is safe for concurrent use.
type memoryAccount struct {
	limits *budget.Budget

	mutex         sync.Mutex
	reservedBytes int64
	releases      []func()
}

// growTo reserves what usedBytes has beyond the earlier calls. The error wraps budget.ErrExhausted.
func (a *memoryAccount) growTo(ctx context.Context, usedBytes int) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	addedBytes := int64(usedBytes) - a.reservedBytes
	if addedBytes < reservationStep {
		return nil
	}
	release, err := reserveMemory(ctx, a.limits, addedBytes)
	if err == nil {
		a.reservedBytes += addedBytes
		a.releases = append(a.releases, release)
	}
	return err
}

// release must follow every call of growTo.
func (a *memoryAccount) release() {
	for _, release := range a.releases {
		release()
	}
}
