//go:build !linux

package gate

import "golang.org/x/sys/unix"

func pollSockets(sockets []unix.PollFd) error {
	_, err := unix.Poll(sockets, 0)
	return err
}
