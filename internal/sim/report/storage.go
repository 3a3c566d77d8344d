package report

import (
	"math"
	"time"
)

// A rate passes if minCountedShare of its requests count. It is sustained if 99% are stored within maxSustainedLatency.
const (
	minCountedShare     = 0.999
	maxSustainedLatency = 2 * time.Second
)

// Verdict says how the cluster handled the offered rate.
type Verdict string

// The verdicts, from the best to the worst.
const (
	VerdictSustained Verdict = "sustained"
	VerdictAbsorbed  Verdict = "absorbed"
	VerdictMissed    Verdict = "missed"
)

var verdictRanks = map[Verdict]int{VerdictSustained: 0, VerdictAbsorbed: 1, VerdictMissed: 2}

// Storage accumulates when the traces of one trigger name were stored.
//
// Reading every trace during the run would take the capacity that is being measured, and a sample alone is too coarse
// when few traces are stored. So PeakCount is a difference estimator. Every stored trace counts if its collection
// started in the peak, which rests on the cluster's time of the grant. Each polled sample then adds the difference
// between that and the time at which a read had its spans. A wrong time of a grant adds variance, and no bias.
type Storage struct {
	PeakCount int64 `json:"peak_count"`
	// LateGrantCount counts the unaffected traces that waited over maxSustainedLatency for their grant.
	LateGrantCount int64 `json:"late_grant_count"`
	// DrainEndS is the latest time at which a trace that was triggered by the end of the peak was granted or stored.
	DrainEndS float64 `json:"drain_end_s"`
}

// Contains reports whether a scenario time is in the interval.
func (i Interval) Contains(instant time.Duration) bool {
	return instant.Seconds() >= i.StartS && instant.Seconds() < i.EndS
}

// AddTrace counts a trace that holds the spans from before its trigger.
func (s *Storage) AddTrace(peak Interval, collectionStart time.Duration) {
	if peak.Contains(collectionStart) {
		s.PeakCount++
	}
}

// CorrectEstimate takes a polled trace that stands for weight traces.
func (s *Storage) CorrectEstimate(peak Interval, collectionStart, storedTime time.Duration, weight int) {
	if peak.Contains(collectionStart) {
		s.PeakCount -= int64(weight)
	}
	if peak.Contains(storedTime) {
		s.PeakCount += int64(weight)
	}
}

// AddGrant takes a deferred trace. grantTime is InfiniteLatency if it was never granted.
func (s *Storage) AddGrant(peak Interval, triggerTime, grantTime time.Duration, isUnaffected bool) {
	if isUnaffected && grantTime-triggerTime > maxSustainedLatency {
		s.LateGrantCount++
	}
	s.AddStoredTime(peak, triggerTime, grantTime)
}

// AddStoredTime extends the time to drain.
func (s *Storage) AddStoredTime(peak Interval, triggerTime, storedTime time.Duration) {
	if triggerTime.Seconds() < peak.EndS {
		s.DrainEndS = max(s.DrainEndS, storedTime.Seconds())
	}
}

func (s *Storage) merge(other *Storage) {
	s.PeakCount += other.PeakCount
	s.LateGrantCount += other.LateGrantCount
	s.DrainEndS = max(s.DrainEndS, other.DrainEndS)
}

func (s *Storage) getStoredRate(peak Interval) float64 {
	if peak.EndS <= peak.StartS {
		return 0
	}
	return float64(max(0, s.PeakCount)) / (peak.EndS - peak.StartS)
}

// getTimeToDrain returns seconds from the end of the peak, or nil if a trace was never granted.
func (s *Storage) getTimeToDrain(peak Interval) *float64 {
	if s.DrainEndS >= InfiniteLatency.Seconds() {
		return nil
	}
	return new(math.Round(1000*max(0, s.DrainEndS-peak.EndS)) / 1000)
}

// getVerdict covers the unaffected requests. The grants, which are known for all of them, can only make it worse.
func (t *TriggerOutcomes) getVerdict() Verdict {
	offered := float64(t.Unaffected.Offered)
	storedP99 := getP99(t.StoredLatency.GetPercentiles())
	switch {
	case float64(t.Unaffected.Counted) < minCountedShare*offered:
		return VerdictMissed
	case storedP99 > toMilliseconds(maxSustainedLatency) || float64(t.Storage.LateGrantCount) > 0.01*offered:
		return VerdictAbsorbed
	default:
		return VerdictSustained
	}
}
