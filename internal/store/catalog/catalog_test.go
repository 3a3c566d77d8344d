package catalog

import (
	"bytes"
	"slices"
	"testing"

	"github.com/dalmora-pay/retrace/internal/model"
)

func makeExtentSet(bitmap uint64) (set ExtentSet) {
	for step := range int64(64) {
		if offset := step * 37 % 64; bitmap>>offset&1 != 0 {
			set = set.Add(Extent{offset, offset + 1})
		}
	}
	return set
}

func FuzzExtentSetMatchesBitmap(f *testing.F) {
	f.Add(uint64(0xff00ff0f0ff0), uint64(0x0ff0183c3c3c))
	f.Add(^uint64(0), uint64(0x8000000100000001))
	f.Add(uint64(0x0110), ^uint64(0))
	f.Fuzz(func(t *testing.T, a, b uint64) {
		if actual, expected := makeExtentSet(a).Subtract(makeExtentSet(b)), makeExtentSet(a&^b); !slices.Equal(actual, expected) {
			t.Errorf("difference is %v, expected %v", actual, expected)
		}
		if actual, expected := makeExtentSet(a).Intersect(makeExtentSet(b)), makeExtentSet(a&b); !slices.Equal(actual, expected) {
			t.Errorf("intersection is %v, expected %v", actual, expected)
		}
		for offset := range int64(64) {
			if actual, expected := makeExtentSet(a).Contains(Extent{offset, offset + 3}), a>>offset&7 == 7; actual != expected {
				t.Errorf("Contains at offset %d is %t, expected %t", offset, actual, expected)
			}
		}
	})
}

func listTestCommands() [][]byte {
	return [][]byte{
		EncodeAppend(Append{Pack: PackID{1, 1}, Extent: Extent{0, 100}}),
		EncodeAppend(Append{Pack: PackID{1, 1}, Extent: Extent{100, 150}}),
		EncodeAppend(Append{Pack: PackID{3, 1}, Extent: Extent{0, 70}, WrittenAtUnixMicro: 9, MinAcceptedAt: 5, MaxAcceptedAt: 7}),
		EncodeSeal(PackID{3, 1}),
		EncodeLoss(Loss{PackID{3, 1}, Extent{0, 70}, []model.Fingerprint{7, 1 << 31}, []model.TraceID{{1}, {2}}}),
		EncodeAppend(Append{Pack: PackID{3, 2}, Extent: Extent{0, 30}}),
		EncodeExport(150),
		EncodeExpire(200),
	}
}

func applyCommands(t testing.TB, commands [][]byte) (c Catalog) {
	t.Helper()
	for _, command := range commands {
		earlier, expected := c, c.Encode()
		if err := c.Apply(command); err != nil {
			t.Fatal(err)
		}
		if !bytes.Equal(earlier.Encode(), expected) {
			t.Fatalf("command %x changed a copy of the catalog", command)
		}
	}
	return c
}

func TestGarbageIsNeverCommittedLater(t *testing.T) {
	commands := listTestCommands()
	// The value is the count of commands after which the pack is garbage.
	for id, expectedCount := range map[PackID]int{{1, 1}: 8, {1, 2}: 3, {2, 1}: 3, {3, 1}: 9, {3, 2}: 9, {3, 3}: 9, {4, 1}: 9} {
		for count := range len(commands) + 1 {
			c := applyCommands(t, commands[:count])
			if actual, expected := c.IsGarbage(id), count >= expectedCount; actual != expected {
				t.Errorf("after %d commands IsGarbage(%s) is %t, expected %t", count, id, actual, expected)
			}
		}
	}
}

func TestAppendOutOfOrderIsRejected(t *testing.T) {
	c := applyCommands(t, listTestCommands())
	for name, segment := range map[string]Append{
		"repeated":          {Pack: PackID{3, 2}, Extent: Extent{0, 30}},
		"after a gap":       {Pack: PackID{3, 2}, Extent: Extent{40, 50}},
		"to a sealed pack":  {Pack: PackID{3, 1}, Extent: Extent{70, 80}},
		"inside a new pack": {Pack: PackID{4, 1}, Extent: Extent{10, 20}},
	} {
		if err := c.Apply(EncodeAppend(segment)); err == nil || c.EndPosition != 250 || c.Open.ID != (PackID{3, 2}) {
			t.Errorf("segment %s gave error %v and catalog %+v", name, err, c)
		}
	}
}

func FuzzApplyAndDecode(f *testing.F) {
	for _, commands := range [][][]byte{listTestCommands(), listBlobCommands()} {
		for count, command := range commands {
			c := applyCommands(f, commands[:count])
			f.Add(c.Encode(), command)
		}
	}
	f.Fuzz(func(t *testing.T, snapshot, command []byte) {
		expected, err := Decode(snapshot)
		if err != nil || expected.Apply(command) != nil {
			return
		}
		actual, err := Decode(expected.Encode())
		if err != nil || !bytes.Equal(actual.Encode(), expected.Encode()) || actual.EndPosition != expected.EndPosition {
			t.Errorf("snapshot decodes to %+v with error %v, expected %+v", actual, err, expected)
		}
	})
}
