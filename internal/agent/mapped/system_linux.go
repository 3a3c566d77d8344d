package mapped

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// changeTimeIsSynchronous says that a store to a mapping changes the file's ctime during the store, if at all.
const changeTimeIsSynchronous = true

// GetBootID returns a string that changes when the machine restarts, or "" if it is not available.
func GetBootID() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(id)
}

// AllocatePages gives all of Data storage, so that a full file system cannot raise SIGBUS later.
func (f *File) AllocatePages() error {
	for offset := 0; offset < len(f.Data); offset += hugePageBytes {
		_ = unix.Fallocate(int(f.Fd()), 0, int64(offset), 1) // The kernel does not collapse an empty range.
	}
	f.UseHugePages()
	err := error(unix.EINTR)
	for errors.Is(err, unix.EINTR) {
		err = unix.Fallocate(int(f.Fd()), 0, 0, int64(len(f.Data)))
	}
	if err != nil && !errors.Is(err, errors.ErrUnsupported) {
		return fmt.Errorf("allocate %d bytes for %s: %w", len(f.Data), f.Name(), err)
	}
	return nil
}

// UseHugePages maps Data with huge pages where Linux 6.1 or later has some. Random access then misses the TLB less.
func (f *File) UseHugePages() { _ = unix.Madvise(f.Data, unix.MADV_COLLAPSE) }

// PopulatePageTable maps the existing pages of Data ahead of their use, on Linux 5.14 or later. It changes no content.
func (f *File) PopulatePageTable() {
	f.UseHugePages()
	_ = unix.Madvise(f.Data, unix.MADV_POPULATE_READ)
}
