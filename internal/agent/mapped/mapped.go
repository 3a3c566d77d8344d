// Package mapped provides files that are mapped into memory, so that their content survives a crash of the process.
//
// The failure model is SIGKILL: every store that the process executed reaches the file, and no later one does. A
// structure therefore stays consistent if it writes new data first and then publishes it with one call of Commit.
package mapped

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/dalmora-pay/retrace/internal/system/filesystem"
)

// File is a file that one process has locked and may map.
type File struct {
	*os.File
	// Data is the mapping. Access past the end of the file raises SIGBUS.
	Data []byte
	// reservation is the address range that contains Data.
	reservation []byte
}

// Open opens or creates a file that is private to its owner, and locks it.
func Open(directory, name string) (*File, error) {
	file, err := OpenUnlocked(directory, name)
	if err != nil {
		return nil, err
	}
	if err := file.Lock(); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// OpenUnlocked is Open for a file that another process still uses. The caller may map it, but must call Lock before it
// reads or writes the content.
func OpenUnlocked(directory, name string) (*File, error) {
	file, err := filesystem.OpenPrivateFile(filepath.Join(directory, name))
	if err != nil {
		return nil, err
	}
	return &File{File: file}, nil
}

// Lock acquires the file's exclusive lock. It retries for some time, because the kernel may release the lock of a
// killed process after it has exited.
func (f *File) Lock() error {
	const timeout, retryInterval = 3 * time.Second, time.Millisecond
	for deadline := time.Now().Add(timeout); ; time.Sleep(retryInterval) {
		if err := unix.Flock(int(f.Fd()), unix.LOCK_EX|unix.LOCK_NB); err == nil {
			return nil
		} else if !errors.Is(err, unix.EWOULDBLOCK) || time.Now().After(deadline) {
			return fmt.Errorf("lock %s, which another agent may be using: %w", f.Name(), err)
		}
	}
}

const hugePageBytes = 2 << 20

// Map sets Data to the first sizeBytes bytes of the file, at an address that allows huge pages.
func (f *File) Map(sizeBytes int) (err error) {
	if err := f.unmap(); err != nil {
		return err
	}
	if f.reservation, err = unix.Mmap(-1, 0, sizeBytes+hugePageBytes, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANON); err != nil {
		return fmt.Errorf("reserve %d bytes of address space for %s: %w", sizeBytes, f.Name(), err)
	}
	aligned := f.reservation[-uintptr(unsafe.Pointer(&f.reservation[0]))%hugePageBytes:][:sizeBytes:sizeBytes]
	_, err = unix.MmapPtr(int(f.Fd()), 0, unsafe.Pointer(&aligned[0]), uintptr(sizeBytes), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_FIXED)
	if err != nil {
		return fmt.Errorf("map %d bytes of %s: %w", sizeBytes, f.Name(), err)
	}
	f.Data = aligned
	return nil
}

func (f *File) unmap() (err error) {
	if f.reservation != nil {
		err, f.reservation, f.Data = unix.Munmap(f.reservation), nil, nil
	}
	return err
}

// Close releases the lock first, so that the next process does not wait for the removal of a large mapping.
func (f *File) Close() error {
	return errors.Join(unix.Flock(int(f.Fd()), unix.LOCK_UN), f.unmap(), f.File.Close())
}

// Metadata is what the file system knows about a File.
type Metadata struct {
	Inode          uint64
	SizeBytes      int64
	AllocatedBytes int64
	changedAt      time.Time
}

// GetMetadata returns the current metadata of the file.
func (f *File) GetMetadata() (Metadata, error) {
	var stat unix.Stat_t
	if err := unix.Fstat(int(f.Fd()), &stat); err != nil {
		return Metadata{}, fmt.Errorf("stat %s: %w", f.Name(), err)
	}
	return Metadata{Inode: stat.Ino, SizeBytes: stat.Size, AllocatedBytes: stat.Blocks * 512, changedAt: time.Unix(stat.Ctim.Unix())}, nil
}

// ChangeTolerance is how long after recording the time a process may still write to the file.
const ChangeTolerance = 250 * time.Millisecond

// HasChangedSince reports whether the content or the metadata of the file changed after the time that its last user recorded.
func (m Metadata) HasChangedSince(lastUse time.Time) bool {
	return m.HasChangedAfter(lastUse.Add(ChangeTolerance))
}

// HasChangedAfter is HasChangedSince without ChangeTolerance.
func (m Metadata) HasChangedAfter(at time.Time) bool {
	return changeTimeIsSynchronous && m.changedAt.After(at)
}

// Commit stores value after all earlier stores of this goroutine. The call keeps the compiler from reordering them.
// An atomic store would also wait for the processor's store buffer, which only a concurrent reader needs.
//
//go:noinline
func Commit[Word uint32 | uint64](word *Word, value Word) { *word = value }

// View interprets the start of data as a T, which must contain no pointers. data must be aligned for T.
func View[T any](data []byte) *T {
	var value T
	return (*T)(unsafe.Pointer(unsafe.SliceData(data[:unsafe.Sizeof(value)])))
}

// ViewBytes returns the memory of *value, which must contain no pointers.
func ViewBytes[T any](value *T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(value)), unsafe.Sizeof(*value))
}

// Alignment is the granularity of Cut in bytes: one cache line.
const Alignment = 64

// Cut removes an array of count values from the start of *memory. T must contain no pointers.
func Cut[T any](memory *[]byte, count int) []T {
	first := View[T](*memory)
	*memory = (*memory)[(count*int(unsafe.Sizeof(*first))+Alignment-1)&^(Alignment-1):]
	return unsafe.Slice(first, count)
}
