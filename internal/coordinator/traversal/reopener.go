package traversal

import (
	"slices"

	"github.com/dalmora-pay/retrace/internal/coordinator/evidence"
	"github.com/dalmora-pay/retrace/internal/coordinator/feed"
	"github.com/dalmora-pay/retrace/internal/manifest"
	"github.com/dalmora-pay/retrace/internal/model"
)

// A host that returns can have records of very many finished traces. These limits keep that work from displacing new
// triggers. The host's pins keep the records safe meanwhile.
const (
	maxInquiryLoads   = 512
	maxReopenedTraces = 2048
)

// reopener handles messages about traces that are not being collected. It compares them with the stored revision, and
// either releases the host's pin or reopens the trace.
type reopener struct {
	*environment
	traces    *traceTable
	inquiries map[model.TraceID]*inquiry
	queue     []model.TraceID // Inquiries whose load has not started.

	loadingCount int
	activeCount  int // Reopened traces that are not parked.
}

// inquiry holds what hosts have said about one trace.
type inquiry struct {
	pins         []reportedPin
	needsRecheck bool
	loadNumber   uint64
}

// reportedPin describes a host's pin. For a feed match, release.PinID is zero and the content is unknown.
type reportedPin struct {
	host    *feed.Host
	content evidence.Content
	release model.Release
}

func (r *reopener) getInquiry(id model.TraceID) *inquiry {
	pending := r.inquiries[id]
	if pending == nil {
		pending = new(inquiry)
		r.inquiries[id], r.queue = pending, append(r.queue, id)
	}
	return pending
}

func (r *reopener) addPin(pin reportedPin) {
	pending := r.getInquiry(pin.release.TraceID)
	pending.pins = append(slices.DeleteFunc(pending.pins, func(listed reportedPin) bool { return listed.host == pin.host }), pin)
}

func (r *reopener) addReport(host *feed.Host, incarnation uint64, report *model.Report) {
	r.addPin(reportedPin{host, evidence.GetContent(incarnation, report), buildFinalRelease(report)})
}

func (r *reopener) addMatch(host *feed.Host, id model.TraceID) {
	if dismissal := (model.Release{TraceID: id, Final: true}); r.tracker.IsTriggered(id) {
		r.addPin(reportedPin{host: host, release: dismissal})
	} else {
		r.effects.SendRelease(host, &dismissal)
	}
}

// takeHosts ends the inquiry of a trace that has become active, and returns its hosts.
func (r *reopener) takeHosts(id model.TraceID) (hosts []origin) {
	if len(r.inquiries) == 0 {
		return nil
	}
	for _, pin := range r.removeInquiry(id).pins {
		hosts = append(hosts, origin{name: pin.host.Name, hasRecords: pin.release.PinID == 0})
	}
	return hosts
}

func (r *reopener) removeInquiry(id model.TraceID) inquiry {
	pending := r.inquiries[id]
	if pending == nil {
		return inquiry{}
	}
	if delete(r.inquiries, id); pending.loadNumber != 0 {
		r.loadingCount--
	}
	return *pending
}

func (r *reopener) startLoads() {
	for count := len(r.queue); count > 0 && r.loadingCount < maxInquiryLoads && r.activeCount < maxReopenedTraces; count-- {
		id := popFront(&r.queue)
		switch pending := r.inquiries[id]; {
		case pending == nil || pending.loadNumber != 0:
		case r.traces.findTrace(id) != nil: // Its finished revision is not committed yet.
			r.queue = append(r.queue, id)
		default:
			pending.loadNumber = r.startLoad(id, false)
			r.loadingCount++
		}
	}
}

func (r *reopener) handleLoaded(load Load, revisions []model.Revision) {
	if pending := r.inquiries[load.TraceID]; pending == nil || pending.loadNumber != load.Number {
		return
	}
	pending := r.removeInquiry(load.TraceID)
	stored, isValid := decodeLastManifest(revisions)
	for index := range pending.pins {
		switch pin := &pending.pins[index]; {
		case len(revisions) == 0: // The match was false, or the trace has expired.
			r.effects.SendRelease(pin.host, &model.Release{TraceID: load.TraceID, Final: true})
			r.effects.SendRelease(pin.host, &pin.release)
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
	if p.release.PinID == 0 || slices.Contains(stored.Progress.AwaitedHosts, p.host.Name) {
		return false
	}
	index := slices.IndexFunc(stored.Hosts, func(host manifest.Host) bool { return host.Name == p.host.Name })
	return p.content.SummaryTag == 0 || index >= 0 && p.content.IsCoveredBy(&stored.Hosts[index])
}
