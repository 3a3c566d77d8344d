// Package rawsocket reads and writes sockets without notifying the Go scheduler of the system call.
//
// A process that is mostly idle pays more for that notification than for the call: it wakes the runtime's monitor
// thread, which then polls every 20 microseconds and may hand the processor to a third thread. Go's sockets are
// non-blocking, so their calls need none of this. See journal/agent-uplink.md.
package rawsocket

import "net"

// Listener applies Wrap to each connection that it accepts.
type Listener struct{ net.Listener }

// Accept implements net.Listener.
func (listener Listener) Accept() (net.Conn, error) {
	connection, err := listener.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return Wrap(connection), nil
}
