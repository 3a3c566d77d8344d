package filesystem

import (
	"os"

	"golang.org/x/sys/unix"
)

// DropCache asks the kernel to free the clean cached pages of a file. It is only advice, so it reports no error.
func DropCache(path string) {
	if file, err := os.Open(path); err == nil {
		_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
		file.Close()
	}
}
