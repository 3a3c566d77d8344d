package feed

import (
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
)

const (
	// conflictTimeout is the time for which a displaced agent counts as running. It reconnects far sooner.
	conflictTimeout = time.Minute
	// maxReplacedCount bounds the earlier incarnations that are remembered for one host.
	maxReplacedCount = 8
)

// nameConflict says that several agents have had one host name until Until. Each displaces the session of the others, so none of
// their answers covers the host.
type nameConflict struct {
	Host  string        `json:"host"`
	Until time.Duration `json:"until"`
}

// detectConflict precedes a change of the host's incarnation. A lost buffer does not come back, so a repeated incarnation
// shows a second agent.
func (t *Tracker) detectConflict(now time.Duration, host *Host, incarnation uint64) {
	if h := &t.history; slices.Contains(host.replacedIncarnations, incarnation) {
		h.conflicts = slices.DeleteFunc(h.conflicts, func(conflict nameConflict) bool { return conflict.Host == host.Name })
		h.conflicts = append(h.conflicts[max(len(h.conflicts)+1-maxRecordedHosts, 0):], nameConflict{host.Name, now + conflictTimeout})
		t.discardExceptions()
		t.journal.addLoss(manifest.Exception{Host: host.Name, Reason: model.ReasonBufferLost, Proof: t.getProof(host), To: now + conflictTimeout})
	}
	host.replacedIncarnations = append(host.replacedIncarnations[max(len(host.replacedIncarnations)+1-maxReplacedCount, 0):], host.incarnation)
}

func (h *history) appendConflicts(dst []manifest.Exception, since time.Duration) []manifest.Exception {
	for _, conflict := range h.conflicts {
		if conflict.Until >= since {
			dst = append(dst, manifest.NewLoss(conflict.Host, model.ReasonBufferLost, never, conflict.Until))
		}
	}
	return dst
}
