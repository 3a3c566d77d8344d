//go:build !linux

package rawsocket

import "net"

// Wrap returns connection. Only Linux has a stable system call interface.
func Wrap(connection net.Conn) net.Conn { return connection }
