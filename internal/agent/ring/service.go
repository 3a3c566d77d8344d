package ring

import (
	"cmp"
	"math"
	"slices"
	"time"
	"unsafe"

	"github.com/zeebo/xxh3"

	"github.com/dalmora-pay/retrace/internal/agent/summary"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
)

// This file measures the volume of each service, and assigns it a tier. See journal/history-by-service.md.

const (
	// maxServiceCount exceeds the pods of one host. Further services share one entry.
	maxServiceCount       = 256
	memoryBytesPerService = 160_000
	serviceEntryBytes     = int(unsafe.Sizeof(serviceEntry{}))
	// neededHistory is the age up to which a service's spans are kept at the expense of a service in a higher tier. A service
	// that would not fill the pool in that time stays in the base tier. One with no span for that long is forgotten.
	neededHistory = model.LateWindow
	// tierRateRatio is the ratio of the rates at which two consecutive tiers begin.
	tierRateRatio = 16
	// rateTimeConstant smooths the batches that stock SDKs export every 5 s.
	rateTimeConstant = 10 * time.Second
	// Tiers are assigned again after this time or input, which is small against the recent log.
	assignmentInterval = 100 * time.Millisecond
	assignmentBytes    = 256 << 10

	never = summary.Time(math.MaxUint64)
)

// serviceEntry is in mapped memory, so a service that is silent after a restart keeps its history. No content is invalid.
type serviceEntry struct {
	nameHash                uint64
	firstSpanAt, lastSpanAt summary.Time // lastSpanAt is zero for a free entry.
	decayedBytes            uint64       // The span bytes of about the last rateTimeConstant.
	// thresholdTimes has the last time at which the rate reached the threshold of each class above zero.
	thresholdTimes [tierCount - 1]summary.Time
	// tierUseTimes has the last time at which the service was assigned to each tier.
	tierUseTimes [tierCount]summary.Time
}

// service is the volatile state beside a serviceEntry.
type service struct {
	*serviceEntry
	name                 string // Empty until this process has a span of the service.
	rateClass, tierIndex int
	spanBytes            uint64
}

// serviceTable holds the services that have had a span within neededHistory.
type serviceTable struct {
	entries  []serviceEntry
	services []*service
	bySource map[uint64]*service // By the position of a source in the base tier.
	// lastSource and lastService are the last use of bySource.
	lastSource  uint64
	lastService *service

	assignedAt      summary.Time
	unassignedBytes int
	// protectedFrom has, for each tier, the arrival time from which its spans are kept at the expense of higher tiers.
	protectedFrom [tierCount]summary.Time
}

func (table *serviceTable) recoverEntries() {
	for index := range table.entries {
		if entry := &table.entries[index]; entry.lastSpanAt != 0 {
			table.services = append(table.services, &service{serviceEntry: entry})
			table.assignedAt = max(table.assignedAt, entry.lastSpanAt)
		}
	}
}

// findService returns the service of a source of the recent log, or nil if that is evicted or its service is forgotten.
func (r *Ring) findService(sourcePosition uint64) *service {
	table := &r.services
	if sourcePosition == table.lastSource {
		return table.lastService
	}
	found := table.bySource[sourcePosition]
	if found == nil && r.holdsFrame(sourcePosition) {
		source, _ := decodeSource(r.readSource(sourcePosition, &r.getBaseTier().sources.scratch))
		found = table.findByName(getServiceName(&source))
	}
	if found != nil {
		table.cacheService(sourcePosition, found)
	}
	return found
}

func (table *serviceTable) cacheService(sourcePosition uint64, found *service) {
	if table.bySource == nil || len(table.bySource) >= maxInternedSourceCount {
		table.bySource = map[uint64]*service{}
	}
	table.bySource[sourcePosition] = found
	table.lastSource = sourcePosition
	table.lastService = found
}

func getServiceName(source *otlp.Source) string {
	return otlp.FormatServiceName(string(otlp.GetServiceName(source)))
}

func (table *serviceTable) findByName(name string) *service {
	nameHash := xxh3.HashString(name)
	for _, candidate := range table.services {
		if candidate.nameHash == nameHash {
			candidate.name = name
			return candidate
		}
	}
	return nil
}

// addService returns a new service, or the shared one if no entry is free.
func (table *serviceTable) addService(now summary.Time, name string) *service {
	if len(table.services) >= len(table.entries)-1 {
		name = model.OtherServices
		if shared := table.findByName(name); shared != nil {
			return shared
		}
	}
	index := slices.IndexFunc(table.entries, func(entry serviceEntry) bool { return entry.lastSpanAt == 0 })
	if index < 0 { // Only damaged entries leave none for the shared service.
		return table.services[0]
	}
	table.entries[index] = serviceEntry{nameHash: xxh3.HashString(name), firstSpanAt: now, lastSpanAt: now}
	added := &service{serviceEntry: &table.entries[index], name: name}
	table.services = append(table.services, added)
	table.unassignedBytes = assignmentBytes
	return added
}

// countSpan adds a span to the volume of its service.
func (r *Ring) countSpan(now summary.Time, source *otlp.Source, sourcePosition uint64, spanBytes int) {
	table := &r.services
	if table.unassignedBytes >= assignmentBytes || now >= table.assignedAt.Add(assignmentInterval) {
		r.assignTiers(now)
	}
	sender := r.findService(sourcePosition)
	if sender == nil {
		sender = table.addService(now, getServiceName(source))
		table.cacheService(sourcePosition, sender)
	}
	sender.lastSpanAt = now
	sender.decayedBytes += uint64(spanBytes)
	sender.spanBytes += uint64(spanBytes)
	table.unassignedBytes += spanBytes
}

// assignTiers must not interrupt a compaction.
func (r *Ring) assignTiers(now summary.Time) {
	table := &r.services
	table.forgetSilentServices(now)
	decayFactor := math.Exp(-table.assignedAt.GetAge(now).Seconds() / rateTimeConstant.Seconds())
	table.assignedAt = now
	table.unassignedBytes = 0
	lowestClass := tierCount
	for _, measured := range table.services {
		measured.decayedBytes = uint64(float64(measured.decayedBytes) * decayFactor)
		measured.rateClass = r.classifyRate(measured, now)
		lowestClass = min(lowestClass, measured.rateClass)
	}
	highestTier, isAssigned := 0, [tierCount]bool{0: true}
	for _, assigned := range table.services {
		assigned.tierIndex = assigned.rateClass
		if assigned.rateClass == lowestClass { // So a host whose services have similar rates reads one index for each lookup.
			assigned.tierIndex = 0
		}
		assigned.tierUseTimes[assigned.tierIndex] = now
		highestTier = max(highestTier, assigned.tierIndex)
		isAssigned[assigned.tierIndex] = true
	}
	for index := range r.tiers {
		table.protectedFrom[index] = table.findProtectionStart(index, highestTier)
		if isAssigned[index] {
			r.activateTier(&r.tiers[index])
		} else {
			r.deactivateTier(&r.tiers[index])
		}
	}
}

func (table *serviceTable) forgetSilentServices(now summary.Time) {
	table.services = slices.DeleteFunc(table.services, func(candidate *service) bool {
		if candidate.lastSpanAt.GetAge(now) <= neededHistory {
			return false
		}
		candidate.lastSpanAt = 0
		table.bySource = nil
		table.lastSource = 0
		table.lastService = nil
		return true
	})
}

func (s *service) getBytesPerSecond() float64 {
	return float64(s.decayedBytes) / rateTimeConstant.Seconds()
}

// classifyRate returns the highest class, below tierCount, that the service's rate has reached within neededHistory. So a service that
// sends in bursts does not write the start of each to a lower tier.
func (r *Ring) classifyRate(s *service, now summary.Time) (rateClass int) {
	rate := s.getBytesPerSecond()
	if s.name == model.OtherServices {
		rate /= tierRateRatio // It is the sum of many.
	}
	threshold := float64(r.GetPoolBytes()) / neededHistory.Seconds()
	for index := range s.thresholdTimes {
		if rate >= threshold {
			s.thresholdTimes[index] = now
		}
		if s.thresholdTimes[index].GetAge(now) < neededHistory {
			rateClass = index + 1
		}
		threshold *= tierRateRatio
	}
	return rateClass
}

// findProtectionStart covers the spans in a tier of each service that is below highestTier. So the earlier spans of a
// service whose volume has risen do not displace its own later ones.
func (table *serviceTable) findProtectionStart(tierIndex, highestTier int) summary.Time {
	start, now := never, table.assignedAt
	for _, candidate := range table.services {
		if candidate.tierIndex < highestTier && candidate.tierUseTimes[tierIndex].GetAge(now) < neededHistory {
			start = min(start, candidate.firstSpanAt)
		}
	}
	return max(start, now.Add(-neededHistory))
}

// ListServices returns the services of which this process has had a span within neededHistory, by descending rate.
func (r *Ring) ListServices(now summary.Time) (usages []model.ServiceUsage) {
	r.assignTiers(now)
	oldest := r.getOldestArrivalTime()
	for _, listed := range r.services.services {
		if listed.spanBytes == 0 {
			continue
		}
		start := max(oldest, listed.firstSpanAt)
		for index := range r.tiers {
			start = max(start, min(r.tiers[index].spansEvictedAt, listed.tierUseTimes[index]))
		}
		usages = append(usages, model.ServiceUsage{
			Name: listed.name, SpanBytes: listed.spanBytes, BytesPerSecond: uint64(listed.getBytesPerSecond()),
			HistorySeconds: start.GetAge(now).Seconds(),
		})
	}
	slices.SortStableFunc(usages, func(a, b model.ServiceUsage) int { return cmp.Compare(b.BytesPerSecond, a.BytesPerSecond) })
	return usages
}
