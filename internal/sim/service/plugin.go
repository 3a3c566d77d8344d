package service

import (
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/model/breadcrumb"
	"github.com/dalmora-pay/retrace/internal/otlp/counted"
	"github.com/dalmora-pay/retrace/sdk"
)

// pluginRecorder adds the records of docs/formats/counted-visits.md to each export.
type pluginRecorder struct {
	*exporter
	records   *counted.Encoder
	createdAt time.Time
	// openedAt is when the open batch was started.
	openedAt time.Time
}

func newPluginRecorder(e *exporter, clusterID string) *pluginRecorder {
	now := time.Now()
	return &pluginRecorder{exporter: e, records: counted.NewEncoder(breadcrumb.NewKey(clusterID)), createdAt: now, openedAt: now}
}

func (p *pluginRecorder) addEvent(event model.Event) { p.records.AddEvent(&event) }

func (p *pluginRecorder) StartVisit(visit *Visit) { p.addEvent(visit.describeStart()) }
func (p *pluginRecorder) EndVisit(visit *Visit)   { p.addEvent(visit.describeEvent(model.EventVisitEnd)) }
func (p *pluginRecorder) RecordCall(visit *Visit, call sdk.OutboundCall) {
	p.addEvent(visit.describeCall(call))
}
func (*pluginRecorder) ReplaceCall(*Visit, sdk.OutboundCall) {}

func (p *pluginRecorder) WriteSpan(visit *Visit, encoded []byte) {
	if p.spans.isFull() {
		p.exportBatch(p.latestTick+p.tick, true)
	}
	p.spans.addSpan(encoded)
	visit.spanCount++
}

func (p *pluginRecorder) FinishTick(tickTime time.Duration) {
	if p.advanceTick(tickTime, false) {
		p.exportBatch(tickTime, true)
	}
}

// exportRemainder sends the final export, which is the only one with no watermark.
func (p *pluginRecorder) exportRemainder() { p.exportBatch(p.latestTick, false) }

func (p *pluginRecorder) exportBatch(endTime time.Duration, hasWatermark bool) {
	lossStart := p.openedAt
	p.openedAt = time.Now()
	if lost := p.firstLoss.Swap(nil); lost != nil {
		lossStart = lost.lossStart
		p.records.AddLoss(time.Since(lossStart))
	}
	if hasWatermark {
		p.records.AddWatermark(time.Since(p.createdAt) + time.Millisecond)
	}
	closed := p.closeBatch(endTime)
	closed.lossStart = lossStart
	closed.body = p.records.AppendMarker(closed.body)
	p.enqueueBatches(closed)
}
