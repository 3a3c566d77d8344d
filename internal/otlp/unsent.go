package otlp

import "regexp"

// unsentError matches what the clients of Go, Java, Python, Node.js and .NET report for a refused
// connection or a failed name lookup.
var unsentError = regexp.MustCompile(`[Cc]onnection ?[Rr]efused|ECONNREFUSED|actively refused|ConnectException$|` +
	`ENOTFOUND|EAI_AGAIN|UnknownHostException|UnresolvedAddressException|gaierror|NameResolutionError|name_resolution_error|` +
	`no such host|Name or service not known|failure in name resolution`)

// IsUnsentCall reports whether an encoded client span describes a request that failed before it was sent, because the
// connection was refused or the name lookup failed. A server may quote the error of its own call, so an error message
// counts only for an HTTP request with no response. For other protocols only the error's type counts.
func IsUnsentCall(span []byte) bool {
	var fields SpanFields
	if ScanSpan(span, &fields) != nil || fields.StatusCode != StatusError || fields.Kind != SpanKindClient {
		return false
	}
	var isHTTP, matchesType, matchesMessage bool
	for key, value := range AllAttributes(&Source{}, span) {
		switch text, _ := value.GetString(); string(key) {
		case "http.response.status_code", "http.status_code":
			return false
		case "http.request.method", "http.method":
			isHTTP = true
		case "error.type", "exception.type":
			matchesType = matchesType || unsentError.Match(text)
		case "exception.message":
			matchesMessage = matchesMessage || unsentError.Match(text)
		}
	}
	status, _ := findChild(span, spanStatus)
	message, _ := findChild(status, statusMessage)
	return matchesType || isHTTP && (matchesMessage || unsentError.Match(message))
}
