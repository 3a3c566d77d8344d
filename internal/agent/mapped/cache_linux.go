package mapped

import (
	"errors"

	"golang.org/x/sys/unix"
)

// ReadCached reads the bytes from offset on that need no wait for the disk. mayWait is false if the file system cannot tell.
func (f *File) ReadCached(dst []byte, offset int64) (count int, mayWait bool) {
	count, err := unix.Preadv2(int(f.Fd()), [][]byte{dst}, offset, unix.RWF_NOWAIT)
	if err != nil {
		return 0, errors.Is(err, unix.EAGAIN)
	}
	return count, count > 0 && count < len(dst)
}
