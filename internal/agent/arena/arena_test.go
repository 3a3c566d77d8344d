package arena

import (
	"bytes"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/dalmora-pay/retrace/internal/agent/mapped"
)

const testMemoryBytes = 256 << 10

func newTestArena(t *testing.T, maxSpillBytes int) *Arena {
	file, err := mapped.Open(t.TempDir(), "spill")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = file.Close() })
	a, err := New(make([]byte, testMemoryBytes), file, 0, maxSpillBytes)
	if err != nil {
		t.Fatal(err)
	}
	return a
}

type storedString struct {
	reference Reference
	content   []byte
}

func TestStringsSurviveFragmentationAndRestart(t *testing.T) {
	a, source := newTestArena(t, 1<<20), rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	var stored []storedString
	for range 20_000 {
		content := make([]byte, 1+random.IntN(1<<random.IntN(14)))
		_, _ = source.Read(content)
		reference := a.Write(content, Normal)
		for ; reference == 0; reference = a.Write(content, Normal) {
			if freeBytes := a.GetCapacityBytes() - a.GetUsedBytes(); freeBytes > a.GetCapacityBytes()/20 {
				t.Fatalf("write of %d bytes failed with %d bytes free", len(content), freeBytes)
			}
			index := random.IntN(len(stored))
			a.Free(stored[index].reference, len(stored[index].content))
			stored = slices.Delete(stored, index, index+1)
		}
		stored = append(stored, storedString{reference, content})
	}

	recovered, err := New(a.memory.data, a.spill.file, len(a.spill.data), 0)
	if err != nil {
		t.Fatal(err)
	}
	for _, expected := range stored {
		if err := recovered.Claim(expected.reference); err != nil || !bytes.Equal(expected.content, recovered.AppendContent(nil, expected.reference)) {
			t.Fatalf("string %#x has other content, or error %v", expected.reference, err)
		}
	}
	if expected, actual := a.GetUsedBytes(), recovered.GetUsedBytes(); expected != actual {
		t.Errorf("expected %d bytes in use, actual %d", expected, actual)
	}
	if recovered.Claim(stored[0].reference) == nil {
		t.Error("expected an error for a string that is claimed twice")
	}
}

func TestEachPriorityLeavesCapacityForTheNext(t *testing.T) {
	a := newTestArena(t, 0)
	for a.Write([]byte{1}, Normal) != 0 {
		continue
	}
	if a.Write([]byte{1}, MemoryOnly) != 0 || a.Write([]byte{1}, Essential) == 0 {
		t.Error("expected a full arena to accept only an essential write")
	}
	a = newTestArena(t, 1<<20)
	for a.Write([]byte{1}, Normal)&spillBit == 0 {
		continue
	}
	if actual := a.Write([]byte{1}, MemoryOnly); actual == 0 || actual&spillBit != 0 {
		t.Errorf("expected a reference to memory after the first spill, actual %#x", actual)
	}
}

func TestUnwritableSpillFileLowersCapacityUntilItRecovers(t *testing.T) {
	a, content := newTestArena(t, 4<<20), make([]byte, testMemoryBytes)
	writable := a.spill.file.File
	readOnly, err := os.Open(writable.Name())
	if err != nil {
		t.Fatal(err)
	}
	defer readOnly.Close()

	a.spill.file.File = readOnly
	if a.Write(content, Normal) != 0 || a.MaintainSpillFile() == nil || a.GetCapacityBytes() != testMemoryBytes {
		t.Errorf("expected failures and a capacity of %d bytes, actual %d", testMemoryBytes, a.GetCapacityBytes())
	}
	a.spill.file.File = writable
	if err := a.MaintainSpillFile(); err != nil || a.Write(content, Normal) == 0 {
		t.Errorf("expected a successful write, actual error %v", err)
	}
}
