package assembly

import (
	"context"
	"fmt"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
)

// SpanFilter selects spans of one service.
type SpanFilter struct {
	Service   string // The value of a model.TermService.
	Operation string // The value of a model.TermOperation of Service, or empty to select all its spans.
	HasError  bool
}

// FindLongestSpan returns the duration of the longest span of a trace that filter selects.
func (a *Assembler) FindLongestSpan(ctx context.Context, id model.TraceID, stored model.StoredTrace, filter SpanFilter) (longest time.Duration, found bool, err error) {
	a.Reset()
	var value []byte
	isSelected := func(source *otlp.Source) bool {
		if filter.HasError && a.fields.StatusCode != otlp.StatusError || filter.Operation != "" && !a.fields.IsEntry() {
			return false
		}
		value = append(value[:0], otlp.GetServiceName(source)...)
		if filter.Operation == "" {
			return string(model.ShortenTermValue(value)) == filter.Service
		}
		value = append(append(value, model.TermSeparator...), a.fields.Name...)
		return string(model.ShortenTermValue(value)) == filter.Operation
	}
	for _, revision := range stored.Revisions {
		for _, data := range revision.Data {
			err := a.decoder.ForEachSpan(data.Blocks, func(source *otlp.Source, span []byte) error {
				if otlp.ScanSpan(span, &a.fields) == nil && isSelected(source) {
					longest, found = max(longest, time.Duration(min(a.fields.GetInterval().GetNanoseconds(), model.MaxTraceDuration))), true
				}
				return ctx.Err()
			})
			if ctx.Err() != nil {
				return 0, false, ctx.Err()
			}
			if err != nil {
				return 0, false, fmt.Errorf("%w: spans of trace %s: %w", ErrDamaged, id, err)
			}
		}
	}
	return longest, found, nil
}
