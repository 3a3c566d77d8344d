//go:build !linux

package filesystem

// DropCache leaves the page cache to the kernel on this system.
func DropCache(string) {}
