package mapped

import (
	"errors"

	"golang.org/x/sys/unix"
)

// IsCached is false if the kernel says that a read at offset would wait for the disk.
func (f *File) IsCached(offset int64) bool {
	_, err := unix.Preadv2(int(f.Fd()), [][]byte{{0}}, offset, unix.RWF_NOWAIT)
	return !errors.Is(err, unix.EAGAIN)
}
