package catalog

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// createRandomCommand returns a command that state accepts.
func createRandomCommand(random *rand.Rand, state *Catalog) []byte {
	id := PackID{1, state.LatestID.Number + 1}
	layout := Layout{1, []Fragment{{Node: "a"}, {Node: "b"}}}
	if len(state.Sealed) == 0 || len(state.ClosedBlobs) == 0 || random.IntN(2) == 0 {
		if len(state.OpenBlobs) > 1 {
			return EncodeCloseBlobs(id)
		}
		return EncodeAppend(Append{Pack: id, Extent: Extent{0, 100}, Stripe: Stripe{id, Extent{0, 50}}, Layout: layout})
	}
	pack, blob := state.Sealed[random.IntN(len(state.Sealed))], state.ClosedBlobs[random.IntN(len(state.ClosedBlobs))]
	extent := Extent{Start: random.Int64N(90)}
	extent.End = extent.Start + 10
	blob.Generation++
	blob.Lost = ExtentSet{extent}
	blob.IsLossAccepted = false
	commands := [][]byte{
		EncodeExpire(state.Sealed[0].GetEndPosition()), EncodeLoss(Loss{Pack: pack.ID, Extent: extent}),
		EncodeErasure(Erasure{Pack: pack.ID, Pages: ExtentSet{extent}}), EncodeReplaceBlob(blob), EncodeBlobLoss([]BlobID{blob.ID}),
	}
	return commands[random.IntN(len(commands))]
}

func TestChangesAndSumsMatchAFullComparison(t *testing.T) {
	random, history := rand.New(rand.NewPCG(1, 2)), []Catalog{{}}
	for range 600 {
		state := history[len(history)-1]
		require.NoError(t, state.Apply(createRandomCommand(random, &state)))
		decoded, err := Decode(state.Encode())
		require.NoError(t, err)
		require.Equal(t, decoded.CountLostBytes(), state.CountLostBytes())
		require.Equal(t, slices.ContainsFunc(state.ClosedBlobs, func(blob Blob) bool { return blob.IsLossAccepted }), state.HasUndeterminedLoss())

		previous := history[max(0, len(history)-1-random.IntN(8))]
		var expectedPacks, expectedBlobs []PackID
		for number := range state.LatestID.Number {
			id := PackID{1, number + 1}
			if !reflect.DeepEqual(findPack(&previous, id), findPack(&state, id)) || id == state.Open.ID || id == previous.Open.ID {
				expectedPacks = append(expectedPacks, id)
			}
			if !reflect.DeepEqual(findClosedBlob(&previous, id), findClosedBlob(&state, id)) {
				expectedBlobs = append(expectedBlobs, id)
			}
		}
		for _, current := range []*Catalog{&state, &decoded} { // The second shares no memory with previous.
			require.Equal(t, expectedPacks, current.ListPacksChangedSince(&previous))
			require.Equal(t, expectedBlobs, current.ListClosedBlobsChangedSince(&previous))
		}
		history = append(history, state)
	}
}

func findClosedBlob(state *Catalog, id BlobID) (blob Blob) {
	if state.IsBlobClosed(id) {
		blob, _ = state.FindBlob(id)
	}
	return blob
}

func findPack(state *Catalog, id PackID) Pack {
	if pack, found := state.FindPack(id); found {
		return pack
	}
	return Pack{}
}
