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

// maxTailBytes bounds the memory that LoadTail prefetches.
const maxTailBytes = 1024

// LoadTail prefetches the end of list, with space for appendCount more elements.
func LoadTail[Element any](list []Element, appendCount int) {
	end := min(len(list)+appendCount, cap(list))
	LoadSlice(list[max(end-maxTailBytes/int(unsafe.Sizeof(list[0])), 0):end])
}
