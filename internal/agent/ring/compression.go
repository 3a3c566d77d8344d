package ring

import (
	"fmt"
	"math"
	"slices"

	"github.com/dalmora-pay/retrace/internal/encoding/compression"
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

// maxSkippedBlockCount bounds the backoff after blocks that did not compress.
const maxSkippedBlockCount = 31

// compressor compresses blocks. It backs off exponentially on incompressible input.
type compressor struct {
	mode         Compression
	backoffCount int // The number of blocks to skip after the next failure.
	skipCount    int // The number of blocks to skip now.
	output       []byte
}

// compressBlock returns the body to store. A block stays raw unless it shrinks by a third, because a pin reads a raw
// block in place but must decode the whole of a compressed one.
func (c *compressor) compressBlock(block []byte) (frameKind, []byte) {
	if c.mode == CompressionNone || len(block) == 0 || len(block) > compression.MaxBytes {
		return frameRawBlock, block
	}
	if c.skipCount > 0 {
		c.skipCount--
		return frameRawBlock, block
	}
	var isCompressed bool
	if c.output, isCompressed = compression.Append(c.output[:0], block); isCompressed && len(c.output) <= len(block)*2/3 {
		c.backoffCount = 0
		return frameCompressedBlock, c.output
	}
	c.skipCount, c.backoffCount = c.backoffCount, min(2*c.backoffCount+1, maxSkippedBlockCount)
	return frameRawBlock, block
}
