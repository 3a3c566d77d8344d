package erasure

import (
	"bytes"
	"cmp"
	"fmt"
	"iter"
	"slices"

	"github.com/dalmora-pay/retrace/internal/encoding/checksum"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
)

// stripeDecoder recovers the data of one stripe from the pieces that have a valid checksum. That checksum does not prove a piece
// right, because a rebuild computes it anew. The checksums of the payloads date from the first write, so they decide.
type stripeDecoder struct {
	layout     catalog.Layout
	pieces     [][]byte // The body of each valid piece, or nil.
	pieceBytes int
}

// decodedStripe is the result of stripeDecoder.decodeStripe. Its extents are relative to data.
type decodedStripe struct {
	data []byte
	// absent holds the data pieces that too few valid pieces cannot supply. They are zeros in data.
	absent catalog.ExtentSet
	// corrupt holds the payloads outside absent whose checksum no choice of pieces satisfies.
	corrupt []catalog.Extent
	// inconsistent holds the valid pieces that differ from the encoding of data.
	inconsistent fragmentSet
}

func (d *stripeDecoder) decodeStripe(payloads []catalog.Extent) (decoded decodedStripe) {
	var valid []int
	for index, piece := range d.pieces {
		if piece != nil {
			valid = append(valid, index)
		}
	}
	if len(valid) < d.layout.DataCount {
		return d.copyDataPieces(payloads)
	}
	// The oldest pieces have passed through the fewest rebuilds.
	slices.SortStableFunc(valid, func(a, b int) int {
		return cmp.Compare(d.layout.Fragments[a].Version.Generation, d.layout.Fragments[b].Version.Generation)
	})
	decoded.corrupt = slices.Clone(payloads)
	var mismatches []fragmentSet // Of each distinct candidate for the data.
	for sources := range iterateSubsets(valid, d.layout.DataCount) {
		if slices.ContainsFunc(mismatches, func(mismatch fragmentSet) bool { return mismatch&sources == 0 }) {
			continue
		}
		candidate := d.reconstructData(sources)
		var mismatch fragmentSet
		if len(valid) > d.layout.DataCount { // The sources agree with their own result.
			mismatch = d.findMismatches(candidate)
		}
		if mismatches = append(mismatches, mismatch); decoded.data == nil {
			decoded.data = candidate
		}
		decoded.corrupt = slices.DeleteFunc(decoded.corrupt, func(payload catalog.Extent) bool {
			isValid := isValidPayload(candidate, payload)
			if isValid {
				copy(decoded.data[payload.Start:], candidate[payload.Start:payload.End])
			}
			return isValid
		})
		if len(decoded.corrupt) == 0 {
			break
		}
	}
	if decoded.inconsistent = mismatches[0]; len(mismatches) > 1 {
		decoded.inconsistent = d.findMismatches(decoded.data)
	}
	return decoded
}

func isValidPayload(data []byte, payload catalog.Extent) bool {
	return checksum.IsValid(data[payload.Start:payload.End])
}

// copyDataPieces is decodeStripe for a stripe with too few valid pieces for a reconstruction.
func (d *stripeDecoder) copyDataPieces(payloads []catalog.Extent) (decoded decodedStripe) {
	decoded.data = make([]byte, d.layout.DataCount*d.pieceBytes)
	for index, piece := range d.pieces[:d.layout.DataCount] {
		if copy(decoded.data[index*d.pieceBytes:], piece) == 0 {
			decoded.absent = decoded.absent.Add(catalog.Extent{Start: int64(index * d.pieceBytes), End: int64((index + 1) * d.pieceBytes)})
		}
	}
	for _, payload := range payloads {
		if len(catalog.ExtentSet{payload}.Intersect(decoded.absent)) == 0 && !isValidPayload(decoded.data, payload) {
			decoded.corrupt = append(decoded.corrupt, payload)
		}
	}
	return decoded
}

// reconstructData returns the concatenated data pieces that follow from sources, in new memory.
func (d *stripeDecoder) reconstructData(sources fragmentSet) []byte {
	// The library takes every piece that is not empty as a source.
	pieces := make([][]byte, len(d.pieces))
	for index, piece := range d.pieces {
		if sources.contains(index) {
			pieces[index] = piece
		}
	}
	if err := getCoder(d.layout.DataCount, len(pieces)).ReconstructData(pieces); err != nil {
		panic(fmt.Sprintf("reconstruct a stripe from enough sources of equal size: %v", err))
	}
	return slices.Concat(pieces[:d.layout.DataCount]...)
}

// findMismatches returns the valid pieces that differ from the encoding of data.
func (d *stripeDecoder) findMismatches(data []byte) (mismatches fragmentSet) {
	parity := make([]byte, (len(d.pieces)-d.layout.DataCount)*d.pieceBytes)
	for index, expected := range encodeParity(data, parity, d.pieceBytes) {
		if d.pieces[index] != nil && !bytes.Equal(d.pieces[index], expected) {
			mismatches |= 1 << index
		}
	}
	return mismatches
}

// iterateSubsets yields each subset of indexes with size elements, starting with the first elements.
func iterateSubsets(indexes []int, size int) iter.Seq[fragmentSet] {
	return func(yield func(fragmentSet) bool) {
		if size == 0 {
			yield(0)
			return
		}
		for rank, first := range indexes {
			for rest := range iterateSubsets(indexes[rank+1:], size-1) {
				if !yield(rest | 1<<first) {
					return
				}
			}
		}
	}
}
