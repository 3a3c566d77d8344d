package index

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"os"
	"path/filepath"
	"sort"

	"golang.org/x/sys/unix"

	"github.com/dalmora-pay/retrace/internal/encoding/checksum"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
)

// A run file is runMagic, then blocks of entriesPerBlock entries and a checksum. The last block may be shorter.
const (
	runMagic        = "RTRN\x01"
	runSuffix       = ".run"
	runNameFormat   = "%016x-%016x-%016x-%08x-%016x" + runSuffix
	entryBytes      = 20
	entriesPerBlock = 8
	blockBytes      = entriesPerBlock*entryBytes + checksum.Size
)

// Location is the range of the log that holds one page.
type Location struct {
	Position int64
	Length   uint32
}

// entry maps the hash of a trace ID to one of its pages.
type entry struct {
	hash uint64
	Location
}

// runInfo describes a run. It is encoded in the file name.
type runInfo struct {
	start, end int64 // The positions that the run covers: whole packs.
	lastPack   catalog.PackID
	entryCount int
}

func (info runInfo) getFileName() string {
	return fmt.Sprintf(runNameFormat, info.start, info.end, info.lastPack.Term, info.lastPack.Number, info.entryCount)
}

func parseRunName(name string) (info runInfo, err error) {
	_, err = fmt.Sscanf(name, runNameFormat, &info.start, &info.end, &info.lastPack.Term, &info.lastPack.Number, &info.entryCount)
	return info, err
}

// run is an immutable, memory-mapped list of entries, sorted by hash and then by position.
type run struct {
	runInfo
	path    string
	mapping []byte
	blocks  []byte
}

func openRun(directory string, info runInfo) (*run, error) {
	path := filepath.Join(directory, info.getFileName())
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	status, err := file.Stat()
	if err != nil {
		return nil, err
	}
	blockCount := (info.entryCount + entriesPerBlock - 1) / entriesPerBlock
	expectedSize := len(runMagic) + info.entryCount*entryBytes + blockCount*checksum.Size
	if status.Size() != int64(expectedSize) {
		return nil, fmt.Errorf("%w: %s has %d bytes, expected %d", checksum.ErrCorrupt, path, status.Size(), expectedSize)
	}
	mapping, err := unix.Mmap(int(file.Fd()), 0, expectedSize, unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map %s: %w", path, err)
	}
	opened := &run{runInfo: info, path: path, mapping: mapping, blocks: mapping[len(runMagic):]}
	if string(mapping[:len(runMagic)]) != runMagic {
		opened.unmap()
		return nil, fmt.Errorf("%w: %s does not start with %q", checksum.ErrCorrupt, path, runMagic)
	}
	return opened, nil
}

// unmap ignores the result, because munmap fails only for an invalid range.
func (r *run) unmap() { _ = unix.Munmap(r.mapping) }

// remove unmaps and deletes the run. The next Open deletes a file that remains.
func (r *run) remove() {
	r.unmap()
	os.Remove(r.path)
}

func (r *run) getEntryBytes(index int) *[entryBytes]byte {
	return (*[entryBytes]byte)(r.blocks[index*entryBytes+index/entriesPerBlock*checksum.Size:])
}

func (r *run) getHash(index int) uint64 { return binary.LittleEndian.Uint64(r.getEntryBytes(index)[:]) }

func (r *run) getLocation(index int) Location {
	encoded := r.getEntryBytes(index)
	return Location{int64(binary.LittleEndian.Uint64(encoded[8:])), binary.LittleEndian.Uint32(encoded[16:])}
}

// verifyEntries checks the blocks that hold the entries from first to last, inclusive.
func (r *run) verifyEntries(first, last int) error {
	for block := max(first, 0) / entriesPerBlock; block*entriesPerBlock <= min(last, r.entryCount-1); block++ {
		start := block * blockBytes
		if _, err := checksum.Verify(r.blocks[start:min(start+blockBytes, len(r.blocks))]); err != nil {
			return fmt.Errorf("read block %d of %s: %w", block, r.path, err)
		}
	}
	return nil
}

// estimateIndexes sets estimates to the approximate entry index of each hash. Hashes are uniform, so interpolation
// comes within a few entries in three probes. Each probe is made for all hashes in turn, so their cache misses overlap.
func (r *run) estimateIndexes(hashes []uint64, estimates []int) {
	const probeCount = 3
	scale := func(hash uint64) int {
		scaled, _ := bits.Mul64(hash, uint64(r.entryCount))
		return int(scaled)
	}
	for index, hash := range hashes {
		estimates[index] = scale(hash)
	}
	for range min(probeCount, r.entryCount) {
		for index, hash := range hashes {
			corrected := estimates[index] + scale(hash) - scale(r.getHash(estimates[index]))
			estimates[index] = max(0, min(corrected, r.entryCount-1))
		}
	}
}

// findLowerBound returns the index of the first entry whose hash is at least hash, also if estimate is far from it.
func (r *run) findLowerBound(hash uint64, estimate int) int {
	const windowRadius = 8
	low, high := estimate-windowRadius, estimate+windowRadius
	if low < 0 || r.getHash(low) >= hash {
		low = 0
	}
	if high >= r.entryCount || r.getHash(high) < hash {
		high = r.entryCount
	}
	return low + sort.Search(high-low, func(index int) bool { return r.getHash(low+index) >= hash })
}

// appendLocations appends the locations with this hash. The probes are not verified: valid entries on both sides
// of the result prove it, because the run is sorted.
func (r *run) appendLocations(dst []Location, hash uint64, estimate int) ([]Location, error) {
	first := r.findLowerBound(hash, estimate)
	end := first
	for ; end < r.entryCount && r.getHash(end) == hash; end++ {
		dst = append(dst, r.getLocation(end))
	}
	return dst, r.verifyEntries(first-1, end)
}
