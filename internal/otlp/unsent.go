package otlp

import "regexp"

// unsentError matches what the clients of Java, Python and Node.js report for a refused connection or a failed name lookup.
var unsentError = regexp.MustCompile(`[Cc]onnection ?[Rr]efused|ECONNREFUSED|ConnectException$|` +
	`ENOTFOUND|EAI_AGAIN|UnknownHostException|Name or service not known|failure in name resolution`)

// hasSpanPerAttempt reports whether the instrumentation of source makes one client span for each attempt of a request.
// Other clients, such as the JDK's HttpClient and Go's net/http, repeat or redirect a request within one span, and
// report only the error of the last attempt.
func hasSpanPerAttempt(source *Source) bool {
	switch string(GetScopeName(source)) {
	case "@opentelemetry/instrumentation-http", "@opentelemetry/instrumentation-undici",
		"opentelemetry.instrumentation.httpx", "io.opentelemetry.okhttp-3.0":
		return true
	}
	return false
}

// IsUnsentCall reports whether an encoded client span proves that its request was never sent: it covers one attempt, has
// no response, and failed with a refused connection or a failed name lookup.
func IsUnsentCall(source *Source, span []byte) bool {
	var fields SpanFields
	if !hasSpanPerAttempt(source) || ScanSpan(span, &fields) != nil || fields.StatusCode != StatusError || fields.Kind != SpanKindClient {
		return false
	}
	status, _ := findChild(span, spanStatus)
	message, _ := findChild(status, statusMessage)
	isUnsent := unsentError.Match(message)
	for key, value := range AllAttributes(&Source{}, span) {
		switch text, _ := value.GetString(); string(key) {
		case "http.response.status_code", "http.status_code":
			return false
		case "error.type", "exception.type", "exception.message":
			isUnsent = isUnsent || unsentError.Match(text)
		}
	}
	return isUnsent
}
