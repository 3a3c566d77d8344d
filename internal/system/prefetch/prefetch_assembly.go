//go:build amd64 || arm64

package prefetch

import "unsafe"

//go:noescape
func loadBytes(data []byte)

//go:noescape
func loadBuckets(table unsafe.Pointer, length, bucketBytes int, hashes unsafe.Pointer, hashCount int)
