package coordinator

import (
	"time"

	"github.com/dalmora-pay/retrace/internal/coordinator/shedding"
)

const (
	// stormBytesPerSecond is more stored traces than one processor can index. Indexing then would only take time from collection, and
	// leave a backlog anyway. See journal/span-index.md.
	stormBytesPerSecond = 64 << 20
	// maxStormDuration is the time after which such a rate is the node's normal load, and is indexed as far as idle processors allow.
	maxStormDuration = 10 * time.Minute
	// From exhaustedUtilization of the processors on, whatever a query uses is taken from collection.
	exhaustedUtilization = 0.9
	// calmDuration without a storm or busy processors has to pass before indexing resumes, because both come in bursts.
	calmDuration = 2 * time.Second
)

// indexPacer decides when the span indexes yield to collection: while the node collects a storm, or collects and has few idle processors.
// Queries yield once it has hardly any.
type indexPacer struct {
	measuredAt     time.Time
	storedBytes    int64
	busySeconds    float64 // Zero unless the last interval had collection.
	stormStart     time.Time
	lastStorm      time.Time
	lastPressure   time.Time
	lastExhaustion time.Time
}

// paceIndexes is called every conditionInterval.
func (n *Node) paceIndexes(p *indexPacer) {
	if time.Since(p.measuredAt) < conditionInterval/2 {
		return
	}
	var storedBytes int64
	for _, value := range n.replicas.Range {
		storedBytes += value.(*replica).store.GetCatalog().GetSize()
	}
	var busySeconds float64
	if n.clock.GetTick() > 0 {
		busySeconds = readAllowedBusySeconds()
	}
	n.indexScheduler.SetYielding(p.shouldYield(time.Now(), storedBytes, busySeconds))
	n.config.Budget.SetSaturated(p.isExhausted())
}

// shouldYield takes the size of the node's shards, and readAllowedBusySeconds if the node has much to collect or else zero.
func (p *indexPacer) shouldYield(now time.Time, storedBytes int64, busySeconds float64) bool {
	seconds := now.Sub(p.measuredAt).Seconds()
	isStorm := float64(storedBytes-p.storedBytes) >= stormBytesPerSecond*seconds
	isLoaded := p.busySeconds > 0 && busySeconds-p.busySeconds >= shedding.LoadedUtilization*seconds
	if isStorm && now.Sub(p.lastStorm) > calmDuration {
		p.stormStart = now
	}
	if isStorm {
		p.lastStorm = now
	}
	if isLoaded || isStorm && now.Sub(p.stormStart) < maxStormDuration {
		p.lastPressure = now
	}
	if p.busySeconds > 0 && busySeconds-p.busySeconds >= exhaustedUtilization*seconds {
		p.lastExhaustion = now
	}
	p.measuredAt = now
	p.storedBytes = storedBytes
	p.busySeconds = busySeconds
	return now.Sub(p.lastPressure) < calmDuration
}

// isExhausted follows shouldYield, and reports whether queries have to yield too.
func (p *indexPacer) isExhausted() bool { return p.measuredAt.Sub(p.lastExhaustion) < calmDuration }
