package collect

import (
	"slices"

	"github.com/dalmora-pay/retrace/internal/coordinator/feed"
	"github.com/dalmora-pay/retrace/internal/model"
)

// While a key waits for the feed's next section, a quiet node follows the trace's breadcrumbs with pin requests. Those are only hints:
// nothing waits for their answers, because the feed reaches the same hosts.

// breadcrumbHopCount is the depth of a typical request.
const breadcrumbHopCount = 4

// isFeedFaster reports whether the feed reaches a trace's hosts before requests would, which take a tick for each hop.
func (e *Engine) isFeedFaster(t *trace) bool {
	tick := e.tracker.Tick
	return tick > 0 && breadcrumbHopCount*tick >= e.tracker.GetInterval() || e.tracker.HasSent(t.triggerIndex)
}

func (e *Engine) followBreadcrumbs(t *trace, source *feed.Host, report *model.Report) {
	if e.isFeedFaster(t) {
		return
	}
	t.hinted = append(t.hinted, source.Key)
	forEachNamedHost(report, func(key model.HostKey) { e.sendHint(t, key) })
}

// forEachNamedHost calls visit with the name key or address key of each host that the report's breadcrumbs name.
func forEachNamedHost(report *model.Report, visit func(model.HostKey)) {
	for index := range report.Visits {
		visit(report.Visits[index].Caller)
	}
	for index := range report.Calls {
		if call := &report.Calls[index]; call.Flags&model.CallNoCallee == 0 {
			visit(call.Callee)
		}
	}
	for _, key := range report.Hints {
		visit(key)
	}
}

func (e *Engine) sendHint(t *trace, key model.HostKey) {
	if e.isFeedFaster(t) {
		return
	}
	if host := e.tracker.Resolve(key); host != nil && host.IsAwaited() && !slices.Contains(t.hinted, host.Key) {
		t.hinted = append(t.hinted, host.Key)
		e.effects.SendPin(host, &model.PinRequest{TraceID: t.id, TriggerIndex: t.triggerIndex, Credit: e.fetcher.getInlineCredit()})
	}
}
