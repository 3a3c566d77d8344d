//go:build !linux

package rawsocket

import "syscall"

// Only Linux has a stable system call interface.
var readSocket, writeSocket = syscall.Read, syscall.Write
