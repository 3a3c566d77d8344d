package gate

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// pollSockets does not block, so it bypasses the Go scheduler like package rawsocket. sockets must not be empty.
func pollSockets(sockets []unix.PollFd) error {
	var timeout unix.Timespec
	_, _, errno := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&sockets[0])), uintptr(len(sockets)), uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
	if errno != 0 {
		return errno
	}
	return nil
}
