package budget

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/time/rate"
)

const (
	// saturatedQueryShare of the processors is all that queries get while collection needs them. An aggregate still has a sample then.
	saturatedQueryShare = 0.03
	// queryBurst of processor time lets a single search through at full speed.
	queryBurst = 200 * time.Millisecond
)

// newQueryLimiter returns a limiter of microseconds of processor time.
func newQueryLimiter() *rate.Limiter {
	return rate.NewLimiter(rate.Limit(saturatedQueryShare*float64(processorCount)*1e6), int(queryBurst.Microseconds()))
}

// SetSaturated says whether collection is running with hardly any idle processor.
func (b *Budget) SetSaturated(isSaturated bool) {
	if b != nil {
		b.isSaturated.Store(isSaturated)
	}
}

// RunQueryTask is RunTask for a query, which may want any amount of time. On a saturated node it then waits until the time that task took
// is within saturatedQueryShare.
func (b *Budget) RunQueryTask(ctx context.Context, task func() error) error {
	if b == nil || !b.isSaturated.Load() {
		return b.RunTask(ctx, task)
	}
	var elapsed time.Duration
	err := b.RunTask(ctx, func() error {
		startTime := time.Now()
		defer func() { elapsed = time.Since(startTime) }()
		return task()
	})
	return cmp.Or(err, b.queryLimiter.WaitN(ctx, int(min(elapsed, queryBurst).Microseconds())))
}
