// Package prefetch starts to load memory into the CPU cache without waiting for it, so that independent cache and TLB
// misses overlap. It has no effect other than on speed.
package prefetch

import "unsafe"

// LoadSlice prefetches the elements of values.
func LoadSlice[Element any](values []Element) {
	if len(values) > 0 {
		loadBytes(unsafe.Slice((*byte)(unsafe.Pointer(&values[0])), len(values)*int(unsafe.Sizeof(values[0]))))
	}
}

// LoadValue prefetches *value, which must not be nil.
func LoadValue[Value any](value *Value) {
	loadBytes(unsafe.Slice((*byte)(unsafe.Pointer(value)), unsafe.Sizeof(*value))) // Through LoadSlice it would not be inlined.
}

// LoadBuckets prefetches the start of table[hash*len(table)>>32] for each hash. It costs much less than a call for each.
func LoadBuckets[Bucket any, Hash ~uint32](table []Bucket, hashes []Hash) {
	if len(hashes) > 0 {
		loadBuckets(unsafe.Pointer(&table[0]), len(table), int(unsafe.Sizeof(table[0])), unsafe.Pointer(&hashes[0]), len(hashes))
	}
}
