// Package assembly turns the stored revisions and pending triggers of a trace into the trace that users read.
//
// Revisions may repeat spans. Two spans are duplicates if their content, resource and scope are equal; the first is
// kept and counted for its host. Spans that only share a span ID are both kept.
package assembly

import (
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/block"
	"github.com/dalmora-pay/retrace/internal/manifest"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
)

// maxReusedDigestCount bounds the map that is reused, because clearing a map costs time in its peak size.
const maxReusedDigestCount = 512

// Assembler reuses memory between traces. The zero value is ready. It is not safe for concurrent use.
type Assembler struct {
	decoder    block.Decoder
	builder    otlp.Builder
	digests    map[xxh3.Uint128]struct{}
	protobuf   []byte
	manifests  []manifest.Manifest
	isInferred bool
}

// Assemble returns the trace, or nil if it is unknown. It sets Protobuf, which is valid until the next call, and
// not ResourceSpans. No list of the result is nil.
func (a *Assembler) Assemble(id model.TraceID, stored model.StoredTrace) (*client.Trace, error) {
	if len(stored.Pending) == 0 && len(stored.Revisions) == 0 {
		return nil, nil
	}
	a.reset()
	var err error
	if a.manifests, err = appendManifests(a.manifests[:0], stored.Revisions); err != nil {
		return nil, fmt.Errorf("assemble trace %s: %w", id, err)
	}
	a.isInferred = slices.ContainsFunc(a.manifests, func(m manifest.Manifest) bool { return m.Evidence == manifest.EvidenceInferred })
	latest, hosts := manifest.Manifest{Evidence: manifest.EvidenceInferred}, []client.Host{}
	// A traversal that meets no host of an earlier one starts again at revision 1 and lists only its own triggers.
	var triggers []model.Trigger
	for index, revision := range stored.Revisions {
		latest = a.manifests[index]
		hosts = listHosts(latest.Hosts, hosts)
		if err := a.addSpans(revision.Data, hosts[:len(latest.Hosts)]); err != nil {
			return nil, fmt.Errorf("assemble revision %d of trace %s: %w", revision.Header.Revision, id, err)
		}
		triggers = mergeTriggers(triggers, latest.Triggers)
	}
	a.protobuf = a.builder.AppendRequest(a.protobuf[:0])
	trace := describeTrace(&latest, len(stored.Pending) > 0)
	trace.Triggers = convertTriggers(mergeTriggers(triggers, stored.Pending))
	trace.TraceID, trace.Revision, trace.Hosts, trace.Protobuf = id, len(stored.Revisions), hosts, a.protobuf
	return trace, nil
}

func appendManifests(manifests []manifest.Manifest, revisions []model.Revision) ([]manifest.Manifest, error) {
	for index := range revisions {
		decoded, err := manifest.Decode(revisions[index].Manifest)
		if err != nil {
			return nil, fmt.Errorf("revision %d: %w", revisions[index].Header.Revision, err)
		}
		manifests = append(manifests, decoded)
	}
	return manifests, nil
}

// computeDigest hashes bytes if all spans came from the Go library, which encodes each once. A span may arrive over OTLP
// in several encodings: as protobuf and as JSON, or directly and through a Collector.
func (a *Assembler) computeDigest(source *otlp.Source, span []byte) xxh3.Uint128 {
	if a.isInferred {
		return xxh3.Uint128{Lo: otlp.HashContent(source, span)}
	}
	return xxh3.Hash128Seed(span, xxh3.HashSeed(source.Scope, xxh3.Hash(source.Resource)))
}

func (a *Assembler) reset() {
	a.builder.Reset()
	if a.digests == nil || len(a.digests) > maxReusedDigestCount {
		a.digests = map[xxh3.Uint128]struct{}{}
	}
	clear(a.digests)
}

// listHosts returns the hosts of a manifest, in its order and with the span counts of earlier revisions, followed
// by the earlier hosts that it lacks.
func listHosts(current []manifest.Host, earlier []client.Host) []client.Host {
	hosts := make([]client.Host, len(current))
	for index, host := range current {
		hosts[index] = client.Host{Host: host.Name, PinnedAt: convertTime(host.PinnedAtUnixMicro)}
	}
	if len(earlier) == 0 {
		return hosts
	}
	indexByName := make(map[string]int, len(hosts))
	for index, host := range hosts {
		indexByName[host.Host] = index
	}
	for _, host := range earlier {
		if index, found := indexByName[host.Host]; found {
			hosts[index].SpanCount = host.SpanCount
		} else {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

func (a *Assembler) addSpans(data []model.HostData, hosts []client.Host) error {
	for _, part := range data {
		if int(part.HostIndex) >= len(hosts) {
			return fmt.Errorf("host index is %d, but the manifest has %d hosts", part.HostIndex, len(hosts))
		}
		err := a.decoder.ForEachSpan(part.Blocks, func(source *otlp.Source, span []byte) error {
			digest := a.computeDigest(source, span)
			if _, isDuplicate := a.digests[digest]; !isDuplicate {
				a.digests[digest] = struct{}{}
				a.builder.Add(source, span)
				hosts[part.HostIndex].SpanCount++
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func mergeTriggers(merged, added []model.Trigger) []model.Trigger {
	for _, trigger := range added {
		if trigger.Name != "" {
			merged = model.MergeTrigger(merged, trigger)
		}
	}
	return merged
}

func convertTriggers(stored []model.Trigger) []client.Trigger {
	triggers := make([]client.Trigger, len(stored))
	for index, trigger := range stored {
		triggers[index] = client.Trigger{Name: trigger.Name, Host: trigger.Host, AcceptedAt: convertTime(trigger.AcceptedAtUnixMicro)}
	}
	return triggers
}

func convertTime(unixMicro int64) time.Time { return time.UnixMicro(unixMicro).UTC() }
