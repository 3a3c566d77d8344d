package rules

import (
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/dalmora-pay/retrace/internal/model"
)

// The values of the result label.
const (
	resultAccepted          = "accepted"
	resultDryRun            = "dry_run"
	resultDryRunRateLimited = "dry_run_rate_limited"
	resultMuted             = "muted"
	resultLimited           = "limited"
	resultRateLimited       = "rate_limited"
	resultExpired           = "expired"
	resultQueueFull         = "queue_full"
)

// resultCounter counts what became of the traces that rules selected. It is safe for concurrent use.
type resultCounter struct {
	results *prometheus.CounterVec

	dropMutex  sync.Mutex
	drops      model.RuleDrops
	lastLossAt time.Time
}

func newResultMetric(registry prometheus.Registerer) *prometheus.CounterVec {
	results := promauto.With(registry).NewCounterVec(prometheus.CounterOpts{
		Name: "retrace_agent_rule_triggers_total", Help: "Traces that a rule selected, by the result of their trigger.",
	}, []string{"rule", "result"})
	results.WithLabelValues("", resultExpired) // The related traces of the API have no rule.
	results.WithLabelValues("", resultQueueFull)
	return results
}

// createSeries exports zeros, without which Prometheus would not see the first drops of a rule as an increase.
func (c *resultCounter) createSeries(ruleName string) {
	for _, result := range []string{resultMuted, resultLimited, resultRateLimited, resultExpired, resultQueueFull} {
		c.results.WithLabelValues(ruleName, result)
	}
}

func (c *resultCounter) countResult(ruleName, result string) {
	c.results.WithLabelValues(ruleName, result).Inc()
	c.dropMutex.Lock()
	defer c.dropMutex.Unlock()
	switch result {
	case resultMuted:
		c.drops.Muted++
	case resultLimited:
		c.drops.Limited++
	case resultRateLimited:
		c.countLossLocked(ruleName, &c.drops.RateLimited)
	case resultExpired:
		c.countLossLocked(ruleName, &c.drops.Expired)
	case resultQueueFull:
		c.countLossLocked(ruleName, &c.drops.QueueFull)
	}
}

func (c *resultCounter) countLossLocked(ruleName string, count *uint64) {
	*count++
	if c.drops.RecentRule, c.lastLossAt = ruleName, time.Now(); ruleName == "" {
		c.drops.RecentRule = relatedSuffix
	}
}

// GetDrops returns the triggers that the rules have dropped. Unlike the other methods, it is safe for concurrent use.
func (evaluator *Evaluator) GetDrops() model.RuleDrops {
	c := &evaluator.dispatcher.resultCounter
	c.dropMutex.Lock()
	defer c.dropMutex.Unlock()
	if time.Since(c.lastLossAt) > model.RecentDropDuration {
		c.drops.RecentRule = ""
	}
	return c.drops
}
