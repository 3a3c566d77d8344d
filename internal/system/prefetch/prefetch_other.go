//go:build !amd64 && !arm64

package prefetch

import "unsafe"

func loadBytes([]byte) {}

func loadBuckets(unsafe.Pointer, int, int, unsafe.Pointer, int) {}
