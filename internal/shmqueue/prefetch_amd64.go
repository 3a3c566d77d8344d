package shmqueue

// prefetchForWrite requests ownership of the cache lines of region without waiting for them.
//
//go:noescape
func prefetchForWrite(region []byte)
