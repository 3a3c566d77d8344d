package prefetch

// LoadForWrite requests ownership of the cache lines of region without waiting for them.
//
//go:noescape
func LoadForWrite(region []byte)
