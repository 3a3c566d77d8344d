package settings

import (
	"bytes"
	"net/netip"
	"slices"

	"github.com/dalmora-pay/retrace/internal/otlp"
)

// Matcher tests calls and services against the declarations of one revision. It is immutable and thread-safe.
type Matcher struct {
	hosts        map[string]bool // The destinations that are only a literal host.
	destinations []compiledDestination
	edgeServices []pattern
}

type compiledDestination struct {
	host, topic, scope, value pattern
	port                      int // 0 accepts any.
	prefix                    netip.Prefix
	attribute                 string
}

// NewMatcher compiles the ExternalDestinations and EdgeServices of s.
func NewMatcher(s *Settings) *Matcher {
	m := &Matcher{hosts: map[string]bool{}}
	for _, declared := range s.ExternalDestinations {
		compiled := compileDestination(declared)
		if declared == (Destination{Address: declared.Address}) && len(compiled.host) == 1 && compiled.port == 0 {
			m.hosts[string(compiled.host[0])] = true
		} else {
			m.destinations = append(m.destinations, compiled)
		}
	}
	for _, service := range s.EdgeServices {
		m.edgeServices = append(m.edgeServices, compilePattern(service))
	}
	return m
}

func compileDestination(declared Destination) compiledDestination {
	compiled := compiledDestination{
		topic: compilePattern(declared.Topic), scope: compilePattern(declared.Scope),
		attribute: declared.Attribute, value: compilePattern(declared.Equals),
	}
	var err error
	if compiled.prefix, err = netip.ParsePrefix(declared.Address); err != nil {
		var address call
		address.setAddress([]byte(declared.Address))
		compiled.host, compiled.port = compilePattern(string(address.host)), address.port
	}
	return compiled
}

// ClassifyCall reports whether an encoded client or producer span calls a declared or built-in external destination. If it
// does not, it appends the string that would declare the destination to dst.
func (m *Matcher) ClassifyCall(dst []byte, source *otlp.Source, span []byte) (appended []byte, isExternal bool) {
	c := readCall(source, span)
	if c.isBuiltInExternal() || m.isDeclared(&c) {
		return dst, true
	}
	return c.appendDestination(dst), false
}

// IsExternalDestination is ClassifyCall for a call of which only a string is known: HOST, HOST:PORT or a result of
// ClassifyCall.
func (m *Matcher) IsExternalDestination(text string) bool {
	destination := ParseDestination(text)
	c := call{topic: []byte(destination.Topic), scope: []byte(destination.Scope)}
	c.setAddress([]byte(destination.Address))
	return m.isDeclared(&c)
}

// IsEdgeService reports whether callers outside the fleet may be the parents of the service's entry spans.
func (m *Matcher) IsEdgeService(service []byte) bool {
	return slices.ContainsFunc(m.edgeServices, func(p pattern) bool { return p.matchesText(service) })
}

func (m *Matcher) isDeclared(c *call) bool {
	for index := range m.destinations {
		if m.destinations[index].matchesCall(c) {
			return true
		}
	}
	return m.hosts[string(c.host)]
}

func (d *compiledDestination) matchesCall(c *call) bool {
	return d.host.matchesPresentText(c.host) && (d.port == 0 || d.port == c.port || d.port == c.urlPort) &&
		d.topic.matchesPresentText(c.topic) && d.scope.matchesPresentText(c.scope) &&
		(!d.prefix.IsValid() || d.containsHost(c.host)) && (d.attribute == "" || d.matchesAttribute(c.span))
}

func (d *compiledDestination) containsHost(host []byte) bool {
	if len(host) == 0 || host[0] > '9' && bytes.IndexByte(host, ':') < 0 {
		return false // A name. The error of ParseAddr would allocate.
	}
	address, err := netip.ParseAddr(string(host))
	return err == nil && d.prefix.Contains(address.Unmap())
}

func (d *compiledDestination) matchesAttribute(span []byte) bool {
	for key, value := range otlp.SpanAttributes(span) {
		if string(key) == d.attribute {
			var scratch [128]byte
			if text, _ := value.AppendText(scratch[:0]); d.value.matchesText(text) {
				return true
			}
		}
	}
	return false
}
