package mapped

import "golang.org/x/sys/unix"

// changeTimeIsSynchronous is false because macOS may change a mapped file's ctime when it writes pages back.
const changeTimeIsSynchronous = false

// GetBootID returns a string that changes when the machine restarts, or "" if it is not available.
func GetBootID() string {
	id, _ := unix.Sysctl("kern.bootsessionuuid")
	return id
}

// AllocatePages does nothing on macOS, where the file is on a disk.
func (*File) AllocatePages() error { return nil }

// UseHugePages does nothing on macOS.
func (*File) UseHugePages() {}

// PopulatePageTable does nothing on macOS.
func (*File) PopulatePageTable() {}
