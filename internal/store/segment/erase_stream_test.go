package segment

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/store/catalog"
)

func TestErasedReaderReturnsTheBytesOfErasePack(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		pack := catalog.Pack{ID: getTestLocation(0).Pack}
		var file []byte
		for range 1 + random.IntN(5) {
			var builder Builder
			for range 1 + random.IntN(4) {
				builder.Add(makeRevision(byte(1 + random.IntN(255))))
			}
			encoded := builder.Encode(random.IntN(2) == 0)
			encoded.SetLocation(getTestLocation(int64(len(file))))
			pages, err := ListPageExtents(encoded.Bytes(), encoded.Offset)
			require.NoError(t, err)
			pack.Erased = catalog.NewExtentSet(append(slices.DeleteFunc(pages, func(catalog.Extent) bool { return random.IntN(3) > 0 }), pack.Erased...))
			file = append(file, encoded.Bytes()...)
			switch random.IntN(8) {
			case 0:
				pack.Erased, pack.Removed = pack.Erased.Add(encoded.GetExtent()), pack.Removed.Add(encoded.GetExtent())
			case 1:
				pack.Losses = append(pack.Losses, catalog.Loss{Extent: encoded.GetExtent()})
				fallthrough
			case 2:
				file[encoded.Offset+random.Int64N(encoded.Length)]++
			}
		}
		if pack.Length = int64(len(file)); random.IntN(8) == 0 {
			file = file[:1+random.IntN(len(file))]
		}
		expected := slices.Clone(file)
		expectedErr := ErasePack(expected, getTestLocation(0), pack)
		reader, err := NewErasedReader(io.NewSectionReader(bytes.NewReader(file), 0, int64(len(file))), getTestLocation(0).LogID, pack)
		require.Equal(t, expectedErr, err, "seed %d", seed)
		if err == nil {
			var actual bytes.Buffer
			_, err = io.CopyBuffer(struct{ io.Writer }{&actual}, reader, make([]byte, 1+random.IntN(200)))
			require.NoError(t, err)
			require.Equal(t, expected, actual.Bytes(), "seed %d", seed)
		}
	}
}
