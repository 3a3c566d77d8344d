package evidence

import (
	"encoding/binary"
	"math"
	"slices"
	"unsafe"

	"github.com/zeebo/xxh3"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/model/breadcrumb"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/otlp/block"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
	"github.com/dalmora-pay/retrace/internal/settings"
)

// Chunk is a sequence of whole blocks from one part.
type Chunk struct {
	PartIndex int
	Blocks    []byte
	isScanned bool
}

// Structure holds the parent links of a trace's spans, in 32 bytes each.
type Structure struct {
	links []spanLink
	text  []byte
	// isPartial says that some stored span has no link.
	isPartial bool
}

// SaveStructure returns a copy of the structure for a Restore from the last Describe. It returns nil for a closed trace,
// because a further span is then rare.
func (t *Trace) SaveStructure() *Structure {
	if t.isClosed() || t.structure.isPartial {
		return nil
	}
	saved := &Structure{links: slices.Clone(t.structure.links), text: slices.Clone(t.structure.text)}
	for index := range saved.links {
		saved.links[index].partIndex = int32(t.Parts[saved.links[index].partIndex].StoredIndex)
	}
	return saved
}

// CountBytes returns the memory of a result of SaveStructure.
func (s *Structure) CountBytes() int {
	if s == nil {
		return 0
	}
	return len(s.links)*int(unsafe.Sizeof(spanLink{})) + len(s.text)
}

// NeedsStoredSpans reports whether FindGaps requires ResetStructure, and ScanBlocks for all stored spans.
func (t *Trace) NeedsStoredSpans() bool { return t.structure.isPartial && t.needsStructure() }

// ResetStructure discards all links.
func (t *Trace) ResetStructure() {
	t.structure = Structure{}
	for index := range t.Chunks {
		t.Chunks[index].isScanned = false
	}
	for index := range t.Parts {
		t.Parts[index].isSkipped = false
	}
}

type spanLink struct {
	id, parent uint64 // parent is zero for a root.
	digest     uint32 // Of the encoding, which an exporter or a later pin may repeat.
	partIndex  int32
	// The text is the destination of a call, or the service and the name of a span that may lack its parent.
	textOffset uint32
	textLength uint16
	flags      linkFlags
}

type linkFlags uint16

const (
	linkInternal       linkFlags = 1 << iota
	linkCall                     // A client or producer span.
	linkExempt                   // A call that expects no callee.
	linkEntry                    // The parent is in another process.
	linkLocalParent              // The parent is in the same process.
	linkEdgeEntry                // An entry span of an edge service, with no breadcrumb of this cluster.
	linkHasCallID                // The span's tracestate names the call that it received.
	linkHasPort                  // The results of settings.GetCallPorts follow the text, in two bytes each.
	linkMayBeUnsent              // A call whose linkExempt is derived by exemptUnsentCalls.
	linkPresumedUnsent           // Its error agrees with its destination.
	linkFailedConnection
	linkOpenedConnection
	linkHasFailure // The hashes of an error and of a destination follow the text and the ports, in four bytes each.

	// Each search for gaps derives these flags again.
	linkHasCallee
	linkDuplicate
	linkHasUnmatchedCall
)

func (s *Structure) getText(link *spanLink) []byte { return s.text[link.textOffset:][:link.textLength] }

// getPorts returns the results of settings.GetCallPorts for a call, or zeros.
func (s *Structure) getPorts(link *spanLink) (statedPort, urlPort uint16) {
	if link.flags&linkHasPort == 0 {
		return 0, 0
	}
	ports := s.text[link.textOffset:][link.textLength:]
	return binary.BigEndian.Uint16(ports), binary.BigEndian.Uint16(ports[2:])
}

// getFailure returns the results of otlp.HashConnectionFailure for a link with linkHasFailure.
func (s *Structure) getFailure(link *spanLink) (errorHash, destinationHash uint32) {
	hashes := s.text[link.textOffset:][link.textLength:]
	if link.flags&linkHasPort != 0 {
		hashes = hashes[4:]
	}
	return binary.BigEndian.Uint32(hashes), binary.BigEndian.Uint32(hashes[4:])
}

// Scanner reads the structure of spans and finds gaps. One Scanner serves many traces.
type Scanner struct {
	Declarations *settings.Matcher
	// BreadcrumbKey recognizes the breadcrumbs of this cluster.
	BreadcrumbKey *breadcrumb.Key

	decoder block.Decoder
	search  gapSearch
}

// PrepareToStore must precede the removal of t.Chunks. It scans them unless the trace is closed.
func (s *Scanner) PrepareToStore(t *Trace) {
	isClosed := t.isClosed()
	if s.scanChunks(t, func(*Part) bool { return isClosed }) {
		t.structure.isPartial = true
	}
}

// scanChunks scans the new chunks of each part for which maySkip is false. It sets Part.isSkipped, and reports whether that
// is true for any part.
func (s *Scanner) scanChunks(t *Trace, maySkip func(*Part) bool) (hasSkipped bool) {
	for index := range t.Chunks {
		if chunk := &t.Chunks[index]; !chunk.isScanned {
			part := &t.Parts[chunk.PartIndex]
			if part.isSkipped = maySkip(part); !part.isSkipped {
				s.ScanBlocks(t, chunk.PartIndex, chunk.Blocks)
			}
			chunk.isScanned, hasSkipped = !part.isSkipped, hasSkipped || part.isSkipped
		}
	}
	return hasSkipped
}

// ScanBlocks adds the spans in blocks to the trace's structure.
func (s *Scanner) ScanBlocks(t *Trace, partIndex int, blocks []byte) {
	err := s.decoder.ForEachSpan(blocks, func(source *otlp.Source, span []byte) error {
		var fields otlp.SpanFields
		err := otlp.ScanSpan(span, &fields)
		if err == nil {
			s.addLink(t, partIndex, source, span, &fields)
		}
		return err
	})
	if err != nil {
		t.AddFlags(partIndex, manifest.HostRecordsDropped|manifest.HostSummaryReplaced)
	}
}

func (s *Scanner) addLink(t *Trace, partIndex int, source *otlp.Source, span []byte, fields *otlp.SpanFields) {
	part, structure := &t.Parts[partIndex], &t.structure
	link := spanLink{id: binary.BigEndian.Uint64(fields.SpanID[:]), partIndex: int32(partIndex), textOffset: uint32(len(structure.text))}
	link.digest = uint32(xxh3.Hash(span))
	if fields.IsRoot() {
		t.addRoot(part)
	} else {
		link.parent = binary.BigEndian.Uint64(fields.ParentSpanID[:])
		link.flags = s.classifyParent(t, part, source, fields)
	}
	isFailed := fields.StatusCode == otlp.StatusError
	isUnsent, mayBeUnsent := isFailed && otlp.IsUnsentCall(source, span), isFailed && otlp.MayBeUnsentCall(source, span)
	switch {
	// A name lookup below a client span is not the callee of that span.
	case fields.Kind == otlp.SpanKindInternal || fields.Kind == otlp.SpanKindClient && string(fields.Name) == "dns.lookup":
		link.flags |= linkInternal
		if fields.Kind == otlp.SpanKindClient {
			link.flags |= linkExempt
		} else if isConnection := otlp.IsConnectionSpan(source, fields); isConnection && isFailed {
			link.flags |= linkFailedConnection
		} else if isConnection {
			link.flags |= linkOpenedConnection
		}
	case fields.Kind != otlp.SpanKindClient && fields.Kind != otlp.SpanKindProducer:
	case isUnsent && !mayBeUnsent:
		link.flags |= linkCall | linkExempt
	default:
		var isExternal bool
		if structure.text, isExternal = s.Declarations.ClassifyCall(structure.text, source, span); isExternal {
			link.flags |= linkExempt
		} else if part.Flags&manifest.HostUncounted != 0 {
			link.flags |= linkHasPort
		}
		if link.flags |= linkCall; mayBeUnsent && !isExternal {
			if link.flags |= linkMayBeUnsent; isUnsent {
				link.flags |= linkPresumedUnsent
			}
		}
	}
	if link.flags&(linkEntry|linkCall) == linkEntry && part.Flags&unlinkedFlags != 0 {
		if structure.text = append(structure.text, otlp.GetServiceName(source)...); link.flags&linkEdgeEntry != 0 {
			structure.text = append(append(structure.text, model.TermSeparator...), fields.Name...)
		}
	}
	link.textLength = uint16(min(len(structure.text)-int(link.textOffset), math.MaxUint16))
	structure.text, structure.links = structure.text[:link.textOffset+uint32(link.textLength)], append(structure.links, link)
	if link.flags&linkHasPort != 0 {
		statedPort, urlPort := settings.GetCallPorts(source, span)
		structure.text = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(structure.text, statedPort), urlPort)
	}
	if !isFailed {
		return
	}
	if errorHash, destinationHash, ok := otlp.HashConnectionFailure(source, span, fields); ok {
		structure.links[len(structure.links)-1].flags |= linkHasFailure
		structure.text = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(structure.text, errorHash), destinationHash)
	}
}

// classifyParent also matches the call that a span without a linked visit carries in its tracestate.
func (s *Scanner) classifyParent(t *Trace, part *Part, source *otlp.Source, fields *otlp.SpanFields) linkFlags {
	switch {
	case fields.Flags&(otlp.FlagHasIsRemote|otlp.FlagIsRemote) == otlp.FlagHasIsRemote:
		return linkLocalParent
	case !fields.IsEntry():
		return 0
	case part.Flags&unlinkedFlags == 0:
		return linkEntry
	}
	exact, isVerified := s.BreadcrumbKey.Parse(breadcrumb.FindValue(fields.TraceState))
	flags := linkEntry
	if exact.CallID != 0 && exact.ParentSpanID == fields.ParentSpanID {
		t.graph.recordVisit(t.graph.getEdge(exact.CallID, false), 0, part.Key)
		flags |= linkHasCallID
	}
	if !isVerified && s.Declarations.IsEdgeService(otlp.GetServiceName(source)) {
		flags |= linkEdgeEntry
	}
	return flags
}
