package otlp

import (
	"bytes"
	"regexp"
)

// unsentError matches what the clients of Java, Python and Node.js report for a refused connection or a failed name lookup.
var unsentError = regexp.MustCompile(`[Cc]onnection ?[Rr]efused|ECONNREFUSED|ConnectException$|` +
	`ENOTFOUND|EAI_AGAIN|UnknownHostException|Name or service not known|failure in name resolution`)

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
// an abort or a streamed body can fail a sent request with the error of another connection.
func IsUnsentCall(source *Source, span []byte) bool {
	switch string(GetScopeName(source)) {
	case undiciScope, okHTTPScope: // They set the peer when the request has a connection.
		failure := readCallFailure(span)
		return failure.hasUnsentError && !failure.hasPeer
	case httpxScope: // It sets the peer from the URL, and raises other types once it is connected.
		failure := readCallFailure(span)
		return failure.hasUnsentError && bytes.HasPrefix(failure.message, []byte("ConnectError:"))
	}
	return false
}

// MayBeUnsentCall reports whether an encoded client span was never sent if IsFailedConnection holds for one of its children.
// Node.js's http gives the same span for a refused request, and for a sent one that is destroyed with such an error.
func MayBeUnsentCall(source *Source, span []byte) bool {
	return string(GetScopeName(source)) == nodeHTTPScope && readCallFailure(span).hasUnsentError
}

// IsFailedConnection reports whether a span is that of a Node.js socket that never connected.
func IsFailedConnection(source *Source, fields *SpanFields) bool {
	return fields.StatusCode == StatusError && (string(fields.Name) == "tcp.connect" || string(fields.Name) == "tls.connect") &&
		string(GetScopeName(source)) == "@opentelemetry/instrumentation-net"
}

type callFailure struct {
	message                 []byte // Of the status.
	hasUnsentError, hasPeer bool
}

// readCallFailure returns the zero value unless span is a failed client span with no response.
func readCallFailure(span []byte) (failure callFailure) {
	var fields SpanFields
	if ScanSpan(span, &fields) != nil || fields.StatusCode != StatusError || fields.Kind != SpanKindClient {
		return failure
	}
	status, _ := findChild(span, spanStatus)
	failure.message, _ = findChild(status, statusMessage)
	failure.hasUnsentError = unsentError.Match(failure.message)
	for key, value := range AllAttributes(&Source{}, span) {
		switch text, _ := value.GetString(); string(key) {
		case "http.response.status_code", "http.status_code":
			return callFailure{}
		case "network.peer.address", "network.protocol.version":
			failure.hasPeer = true
		case "error.type", "exception.type", "exception.message":
			failure.hasUnsentError = failure.hasUnsentError || unsentError.Match(text)
		}
	}
	return failure
}
