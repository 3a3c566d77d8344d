package settings

import (
	"bytes"
	"strconv"

	"github.com/dalmora-pay/retrace/internal/otlp"
)

// call is what a client or producer span says about its destination, in the attributes of the current and the earlier
// OpenTelemetry semantic conventions. Its slices alias the span.
type call struct {
	host, topic, scope []byte
	port               int
	urlPort            int // Replaces an absent port in the match with a declaration.
	span               []byte

	isInfrastructure bool // A database, DNS or broker operation that has no callee by its nature.
	isCloudAPI       bool
	sendsMessage     bool // Its callee is a consumer, not the broker that the address names.
}

func readCall(source *otlp.Source, span []byte) call {
	c := call{scope: otlp.GetScopeName(source), span: span}
	var server, url, peer []byte
	for key, value := range otlp.SpanAttributes(span) {
		switch string(key) {
		case "server.address", "net.peer.name", "http.host":
			server, _ = value.GetString()
		case "server.port", "net.peer.port":
			var text [24]byte
			port, _ := value.AppendText(text[:0])
			c.port = parsePort(port)
		case "url.full", "http.url":
			url, _ = value.GetString()
		case "network.peer.address", "net.sock.peer.addr", "net.peer.ip":
			peer, _ = value.GetString()
		case "messaging.destination.name", "messaging.destination":
			c.topic, _ = value.GetString()
		case "db.system.name", "db.system", "dns.question.name":
			c.isInfrastructure = true
		case "messaging.operation.type", "messaging.operation":
			operation, _ := value.GetString()
			c.isInfrastructure = c.isInfrastructure || string(operation) == "receive" || string(operation) == "settle"
			c.sendsMessage = c.sendsMessage || string(operation) == "send" || string(operation) == "publish"
		case "rpc.system.name", "rpc.system":
			system, _ := value.GetString()
			c.isCloudAPI = c.isCloudAPI || string(system) == "aws-api"
		case "az.namespace", "azure.resource_provider.namespace", "gcp.client.service":
			c.isCloudAPI = true
		case "rpc.method":
			method, _ := value.GetString()
			switch string(method[bytes.LastIndexByte(method, '/')+1:]) {
			case "SendMessage", "SendMessageBatch", "Publish", "PublishBatch", "PutEvents", "PutRecord", "PutRecords":
				c.sendsMessage = true
			}
		}
	}
	switch {
	case len(server) > 0:
		c.setAddress(server)
	case len(url) > 0:
		c.setAddress(getAuthority(url))
	default:
		c.setAddress(peer)
	}
	if c.port == 0 && len(url) > 0 {
		c.urlPort = getURLPort(url, c.host)
	}
	return c
}

// getURLPort returns the explicit or default port of an absolute URL, or 0 if that is unknown or the URL names another host.
func getURLPort(url, host []byte) int {
	var address call
	address.setAddress(getAuthority(url))
	switch scheme, _, _ := bytes.Cut(url, []byte("://")); {
	case !bytes.Equal(address.host, host):
		return 0
	case address.port != 0:
		return address.port
	case bytes.EqualFold(scheme, []byte("http")):
		return 80
	case bytes.EqualFold(scheme, []byte("https")):
		return 443
	}
	return 0
}

func (c *call) setAddress(address []byte) {
	host, port := splitHostPort(address)
	if c.host = bytes.TrimSuffix(host, []byte(".")); len(port) > 0 {
		c.port = parsePort(port)
	}
	if bytes.ContainsFunc(c.host, func(r rune) bool { return 'A' <= r && r <= 'Z' }) {
		c.host = bytes.ToLower(c.host)
	}
}

// isBuiltInExternal excludes messages that a cloud SDK sends, because their consumers may be in the fleet.
func (c *call) isBuiltInExternal() bool {
	if c.isInfrastructure || c.isCloudAPI || bytes.HasPrefix(c.scope, []byte("cloud.google.com/go")) ||
		string(c.scope) == "@opentelemetry/instrumentation-dns" {
		var fields otlp.SpanFields
		return !c.sendsMessage && otlp.ScanSpan(c.span, &fields) == nil && fields.Kind != otlp.SpanKindProducer
	}
	return false
}

// appendDestination appends the string that declares the call's destination in external_destinations: topic=NAME, else the
// server's host, else scope=NAME, else nothing.
func (c *call) appendDestination(destination []byte) []byte {
	switch {
	case len(c.topic) > 0:
		return append(append(destination, topicPrefix...), c.topic...)
	case len(c.host) > 0:
		return append(destination, c.host...)
	case len(c.scope) > 0:
		return append(append(destination, scopePrefix...), c.scope...)
	}
	return destination
}

// getAuthority returns the host and port of an absolute URL. Unlike net/url, it does not allocate.
func getAuthority(url []byte) []byte {
	_, authority, _ := bytes.Cut(url, []byte("://"))
	if end := bytes.IndexAny(authority, "/?#"); end >= 0 {
		authority = authority[:end]
	}
	return authority[bytes.LastIndexByte(authority, '@')+1:]
}

// splitHostPort accepts an address with no port, and an IPv6 address with or without brackets.
func splitHostPort(address []byte) (host, port []byte) {
	if bracketed, isBracketed := bytes.CutPrefix(address, []byte("[")); isBracketed {
		host, port, _ = bytes.Cut(bracketed, []byte("]"))
		return host, bytes.TrimPrefix(port, []byte(":"))
	}
	if host, port, _ = bytes.Cut(address, []byte(":")); bytes.IndexByte(port, ':') >= 0 {
		return address, nil
	}
	return host, port
}

// parsePort returns 0, which stands for an unknown port, unless text is a number.
func parsePort(text []byte) int {
	port, _ := strconv.Atoi(string(text))
	return port
}
