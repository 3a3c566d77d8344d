package sdk

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"net"
	"net/netip"
	"path"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"go.opentelemetry.io/otel/propagation"
)

// CalleeHeader is the response header, or gRPC trailer, that carries the result of ReceiveCall.
const CalleeHeader = "Retrace-Callee"

const (
	calleeFormatVersion = 1
	calleeBytes         = 17 // The version, the host key and the hash of the call ID and the client's socket address.

	directConnectionSlotCount = 1024
)

type trackedCallKey struct{}

// directConnection is a connection on which a response has proved that no intermediary is present.
type directConnection struct {
	hash   uint64 // Of both socket addresses.
	callee HostKey
}

// connectionCache is a direct-mapped cache. A miss only makes a call without a response indirect.
type connectionCache [directConnectionSlotCount]atomic.Pointer[directConnection]

func (cache *connectionCache) getCallee(hash uint64) HostKey {
	if entry := cache[hash%directConnectionSlotCount].Load(); entry != nil && entry.hash == hash {
		return entry.callee
	}
	return 0
}

func (cache *connectionCache) setCallee(hash uint64, callee HostKey) {
	if cache.getCallee(hash) != callee {
		cache[hash%directConnectionSlotCount].Store(&directConnection{hash: hash, callee: callee})
	}
}

// Call collects what a transport sees of one outbound request. From that the library decides whether the call was
// direct, which lets Retrace collect the trace without a broadcast. It is safe for concurrent use.
type Call struct {
	provider *Provider
	external bool
	claimed  atomic.Bool

	mutex           sync.Mutex
	visit           *sharedVisit // Set from the injection until the call is finished.
	id              CallID
	connectionCount int
	connectionHash  uint64
	localAddress    string
	peer            HostKey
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
	return false
}

func (c *Call) claim() bool { return !c.claimed.Swap(true) }

// start records the call in visit, to which the caller holds a reference.
func (c *Call) start(visit *sharedVisit) CallID {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	visit.retain()
	c.visit, c.id = visit, visit.StartCall(NewCallID(), 0, RoutePending).CallID
	return c.id
}

// RecordConnection reports the socket on which the request is sent, once per attempt.
func (c *Call) RecordConnection(local, remote net.Addr) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.connectionCount++
	if c.visit == nil || local == nil || remote == nil {
		return
	}
	remoteAddress := remote.String()
	c.localAddress = local.String()
	c.connectionHash = xxhash.Sum64String(c.localAddress + " " + remoteAddress)
	if c.peer = c.provider.connections.getCallee(c.connectionHash); c.peer == 0 {
		if peer, err := netip.ParseAddrPort(remoteAddress); err == nil && !peer.Addr().IsLoopback() {
			c.peer = HashHostAddress(peer.Addr())
		}
	}
	if c.peer != 0 {
		c.visit.UpdateCall(c.id, c.peer, RoutePending)
	}
}

// Finish ends a call that may have been sent. calleeHeaders holds the response's values of CalleeHeader, and is empty
// if there was no response.
//
// The call is direct if it had one attempt and the callee saw the caller's own socket address, in this response or in
// an earlier one on the same connection.
func (c *Call) Finish(calleeHeaders []string) {
	c.claim() // If nothing was injected, a later injection must not start this call.
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.visit == nil {
		return
	}
	callee, direct := c.peer, c.peer != 0 && !c.peer.IsAddress()
	if len(calleeHeaders) > 0 {
		direct = false
		if raw, err := hex.DecodeString(calleeHeaders[0]); err == nil && len(raw) == calleeBytes && raw[0] == calleeFormatVersion {
			callee = HostKey(binary.BigEndian.Uint64(raw[1:]))
			proof := binary.BigEndian.Uint64(raw[9:])
			direct = len(calleeHeaders) == 1 && callee != 0 && proof != 0 && proof == hashClientAddress(c.id, c.localAddress)
		}
		if direct {
			c.provider.connections.setCallee(c.connectionHash, callee)
		} else {
			c.provider.connections.setCallee(c.connectionHash, 0)
		}
	}
	if direct && c.connectionCount == 1 {
		c.finishLocked(callee, RouteDirect)
	} else {
		c.finishLocked(callee, RouteIndirect)
	}
}

// FinishFailed ends a call that failed, for a transport that reports every connection: if there was none, no callee is
// expected. Otherwise it is Finish without a response.
func (c *Call) FinishFailed() {
	c.mutex.Lock()
	if c.visit != nil && c.connectionCount == 0 {
		c.finishLocked(0, RouteExternal)
	}
	c.mutex.Unlock()
	c.Finish(nil)
}

func (c *Call) finishLocked(callee HostKey, route Route) {
	c.visit.UpdateCall(c.id, callee, route)
	c.visit.release()
	c.visit = nil
}

// ReceiveCall records that this host received a request with these headers from the socket address clientAddress
// ("ip:port"). The call is then matched even if instrumentation filters the request out and starts no span. It returns
// the value of CalleeHeader, which is empty if the request has no breadcrumb, and a function to call when the request
// has been served.
func (p *Provider) ReceiveCall(request propagation.TextMapCarrier, clientAddress string) (calleeHeader string, finish func()) {
	call := getInboundCall(extractSpanContext(request))
	if call.CallID == 0 {
		return "", func() {}
	}
	raw := [calleeBytes]byte{calleeFormatVersion}
	binary.BigEndian.PutUint64(raw[1:], uint64(p.GetHost()))
	binary.BigEndian.PutUint64(raw[9:], hashClientAddress(call.CallID, clientAddress))
	visit := p.StartVisit(call)
	return hex.EncodeToString(raw[:]), visit.End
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
