package fieldcodec

import (
	"slices"

	"github.com/klauspost/cpuid/v2"
)

// maxShortOutputBytes bounds what encodeShortFieldsAVX2 stores for one field, including the excess of its vector stores.
const maxShortOutputBytes = 256

// usesAssembly says whether encodeShortFields encodes anything.
var usesAssembly = cpuid.CPU.Supports(cpuid.AVX2, cpuid.BMI1, cpuid.BMI2, cpuid.LZCNT)

// encodeShortFields is the fast path of encodeField, and has the same output. It encodes consecutive fields from start, and
// returns the offset of the first that is long, nested or malformed, or whose slot the table lacks.
func (e *Encoder) encodeShortFields(start, end uint32) uint32 {
	if !usesAssembly {
		return start
	}
	e.output = slices.Grow(e.output, 4*maxShortOutputBytes)
	return encodeShortFieldsAVX2(e, start, end)
}

//go:noescape
func encodeShortFieldsAVX2(e *Encoder, start, end uint32) uint32
