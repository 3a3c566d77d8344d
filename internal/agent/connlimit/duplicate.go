package connlimit

import (
	"context"
	"errors"

	"golang.org/x/sys/unix"
)

// DuplicateSocket returns a new descriptor of the connection of a request. No limit of the Listener applies to it, and it is
// not in the runtime's poller, so its input wakes no thread.
func DuplicateSocket(requestContext context.Context) (descriptor int, err error) {
	c, isRequest := requestContext.Value(connectionKey{}).(*connection)
	if !isRequest {
		return 0, errors.New("the request has no connection of a Listener")
	}
	raw, err := c.socket.SyscallConn()
	if err != nil {
		return 0, err
	}
	controlErr := raw.Control(func(original uintptr) { descriptor, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	return descriptor, errors.Join(controlErr, err)
}
