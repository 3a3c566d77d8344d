package otlpclient

import (
	"context"
	"sync"
	"time"
)

// maxConnectionAge bounds the time until a new replica of the destination can get requests. One handshake and one slow start
// in this time cost under 1% of the throughput at a round trip of 30 ms.
const maxConnectionAge = 30 * time.Second

// transport is a set of connections to the destination. It is safe for concurrent use.
type transport interface {
	sendRequest(ctx context.Context, body []byte) (PartialSuccess, error)
	closeConnections() error
}

// transportLease counts the calls on a transport.
type transportLease struct {
	transport
	expiresAt time.Time
	callCount int
}

// transportRotation replaces its transport after maxConnectionAge. The last call on a replaced transport closes it, so no call is
// interrupted and no request is repeated.
type transportRotation struct {
	createTransport func() (transport, error)

	mutex   sync.Mutex // Also guards the callCount of each lease.
	current *transportLease
}

func newTransportRotation(createTransport func() (transport, error)) (*transportRotation, error) {
	rotation := &transportRotation{createTransport: createTransport}
	return rotation, rotation.replaceTransportLocked()
}

func (r *transportRotation) replaceTransportLocked() error {
	next, err := r.createTransport()
	if err != nil {
		return err
	}
	r.current = &transportLease{transport: next, expiresAt: time.Now().Add(maxConnectionAge)}
	return nil
}

// acquireTransport returns the current transport, which the caller must pass to releaseTransport.
func (r *transportRotation) acquireTransport() (*transportLease, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if previous := r.current; !time.Now().Before(previous.expiresAt) {
		if err := r.replaceTransportLocked(); err != nil {
			return nil, err
		}
		r.closeIfUnusedLocked(previous)
	}
	r.current.callCount++
	return r.current, nil
}

func (r *transportRotation) releaseTransport(lease *transportLease) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	lease.callCount--
	r.closeIfUnusedLocked(lease)
}

func (r *transportRotation) closeIfUnusedLocked(lease *transportLease) {
	if lease != r.current && lease.callCount == 0 {
		// gRPC waits up to 5 s for an unresponsive peer, which must not delay other calls. Every request has had its result.
		go func() { _ = lease.closeConnections() }()
	}
}

func (r *transportRotation) closeConnections() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.current.closeConnections()
}
