package collect_test

import (
	"testing"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
)

// TestExtendedSimulation adds service names, edge requests, idle exporters, resubmissions, overflows, slow loads, and outages that
// the shard time lacks.
func TestExtendedSimulation(t *testing.T) { checkSchedules(t, extendSchedule) }

// edgeHostCount is the count of the first hosts that also run edgeService.
const edgeHostCount = 2

func extendSchedule(s *randomSchedule) {
	s.isExtended, s.losesTime, s.settings.EdgeServices = true, s.drawBool(0.5), []string{edgeService}
	for index, host := range s.hosts {
		if host.ServiceNames = []string{host.service}; index < edgeHostCount {
			host.ServiceNames = append(host.ServiceNames, edgeService)
		}
		if host.input == model.InputStock && s.drawBool(0.5) {
			host.idleUntil, host.Roles = manifest.MaxTime, host.Roles|model.RoleIdleExporter
		}
	}
	if s.drawBool(0.3) {
		deferTriggers(s)
	}
}

// planEdgeRequest plans one or two attempts of a caller outside the fleet.
func (s *randomSchedule) planEdgeRequest(r *simulatedRequest, start time.Duration) {
	r.isEdgeRequest = true
	for range 1 + s.random.IntN(2) {
		end := start + s.drawLongTailedDuration()
		s.planVisit(r, r.addVisit(s.hosts[s.random.IntN(edgeHostCount)], nil, start, end), 1)
		start = end + s.drawDuration(s.drawDuration(time.Minute))
	}
}

func (s *randomSchedule) planExtendedFaults() {
	faults := []func(time.Duration){s.stopAllLeaders, s.delayLoads, s.overflowAtVisit}
	if s.isLossless {
		faults = faults[:2]
	}
	if s.drawBool(0.1) {
		s.planWaitingResubmission()
	}
	for range s.random.IntN(4) {
		inject, duration := faults[s.random.IntN(len(faults))], s.drawDuration(s.drawDuration(3*time.Minute))
		s.scheduleAt(s.drawDuration(s.drawDuration(s.endsAt+10*time.Second)), func() { inject(duration) })
	}
}

func (s *randomSchedule) stopAllLeaders(duration time.Duration) {
	s.logEvent("the shard has no leader for %v", duration)
	s.recordLeaderFault(duration)
	s.endsAt, s.pausedUntil, s.hasHadOutage = max(s.endsAt, s.now+duration), s.now+duration+1, true
	s.scheduleAt(s.now+duration, s.electLeader)
	for _, trace := range s.traces {
		if trace.slowLoadEndsAt > s.now { // The next leader loads it again.
			trace.slowLoadEndsAt += duration
		}
	}
}

// delayLoads makes the answers to a key older than the tracker's memory of overwrites, and sometimes than the feed's memory of the key.
func (s *randomSchedule) delayLoads(duration time.Duration) {
	const faultDuration = 10 * time.Second
	if s.hasOldTriggers {
		duration += model.LateWindow
	}
	s.logEvent("loads take %v", duration)
	s.recordLeaderFault(faultDuration + duration)
	s.endsAt, s.loadDelay = max(s.endsAt, s.now+faultDuration+duration), duration
	s.scheduleAt(s.now+faultDuration, func() { s.loadDelay = 0 })
}

// overflowAtVisit overflows the queue of a counted host during a visit that has not ended yet.
func (s *randomSchedule) overflowAtVisit(duration time.Duration) {
	r := s.requests[s.random.IntN(len(s.requests))]
	visit := r.visits[s.random.IntN(len(r.visits))]
	host, duration := visit.host, duration/32
	s.scheduleAt(max(s.now, visit.start-time.Millisecond), func() {
		if host.input != model.InputStock && !host.isStopped {
			s.logEvent("the queue of %s overflows for %v", host.Name, duration)
			s.recordFault(host, duration)
			s.faults[host].mayHaveLostSpans = true
			host.overflowQueue(duration)
		}
	})
}

// planWaitingResubmission adds a request that outlasts its trigger. Its resubmission waits for a host that is cut off, and a late visit
// meets that wait. A busy leader has then parked the trace with no copy of its manifest.
func (s *randomSchedule) planWaitingResubmission() {
	r, start := s.addRequest(), s.now+s.drawDuration(2*time.Second)
	s.requests = append(s.requests, r)
	end := start + 5*time.Second + s.drawDuration(5*time.Second)
	root, callee, other := r.addVisit(s.drawHost(), nil, start, start), s.drawHost(), s.drawHost()
	r.addVisit(callee, r.addCall(simulatedCall{caller: root, sentAt: start}, callee), start, end)
	resubmittedAt := end + time.Second + s.drawDuration(2*time.Second)
	lateHost, lateAt := s.drawHost(), resubmittedAt+s.drawDuration(2*time.Second)
	r.addVisit(lateHost, r.addCall(simulatedCall{caller: root, isUnrecorded: true}, lateHost), lateAt, lateAt)
	s.scheduleAt(start+time.Second, func() { r.trigger(root.host.Name) })
	s.scheduleAt(resubmittedAt, r.resubmitTrigger)
	s.planPartition(other, end-2*time.Second, resubmittedAt)
	s.planPartition(callee, end+time.Second, lateAt+time.Second)
}

func (s *randomSchedule) planPartition(host *simulatedHost, from, to time.Duration) {
	s.endsAt = max(s.endsAt, to)
	s.scheduleAt(from, func() {
		s.logEvent("partition, %s, %v", host.Name, to-from)
		s.recordFault(host, to-from)
		host.setConnected(false)
	})
	s.scheduleAt(to, func() { host.setConnected(true) })
}
