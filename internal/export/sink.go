package export

import (
	"context"
	"errors"
	"slices"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/assembly"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
)

// maxRequestBytes is below the 4 MiB that gRPC servers accept by default.
const maxRequestBytes = 3 << 20

// traceSink packs the spans of finished traces into requests. It implements store.ExportSink.
type traceSink struct {
	sender    sender
	assembler assembly.Assembler
	request   otlp.Builder
	annotated otlp.Source
}

// AddTrace exports the spans that the last revision added since the previous finished one. If there are none, but
// the completeness is new, it exports a status span.
func (s *traceSink) AddTrace(ctx context.Context, revisions []model.Revision) error {
	exportedCount := len(revisions) - 1
	for exportedCount > 0 && revisions[exportedCount-1].Header.Status == model.StatusCollecting {
		exportedCount--
	}
	header := &revisions[len(revisions)-1].Header
	exported, exportedErr := s.assembler.Assemble(header.TraceID, model.StoredTrace{Revisions: revisions[:exportedCount]})
	trace, err := s.assembler.Assemble(header.TraceID, model.StoredTrace{Revisions: revisions})
	if err := errors.Join(exportedErr, err); err != nil {
		s.sender.invalidTraces.Inc()
		s.sender.logger.Error("trace cannot be decoded and is not exported", "error", err)
		return nil
	}
	annotation := EncodeAnnotation(trace)
	if skipCount := countSpans(exported); countSpans(trace) > skipCount {
		return s.addSpans(ctx, trace.Protobuf, skipCount, annotation)
	}
	if exported == nil || !slices.Equal(exported.Missing, trace.Missing) {
		source, span := EncodeStatusSpan(header)
		return s.addSpan(ctx, source, span, annotation)
	}
	return nil
}

func countSpans(trace *client.Trace) (count int) {
	if trace != nil {
		for _, host := range trace.Hosts {
			count += host.SpanCount
		}
	}
	return count
}

// addSpans skips the first skipCount spans: an assembled trace starts with the spans of its earlier revisions.
func (s *traceSink) addSpans(ctx context.Context, protobuf []byte, skipCount int, annotation []byte) (err error) {
	scanErr := otlp.ScanRequest(protobuf, func(source *otlp.Source, _ model.TraceID, span []byte) {
		if skipCount--; skipCount < 0 && err == nil && !isAnnotated(source) {
			err = s.addSpan(ctx, source, span, annotation)
		}
	})
	if scanErr != nil {
		s.sender.invalidTraces.Inc()
		s.sender.logger.Error("malformed spans of a trace are not exported", "error", scanErr)
	}
	return err
}

func (s *traceSink) addSpan(ctx context.Context, source *otlp.Source, span, annotation []byte) error {
	s.annotated.Resource, s.annotated.Scope = append(append(s.annotated.Resource[:0], source.Resource...), annotation...), source.Scope
	if s.request.Size()+len(s.annotated.Resource)+len(source.Scope)+len(span) > maxRequestBytes {
		if err := s.Flush(ctx); err != nil {
			return err
		}
	}
	s.request.Add(&s.annotated, span)
	return nil
}

// Flush delivers the pending request.
func (s *traceSink) Flush(ctx context.Context) error {
	defer s.request.Reset()
	return s.sender.deliverSpans(ctx, &s.request)
}
