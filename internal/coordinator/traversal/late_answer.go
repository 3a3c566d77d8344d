package traversal

import (
	"fmt"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/wire"
)

// On a slow link, one large block delays the host's acks until the trace has finished without it. The next round takes the data
// of that late answer, because another fetch would end in the same way.

// keepLateAnswer reports whether it has reopened a finished trace for the fetched data in report.
func (e *Engine) keepLateAnswer(received receipt, report *model.Report, encoded []byte) bool {
	if len(report.Data) <= maxInlineCredit || report.Flags&model.ReportAnswer == 0 || e.fetcher.getInlineCredit() == 0 {
		return false
	}
	e.lateAnswers[report.TraceID] = append(e.lateAnswers[report.TraceID], queuedReport{receipt: received, encoded: encoded})
	e.stats.HeldBytes += int64(len(encoded))
	e.effects.Reopen(report.TraceID, received.host.Name)
	return true
}

// applyLateAnswers follows the load of the trace's last revision.
func (e *Engine) applyLateAnswers(t *trace) {
	for _, answer := range e.lateAnswers[t.id] {
		if err := wire.DecodeReport(answer.encoded, &e.queuedReport); err != nil {
			panic(fmt.Sprintf("decode a late answer of trace %s again: %v", t.id, err))
		}
		e.stats.HeldBytes -= int64(len(answer.encoded))
		e.finder.applyReport(t, answer.receipt, &e.queuedReport)
	}
	delete(e.lateAnswers, t.id)
}
