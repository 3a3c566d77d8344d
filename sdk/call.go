package sdk

import (
	"context"
	"encoding/binary"
	"net"
	"net/netip"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"go.opentelemetry.io/otel/propagation"

	"github.com/dalmora-pay/retrace/internal/model"
)

// CalleeHeader is the response header, or gRPC trailer, that carries the result of ReceiveCall.
const CalleeHeader = "Retrace-Callee"

// The header is "2:TOKEN:HASH:CALL", where HASH covers the call ID and the client's socket address, and CALL is the call ID.
const calleePrefix = "2:"

// maxAttemptCount bounds Call.attempts and Call.repeatedIDs.
const maxAttemptCount = 64

type trackedCallKey struct{}

// Call collects what a transport sees of one outbound request. From that the library decides whether the call was
// direct, which lets Retrace collect the trace from its own hosts alone. It is safe for concurrent use.
type Call struct {
	provider *Provider
	external bool
	claimed  atomic.Bool
	// isOverwritten says that a child span has reused id.
	isOverwritten  atomic.Bool
	injectionCount atomic.Int32 // Of the call's context and those derived from it.

	mutex           sync.Mutex
	visit           *sharedVisit // Set from the injection until the call is finished.
	id              CallID
	spanID          [8]byte
	connectionCount int
	localAddress    string
	peer            HostKey
	attempts        []callAttempt

	isReinjected bool // The transport's base has reused id.
	// repeatedIDs are the calls of the base's further injections before the first connection. Any of them may be unsent.
	repeatedIDs []CallID
	// laterCallCount counts its injections after that connection, which always expect a callee.
	laterCallCount int
	// unsentTraceID is set if the call was finished with an ID of the base that expects no callee.
	unsentTraceID TraceID
	observed      observedRequests
}

// callAttempt is a further call that otelhttp has made of a tracked request in the transport's base.
type callAttempt struct {
	call OutboundCall
	span *span
}

// TrackCall prepares one request to destination, a "host" or "host:port". The first injection of the returned
// context, or of one derived from it, starts the call. The transport must then call Finish or FinishFailed.
func (p *Provider) TrackCall(ctx context.Context, destination string) (context.Context, *Call) {
	call := &Call{provider: p, external: p.isExternal(destination)}
	return context.WithValue(ctx, trackedCallKey{}, call), call
}

func (p *Provider) isExternal(destination string) bool {
	for _, pattern := range p.config.externalDestinations {
		host, _, _ := net.SplitHostPort(destination)
		// A malformed pattern matches nothing.
		matchesHost, _ := path.Match(pattern, host)
		if matchesAll, _ := path.Match(pattern, destination); matchesHost || matchesAll {
			return true
		}
	}
	declared := p.client.GetPropagation().ExternalAddresses
	return declared != nil && declared.MatchString(strings.ToLower(destination))
}

// callsExternal reports whether the attributes of a client span name an external destination.
func (p *Provider) callsExternal(b *spanBuilder) bool {
	destination := b.getDestination()
	return destination != "" && p.isExternal(destination)
}

func (c *Call) claim() bool { return !c.claimed.Swap(true) }

// startInVisit records the call in visit, to which the caller holds a reference.
func (c *Call) startInVisit(visit *sharedVisit, spanID [8]byte) OutboundCall {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	visit.retain()
	c.visit, c.id, c.spanID = visit, NewCallID(), spanID
	call := c.describeLocked(0, RoutePending)
	visit.RecordCall(call)
	return call
}

// claimExternal reports whether an injection of spanID is the request to an external destination: the first one, or one
// that overwrites it in carrier.
func (c *Call) claimExternal(spanID [8]byte, carrier propagation.TextMapCarrier) bool {
	injectedID := extractSpanContext(carrier).SpanID()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.claim() && (!injectedID.IsValid() || injectedID != c.spanID) {
		return false
	}
	c.spanID = spanID
	return true
}

// isPendingIn reports whether the call is unfinished and carrier holds its breadcrumb for spanID, as when the transport's
// base injects again.
func (c *Call) isPendingIn(carrier propagation.TextMapCarrier, spanID [8]byte) bool {
	injectedID := c.provider.readVisit(extractSpanContext(carrier)).CallID
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.visit != nil && c.spanID == spanID && (c.id == injectedID || slices.Contains(c.repeatedIDs, injectedID))
}

// recordReinjection returns the ID for an injection of the transport's base that overwrites the call's breadcrumb, or zero if
// that injection is an independent call. Only the first one reuses the ID, so no two of them share a callee.
func (c *Call) recordReinjection() CallID {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case c.visit == nil || c.mayBeSentLocked() || len(c.repeatedIDs) == maxAttemptCount:
		c.laterCallCount++
		return 0
	case !c.isReinjected:
		c.isReinjected = true
		return c.id
	}
	id := NewCallID()
	c.repeatedIDs = append(c.repeatedIDs, id)
	c.visit.RecordCall(OutboundCall{ID: id, SpanID: c.spanID, Route: RoutePending})
	return id
}

// finishRepeatedLocked describes all IDs of the request but one, which it leaves in c.id: respondedID, or else the last.
// Of all IDs, sentCount expect a callee. Selecting an unsent one leaves that call unmatched, and so hides no absent callee.
func (c *Call) finishRepeatedLocked(respondedID CallID, sentCount int) {
	if len(c.repeatedIDs) == 0 {
		return
	}
	ids := append([]CallID{c.id}, c.repeatedIDs...)
	if c.id = ids[len(ids)-1]; slices.Contains(ids, respondedID) {
		c.id = respondedID
	}
	ids = slices.DeleteFunc(ids, func(id CallID) bool { return id == c.id })
	for index, id := range ids {
		call := OutboundCall{ID: id, SpanID: c.spanID}
		if len(ids)-index >= sentCount {
			call.Route, c.unsentTraceID = RouteExternal, c.visit.traceID
		}
		c.visit.ReplaceCall(call)
	}
}

// mayBeSent reports whether the transport has reported a connection on which a callee may have received the call's ID.
func (c *Call) mayBeSent() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.mayBeSentLocked()
}

func (c *Call) mayBeSentLocked() bool {
	return c.connectionCount > 0 && !c.observed.hasOnlyOtherRequests(c.connectionCount)
}

// addAttempt makes FinishFailed apply to attempt too, if that was recorded in the same visit and its span has ended by then.
func (c *Call) addAttempt(visit *sharedVisit, attempt callAttempt) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.visit == visit && len(c.attempts) < maxAttemptCount {
		c.attempts = append(c.attempts, attempt)
	}
}

func (c *Call) describeLocked(callee HostKey, route Route) OutboundCall {
	return OutboundCall{ID: c.id, Callee: callee, SpanID: c.spanID, Route: route}
}

// RecordConnection reports the socket on which the request is sent, once per attempt.
func (c *Call) RecordConnection(local, remote net.Addr) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.connectionCount++
	if c.unsentTraceID != (TraceID{}) { // An attempt has outlived the request, and its ID is unknown.
		visit := c.provider.startVisit(c.unsentTraceID, model.Visit{Flags: model.VisitContinuation})
		visit.RecordCall(OutboundCall{ID: NewCallID()})
		visit.End()
	}
	if c.visit == nil || local == nil || remote == nil {
		return
	}
	c.localAddress, c.peer = local.String(), 0
	if peer, err := netip.ParseAddrPort(remote.String()); err == nil && !peer.Addr().IsLoopback() {
		c.peer = HashHostAddress(peer.Addr())
		c.visit.ReplaceCall(c.describeLocked(c.peer, RoutePending))
	}
}

// Finish ends a call that may have been sent. calleeHeaders holds the response's values of CalleeHeader, and is empty
// if there was no response.
//
// The call names its callee only if the response proves that the callee received it. It is direct if it also had one
// attempt, and the callee saw the caller's own socket address.
func (c *Call) Finish(calleeHeaders []string) {
	c.claim() // If nothing was injected, a later injection must not start this call.
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.visit == nil {
		c.spanID = [8]byte{} // A later injection into the same carrier is another request.
		return
	}
	var header string
	if len(calleeHeaders) > 0 {
		header = calleeHeaders[0]
	}
	named, addressHash, id := c.provider.parseCalleeHeader(header)
	sentCount := c.connectionCount - c.laterCallCount
	if c.connectionCount == 0 { // The transport reports none.
		sentCount = len(c.repeatedIDs) + 1
	}
	if c.observed.attemptCount > 0 { // An attempt with another context, or one in progress, is not known to be unsent.
		unsentCount := min(c.observed.attemptCount-c.connectionCount, c.observed.failureCount)
		sentCount = max(sentCount, len(c.repeatedIDs)+1-unsentCount)
	}
	c.finishRepeatedLocked(id, sentCount)
	c.markSharedConnectionsLocked()
	callee, direct := c.peer, false
	isSameAddress := addressHash != 0 && addressHash == hashClientAddress(c.id, c.localAddress)
	if named != 0 && (isSameAddress || id == c.id) { // A cache returns the header of an earlier call.
		callee, direct = named, isSameAddress && len(calleeHeaders) == 1
	}
	if direct && c.connectionCount == 1 {
		c.finishLocked(callee, RouteDirect)
	} else {
		c.finishLocked(callee, RouteIndirect)
	}
}

// markSharedConnectionsLocked handles a transport that has reported more connections than injections, and no headers. It has
// sent a call ID twice, and any one visit would match that. For net/http, sentRequests has the exact requests.
func (c *Call) markSharedConnectionsLocked() {
	injectionCount := int(c.injectionCount.Load())
	switch {
	case c.observed.attemptCount > 0 || c.connectionCount <= injectionCount:
	case injectionCount > 1 || c.connectionCount > model.MaxRequestMarkerCount: // This call stays unmatched.
		c.visit.RecordCall(OutboundCall{ID: NewCallID()})
	default:
		for index := range c.connectionCount {
			c.visit.RecordCall(OutboundCall{ID: model.GetRequestMarkerID(c.spanID, index), SpanID: c.spanID})
		}
	}
}

// FinishFailed ends a call that failed, for a transport that reports every connection: if there was none, no callee is
// expected. Otherwise it is Finish without a response.
func (c *Call) FinishFailed() {
	c.mutex.Lock()
	if c.visit != nil && c.connectionCount == 0 {
		for _, attempt := range c.attempts {
			if !attempt.span.IsRecording() { // An attempt in progress may still get a connection.
				attempt.call.Route = RouteExternal
				c.visit.ReplaceCall(attempt.call)
			}
		}
		sentCount := 0
		if c.observed.attemptCount > 0 { // The other IDs may belong to attempts with another context.
			sentCount = len(c.repeatedIDs) + 2 - c.observed.attemptCount // It includes c.id.
		}
		c.finishRepeatedLocked(0, sentCount)
		c.finishLocked(0, RouteExternal)
	}
	c.mutex.Unlock()
	c.Finish(nil)
}

func (c *Call) finishLocked(callee HostKey, route Route) {
	c.visit.ReplaceCall(c.describeLocked(callee, route))
	c.visit.release()
	c.visit = nil
}

// ReceiveCall records that this host received a request with these headers from the socket address clientAddress
// ("ip:port"). The call is then matched even if instrumentation filters the request out and starts no span. It returns
// the value of CalleeHeader, which is empty if the request has no breadcrumb of this cluster, and a function to call
// when the request has been served.
func (p *Provider) ReceiveCall(request propagation.TextMapCarrier, clientAddress string) (calleeHeader string, finish func()) {
	remote := extractSpanContext(request)
	inbound := p.readVisit(remote)
	if inbound.CallID == 0 || p.config.isDisabled {
		return "", func() {}
	}
	if inbound.Flags&model.VisitRemoteParent == 0 {
		header := p.getKey().AppendToken(append(make([]byte, 0, 80), calleePrefix...), p.GetHost())
		header = strconv.AppendUint(append(header, ':'), hashClientAddress(inbound.CallID, clientAddress), 16)
		calleeHeader = string(strconv.AppendUint(append(header, ':'), uint64(inbound.CallID), 16))
	}
	visit := p.startVisit(TraceID(remote.TraceID()), inbound)
	return calleeHeader, visit.End
}

// parseCalleeHeader returns zero for a part that is absent or invalid.
func (p *Provider) parseCalleeHeader(header string) (callee HostKey, addressHash uint64, id CallID) {
	if header == "" { // strconv would allocate errors.
		return 0, 0, 0
	}
	token, digits, _ := strings.Cut(strings.TrimPrefix(header, calleePrefix), ":")
	hashDigits, idDigits, _ := strings.Cut(digits, ":")
	addressHash, _ = strconv.ParseUint(hashDigits, 16, 64)
	parsedID, _ := strconv.ParseUint(idDigits, 16, 64)
	return p.getKey().DecryptToken([]byte(token)), addressHash, CallID(parsedID)
}

// hashClientAddress returns zero for an address that does not identify a connection, such as a Unix socket's.
func hashClientAddress(id CallID, address string) uint64 {
	parsed, err := netip.ParseAddrPort(address)
	if err != nil {
		return 0
	}
	var input [26]byte
	*(*[16]byte)(input[:]) = parsed.Addr().As16()
	binary.BigEndian.PutUint16(input[16:], parsed.Port())
	binary.BigEndian.PutUint64(input[18:], uint64(id))
	return xxhash.Sum64(input[:])
}
