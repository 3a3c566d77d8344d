// Package assembly turns the stored revisions and pending triggers of a trace into the trace that users read. Package status has
// judged the last revision.
//
// Revisions may repeat spans. Two spans are duplicates if their content, resource and scope are equal apart from
// redacted values; the first is kept and counted for its host. Spans that only share a span ID are both kept, except that
// a span with no end time is omitted in favor of its final version, and any other in favor of a copy with further attributes.
package assembly

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/otlp/block"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
)

// ErrDamaged says that a revision cannot be decoded.
var ErrDamaged = errors.New("stored trace is damaged")

// Assembler reuses memory between traces. The zero value is ready. It is not safe for concurrent use.
type Assembler struct {
	decoder block.Decoder
	builder otlp.Builder
	fields  otlp.SpanFields
	chunk   []byte

	// The remaining fields belong to the last described trace.
	hosts            []client.Host
	parts            []part
	interval         otlp.Interval
	spanIDs          []uint64
	spanCounts       []int // By revision.
	duplicateIndexes []int // Ascending, as numbered by forEachStoredSpan.
	protobufBytes    int
	protobuf         []byte // The cached chunks.
	chunkEndOffsets  []int
	spanHosts        []client.SpanRun
}

// Assemble is Describe, but also sets Protobuf, which is valid until the next call.
func (a *Assembler) Assemble(id model.TraceID, stored model.StoredTrace) (*client.Trace, error) {
	trace, err := a.buildTrace(context.Background(), id, stored, math.MaxInt)
	if trace != nil {
		trace.Protobuf = a.protobuf
	}
	return trace, err
}

// Describe returns the trace without its spans, which ForEachChunk then yields, or nil if it is unknown. No list of the
// result is nil. It needs 8 bytes of memory per span, and more only for spans whose ID repeats.
func (a *Assembler) Describe(ctx context.Context, id model.TraceID, stored model.StoredTrace) (*client.Trace, error) {
	return a.buildTrace(ctx, id, stored, maxCachedBytes)
}

// GetStartUnixNano returns the start of the earliest span of the last described trace, or zero if none has a time.
func (a *Assembler) GetStartUnixNano() uint64 { return a.interval.StartUnixNano }

// Reset drops the references to a large stored trace.
func (a *Assembler) Reset() {
	if a.protobufBytes > maxCachedBytes {
		a.decoder, a.fields = block.Decoder{}, otlp.SpanFields{}
	}
	clear(a.parts)
	a.hosts, a.parts, a.duplicateIndexes, a.interval = []client.Host{}, a.parts[:0], nil, otlp.Interval{}
}

func (a *Assembler) buildTrace(ctx context.Context, id model.TraceID, stored model.StoredTrace, maxCacheBytes int) (*client.Trace, error) {
	if len(stored.Revisions) == 0 && !slices.ContainsFunc(stored.Pending, func(trigger model.Trigger) bool { return trigger.Name != "" }) {
		return nil, nil // A nameless trigger can outlast the trace that it was to reopen.
	}
	a.Reset()
	var warnings []client.Warning
	trace, err := a.mergeRevisions(stored)
	if err == nil {
		err = a.measureSpans(ctx, maxCacheBytes)
	}
	if err == nil {
		warnings, err = a.findDuplicates(ctx)
	}
	if err == nil && len(a.duplicateIndexes) > 0 {
		err = a.measureSpans(ctx, maxCacheBytes)
	}
	if err != nil {
		return nil, fmt.Errorf("assemble trace %s: %w", id, err)
	}
	trace.TraceID, trace.SpanHosts, trace.Warnings = id, a.spanHosts, append(trace.Warnings, warnings...)
	return trace, nil
}

// mergeRevisions sets hosts and parts, and returns what the manifests and headers say.
func (a *Assembler) mergeRevisions(stored model.StoredTrace) (*client.Trace, error) {
	latest, header := manifest.Manifest{Status: model.StatusCollecting, Evidence: manifest.EvidenceInferred}, model.TraceHeader{}
	// A collection of an earlier release that met no host of another one started again at revision 1, with only its own triggers.
	var triggers []model.Trigger
	var firstFinishedAt, watchedUntil int64
	a.spanCounts = a.spanCounts[:0]
	for index := range stored.Revisions {
		revision := &stored.Revisions[index]
		var err error
		if latest, err = manifest.Read(revision); err == nil {
			err = a.addParts(latest.Hosts, revision.Data)
		}
		if err != nil {
			return nil, fmt.Errorf("%w: revision %d: %w", ErrDamaged, revision.Header.Revision, err)
		}
		earlierTriggerCount := len(triggers)
		triggers, header = mergeTriggers(triggers, latest.Triggers), revision.Header
		watchedUntil = max(watchedUntil, latest.WatchedUntilUnixMicro)
		if latest.Status == model.StatusCollecting || latest.IsLive {
			firstFinishedAt = 0
		} else if firstFinishedAt == 0 || len(triggers) > earlierTriggerCount {
			firstFinishedAt = getFinishTime(&latest)
		}
	}
	if latest.IsLive { // It has not been judged, so nothing is proved.
		latest.Status = model.StatusCollecting
	}
	latest.WatchedUntilUnixMicro = watchedUntil
	trace := describeTrace(&latest, header.SpanCount)
	if stored.IsDeferred && latest.Status == model.StatusCollecting {
		trace.Deferred, trace.Gap, trace.GrantedAt = true, "", time.Time{}
	}
	if !trace.FinishedAt.IsZero() {
		trace.FirstFinishedAt = convertTime(cmp.Or(latest.FirstFinishedAtUnixMicro, firstFinishedAt))
	}
	trace.Triggers = convertTriggers(mergeTriggers(triggers, stored.Pending))
	trace.TriggersTruncated = model.MayOmitTriggers(len(trace.Triggers))
	trace.RootService, trace.RootName = header.GetRoot()
	trace.Revision, trace.Hosts, trace.DurationMS = len(stored.Revisions), a.hosts, getMilliseconds(&header)
	return trace, nil
}

// addParts adds one revision. hosts becomes the manifest's list, followed by the earlier hosts that it lacks.
func (a *Assembler) addParts(manifestHosts []manifest.Host, data []model.HostData) error {
	earlier := a.hosts
	a.hosts = make([]client.Host, len(manifestHosts))
	for index, host := range manifestHosts {
		a.hosts[index] = client.Host{Host: host.Name, PinnedAt: convertTime(host.PinnedAtUnixMicro)}
	}
	if len(earlier) > 0 {
		a.renumberHosts(earlier)
	}
	for _, added := range data {
		if int(added.HostIndex) >= len(manifestHosts) {
			return fmt.Errorf("host index is %d, but the manifest has %d hosts", added.HostIndex, len(manifestHosts))
		}
		a.parts = append(a.parts, part{len(a.spanCounts), int(added.HostIndex), added.Blocks, added.LoadBlocks})
	}
	a.spanCounts = append(a.spanCounts, 0)
	return nil
}

// renumberHosts converts the host indexes of parts from earlier to hosts.
func (a *Assembler) renumberHosts(earlier []client.Host) {
	indexByName := make(map[string]int, len(a.hosts))
	for index, host := range a.hosts {
		indexByName[host.Host] = index
	}
	for _, host := range earlier {
		if _, found := indexByName[host.Host]; !found {
			indexByName[host.Host], a.hosts = len(a.hosts), append(a.hosts, host)
		}
	}
	for index := range a.parts {
		a.parts[index].hostIndex = indexByName[earlier[a.parts[index].hostIndex].Host]
	}
}

func mergeTriggers(merged, added []model.Trigger) []model.Trigger {
	for _, trigger := range added {
		index := slices.IndexFunc(merged, func(listed model.Trigger) bool { return listed.Name == trigger.Name && listed.Host == trigger.Host })
		if index < 0 && trigger.Name != "" {
			merged = model.MergeTrigger(merged, trigger)
		} else if index >= 0 && trigger.AcceptedAtUnixMicro != 0 { // A restore appends revisions with earlier triggers.
			merged[index].AcceptedAtUnixMicro = min(merged[index].AcceptedAtUnixMicro, trigger.AcceptedAtUnixMicro)
		}
	}
	return merged
}

func convertTriggers(stored []model.Trigger) []client.Trigger {
	triggers := make([]client.Trigger, len(stored))
	for index, trigger := range stored {
		triggers[index] = client.Trigger{Name: trigger.Name, Host: trigger.Host, AcceptedAt: convertTime(trigger.AcceptedAtUnixMicro), Weight: trigger.Weight}
	}
	return triggers
}

func convertTime(unixMicro int64) time.Time { return time.UnixMicro(unixMicro).UTC() }
