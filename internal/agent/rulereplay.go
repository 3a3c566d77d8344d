package agent

import (
	"context"
	"reflect"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/agent/buffer"
	"github.com/dalmora-pay/retrace/internal/agent/ring"
	"github.com/dalmora-pay/retrace/internal/agent/rules"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/settings"
)

// ruleReplay applies rules to the spans that arrived before endAt.
type ruleReplay struct {
	pipeline  *pipeline
	evaluator *rules.Evaluator
	now       time.Time // The first arrival of the current trace, so that max_per_second has the same effect as at ingest.
	endAt     time.Time
}

// replayClusterRules applies the agent's first cluster rules to the buffered spans, and after unconfirmed settings those that have
// changed. It returns false if ctx ends first.
func (a *Agent) replayClusterRules(ctx context.Context, cluster *settings.Settings) bool {
	a.settings.rulesMutex.Lock()
	definitions := slices.DeleteFunc(slices.Clone(a.settings.clusterRules), func(definition rules.Rule) bool {
		return slices.ContainsFunc(a.settings.replayedRules, func(replayed rules.Rule) bool {
			return replayed.Name == definition.Name && reflect.DeepEqual(replayed, definition)
		})
	})
	a.settings.needsReplay, a.settings.replayedRules = cluster.IsUnconfirmed, a.settings.clusterRules
	a.settings.rulesMutex.Unlock()
	p := &a.pipeline
	p.ingestMutex.Lock()
	replay := ruleReplay{pipeline: p, evaluator: p.evaluator.CloneWithRules(definitions), endAt: time.Now()}
	p.ingestMutex.Unlock()
	for position, isDone := (ring.ScanPosition{}), len(definitions) == 0; !isDone; {
		if ctx.Err() != nil || !a.runAsOwner(func() { position, isDone = replay.evaluateTraces(ctx, position) }) {
			return false
		}
	}
	return true
}

// evaluateTraces is one step of the scan. If ctx ends, it returns position unchanged.
func (replay *ruleReplay) evaluateTraces(ctx context.Context, position ring.ScanPosition) (next ring.ScanPosition, isDone bool) {
	var ids []model.TraceID
	replay.pipeline.runLocked(func() {
		next, isDone = replay.pipeline.ScanTraces(position, func(id model.TraceID) { ids = append(ids, id) })
	})
	for _, id := range ids {
		if ctx.Err() != nil {
			return position, false
		}
		if replay.evaluateTrace(id); replay.now.After(replay.endAt) {
			return next, true
		}
	}
	return next, isDone
}

func (replay *ruleReplay) evaluateTrace(id model.TraceID) {
	var (
		cursor buffer.SpanCursor
		fields otlp.SpanFields
	)
	for p, isFirst, hasMore := replay.pipeline, true, true; hasMore; {
		p.ingestMutex.Lock() // It guards the counts that the two evaluators share.
		now := time.Now()
		p.Lock(now)
		hasMore = p.ReadUnstoredSpans(id, &cursor, func(source *otlp.Source, span []byte, age time.Duration) {
			arrivedAt := now.Add(-age)
			if isFirst && arrivedAt.After(replay.now) {
				replay.now = arrivedAt
			}
			if isFirst = false; !arrivedAt.After(replay.endAt) && otlp.ScanSpan(span, &fields) == nil {
				replay.evaluator.EvaluateSpan(replay.now, rules.NewSource(source), span, &fields)
			}
		})
		p.Unlock()
		p.ingestMutex.Unlock()
	}
}
