package collector

import "github.com/dalmora-pay/retrace/internal/network/wire"

// maxRetainedOutboxBytes is the capacity up to which each buffer of a host is reused.
const maxRetainedOutboxBytes = 16 << 10

// outbox lists the hosts whose pins and releases the event loop has not passed to their connections yet. A connection's
// lock stalls the loop until all its earlier cache misses have ended, so it takes each lock once per batch of events.
type outbox struct {
	hosts []*fleetHost
}

// addHost must precede each append to host.pins or host.releases.
func (o *outbox) addHost(host *fleetHost) {
	if len(host.pins)+len(host.releases) == 0 {
		o.hosts = append(o.hosts, host)
	}
}

func (o *outbox) sendAll() {
	for _, host := range o.hosts {
		host.releases, host.pins = host.sendMessages(wire.Deferred, host.releases), host.sendMessages(wire.Paced, host.pins)
	}
	o.hosts = o.hosts[:0]
}

// sendMessages returns an empty buffer for the next messages.
func (host *fleetHost) sendMessages(priority wire.Priority, messages []byte) []byte {
	if len(messages) > 0 && host.session != nil {
		host.session.Send(priority, messages)
	}
	if cap(messages) > maxRetainedOutboxBytes {
		return nil
	}
	return messages[:0]
}
