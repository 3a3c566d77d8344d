package erasure

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/klauspost/reedsolomon"
	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/encoding/checksum"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
)

// Each piece is intact, absent (which includes a failed piece checksum), or wrong under a valid piece checksum.
func TestDecodeStripeWithEveryCombinationOfAbsentAndWrongPieces(t *testing.T) {
	t.Parallel()
	const pieceBytes = 24
	for parityCount := 1; parityCount <= 3; parityCount++ {
		for dataCount := 1; dataCount <= getMaxDataCount(parityCount); dataCount++ {
			t.Run(fmt.Sprintf("%d+%d", dataCount, parityCount), func(t *testing.T) {
				t.Parallel()
				random, totalCount := rand.NewChaCha8([32]byte{byte(dataCount), byte(parityCount)}), dataCount+parityCount
				generateBytes := func(count int) []byte {
					content := make([]byte, count)
					_, _ = random.Read(content)
					return content
				}
				var data []byte
				var payloads []catalog.Extent
				for range 2 {
					start := len(data)
					data = checksum.Append(append(data, generateBytes(dataCount*pieceBytes/2-checksum.Size)...), start)
					payloads = append(payloads, catalog.Extent{Start: int64(start), End: int64(len(data))})
				}
				coder, err := reedsolomon.New(dataCount, parityCount)
				require.NoError(t, err)
				original, err := coder.Split(slices.Clone(data))
				require.NoError(t, err)
				require.NoError(t, coder.Encode(original))

				decoder := stripeDecoder{catalog.Layout{DataCount: dataCount, Fragments: make([]catalog.Fragment, totalCount)}, make([][]byte, totalCount), pieceBytes}
				var checkCombinations func(index, intactCount int, wrong fragmentSet)
				checkCombinations = func(index, intactCount int, wrong fragmentSet) {
					if index < totalCount {
						decoder.pieces[index] = slices.Clone(original[index])
						checkCombinations(index+1, intactCount+1, wrong)
						decoder.pieces[index] = nil
						checkCombinations(index+1, intactCount, wrong)
						decoder.pieces[index] = generateBytes(pieceBytes)
						checkCombinations(index+1, intactCount, wrong|1<<index)
						return
					}
					decoded := decoder.decodeStripe(payloads)
					lost := catalog.NewExtentSet(slices.Concat(decoded.absent, decoded.corrupt))
					if intactCount >= dataCount {
						require.Empty(t, lost)
						require.Equal(t, wrong, decoded.inconsistent)
					}
					for _, payload := range payloads {
						isEqual := bytes.Equal(data[payload.Start:payload.End], decoded.data[payload.Start:payload.End])
						require.Equal(t, isEqual, len(lost.Intersect(catalog.ExtentSet{payload})) == 0)
					}
				}
				checkCombinations(0, 0, 0)
			})
		}
	}
}
