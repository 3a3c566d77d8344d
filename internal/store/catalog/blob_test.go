package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
)

func listBlobCommands() [][]byte {
	id, layout := BlobID{1, 1}, Layout{1, []Fragment{{Node: "a"}, {Node: "b"}}}
	encodeRepair := func(nonce uint32) []byte {
		repaired := Layout{1, []Fragment{{Node: "a"}, {"c", Version{1, nonce}}}}
		return EncodeReplaceBlob(Blob{ID: id, Layout: repaired, Generation: 1, Extents: ExtentSet{{50, 90}}, EndPosition: 100})
	}
	return [][]byte{
		EncodeAppend(Append{Pack: PackID{1, 1}, Extent: Extent{0, 100}, Stripe: Stripe{id, Extent{50, 90}}, Layout: layout}),
		EncodeCloseBlobs(BlobID{1, 3}),
		encodeRepair(7),
		encodeRepair(8), // From a former leader.
		EncodeBlobLoss([]BlobID{id}),
		EncodeSeal(PackID{1, 1}),
		EncodeDelete([]model.TraceID{{3}, {1}, {3}}, 10),
		EncodeDelete([]model.TraceID{{2}, {1}}, 20),
		EncodeErasure(Erasure{Pack: PackID{1, 1}, Pages: ExtentSet{{45, 60}}}),
		EncodeExpireTombstones(15),
		EncodeExpire(100),
	}
}

func TestFragmentIsGarbageOnlyOnceNoStateCanReferToIt(t *testing.T) {
	commands := listBlobCommands()
	for _, test := range []struct {
		number       uint32
		index        int
		version      Version
		commandCount int // After which the file is garbage.
	}{
		{1, 0, Version{}, 11}, {1, 1, Version{}, 3}, {1, 1, Version{1, 7}, 11}, {1, 1, Version{1, 8}, 3},
		{1, 2, Version{1, 8}, 3}, {1, 0, Version{2, 9}, 11}, {2, 0, Version{}, 2}, {3, 0, Version{}, 12},
	} {
		for count := range len(commands) + 1 {
			c := applyCommands(t, commands[:count])
			require.Equal(t, count >= test.commandCount, c.IsFragmentGarbage(BlobID{1, test.number}, test.index, test.version), "%+v after %d commands", test, count)
		}
	}
}

func TestSnapshotKeepsBlobsAndRenewedTombstones(t *testing.T) {
	expected := applyCommands(t, listBlobCommands()[:10])
	actual, err := Decode(expected.Encode())
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	require.EqualValues(t, 125, actual.GetSize())
	require.Equal(t, []Tombstone{{model.TraceID{1}, 20}, {model.TraceID{2}, 20}}, actual.Tombstones)
}
