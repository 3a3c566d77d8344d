package export

import (
	"context"
	"errors"
	"slices"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/revision/assembly"
)

// maxRequestBytes is below the 4 MiB that gRPC servers accept by default.
const maxRequestBytes = 3 << 20

// traceEncoder packs the spans of finished traces into requests.
type traceEncoder struct {
	exporter *Exporter
	// submit takes over a full request.
	submit    func(request) error
	pending   request
	assembler assembly.Assembler
	builder   otlp.Builder
}

// cutAtLastFinished returns revisions without the collecting ones at the end.
func cutAtLastFinished(revisions []model.Revision) []model.Revision {
	for len(revisions) > 0 && revisions[len(revisions)-1].Header.Status == model.StatusCollecting {
		revisions = revisions[:len(revisions)-1]
	}
	return revisions
}

// addTrace adds the spans of revisions that its prefix exported lacks. If there are none, but the status, the gap or the missing
// hosts are new, it adds a status span. It skips and counts a trace that cannot be decoded.
func (e *traceEncoder) addTrace(ctx context.Context, revisions, exported []model.Revision, position int64) error {
	err := e.addDifference(ctx, revisions, exported, position)
	if e.assembler.Reset(); errors.Is(err, assembly.ErrDamaged) {
		e.exporter.invalidTraces.Inc()
		e.exporter.logger.Error("trace cannot be decoded and is not exported", "error", err)
		return nil
	}
	return err
}

func (e *traceEncoder) addDifference(ctx context.Context, revisions, exported []model.Revision, position int64) error {
	header := &revisions[len(revisions)-1].Header
	if !slices.ContainsFunc(revisions[len(exported):], func(added model.Revision) bool { return len(added.Data) > 0 }) {
		revisions = removeData(revisions) // Only the status can differ, so no span needs decoding.
	}
	previous, err := e.assembler.Describe(ctx, header.TraceID, model.StoredTrace{Revisions: removeData(exported)})
	if err != nil {
		return err
	}
	trace, err := e.assembler.Describe(ctx, header.TraceID, model.StoredTrace{Revisions: revisions})
	if err != nil {
		return err
	}
	part, annotation := tracePart{id: header.TraceID, position: position}, EncodeAnnotation(trace)
	if skipCount := e.assembler.CountSpans(len(exported)); e.assembler.CountSpans(len(revisions)) > skipCount {
		return e.assembler.ForEachChunk(ctx, func(chunk []byte) error {
			return e.addChunk(part, e.skipSpans(chunk, &skipCount), annotation)
		})
	}
	if previous != nil && previous.Status == trace.Status && previous.Gap == trace.Gap && slices.Equal(previous.Missing, trace.Missing) {
		return nil
	}
	e.builder.Reset()
	e.builder.Add(EncodeStatusSpan(header))
	return e.addChunk(part, e.builder.AppendRequest(nil), annotation)
}

func removeData(revisions []model.Revision) []model.Revision {
	revisions = slices.Clone(revisions)
	for index := range revisions {
		revisions[index].Data = nil
	}
	return revisions
}

// skipSpans returns chunk without its first *skipCount spans, and subtracts its spans from *skipCount.
func (e *traceEncoder) skipSpans(chunk []byte, skipCount *int) []byte {
	if *skipCount <= 0 {
		return chunk
	}
	e.builder.Reset()
	_ = otlp.ScanRequest(chunk, func(source *otlp.Source, _ model.TraceID, span []byte) { // Agents store only valid spans.
		if *skipCount--; *skipCount < 0 {
			e.builder.Add(source, span)
		}
	})
	return e.builder.AppendRequest(nil)
}

func (e *traceEncoder) addChunk(part tracePart, chunk, annotation []byte) (err error) {
	if !otlp.HasValidUTF8(chunk) {
		if chunk, err = otlp.RepairUTF8(chunk); err != nil {
			e.exporter.invalidTraces.Inc()
			e.exporter.logger.Error("malformed spans are not exported", "trace_id", part.id, "error", err)
		}
	}
	for group, spanCount := range otlp.ResourceGroups(chunk) {
		if isAnnotated(&otlp.Source{Resource: group}) {
			continue
		}
		if len(e.pending.data) > 0 && len(e.pending.data)+len(group)+len(annotation) > maxRequestBytes {
			if err := e.flushRequest(); err != nil {
				return err
			}
		}
		if e.pending.data == nil {
			e.pending.data = e.exporter.takeBuffer()
		}
		if len(e.pending.data) > maxRequestBytes/8 { // The request will probably fill.
			e.pending.data = slices.Grow(e.pending.data, maxRequestBytes-len(e.pending.data))
		}
		part.spanCount = spanCount
		e.pending.addGroup(part, group, annotation)
	}
	return nil
}

// flushRequest submits the pending request, even if it is empty.
func (e *traceEncoder) flushRequest() error {
	full := e.pending
	e.pending = request{}
	return e.submit(full)
}
