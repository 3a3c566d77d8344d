package traversal

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/dalmora-pay/retrace/internal/breadcrumb"
	"github.com/dalmora-pay/retrace/internal/manifest"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
)

// spanStructure holds the parent links of a trace whose breadcrumbs are not exact.
type spanStructure struct {
	links []spanLink
	// inboundCalls lists the calls from the Go library that spans of stock SDKs carry in their tracestate.
	inboundCalls []model.CallID
	unscanned    []model.Revision
	isPartial    bool // Spans were stored without a scan.
}

type spanLink struct {
	id, parent    uint64
	digest        uint64 // Of the encoded span.
	expectsCallee bool
}

// scanSpans adds the held and the loaded spans that were not scanned yet to the trace's structure.
func (e *Engine) scanSpans(t *trace) {
	for _, revision := range t.structure.unscanned {
		for _, data := range revision.Data {
			// The traversal that stored a malformed block has flagged its host.
			_ = e.scanBlocks(&t.structure, data.Blocks, t.flags&manifest.TraceHintSpans != 0)
		}
	}
	t.structure.unscanned = nil
	for index := range t.chunks {
		held := &t.chunks[index]
		if !held.isScanned && e.scanBlocks(&t.structure, held.blocks, held.member.hasHintSpans) != nil {
			held.member.Flags |= manifest.HostRecordsDropped
		}
		held.isScanned = true
	}
}

func (e *Engine) scanBlocks(structure *spanStructure, blocks []byte, hasHintSpans bool) error {
	return e.decoder.ForEachSpan(blocks, func(_ *otlp.Source, span []byte) error {
		var fields otlp.SpanFields
		if err := otlp.ScanSpan(span, &fields); err != nil {
			return err
		}
		structure.links = append(structure.links, spanLink{
			id: binary.BigEndian.Uint64(fields.SpanID[:]), parent: binary.BigEndian.Uint64(fields.ParentSpanID[:]),
			digest: xxh3.Hash(span), expectsCallee: hasHintSpans && fields.Kind == otlp.SpanKindClient && !isDatabaseCall(span),
		})
		if hasHintSpans && len(fields.TraceState) > 0 {
			if exact, isExact := breadcrumb.ParseExact(breadcrumb.FindValue(fields.TraceState)); isExact {
				structure.inboundCalls = append(structure.inboundCalls, exact.CallID)
			}
		}
		return nil
	})
}

func isDatabaseCall(span []byte) bool {
	for key := range otlp.SpanAttributes(span) {
		if string(key) == "db.system" || string(key) == "db.system.name" {
			return true
		}
	}
	return false
}

// matchCallsWithSpans matches the calls from the Go library to services on stock SDKs, which record no visit.
func (e *Engine) matchCallsWithSpans(t *trace) {
	e.scanSpans(t)
	for _, id := range t.structure.inboundCalls {
		t.graph.resolveCall(id)
	}
}

func (s *spanStructure) countDistinctSpans() uint32 {
	digests := keyIndex{keys: make([]uint64, 0, min(len(s.links), maxLinearKeys))}
	for _, link := range s.links {
		digests.addKey(link.digest)
	}
	return uint32(len(digests.keys))
}

// findGaps returns up to manifest.MaxWarnings parents that no span has as its ID, and client spans with no child.
func (s *spanStructure) findGaps() []manifest.Warning {
	var gaps []manifest.Warning
	addGap := func(kind manifest.WarningKind, spanID uint64) {
		if len(gaps) < manifest.MaxWarnings {
			gaps = append(gaps, manifest.Warning{Kind: kind})
			binary.BigEndian.PutUint64(gaps[len(gaps)-1].SpanID[:], spanID)
		}
	}
	capacity := min(len(s.links), maxLinearKeys)
	ids, parents := keyIndex{keys: make([]uint64, 0, capacity)}, keyIndex{keys: make([]uint64, 0, capacity)}
	for _, link := range s.links {
		ids.addKey(link.id)
	}
	for _, link := range s.links {
		if _, isNew := parents.addKey(link.parent); isNew && link.parent != 0 && ids.findKey(link.parent) < 0 {
			addGap(manifest.WarningParentNotFound, link.parent)
		}
	}
	for _, link := range s.links {
		if !link.expectsCallee {
			continue
		}
		if _, isNew := parents.addKey(link.id); isNew {
			addGap(manifest.WarningCalleeNotFound, link.id)
		}
	}
	return gaps
}
