package mapped

import "os"

// changeTimeIsSynchronous says that a store to a mapping changes the file's ctime during the store, if at all.
const changeTimeIsSynchronous = true

// GetBootID returns a string that changes when the machine restarts, or "" if it is not available.
func GetBootID() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(id)
}
