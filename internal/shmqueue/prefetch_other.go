//go:build !amd64

package shmqueue

// prefetchForWrite leaves prefetching to the hardware on this architecture.
func prefetchForWrite([]byte) {}
