package arena

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/testutil"
)

const testMemoryBytes = 256 << 10

// fakeFile is a File in memory. Writes, and reads while it is not cached, take delay.
type fakeFile struct {
	mutex     sync.Mutex
	data      [4 << 20]byte
	delay     time.Duration
	isEvicted bool
	writeErr  error
}

func (f *fakeFile) ReadAt(dst []byte, offset int64) (int, error) {
	if !f.isCached() {
		time.Sleep(f.delay)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isEvicted = false
	return copy(dst, f.data[offset:]), nil
}

func (f *fakeFile) WriteAt(data []byte, offset int64) (int, error) {
	time.Sleep(f.delay)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.writeErr != nil {
		return 0, f.writeErr
	}
	return copy(f.data[offset:], data), nil
}

func (*fakeFile) Truncate(int64) error { return nil }

func (f *fakeFile) ReadCached(dst []byte, offset int64) (count int, mayWait bool) {
	if !f.isCached() {
		return 0, true
	}
	count, _ = f.ReadAt(dst, offset)
	return count, false
}

func (f *fakeFile) isCached() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return !f.isEvicted
}

func newTestArena(file File, maxSpillBytes int) *Arena {
	return New(make([]byte, testMemoryBytes), make([]byte, testMemoryBytes), file, maxSpillBytes)
}

type storedString struct {
	reference Reference
	content   []byte
}

func TestStringsSurviveFragmentationAndRestart(t *testing.T) {
	logMemory := make([]byte, testMemoryBytes)
	a, source := New(make([]byte, testMemoryBytes), logMemory, new(fakeFile), 1<<20), rand.NewChaCha8([32]byte{})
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

	if a.spill.result != nil {
		require.NoError(t, <-a.spill.result) // As after a crash, the closed batch remains in the log.
	}
	recovered := New(a.memory.data, logMemory, a.spill.file, 0)
	require.NoError(t, recovered.Recover(1<<20))
	for _, expected := range stored {
		require.NoError(t, recovered.Claim(expected.reference))
	}
	requireContents(t, recovered, stored)
	if expected, actual := a.GetUsedBytes(), recovered.GetUsedBytes(); expected != actual {
		t.Errorf("expected %d bytes in use, actual %d", expected, actual)
	}
	if recovered.Claim(stored[0].reference) == nil {
		t.Error("expected an error for a string that is claimed twice")
	}
}

func TestEachPriorityLeavesCapacityForTheNext(t *testing.T) {
	a := newTestArena(new(fakeFile), 0)
	for a.Write([]byte{1}, Normal) != 0 {
		continue
	}
	if a.Write([]byte{1}, MemoryOnly) != 0 || a.Write([]byte{1}, Essential) == 0 {
		t.Error("expected a full arena to accept only an essential write")
	}
	a = newTestArena(new(fakeFile), 1<<20)
	for a.Write([]byte{1}, Normal)&spillBit == 0 {
		continue
	}
	if actual := a.Write([]byte{1}, MemoryOnly); actual == 0 || actual&spillBit != 0 {
		t.Errorf("expected a reference to memory after the first spill, actual %#x", actual)
	}
}

// fillArena writes strings while condition holds and writes succeed.
func fillArena(a *Arena, condition func() bool) (stored []storedString) {
	for condition() {
		content := bytes.Repeat([]byte{byte(len(stored))}, 1000)
		reference := a.Write(content, Bulk)
		if reference == 0 {
			break
		}
		stored = append(stored, storedString{reference, content})
	}
	return stored
}

func requireContents(t *testing.T, a *Arena, stored []storedString) {
	for _, expected := range stored {
		actual, err := a.AppendContent(nil, expected.reference)
		require.NoError(t, err)
		require.Equal(t, expected.content, actual)
	}
}

func TestUnwritableSpillFileLowersCapacityUntilItRecovers(t *testing.T) {
	file := &fakeFile{writeErr: syscall.ENOSPC}
	a := newTestArena(file, 3<<20)
	stored := fillArena(a, func() bool { return true })
	require.Less(t, a.GetCapacityBytes(), 2*testMemoryBytes)
	requireContents(t, a, stored)
	file.writeErr = nil
	require.ErrorIs(t, a.MaintainSpillFile(), syscall.ENOSPC)
	a.WaitForDisk(time.Minute)
	require.NoError(t, a.MaintainSpillFile())
	require.NotZero(t, a.Write(make([]byte, 1<<20), Bulk))
	requireContents(t, a, stored)
}

func TestSlowDiskDelaysNoAnnouncedWriteOrRead(t *testing.T) {
	testutil.RunWithFakeClock(t, func(t *testing.T) {
		file := &fakeFile{delay: time.Minute}
		a, start := newTestArena(file, 3<<20), time.Now()
		stored := fillArena(a, func() bool { return a.GetWritableBytes() >= 1000 })
		require.NotZero(t, a.Write(make([]byte, 1000), Normal))
		requireContents(t, a, stored)
		require.NoError(t, a.MaintainSpillFile())
		require.Zero(t, time.Since(start))
		time.Sleep(time.Second)
		require.Less(t, a.GetCapacityBytes(), 2*testMemoryBytes)

		require.True(t, a.WaitForDisk(time.Minute))
		require.Greater(t, a.GetWritableBytes(), testMemoryBytes/4)
		file.isEvicted, start = true, time.Now()
		spilled := stored[slices.IndexFunc(stored, func(s storedString) bool { return s.reference&spillBit != 0 })].reference
		require.False(t, a.PrepareRead(spilled))
		require.Zero(t, time.Since(start))
		a.WaitForDisk(2 * time.Minute)
		require.True(t, a.PrepareRead(spilled))
		requireContents(t, a, stored)
	})
}
