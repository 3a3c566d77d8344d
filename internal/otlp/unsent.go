package otlp

import (
	"bytes"
	"net/netip"
	"regexp"

	"github.com/zeebo/xxh3"
)

// unsentError matches what the clients of Java, Python and Node.js report for a refused connection or a failed name lookup.
var unsentError = regexp.MustCompile(`[Cc]onnection ?[Rr]efused|ECONNREFUSED|ConnectException$|` +
	`ENOTFOUND|EAI_AGAIN|UnknownHostException|Name or service not known|failure in name resolution`)

// nodeErrorTarget captures the host, and the port of a refusal, from an error of Node.js.
var nodeErrorTarget = regexp.MustCompile(`ECONNREFUSED (\S+):(\d+)|(?:ENOTFOUND|EAI_AGAIN) (\S+)`)

const nodeNetScope = "@opentelemetry/instrumentation-net"

// The instrumentations that make one client span for each attempt of a request. Other clients, such as the JDK's HttpClient
// and Go's net/http, repeat or redirect a request within one span, and report only the error of the last attempt.
const (
	nodeHTTPScope = "@opentelemetry/instrumentation-http"
	undiciScope   = "@opentelemetry/instrumentation-undici"
	httpxScope    = "opentelemetry.instrumentation.httpx"
	okHTTPScope   = "io.opentelemetry.okhttp-3.0"
)

// IsUnsentCall reports whether an encoded client span proves that its request was never sent: it covers one attempt, has
// no response, and failed with a refused connection or a failed name lookup. The error's text alone proves nothing, because
// an abort or a streamed body can fail a sent request with the error of another connection. If MayBeUnsentCall also holds,
// the other spans of the trace can refute the result.
func IsUnsentCall(source *Source, span []byte) bool {
	switch string(GetScopeName(source)) {
	case undiciScope, okHTTPScope: // They set the peer when the request has a connection.
		failure := readCallFailure(span)
		return failure.hasUnsentError && !failure.hasPeer
	case httpxScope: // It sets the peer from the URL, and raises other types once it is connected.
		failure := readCallFailure(span)
		return failure.hasUnsentError && bytes.HasPrefix(failure.message, []byte("ConnectError:"))
	case nodeHTTPScope:
		failure := readCallFailure(span)
		return failure.hasUnsentError && !failure.hasPeer && !failure.namesOtherDestination()
	}
	return false
}

// MayBeUnsentCall reports whether an encoded client span was never sent if one of its children is a failed connection.
// Node.js's http gives the same span for a refused request, and for a sent one that is destroyed with such an error, unless
// the plug-in has added the peer of the latter.
func MayBeUnsentCall(source *Source, span []byte) bool {
	if string(GetScopeName(source)) != nodeHTTPScope {
		return false
	}
	failure := readCallFailure(span)
	return failure.hasUnsentError && !failure.hasPeer
}

// IsConnectionSpan reports whether a span is that of a Node.js socket until it connects or fails.
func IsConnectionSpan(source *Source, fields *SpanFields) bool {
	return (string(fields.Name) == "tcp.connect" || string(fields.Name) == "tls.connect") && string(GetScopeName(source)) == nodeNetScope
}

// HashConnectionFailure returns the hashes of the error and of the destination of a Node.js request or socket that reports a
// refused connection or a failed name lookup. For any other span, ok is false.
func HashConnectionFailure(source *Source, span []byte, fields *SpanFields) (errorHash, destinationHash uint32, ok bool) {
	scope := string(GetScopeName(source))
	if scope != nodeHTTPScope && scope != undiciScope && (scope != nodeNetScope || string(fields.Name) != "tcp.connect") {
		return 0, 0, false
	}
	failure := readFailure(span)
	// An AggregateError, which has no message, is the error of a name with several addresses.
	isFailure := failure.hasUnsentError || scope == nodeNetScope && len(failure.message) == 0
	return uint32(xxh3.Hash(failure.message)), uint32(xxh3.HashSeed(failure.host, xxh3.Hash(failure.port))), isFailure
}

type callFailure struct {
	message                 []byte // Of the status.
	host, port              []byte // Of the destination.
	hasUnsentError, hasPeer bool
}

// namesOtherDestination reports whether the error has a message that is not known to fit the destination's port, IP address and name.
func (f *callFailure) namesOtherDestination() bool {
	match := nodeErrorTarget.FindSubmatch(f.message)
	if match == nil || len(f.host) == 0 {
		return len(f.message) > 0
	}
	if name := match[3]; name != nil {
		return !bytes.EqualFold(name, f.host)
	}
	address, err := netip.ParseAddr(string(bytes.Trim(f.host, "[]")))
	return len(f.port) > 0 && !bytes.Equal(match[2], f.port) || err == nil && address.String() != string(match[1])
}

// readCallFailure returns the zero value unless span is a failed client span with no response.
func readCallFailure(span []byte) callFailure {
	var fields SpanFields
	if ScanSpan(span, &fields) != nil || fields.StatusCode != StatusError || fields.Kind != SpanKindClient {
		return callFailure{}
	}
	return readFailure(span)
}

// readFailure returns the zero value if span has a response.
func readFailure(span []byte) (failure callFailure) {
	status, _ := findChild(span, spanStatus)
	failure.message, _ = findChild(status, statusMessage)
	failure.hasUnsentError = unsentError.Match(failure.message)
	for key, value := range AllAttributes(&Source{}, span) {
		switch text, _ := value.GetString(); string(key) {
		case "http.response.status_code", "http.status_code":
			return callFailure{}
		case "network.peer.address", "network.protocol.version":
			failure.hasPeer = true
		case "server.address", "net.peer.name":
			failure.host = text
		case "server.port", "net.peer.port":
			failure.port, _ = value.AppendText(nil)
		case "error.type", "exception.type", "exception.message":
			failure.hasUnsentError = failure.hasUnsentError || unsentError.Match(text)
		}
	}
	return failure
}
