package formats

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/fragment"
)

func TestCatalogOfVersion1Opens(t *testing.T) {
	var applied catalog.Catalog
	for _, command := range [][]byte{
		{1, 1, 2, 1, 0, 50, 13, 11, 12}, // Append.
		{1, 1, 2, 2, 0, 60, 23, 21, 22}, // Append.
		{1, 2, 2, 2},                    // Seal.
		{1, 3, 50},                      // Expire.
		{1, 4, 2, 2, 0, 60, 1, 7},       // Record a loss.
		{1, 5, 110},                     // Advance the export.
	} {
		require.NoError(t, applied.Apply(command))
	}
	restored, err := catalog.Decode([]byte{1, 0, 2, 2, 50, 110, 1, 2, 2, 60, 23, 21, 22, 1, 2, 2, 0, 60, 1, 7})
	require.NoError(t, err)

	id := catalog.PackID{Term: 2, Number: 2}
	expected := []catalog.Pack{{
		ID: id, Position: 50, Length: 60, WrittenAtUnixMicro: 23, MinAcceptedAt: 21, MaxAcceptedAt: 22,
		Losses: []catalog.Loss{{Pack: id, Extent: catalog.Extent{End: 60}, Fingerprints: []model.Fingerprint{7}}},
	}}
	for _, actual := range []catalog.Catalog{applied, restored} {
		require.Equal(t, expected, actual.Sealed)
		require.EqualValues(t, 110, actual.ExportPosition)
	}
}

func TestHashesOfVersion1AreUnchanged(t *testing.T) {
	id, err := model.ParseTraceID("4bf92f3577b34da6a3ce929d0e0e4736")
	require.NoError(t, err)
	require.Equal(t, 1623, id.Shard(4093))
	require.Equal(t, model.Fingerprint(0xbb4e9596), id.Fingerprint())
	require.Equal(t, model.HostKey(0xd24ec4f1a98c6e5b), model.HashHostName("a"))
}

func TestPieceOfVersion1IsValid(t *testing.T) {
	key := fragment.Key{LogID: 7, Blob: catalog.BlobID{Term: 2, Number: 3}, Index: 1}
	extent := catalog.Extent{End: fragment.HeaderBytes + 4}
	piece, err := hex.DecodeString("525446520101070000000000000002000000000000000300000000000000320000000000000050c93f263d319aaf626f6479")
	require.NoError(t, err)
	require.Equal(t, []catalog.Extent{extent}, fragment.FindPieces(key, piece))
	for offset := range piece {
		piece[offset] ^= 1
		require.Empty(t, fragment.FindPieces(key, piece), "with offset %d damaged", offset)
		piece[offset] ^= 1
	}
}
