package pin

import (
	"net/netip"
	"slices"

	"github.com/dalmora-pay/retrace/internal/agent/ring"
	"github.com/dalmora-pay/retrace/internal/breadcrumb"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
)

const (
	// maxTermBytes limits one search term. A longer value is not indexed.
	maxTermBytes = 512
	// Operation terms stop at a quarter of maxTermListBytes and attribute terms at three quarters, so that many
	// distinct values do not displace the other kinds.
	maxTermListBytes = 16 << 10
	// maxHintCount limits the hints of one pin. A broadcast finds the hosts that further hints would name.
	maxHintCount = 256
)

// extractor derives search terms and hint breadcrumbs from spans as they are pinned.
type extractor struct {
	indexedKeys []string
	sourceID    uint64 // Of the source that service was read from.
	service     []byte
	pinID       uint64 // Of the pin that has the terms of that source.
	value       []byte
}

func (e *extractor) setIndexedKeys(keys []string) { e.indexedKeys, e.sourceID = slices.Clone(keys), 0 }

// describeSpan adds what a span says to s. source, data and fields are those of the span after redaction.
func (e *extractor) describeSpan(s *state, span *ring.Span, source *otlp.Source, data []byte, fields *otlp.SpanFields) {
	if fields.StartUnixNano != 0 && (s.startUnixNano == 0 || fields.StartUnixNano < s.startUnixNano) {
		s.startUnixNano = fields.StartUnixNano
	}
	s.endUnixNano = max(s.endUnixNano, fields.EndUnixNano)
	if fields.Kind == otlp.SpanKindProducer {
		s.flags |= model.ReportProducerSpan
	}
	e.addSourceTerms(s, span.SourceID, source)
	e.addSpanTerms(s, fields)
	if span.IsHint {
		s.addHint(breadcrumb.FindHost(fields.TraceState))
	} else if len(e.indexedKeys) == 0 {
		return
	}
	for key, value := range otlp.SpanAttributes(data) {
		e.addAttributeTerm(s, key, value)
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
	if len(e.service) > 0 {
		s.addTerm(model.TermService, e.service, maxTermListBytes)
	}
	if len(e.indexedKeys) > 0 {
		for key, value := range otlp.ResourceAttributes(source) {
			e.addAttributeTerm(s, key, value)
		}
	}
}

func (e *extractor) addSpanTerms(s *state, fields *otlp.SpanFields) {
	if fields.StatusCode == otlp.StatusError {
		s.addTerm(model.TermError, nil, maxTermListBytes)
	}
	// Older SDKs do not set FlagIsRemote, so the span kind also identifies the entry into a process.
	isRoot := fields.ParentSpanID == otlp.SpanID{}
	if isRoot || fields.Flags&otlp.FlagIsRemote != 0 || fields.Kind == otlp.SpanKindServer || fields.Kind == otlp.SpanKindConsumer {
		e.value = append(append(append(e.value[:0], e.service...), model.TermSeparator...), fields.Name...)
		s.addTerm(model.TermOperation, e.value, maxTermListBytes/4)
		if isRoot {
			s.addTerm(model.TermRoot, e.value, maxTermListBytes)
		}
	}
}

func (e *extractor) addAttributeTerm(s *state, key []byte, value otlp.Value) {
	if !slices.ContainsFunc(e.indexedKeys, func(indexed string) bool { return indexed == string(key) }) {
		return
	}
	var hasText bool
	if e.value, hasText = value.AppendText(append(append(e.value[:0], key...), model.TermSeparator...)); hasText {
		s.addTerm(model.TermAttribute, e.value, maxTermListBytes*3/4)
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

func (s *state) addTerm(kind model.TermKind, value []byte, maxListBytes int) {
	if len(value) <= maxTermBytes && len(s.terms) < maxListBytes && !s.terms.Contains(kind, value) {
		s.terms = model.AppendTerm(s.terms, kind, value)
	}
}

func (s *state) addHint(host model.HostKey) {
	if host != 0 && len(s.hints) < maxHintCount && !slices.Contains(s.hints, host) {
		s.hints = append(s.hints, host)
	}
}
