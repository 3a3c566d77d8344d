//go:build amd64 || arm64

package mapped

// Prefetch starts to load data into the CPU cache and returns at once. A load that misses both the cache and the TLB
// costs more than all other work on a span, and Go has no portable way to overlap such loads.
//
//go:noescape
func Prefetch(data []byte)
