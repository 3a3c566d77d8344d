package collector

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	dto "github.com/prometheus/client_model/go"

	"github.com/dalmora-pay/retrace/internal/coordinator/admission"
	"github.com/dalmora-pay/retrace/internal/coordinator/collect"
	"github.com/dalmora-pay/retrace/internal/coordinator/unresolved"
	"github.com/dalmora-pay/retrace/internal/model"
)

const (
	// maxCountedNames bounds the label values of the trigger counter. Further names count as overflowName.
	maxCountedNames = 10_000
	overflowName    = "(other)"
	// Above maxNamesWithZeroSeries, the trigger counter omits the series that are zero, which bounds the memory of a scrape.
	maxNamesWithZeroSeries = 1000
)

// outcomeCounts is indexed by model.Outcome.
type outcomeCounts [model.OutcomeCount]atomic.Uint64

// countedOutcomes are the decisions of admission.
var countedOutcomes = []model.Outcome{model.OutcomeAccepted, model.OutcomeOverloaded, model.OutcomeStorageFull, model.OutcomeMuted, model.OutcomeLimited}

// Metrics is shared by all collectors of a node.
type Metrics struct {
	Unresolved unresolved.Counter

	stages   stageTimes
	triggers *prometheus.Desc
	byName   sync.Map // Trigger name to *outcomeCounts.
	// nameCount is the size of byName.
	nameCount atomic.Int64

	slowAnswers                                                                           prometheus.Counter
	deferredTriggers                                                                      prometheus.Counter
	worstDelay                                                                            prometheus.Gauge
	deferredTraces, drainTime, windowShare                                                *prometheus.GaugeVec
	unstoredAnswers, reopened, pinRequests, storedBytes, feedKeys, replays, confirmedLoss prometheus.Counter
	refusalCauses                                                                         *prometheus.CounterVec
	revisions                                                                             [model.StatusIncomplete + 1]prometheus.Counter
	finished                                                                              [model.StatusIncomplete + 1][model.GapConfirmed + 1]prometheus.Counter
	load, activeTraces, parkedTraces, backlogBytes, hostLag                               *prometheus.GaugeVec
}

// NewMetrics registers the metrics of docs/monitoring.md.
func NewMetrics(registerer prometheus.Registerer) *Metrics {
	registerer = prometheus.WrapRegistererWithPrefix("retrace_coordinator_", registerer)
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	newShardGauge := func(name, help string) *prometheus.GaugeVec {
		return factory.NewGaugeVec(prometheus.GaugeOpts{Name: name, Help: help}, []string{"shard"})
	}
	metrics := &Metrics{
		stages:           newStageTimes(factory),
		triggers:         prometheus.NewDesc("triggers_total", "Admission decisions.", []string{"name", "outcome"}, nil),
		reopened:         newCounter("reopened_traces_total", "Revisions that follow an earlier one of their trace."),
		unstoredAnswers:  newCounter("unstored_answers_total", "Accepted triggers that were answered before their spans were stored."),
		slowAnswers:      newCounter("slow_answers_total", "Admitted triggers whose answer took 1.5 s or more."),
		deferredTriggers: newCounter("deferred_triggers_total", "Accepted triggers that got no credit."),
		deferredTraces:   newShardGauge("deferred_traces", "Traces of a led shard that wait on their hosts for a grant."),
		drainTime:        newShardGauge("drain_seconds", "Expected time for the deferred traces of a led shard."),
		pinRequests:      newCounter("pin_requests_total", "Pin and fetch requests sent to agents."),
		storedBytes:      newCounter("stored_bytes_total", "Bytes of committed segments, before replication."),
		feedKeys:         newCounter("broadcast_fingerprints_total", "Triggers sent in the feed."),
		replays:          newCounter("feed_replays_total", "Batches of the trigger feed that were repeated for one agent."),
		confirmedLoss:    newCounter("confirmed_loss_total", "Revisions in which a record proves the loss of spans."),
		parkedTraces:     newShardGauge("parked_traces", "Stored traces that a led shard keeps in memory for their late spans."),
		load:             newShardGauge("load_ratio", "Load of a led shard. The heaviest trigger name is deferred or refused from 1."),
		windowShare:      newShardGauge("window_share_ratio", "Part of a led shard's window that congestion leaves to the heaviest trigger name and the backlog."),
		worstDelay:       factory.NewGauge(prometheus.GaugeOpts{Name: "worst_network_delay_seconds", Help: "Highest network_delay_seconds of the nodes that have work. That of one in eight peers counts a quarter."}),
		activeTraces:     newShardGauge("active_traces", "Traces of a led shard with a trigger or a report that is not stored yet."),
		hostLag:          newShardGauge("host_lag_seconds", "Time by which the hosts of most traces are behind the feed or their input."),
		backlogBytes:     newShardGauge("backlog_bytes", "Pinned bytes that a led shard has not stored yet."),
	}
	metrics.refusalCauses = factory.NewCounterVec(prometheus.CounterOpts{
		Name: "overload_decisions_total", Help: "Decisions to refuse one or several consecutive triggers, by the measure that was over its limit.",
	}, []string{"cause"})
	revisions := factory.NewCounterVec(prometheus.CounterOpts{Name: "revisions_total", Help: "Trace revisions written, by the status that their own facts show."}, []string{"status"})
	for status := model.StatusCollecting; status <= model.StatusIncomplete; status++ {
		metrics.revisions[status] = revisions.WithLabelValues(status.String())
	}
	finished := factory.NewCounterVec(prometheus.CounterOpts{Name: "finished_traces_total", Help: "Traces by their first status and gap."}, []string{"status", "gap"})
	for status := model.StatusComplete; status <= model.StatusIncomplete; status++ {
		for gap := model.GapNone; gap <= model.GapConfirmed; gap++ {
			metrics.finished[status][gap] = finished.WithLabelValues(status.String(), gap.String())
		}
	}
	registerer.MustRegister(metrics)
	return metrics
}

func (m *Metrics) countTriggers(name string, outcome model.Outcome, count int) {
	counts, found := m.byName.Load(name)
	if !found {
		if m.nameCount.Load() >= maxCountedNames {
			name = overflowName
		}
		if counts, found = m.byName.LoadOrStore(name, &outcomeCounts{}); !found {
			m.nameCount.Add(1)
		}
	}
	counts.(*outcomeCounts)[outcome].Add(uint64(count))
}

func (m *Metrics) countRevision(header *model.TraceHeader) {
	m.revisions[header.Status].Inc()
	if header.Revision > 1 {
		m.reopened.Inc()
	}
	if header.ConfirmedLoss {
		m.confirmedLoss.Inc()
	}
}

// countFinished ignores a trace whose last revision is partial, which only the end of a term leaves.
func (m *Metrics) countFinished(status model.Status, gap model.Gap) {
	if counter := m.finished[status][gap]; counter != nil {
		counter.Inc()
	}
}

// ListTriggerCounts returns the decisions since the node started, in no order.
func (m *Metrics) ListTriggerCounts() []model.TriggerCounts {
	var list []model.TriggerCounts
	for name, value := range m.byName.Range {
		counts := value.(*outcomeCounts)
		list = append(list, model.TriggerCounts{
			Name:     name.(string),
			Accepted: counts[model.OutcomeAccepted].Load(),
			Refused:  counts[model.OutcomeOverloaded].Load() + counts[model.OutcomeStorageFull].Load(),
			Limited:  counts[model.OutcomeMuted].Load() + counts[model.OutcomeLimited].Load(),
			Muted:    counts[model.OutcomeMuted].Load(),
		})
	}
	return list
}

// GetOutcomeCounts returns the counts since the node started.
func (m *Metrics) GetOutcomeCounts() model.OutcomeCounts {
	readCounter := func(counter prometheus.Counter) float64 {
		var sample dto.Metric
		_ = counter.Write(&sample) // Never fails for a counter.
		return sample.GetCounter().GetValue()
	}
	return model.OutcomeCounts{
		SlowAnswers: readCounter(m.slowAnswers), Complete: readCounter(m.finished[model.StatusComplete][model.GapNone]),
		Unverified: readCounter(m.finished[model.StatusIncomplete][model.GapNone]),
	}
}

// Describe implements prometheus.Collector for the trigger counter.
func (m *Metrics) Describe(descriptions chan<- *prometheus.Desc) { descriptions <- m.triggers }

// Collect implements prometheus.Collector for the trigger counter.
func (m *Metrics) Collect(samples chan<- prometheus.Metric) {
	for name, value := range m.byName.Range {
		for _, outcome := range countedOutcomes {
			count := float64(value.(*outcomeCounts)[outcome].Load())
			if count == 0 && m.nameCount.Load() > maxNamesWithZeroSeries {
				continue
			}
			samples <- prometheus.MustNewConstMetric(m.triggers, prometheus.CounterValue, count, name.(string), outcome.String())
		}
	}
}

func (m *Metrics) recordBacklog(shard string, load, windowShare float64, drainTime time.Duration, backlog admission.Backlog, stats collect.Stats) {
	m.load.WithLabelValues(shard).Set(load)
	m.windowShare.WithLabelValues(shard).Set(windowShare)
	m.worstDelay.Set(backlog.NetworkDelay.Seconds())
	m.deferredTraces.WithLabelValues(shard).Set(float64(backlog.DeferredTraces))
	m.drainTime.WithLabelValues(shard).Set(drainTime.Seconds())
	m.activeTraces.WithLabelValues(shard).Set(float64(stats.ActiveTraces))
	m.parkedTraces.WithLabelValues(shard).Set(float64(stats.ParkedTraces))
	m.hostLag.WithLabelValues(shard).Set(backlog.HostLag.Seconds())
	m.backlogBytes.WithLabelValues(shard).Set(float64(backlog.Bytes))
}

func (m *Metrics) removeShard(shard string) {
	for _, gauge := range []*prometheus.GaugeVec{m.load, m.windowShare, m.deferredTraces, m.drainTime, m.activeTraces, m.parkedTraces, m.backlogBytes, m.hostLag} {
		gauge.DeleteLabelValues(shard)
	}
}
