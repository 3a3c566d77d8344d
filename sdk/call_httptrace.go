package sdk

import (
	"crypto/tls"
	"encoding/hex"
	"fmt"
	"net/http/httptrace"
	"strings"
)

// observedRequests describes the HTTP requests that use the context of a Call. They may include others than the call's own,
// such as a request for a token, and they exclude an attempt that a base transport sends with another context.
type observedRequests struct {
	attemptCount int  // Requests that have asked for a connection.
	failureCount int  // Failed name lookups, dials and TLS handshakes. One attempt may have several.
	writtenCount int  // Requests whose headers were written.
	hasContext   bool // One of them had the call's span or ID.
}

// hasOnlyOtherRequests reports whether each of connectionCount connections is known to carry another request than the call's.
func (o *observedRequests) hasOnlyOtherRequests(connectionCount int) bool {
	return !o.hasContext && o.writtenCount >= connectionCount
}

// NewClientTrace returns the hooks through which net/http reports the attempts of the call. They include RecordConnection.
func (c *Call) NewClientTrace() *httptrace.ClientTrace {
	return &httptrace.ClientTrace{
		GetConn:          func(string) { c.incrementCount(&c.observed.attemptCount) },
		GotConn:          func(info httptrace.GotConnInfo) { c.RecordConnection(info.Conn.LocalAddr(), info.Conn.RemoteAddr()) },
		DNSDone:          func(info httptrace.DNSDoneInfo) { c.recordDialResult(info.Err) },
		ConnectDone:      func(_, _ string, err error) { c.recordDialResult(err) },
		TLSHandshakeDone: func(_ tls.ConnectionState, err error) { c.recordDialResult(err) },
		WroteHeaderField: c.recordHeader,
		WroteHeaders:     func() { c.incrementCount(&c.observed.writtenCount) },
	}
}

func (c *Call) incrementCount(count *int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	*count++
}

func (c *Call) recordDialResult(err error) {
	if err != nil {
		c.incrementCount(&c.observed.failureCount)
	}
}

// recordHeader sets hasContext for a traceparent with the call's span ID, or a tracestate with its call ID.
func (c *Call) recordHeader(name string, values []string) {
	if !strings.EqualFold(name, "traceparent") && !strings.EqualFold(name, "tracestate") {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.observed.hasContext {
		return
	}
	header := strings.Join(values, ",")
	c.observed.hasContext = strings.Contains(header, hex.EncodeToString(c.spanID[:])) || strings.Contains(header, fmt.Sprintf("%016x", uint64(c.id)))
}
