package ring

import (
	"fmt"
	"math"
	"slices"

	"github.com/dalmora-pay/retrace/internal/encoding/compression"
	"github.com/dalmora-pay/retrace/internal/system/bufferpool"
)

// Compression selects when the ring compresses spans. It implements pflag.Value. It may change between restarts.
type Compression uint8

// See journal/ring-compression.md for the measurements behind the default.
const (
	// CompressionDelayed, the default, compresses spans when they leave the recent log, grouped by trace.
	CompressionDelayed Compression = iota
	// CompressionImmediate compresses as soon as a block's worth of records has arrived, while they are in the CPU
	// cache. It is not the default because interleaved traces then compress worse and nearly every pin decodes a block
	// per span. Use it only where the spans of a trace arrive together and triggers are rare.
	CompressionImmediate
	// CompressionNone saves the CPU time of compression. It is not the default because typical spans then have a
	// fraction of the history. Use it where CPU is scarcer than memory.
	CompressionNone
)

func getCompressionNames() []string { return []string{"delayed", "immediate", "none"} }

// String returns the name that Set accepts.
func (c Compression) String() string { return getCompressionNames()[c] }

// Set parses the name of a mode.
func (c *Compression) Set(name string) error {
	index := slices.Index(getCompressionNames(), name)
	if index < 0 {
		return fmt.Errorf("compression %q is not one of %q", name, getCompressionNames())
	}
	*c = Compression(index)
	return nil
}

// Type names the value in help output.
func (Compression) Type() string { return "mode" }

func (c Compression) getMaxRecentBytes() uint64 {
	if c == CompressionImmediate {
		return 2 * targetBlockBytes
	}
	return math.MaxUint64
}

const (
	// maxSkipCount bounds the backoff after input that did not compress.
	maxSkipCount = 31
	// maxEncodingSkipCount bounds it after fragments that did not suit the field codec. A skipped one is still compressed.
	maxEncodingSkipCount = 255
	// minEntryShare is the inverse of the share of a block below which its entries stay raw. That costs at most 5% of the history.
	minEntryShare = 16
)

// backoff skips exponentially more attempts to compress while they fail.
type backoff struct {
	nextSkipCount int // The number of attempts to skip after the next failure.
	skipCount     int // The number of attempts to skip now.
}

// takeSkip reports whether to skip this attempt.
func (b *backoff) takeSkip() bool {
	if b.skipCount == 0 {
		return false
	}
	b.skipCount--
	return true
}

func (b *backoff) recordResult(isSuccess bool, maxCount int) {
	if isSuccess {
		b.nextSkipCount = 0
		return
	}
	b.skipCount = b.nextSkipCount
	b.nextSkipCount = min(2*b.nextSkipCount+1, maxCount)
}

// isWorthDecoding reports whether compression has saved a third of rawBytes. A pin reads raw bytes in place, but must decode the
// whole of a compressed block.
func isWorthDecoding(savedBytes, rawBytes int) bool { return savedBytes >= rawBytes/3 }

// compressor compresses blocks.
type compressor struct {
	backoff
	output []byte
}

// compressBlock returns the body to store. entryBytes is the part of block that is not in encoded fragments.
func (c *compressor) compressBlock(mode Compression, block []byte, entryBytes int) (frameKind, []byte) {
	if mode == CompressionNone || entryBytes <= len(block)/minEntryShare || len(block) > compression.MaxBytes || c.takeSkip() {
		return frameRawBlock, block
	}
	var isCompressed bool
	c.output = bufferpool.GrowScratch(c.output[:0], compression.GetMaxOutputBytes(len(block)))
	c.output, isCompressed = compression.Append(c.output, block)
	isSmall := isCompressed && isWorthDecoding(len(block)-len(c.output), entryBytes)
	if c.recordResult(isSmall, maxSkipCount); !isSmall {
		return frameRawBlock, block
	}
	return frameCompressedBlock, c.output
}
