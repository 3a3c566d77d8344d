package buffer

import (
	"errors"
	"syscall"
	"time"

	"github.com/dalmora-pay/retrace/internal/agent/mapped"
	"github.com/dalmora-pay/retrace/internal/model"
)

// WaitForDisk reports whether no operation in Options.SpillDirectory is running, and waits up to timeout for each.
func (b *Buffer) WaitForDisk(timeout time.Duration) bool {
	return b.arena.WaitForDisk(timeout) && b.waitForUnrequested(timeout)
}

// FinishDiskWrites precedes Close in a takeover. Input waits meanwhile, which the next process then accounts for.
func (b *Buffer) FinishDiskWrites() {
	start := time.Now()
	b.arena.WaitForDisk(model.UnlimitedAge)
	b.flushUnrequested()
	b.header.exportDelay += time.Since(start)
}

// WaitUntilClosed waits without a timeout until no process has the lock of the buffer in directory.
func WaitUntilClosed(directory string) error {
	for {
		file, err := mapped.Open(directory, bufferFileName)
		if err == nil {
			return file.Close()
		} else if !errors.Is(err, syscall.EWOULDBLOCK) {
			return err
		}
	}
}
