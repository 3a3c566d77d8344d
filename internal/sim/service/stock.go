package service

import (
	"time"

	"github.com/dalmora-pay/retrace/sdk"
)

// stockRecorder exports ended spans and nothing else, as a stock OpenTelemetry SDK does.
//
// A full batch leaves a real SDK at once, so background traffic would cut any export interval to a fraction of a second.
// Here only background spans leave that way. Those of requests wait for the interval, as in a service with little traffic.
type stockRecorder struct {
	*exporter
	background spanList
	held       []*batch // Full batches of request spans.
	// hasFullBatch says that a batch of either kind has become full since the last export.
	hasFullBatch bool
}

func (*stockRecorder) StartVisit(*Visit)                    {}
func (*stockRecorder) RecordCall(*Visit, sdk.OutboundCall)  {}
func (*stockRecorder) ReplaceCall(*Visit, sdk.OutboundCall) {}
func (*stockRecorder) EndVisit(*Visit)                      {}

func (s *stockRecorder) WriteSpan(visit *Visit, encoded []byte) {
	if visit.IsBackground {
		s.writeBackgroundSpan(encoded)
		return
	}
	if s.spans.isFull() {
		s.held = append(s.held, s.closeBatch(s.latestTick+s.tick))
		s.hasFullBatch = true
	}
	s.spans.addSpan(encoded)
}

func (s *stockRecorder) writeBackgroundSpan(encoded []byte) {
	if s.background.isFull() {
		s.enqueueBatches(s.takeBatch(&s.background))
		s.hasFullBatch = true
	}
	s.background.addSpan(encoded)
}

func (s *stockRecorder) FinishTick(tickTime time.Duration) {
	if s.advanceTick(tickTime, s.hasFullBatch) {
		s.exportRemainder()
	}
}

func (s *stockRecorder) exportRemainder() {
	if s.spans.count > 0 {
		s.held = append(s.held, s.closeBatch(s.latestTick))
	}
	s.startTime = s.latestTick
	if s.background.count > 0 {
		s.held = append(s.held, s.takeBatch(&s.background))
	}
	s.enqueueBatches(s.held...)
	s.held = nil
	s.hasFullBatch = false
}
