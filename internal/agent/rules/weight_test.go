package rules

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestWeightsSumToTheMatches(t *testing.T) {
	for name, test := range map[string]struct {
		maxPerSecond            float64
		batchCount, batchSize   int
		interval                time.Duration
		triggerCount, maxWeight int
	}{
		"below the cap":       {100, 50, 1, 100 * time.Millisecond, 50, 1},
		"one burst":           {100, 1, 10_000, 0, 500, 96},
		"exports of an SDK":   {10, 4, 1050, 5 * time.Second, 200, 101},
		"steady overload":     {10, 2000, 1, 5 * time.Millisecond, 149, 40},
		"slower than a hold":  {0.1, 11, 1, time.Second + time.Millisecond, 2, 9},
		"one token in a hold": {1, 100, 1, 10 * time.Millisecond, 5, 96},
	} {
		t.Run(name, func(t *testing.T) {
			testutil.RunWithFakeClock(t, func(t *testing.T) {
				f := newFixture(t, fmt.Sprintf("{name: r, error: true, max_per_second: %g}", test.maxPerSecond))
				ctx, cancel := context.WithCancel(t.Context())
				var weights []int
				done := make(chan struct{})
				go func() {
					defer close(done)
					f.dispatcher.Run(ctx, func(requests []model.TriggerRequest) {
						for _, request := range requests {
							weights = append(weights, int(request.Weight))
						}
					}, nil)
				}()
				for batchIndex := range test.batchCount {
					f.now = time.Now()
					for index := range test.batchSize {
						f.addSpans(newFailedSpan(1+batchIndex*test.batchSize+index, "request"))
					}
					time.Sleep(test.interval)
				}
				time.Sleep(maxHoldDuration + time.Millisecond)
				cancel()
				<-done
				weightSum := 0
				for _, weight := range weights {
					weightSum += weight
				}
				require.Len(t, weights, test.triggerCount)
				require.Equal(t, test.batchCount*test.batchSize, weightSum)
				require.LessOrEqual(t, slices.Max(weights), test.maxWeight)
			})
		})
	}
}
