package pin

import (
	"math"
	"net/netip"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/dalmora-pay/retrace/internal/agent/ring"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/model/breadcrumb"
	"github.com/dalmora-pay/retrace/internal/otlp"
)

const (
	// Operation and attribute terms stop at three quarters of maxTermListBytes, so that many distinct values do not
	// displace services and roots. A pin that omits a term has model.TermOverflow.
	maxTermListBytes = 1 << 20
	// Above maxLinearTermBytes, the terms of a pin are looked up in a hash set.
	maxLinearTermBytes = 2 << 10
	// maxHintCount limits the hints of one pin. The trigger feed finds the hosts that further hints would name.
	maxHintCount = 256
)

// extractor derives search terms and hint breadcrumbs from spans as they are pinned.
type extractor struct {
	indexedKeys []string
	key         *breadcrumb.Key
	sourceID    uint64 // Of the source that service was read from.
	service     []byte
	pinID       uint64 // Of the pin that has the terms of that source.
	value       []byte
}

func (e *extractor) setIndexedKeys(keys []string) { e.indexedKeys, e.sourceID = slices.Clone(keys), 0 }

// describeOutline adds what a span says to s, apart from its attributes. source and outline are those after redaction.
func (e *extractor) describeOutline(s *state, span *ring.Span, source *otlp.Source, outline *ring.Outline) {
	s.interval = s.interval.Union(outline.Interval)
	if outline.Flags&ring.OutlineProducer != 0 {
		s.flags |= model.ReportProducerSpan
	}
	e.addSourceTerms(s, span.SourceID, source)
	e.addSpanTerms(s, outline)
}

// describeAttributes adds the rest. data and fields are those of the span after redaction.
func (e *extractor) describeAttributes(s *state, span *ring.Span, data []byte, fields *otlp.SpanFields) {
	if span.IsHint {
		s.addHint(e.key.FindHost(fields.TraceState))
	} else if len(e.indexedKeys) == 0 {
		return
	}
	if fields.HasEvents && len(e.indexedKeys) > 0 {
		for key, value := range otlp.EventAttributes(data) {
			e.addAttributeTerms(s, key, value)
		}
	}
	for key, value := range otlp.SpanAttributes(fields.Attributes) {
		e.addAttributeTerms(s, key, value)
		if span.IsHint {
			s.addHint(findAttributeHint(key, value))
		}
	}
}

func (e *extractor) addSourceTerms(s *state, sourceID uint64, source *otlp.Source) {
	if e.sourceID != sourceID {
		e.sourceID, e.service = sourceID, append(e.service[:0], otlp.GetServiceName(source)...)
	} else if e.pinID == s.pinID {
		return
	}
	e.pinID = s.pinID
	e.value = append(e.value[:0], e.service...)
	s.addTerm(model.TermService, e.value, maxTermListBytes)
	if len(e.indexedKeys) > 0 {
		for key, value := range otlp.SourceAttributes(source) {
			e.addAttributeTerms(s, key, value)
		}
	}
}

func (e *extractor) addSpanTerms(s *state, outline *ring.Outline) {
	if outline.Flags&ring.OutlineError != 0 {
		s.addTerm(model.TermError, nil, math.MaxInt)
	}
	if outline.Flags&ring.OutlineEntry != 0 {
		e.value = model.ShortenTermValue(append(append(append(e.value[:0], e.service...), model.TermSeparator...), outline.Name...))
		s.addTerm(model.TermOperation, e.value, maxTermListBytes*3/4)
		if outline.Flags&ring.OutlineRoot != 0 {
			s.addTerm(model.TermRoot, e.value, maxTermListBytes)
		}
	}
}

func (e *extractor) addAttributeTerms(s *state, key []byte, value otlp.Value) {
	if !slices.ContainsFunc(e.indexedKeys, func(indexed string) bool { return indexed == string(key) }) {
		return
	}
	for scalar := range value.Scalars() {
		var hasText bool
		if e.value, hasText = scalar.AppendText(append(append(e.value[:0], key...), model.TermSeparator...)); hasText {
			s.addTerm(model.TermAttribute, e.value, maxTermListBytes*3/4)
		}
	}
}

// findAttributeHint returns the host that an attribute names, or zero.
func findAttributeHint(key []byte, value otlp.Value) model.HostKey {
	switch string(key) {
	case "retrace.breadcrumb":
		if name, _ := value.GetString(); len(name) > 0 {
			return model.HashHostName(string(name))
		}
	case "network.peer.address", "server.address", "client.address", "net.sock.peer.addr", "net.peer.ip":
		text, _ := value.GetString()
		if address, err := netip.ParseAddr(string(text)); err == nil {
			return model.HashHostAddress(address)
		}
	}
	return 0
}

// addTerm may overwrite value.
func (s *state) addTerm(kind model.TermKind, value []byte, maxListBytes int) {
	switch value = model.ShortenTermValue(value); {
	case s.hasTerm(kind, value):
	case len(s.terms) < maxListBytes:
		s.terms = model.AppendTerm(s.terms, kind, value)
	default:
		s.addTerm(model.TermOverflow, nil, math.MaxInt)
	}
}

func (s *state) hasTerm(kind model.TermKind, value []byte) bool {
	if len(s.terms) <= maxLinearTermBytes {
		return s.terms.Contains(kind, value)
	}
	if s.termHashes == nil {
		s.termHashes, s.hashedTermBytes = map[uint64]struct{}{}, 0
	}
	for listedKind, listedValue := range s.terms[s.hashedTermBytes:].All() {
		s.termHashes[xxhash.Sum64(listedValue)+uint64(listedKind)] = struct{}{}
	}
	s.hashedTermBytes = len(s.terms)
	_, found := s.termHashes[xxhash.Sum64(value)+uint64(kind)]
	return found
}

func (s *state) addHint(host model.HostKey) {
	if host != 0 && len(s.hints) < maxHintCount && !slices.Contains(s.hints, host) {
		s.hints = append(s.hints, host)
	}
}
