package evidence

import (
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
)

// MarkExpired says that the store has lost the revisions of the trace. Its period then precedes model.MaxWrappedHistoryAge,
// because a host that has evicted its stored part keeps no record of it.
func (t *Trace) MarkExpired() {
	t.startedAt, t.flags = -model.UnlimitedAge, t.flags|manifest.TraceStartKnown
}
