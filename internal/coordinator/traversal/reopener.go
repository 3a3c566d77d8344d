package traversal

import (
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/coordinator/evidence"
	"github.com/dalmora-pay/retrace/internal/coordinator/feed"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
)

// A host that returns can have records of very many finished traces. These limits keep that work from displacing new
// triggers. The host's pins keep the records safe meanwhile.
const (
	maxCheckLoads     = 512
	maxReopenedTraces = 2048
	// A busy node divides both by one more for each reopenTickStep of its tick.
	reopenTickStep = 10 * time.Millisecond
	// maxExpiredMatchChecks limits the queue for matches of unknown keys, most of which are false.
	maxExpiredMatchChecks = 8192
	// Their loads start only while at most one in expiredMatchLoadShare of the permitted loads is in flight.
	expiredMatchLoadShare = 2
)

// reopener handles messages about traces that are not being collected. It compares them with the stored revision, and
// either releases the host's pin or reopens the trace.
type reopener struct {
	*environment
	checks map[model.TraceID]*pendingCheck
	queue  []model.TraceID // Checks whose load has not started.
	// expiredMatchQueue has the checks that began with a match of an unknown key. They wait until queue is empty.
	expiredMatchQueue []model.TraceID

	loadingCount int
	activeCount  int // Reopened traces that are not parked.
}

// pendingCheck holds what hosts have said about one trace.
type pendingCheck struct {
	pins         []reportedPin
	needsRecheck bool
	isLoading    bool
	isQueued     bool // It has been added to reopener.queue.
}

// reportedPin describes a host's pin. For a feed match, release.PinID is zero and the content is unknown.
type reportedPin struct {
	host          *feed.Host
	incarnation   uint64
	content       evidence.Content
	release       model.Release
	isOverwritten bool // The report has model.ReportOverwritten.
	hasData       bool // The pin has blocks that no release has covered.
}

func describeMatch(host *feed.Host, id model.TraceID, position uint64) reportedPin {
	return reportedPin{host: host, release: model.Release{TraceID: id, TriggerIndex: position, Discard: true}}
}

func describePin(host *feed.Host, incarnation uint64, report *model.Report) reportedPin {
	return reportedPin{host, incarnation, evidence.GetContent(incarnation, report), model.Release{
		TraceID: report.TraceID, TriggerIndex: report.TriggerIndex, PinID: report.PinID, Version: report.Version,
		Offset: report.EndOffset, Final: true,
	}, report.Flags&model.ReportOverwritten != 0, report.EndOffset > report.ReleasedOffset}
}

func (p *reportedPin) isMatch() bool { return p.release.PinID == 0 }

// hasNewLoss reports whether the pin shows an overwrite that the flags of the host's part lack.
func (p *reportedPin) hasNewLoss(flags manifest.HostFlags) bool {
	return p.isOverwritten && flags&manifest.HostHistoryExpired == 0
}

// isCoveredByPart reports whether part has every record and span of the pin. The counts of a part with manifest.HostPinCapacity
// include spans that no revision holds, so a pin with data must be read: its report can clear that flag.
func (p *reportedPin) isCoveredByPart(part *manifest.Host) bool {
	mayHoldOmittedSpans := part.Flags&manifest.HostPinCapacity != 0 && p.hasData
	return !mayHoldOmittedSpans && p.content.IsCoveredBy(part)
}

// replacePin returns pins with pin as the only one of its host.
func replacePin(pins []reportedPin, pin reportedPin) []reportedPin {
	return append(slices.DeleteFunc(pins, func(listed reportedPin) bool { return listed.host == pin.host }), pin)
}

func (r *reopener) getCheck(id model.TraceID) *pendingCheck {
	pending := r.checks[id]
	if pending == nil {
		pending = new(pendingCheck)
		r.checks[id] = pending
	}
	if !pending.isQueued {
		pending.isQueued, r.queue = true, append(r.queue, id)
	}
	return pending
}

func (r *reopener) addPin(pin reportedPin) {
	switch id := pin.release.TraceID; {
	case !pin.isMatch() || r.tracker.IsTriggered(id):
		pending := r.getCheck(id)
		pending.pins = replacePin(pending.pins, pin)
	case !r.tracker.MayHaveExpiredMatch(pin.host):
		r.effects.SendRelease(pin.host, new(pin.release))
	case r.checks[id] != nil:
		r.checks[id].pins = replacePin(r.checks[id].pins, pin)
	case len(r.expiredMatchQueue) < maxExpiredMatchChecks: // Otherwise the host lists the trace again.
		r.checks[id], r.expiredMatchQueue = &pendingCheck{pins: []reportedPin{pin}}, append(r.expiredMatchQueue, id)
	}
}

// removeCheck returns the pins of the removed check.
func (r *reopener) removeCheck(id model.TraceID) []reportedPin {
	pending := r.checks[id]
	if pending == nil {
		return nil
	}
	delete(r.checks, id)
	setCounted(&pending.isLoading, false, &r.loadingCount)
	return pending.pins
}

func (r *reopener) startLoads() {
	divisor := 1 + int(r.tracker.Tick/reopenTickStep)
	r.startQueuedLoads(&r.queue, maxCheckLoads/divisor, maxReopenedTraces/divisor)
	r.startQueuedLoads(&r.expiredMatchQueue, maxCheckLoads/divisor/expiredMatchLoadShare, maxReopenedTraces/divisor)
}

func (r *reopener) startQueuedLoads(queue *[]model.TraceID, maxLoadingCount, maxActiveCount int) {
	for count := len(*queue); count > 0 && r.loadingCount < maxLoadingCount && r.activeCount < maxActiveCount; count-- {
		id := popFront(queue)
		switch pending := r.checks[id]; {
		case pending == nil || pending.isLoading:
		case r.traces[id] != nil: // Its finished revision is not committed yet.
			*queue = append(*queue, id)
		default:
			setCounted(&pending.isLoading, true, &r.loadingCount)
			r.effects.LoadRevisions(Load{TraceID: id, check: pending})
		}
	}
}

func (r *reopener) handleLoaded(load Load, revisions []model.Revision) {
	pending := load.check
	if r.checks[load.TraceID] != pending {
		return
	}
	r.removeCheck(load.TraceID)
	stored, isValid := decodeLastManifest(revisions)
	for index := range pending.pins {
		switch pin := &pending.pins[index]; {
		case len(revisions) == 0: // The match was false, or the trace has expired.
			r.effects.SendRelease(pin.host, &model.Release{TraceID: load.TraceID, TriggerIndex: pin.release.TriggerIndex, PinID: pin.release.PinID, Discard: true})
		case isValid && pin.isCoveredBy(&stored):
			r.effects.SendRelease(pin.host, &pin.release)
		default:
			r.effects.Reopen(load.TraceID, pin.host.Name)
			pending.needsRecheck = false
		}
	}
	if pending.needsRecheck && stored.Status == model.StatusIncomplete {
		r.effects.Reopen(load.TraceID, "")
	}
}

// isCoveredBy reports whether a traversal would learn nothing from the pin.
func (p *reportedPin) isCoveredBy(stored *manifest.Manifest) bool {
	if p.isMatch() || slices.Contains(stored.Progress.AwaitedHosts, p.host.Name) {
		return false
	}
	index := slices.IndexFunc(stored.Hosts, func(host manifest.Host) bool { return host.Name == p.host.Name })
	part := new(manifest.Host)
	if index >= 0 {
		part = &stored.Hosts[index]
	}
	return !p.hasNewLoss(part.Flags) && p.isCoveredByPart(part)
}
