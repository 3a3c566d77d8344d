package segment

import (
	"bytes"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
)

func TestScanOfAPackFindsExactlyItsUndamagedSegments(t *testing.T) {
	t.Parallel()
	id := catalog.PackID{Term: 1, Number: 1}
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		var pack []byte
		var expected catalog.ExtentSet
		for range 8 {
			var builder Builder
			blocks := bytes.Repeat(append([]byte(magic), make([]byte, 997)...), 1+random.IntN([]int{3, 1500}[random.IntN(2)]))
			builder.Add(&model.Revision{Header: model.TraceHeader{Revision: 1}, Data: []model.HostData{{Blocks: blocks}}})
			encoded := builder.Encode(false)
			encoded.SetLocation(Location{LogID: 1, Pack: id, Offset: int64(len(pack))})
			data := encoded.Bytes()
			switch random.IntN(8) {
			case 0:
				data[random.IntN(len(data))]++
			case 1:
				data[random.IntN(HeaderBytes)]++
			case 2:
				clear(data)
			case 3:
				data = data[:random.IntN(len(data)/2)]
			case 4:
				encoded.SetLocation(Location{LogID: 2, Pack: id, Offset: int64(len(pack))})
			default:
				expected = expected.Add(encoded.GetExtent())
			}
			pack = append(pack, data...)
		}
		actual, err := ScanValidExtents(io.NewSectionReader(bytes.NewReader(pack), 0, MaxBytes), Location{LogID: 1, Pack: id})
		require.NoError(t, err)
		require.Equal(t, expected, actual, "seed %d", seed)
	}
}
