package shmqueue

import (
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"
)

const waitingSuffix = ".waiting"

// waitingFIFO is the presence file of the clients that cannot lock a file. One that has records and no queue holds the FIFO
// open. It writes 1 after opening it and 0 before closing it, so a surplus of ones shows that it exited with its records.
type waitingFIFO struct {
	descriptor  int
	clientCount int // Of the clients that have written 1 and not 0.
}

func openWaitingFIFO(socketPath string) (*waitingFIFO, error) {
	path := socketPath + waitingSuffix
	if err := createFIFO(path); err != nil {
		return nil, err
	}
	descriptor, err := unix.Open(path, unix.O_RDONLY|unix.O_NONBLOCK|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", path, err)
	}
	return &waitingFIFO{descriptor: descriptor}, nil
}

// poll reports whether a client holds the FIFO, or else whether one has exited while it did. It never blocks, so it bypasses
// the Go scheduler as tryFlock does.
func (w *waitingFIFO) poll() (isHeld, hasLoss bool) {
	var marks [256]byte
	byteCount, _, errno := unix.RawSyscall(unix.SYS_READ, uintptr(w.descriptor), uintptr(unsafe.Pointer(&marks)), uintptr(len(marks)))
	if errno != 0 {
		return true, false // EAGAIN: the FIFO is empty and has a writer.
	}
	if byteCount == 0 {
		hasLoss = w.clientCount > 0
		w.clientCount = 0
		return false, hasLoss
	}
	for _, mark := range marks[:byteCount] {
		if mark != 0 {
			w.clientCount++
		} else if w.clientCount > 0 { // The previous agent may have read the 1.
			w.clientCount--
		}
	}
	if int(byteCount) == len(marks) {
		return true, false // The next drain continues, so that a client that keeps writing cannot stall this one.
	}
	return w.poll()
}

func (w *waitingFIFO) close() error { return unix.Close(w.descriptor) }
