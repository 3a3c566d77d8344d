package tuning

import (
	"bufio"
	"fmt"
	"os"
	"strings"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// segmentBytes is the most that one page fault maps after ReleaseExecutablePages. Linux otherwise maps 64 KiB or more
// around the address. Each segment costs about 250 bytes of kernel memory.
const segmentBytes = 8 << 10

type addressRange struct{ start, end uintptr }

// releasedRanges has the addresses of the last ReleaseExecutablePages.
var releasedRanges atomic.Pointer[[]addressRange]

// ReleaseExecutablePagesAgain repeats the last ReleaseExecutablePages, if any. It allocates nothing, and is safe for concurrent use.
func ReleaseExecutablePagesAgain() {
	if ranges := releasedRanges.Load(); ranges != nil {
		for _, released := range *ranges {
			_ = adviseRange(released.start, released.end-released.start, unix.MADV_DONTNEED) // It has succeeded before.
		}
	}
}

// ReleaseExecutablePages unmaps the unmodified read-only pages of the executable and its libraries, which package
// initializers have touched nearly everywhere. Those that the process uses again return from the page cache.
// After an error the process works as before.
func ReleaseExecutablePages() error {
	mappings, err := os.Open("/proc/self/smaps")
	if err != nil {
		return fmt.Errorf("list mappings: %w", err)
	}
	defer mappings.Close()
	var ranges []addressRange
	var rangeText string // Of the current mapping, if it is a read-only part of a file.
	lines := bufio.NewScanner(mappings)
	for lines.Scan() {
		switch fields := strings.Fields(lines.Text()); {
		case len(fields) > 5 && (fields[1] == "r--p" || fields[1] == "r-xp") && fields[5][0] == '/':
			rangeText = fields[0]
		case len(fields) > 1 && fields[0] == "Anonymous:":
			// Anonymous pages hold relocations or breakpoints, which the file does not have.
			if rangeText != "" && fields[1] == "0" {
				released, err := releaseRange(rangeText)
				if err != nil {
					return fmt.Errorf("release mapping %s: %w", rangeText, err)
				}
				if last := len(ranges) - 1; last >= 0 && ranges[last].end == released.start {
					ranges[last].end = released.end
				} else {
					ranges = append(ranges, released)
				}
			}
			rangeText = ""
		}
	}
	releasedRanges.Store(&ranges)
	return lines.Err()
}

// releaseRange gives neighboring segments different advice. That splits the mapping, and a fault stays in its part.
func releaseRange(rangeText string) (addressRange, error) {
	var start, end uintptr
	if _, err := fmt.Sscanf(rangeText, "%x-%x", &start, &end); err != nil {
		return addressRange{}, err
	}
	stepBytes := uintptr(max(segmentBytes, os.Getpagesize()))
	for address := start; address+stepBytes < end; address += 2 * stepBytes {
		if err := adviseRange(address, stepBytes, unix.MADV_RANDOM); err != nil {
			return addressRange{}, err
		}
	}
	return addressRange{start, end}, adviseRange(start, end-start, unix.MADV_DONTNEED)
}

func adviseRange(address, byteCount, advice uintptr) error {
	if _, _, errno := unix.Syscall(unix.SYS_MADVISE, address, byteCount, advice); errno != 0 {
		return os.NewSyscallError("madvise", errno)
	}
	return nil
}
