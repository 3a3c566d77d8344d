package shmqueue

import (
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// A process that has no queue yet records into its heap, where the agent cannot read. It shows that through the
// presence file beside the socket, which works while either side is paused or down:
//   - It holds a shared lock from before its first record until a queue header accounts for its backlog.
//   - After a failed connection it extends the file to one byte, because it may exit before an agent runs.
const presenceSuffix = ".presence"

// lockPresence returns the locked presence file, or nil if no agent has created it yet.
func lockPresence(socketPath string) *os.File {
	file, err := os.OpenFile(socketPath+presenceSuffix, os.O_RDWR|unix.O_NOFOLLOW, 0)
	if err != nil { // A container may mount the directory read-only.
		if file, err = os.Open(socketPath + presenceSuffix); err != nil {
			return nil
		}
	}
	// The agent holds the exclusive lock for microseconds, unless it is paused.
	const attemptCount, retryDelay = 10, 100 * time.Microsecond
	for range attemptCount {
		if unix.Flock(int(file.Fd()), unix.LOCK_SH|unix.LOCK_NB) == nil {
			return file
		}
		time.Sleep(retryDelay)
	}
	_ = file.Close()
	return nil
}

// markFailedConnection leaves a record for the next agent, if the client has never had a queue.
func (c *Client) markFailedConnection() {
	if c.queueID == 0 && c.presence == nil {
		c.presence = lockPresence(c.options.SocketPath)
	}
	if c.presence != nil {
		_ = c.presence.Truncate(1) // It fails for a read-only file, which leaves the lock.
	}
}

func (c *Client) releasePresence() {
	if c.presence != nil {
		_ = c.presence.Close()
		c.presence = nil
	}
}

// openPresence creates or resets the presence file. wasMarked says that a process failed to connect.
func openPresence(socketPath string) (file *os.File, wasMarked bool, err error) {
	if file, err = os.OpenFile(socketPath+presenceSuffix, os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o666); err != nil {
		return nil, false, err
	}
	info, err := file.Stat()
	if err = errors.Join(err, file.Chmod(0o666), file.Truncate(0)); err != nil {
		return nil, false, errors.Join(err, file.Close())
	}
	return file, info.Size() > 0, nil
}

// HasUnattachedProducer reports whether the Go library in some process records spans without a queue. After a false result, a Drain
// delivers or reports as lost every record that was written before this call. It must not be called concurrently.
func (s *Server) HasUnattachedProducer() bool {
	descriptor := s.presence.Fd()
	return !tryFlock(descriptor, unix.LOCK_EX) || !tryFlock(descriptor, unix.LOCK_UN)
}

// tryFlock never blocks, so it bypasses the Go scheduler, which would wake its monitor thread on each drain.
func tryFlock(descriptor, operation uintptr) bool {
	_, _, errno := unix.RawSyscall(unix.SYS_FLOCK, descriptor, operation|unix.LOCK_NB, 0)
	return errno == 0
}
