package collector

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// stage is a wait between a trigger's admission and its answer. docs/monitoring.md describes each.
type stage uint8

const (
	stageTriggerCommit stage = iota
	stageInbox
	stageResponsiveHosts
	stageCurrentHosts
	stageAllHosts
	stageFirstRevision
	stageSegmentOpen
	stageSegmentCommit
	stageCount
)

var stageNames = [stageCount]string{
	"trigger_commit", "inbox", "responsive_hosts", "current_hosts", "all_hosts", "first_revision", "segment_open", "segment_commit",
}

// maxStageDuration bounds an observation, because the hosts' times precede every shard time during a resync.
const maxStageDuration = 10 * time.Second

// stageTimes is observed once for each tick, batch or segment, not for each trace.
type stageTimes [stageCount]prometheus.Observer

func newStageTimes(factory promauto.Factory) (times stageTimes) {
	histogram := factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: "stage_seconds", Help: "Waits between the admission of a trigger and its answer.", Buckets: prometheus.ExponentialBuckets(0.01, 2, 10),
	}, []string{"stage"})
	for index, name := range stageNames {
		times[index] = histogram.WithLabelValues(name)
	}
	return times
}

func (t *stageTimes) observe(observed stage, duration time.Duration) {
	t[observed].Observe(min(max(duration, 0), maxStageDuration).Seconds())
}

// observeFeed records how far the hosts' answers are behind, while a trace waits for them.
func (l *eventLoop) observeFeed() {
	if stages := &l.options.Metrics.stages; len(l.unaccepted) > 0 {
		stages.observe(stageInbox, l.now-l.handledUntil)
		stages.observe(stageResponsiveHosts, l.now-l.tracker.GetAnsweredTime())
		stages.observe(stageCurrentHosts, l.now-l.tracker.GetCollectedTime())
		stages.observe(stageAllHosts, l.now-l.tracker.GetReportedTime())
	}
}
