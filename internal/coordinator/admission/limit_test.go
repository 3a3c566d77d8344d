package admission

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
)

func acceptTrigger() model.Outcome { return model.OutcomeAccepted }

// simulateLimit offers batches of triggers to random nodes for a minute. Each node reports at most every 250 ms.
func simulateLimit(nodeCount int, limit float64, offeredPerSecond, batchLength int) (offeredCount, acceptedCount int) {
	const step, reportInterval = time.Millisecond, 250 * time.Millisecond
	random, start := rand.New(rand.NewPCG(1, 2)), time.Now()
	limiters, nextReportAt, isSignaled := make([]*Limiter, nodeCount), make([]time.Duration, nodeCount), make([]bool, nodeCount)
	for index := range limiters {
		limiters[index] = NewLimiter(func() { isSignaled[index] = true })
		limiters[index].SetLimits(start, map[string]float64{"capped": limit}, nodeCount)
	}
	for elapsed := time.Duration(0); elapsed < time.Minute; elapsed += step {
		for dueCount := (int(elapsed.Seconds()*float64(offeredPerSecond))/batchLength + 1) * batchLength; offeredCount < dueCount; offeredCount++ {
			if limiters[random.IntN(nodeCount)].Admit(start.Add(elapsed), "capped", acceptTrigger) == model.OutcomeAccepted {
				acceptedCount++
			}
		}
		for index, limiter := range limiters {
			if !isSignaled[index] || elapsed < nextReportAt[index] {
				continue
			}
			counts := limiter.TakeAdmissions()
			isSignaled[index], nextReportAt[index] = false, elapsed+reportInterval
			for _, peer := range limiters {
				if peer != limiter {
					peer.AddPeerAdmissions(start.Add(elapsed), counts)
				}
			}
		}
	}
	return offeredCount, acceptedCount
}

func TestLimitHoldsForTheWholeCluster(t *testing.T) {
	for _, nodeCount := range []int{1, 3, 9, 40} {
		t.Run(fmt.Sprint(nodeCount, " nodes"), func(t *testing.T) {
			for _, load := range [][2]int{{2, 1}, {10, 1}, {2, 10}} {
				offeredCount, acceptedCount := simulateLimit(nodeCount, 10, load[0], load[1])
				require.Equal(t, offeredCount, acceptedCount, "%d/s in batches of %d", load[0], load[1])
			}
			for _, limit := range []float64{1, 10, 1000} {
				_, acceptedCount := simulateLimit(nodeCount, limit, 5000, 1)
				require.InDelta(t, 65*limit, acceptedCount, limit+float64(nodeCount))
			}
		})
	}
}

func TestOnlyAnAcceptedTriggerUsesAToken(t *testing.T) {
	limiter, now, limits := NewLimiter(func() {}), time.Now(), map[string]float64{"capped": 0.1, "noisy": 0}
	limiter.SetLimits(now, limits, 1)
	require.Equal(t, model.OutcomeMuted, limiter.Admit(now, "noisy", acceptTrigger))
	require.Equal(t, model.OutcomeOverloaded, limiter.Admit(now, "capped", func() model.Outcome { return model.OutcomeOverloaded }))
	require.Equal(t, model.OutcomeAccepted, limiter.Admit(now, "capped", acceptTrigger))
	limiter.SetLimits(now, limits, 1)
	require.Equal(t, model.OutcomeLimited, limiter.Admit(now, "capped", acceptTrigger))
	require.Equal(t, model.OutcomeAccepted, limiter.Admit(now, "other", acceptTrigger))
}

func TestBurstIsWholeForAnyDistributionOfLeaders(t *testing.T) {
	const nodeCount, perSecond, burstCount = 3, 24, 120
	for _, leaders := range [][]int{{0}, {0, 1}, {0, 0, 0, 1}, {0, 1, 2}, {0, 0, 0, 0, 1, 2}} {
		now, limiters, leaderCounts := time.Now(), make([]*Limiter, nodeCount), make([]atomic.Int64, nodeCount)
		for index := range limiters {
			limiters[index] = NewLimiter(func() {})
			limiters[index].SetShards(len(leaders), &leaderCounts[index])
			limiters[index].SetLimits(now, map[string]float64{"capped": perSecond}, nodeCount)
		}
		for _, leader := range leaders {
			leaderCounts[leader].Add(1)
		}
		for number := range 2 * burstCount {
			outcome := limiters[leaders[number%len(leaders)]].Admit(now, "capped", acceptTrigger)
			require.Equal(t, number < burstCount, outcome == model.OutcomeAccepted, "leaders=%v number=%d", leaders, number)
		}
	}
}
