//go:build !amd64

package prefetch

// LoadForWrite leaves prefetching to the hardware on this architecture.
func LoadForWrite([]byte) {}
