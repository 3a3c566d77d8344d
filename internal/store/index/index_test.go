package index

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/table"
)

func openTestIndex(t testing.TB, directory string) *Index {
	x, err := Open(directory, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(x.Close)
	return x
}

func makeTraceID(number int) (id model.TraceID) {
	binary.BigEndian.PutUint64(id[8:], uint64(number))
	return id
}

// addPack commits and indexes the first pack of a term, with a page of one byte for each ID.
func addPack(t testing.TB, x *Index, state *catalog.Catalog, term uint64, ids ...model.TraceID) catalog.Pack {
	var builder table.Builder
	for offset, id := range ids {
		builder.Add(&model.TraceHeader{TraceID: id}, offset, 1)
	}
	rows, err := table.Decode(builder.AppendTo(nil))
	require.NoError(t, err)
	extent := catalog.Extent{End: int64(len(ids))}
	require.NoError(t, state.Apply(catalog.EncodeAppend(catalog.Append{Pack: catalog.PackID{Term: term, Number: 1}, Extent: extent})))
	x.Reconcile(state)
	x.AddTable(state.Open, extent, rows)
	return state.Open
}

func TestFindPagesMatchesMapAcrossMergesAndRestart(t *testing.T) {
	const idCount, packCount = 3000, 100
	random, x := rand.New(rand.NewPCG(1, 2)), openTestIndex(t, t.TempDir())
	var state catalog.Catalog
	expected := make([][]Location, idCount)
	for term := range uint64(packCount) {
		ids := make([]model.TraceID, 1+random.IntN(100))
		for offset := range ids {
			number := random.IntN(1 + random.IntN(1+random.IntN(idCount))) // Skewed: some traces have many revisions.
			ids[offset] = makeTraceID(number)
			expected[number] = append(expected[number], Location{state.EndPosition + int64(offset), 1})
		}
		require.NoError(t, x.FlushPack(addPack(t, x, &state, term+1, ids...)))
		require.NoError(t, x.Compact(t.Context(), 0))
	}
	x.Close()
	x = openTestIndex(t, x.directory)
	if len(x.runs) > 12 {
		t.Errorf("%d packs left %d runs, expected at most 12", packCount, len(x.runs))
	}
	for number := range idCount {
		actual, err := x.FindPages(&state, []model.TraceID{makeTraceID(number)})
		require.NoError(t, err)
		if !slices.Equal(actual[0], expected[number]) {
			t.Fatalf("trace %d has pages %v, expected %v", number, actual[0], expected[number])
		}
	}
}

func TestDamagedRunNeverGivesWrongPages(t *testing.T) {
	x, ids := openTestIndex(t, t.TempDir()), make([]model.TraceID, 50)
	var state catalog.Catalog
	for number := range ids {
		ids[number] = makeTraceID(number)
	}
	require.NoError(t, x.FlushPack(addPack(t, x, &state, 1, ids...)))
	file, err := os.OpenFile(x.runs[0].path, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer file.Close()
	invertByte := func(offset int) {
		_, err := file.WriteAt([]byte{^x.runs[0].mapping[offset]}, int64(offset))
		require.NoError(t, err)
	}
	for offset := range x.runs[0].mapping {
		invertByte(offset)
		for number := range ids {
			actual, err := x.FindPages(&state, ids[number:][:1])
			if expected := [][]Location{{{int64(number), 1}}}; !errors.Is(err, ErrBehind) && !reflect.DeepEqual(actual, expected) {
				t.Fatalf("with offset %d damaged trace %d has pages %v, expected %v or ErrBehind", offset, number, actual, expected)
			}
		}
		invertByte(offset)
	}
}

func TestCommitsDiscardedByForcedRecoveryAreRemoved(t *testing.T) {
	for _, isSealed := range []bool{false, true} {
		x, ids := openTestIndex(t, t.TempDir()), []model.TraceID{{1}, {2}, {3}}
		var state catalog.Catalog
		require.NoError(t, x.FlushPack(addPack(t, x, &state, 1, ids[0])))
		recovered := state
		if discarded := addPack(t, x, &state, 2, ids[1], ids[1]); isSealed {
			require.NoError(t, x.FlushPack(discarded))
		}
		addPack(t, x, &recovered, 1000, ids[2])
		actual, err := x.FindPages(&recovered, ids)
		if expected := [][]Location{{{0, 1}}, {}, {{1, 1}}}; !reflect.DeepEqual(actual, expected) {
			t.Errorf("isSealed=%t: pages are %v with error %v, expected %v", isSealed, actual, err, expected)
		}
	}
}

// BenchmarkIndex indexes 10 million traces without terms, merges included, and then finds random ones.
func BenchmarkIndex(b *testing.B) {
	const packCount, packSize, lookupCount, batchSize = 305, 1 << 15, 1_000_000, 100
	for b.Loop() {
		x, ids, startTime := openTestIndex(b, b.TempDir()), make([]model.TraceID, packSize), time.Now()
		var state catalog.Catalog
		for pack := range packCount {
			for offset := range ids {
				ids[offset] = makeTraceID(pack*packSize + offset)
			}
			require.NoError(b, x.FlushPack(addPack(b, x, &state, uint64(pack+1), ids...)))
			require.NoError(b, x.Compact(b.Context(), 0))
		}
		b.ReportMetric(float64(time.Since(startTime))/(packCount*packSize), "ns/insert")
		startTime = time.Now()
		for first := 0; first < lookupCount; first += batchSize {
			for offset := range batchSize {
				ids[offset] = makeTraceID((first + offset) * 9)
			}
			pages, err := x.FindPages(&state, ids[:batchSize])
			if err != nil || len(pages[0]) != 1 {
				b.Fatalf("pages are %v with error %v, expected one", pages, err)
			}
		}
		b.ReportMetric(float64(time.Since(startTime))/lookupCount, "ns/lookup")
	}
}

func TestSmallPackReleasesTheMemoryOfALargePack(t *testing.T) {
	x := openTestIndex(t, t.TempDir())
	var state catalog.Catalog
	require.NoError(t, x.FlushPack(addPack(t, x, &state, 1, make([]model.TraceID, 1000)...)))
	require.GreaterOrEqual(t, cap(x.openEntries.entries), 1000)
	require.NoError(t, x.FlushPack(addPack(t, x, &state, 2, makeTraceID(1))))
	require.Zero(t, cap(x.openEntries.entries))
	require.Zero(t, x.openTable)
}
