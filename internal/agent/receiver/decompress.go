package receiver

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/bits"
	"sync"
	"sync/atomic"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
)

const (
	// Estimates of the memory of a gzip decoder, and of a zstd decoder apart from its window.
	gzipDecoderBytes  = 64 << 10
	zstdDecoderBytes  = 1536 << 10
	decoderInputBytes = 16 << 10
	// minGzipDecoderCount decoders are exempt from the budget.
	minGzipDecoderCount = 8
	// maxZstdWindowBytes is the limit of RFC 9659 for the content coding zstd.
	maxZstdWindowBytes = 8 << 20
	// minZstdWindowBytes lets one decoder serve all small requests.
	minZstdWindowBytes = 1 << 20
)

// compression is the content coding of a request.
type compression uint8

const (
	compressionNone compression = iota
	compressionGzip
	compressionZstd
)

func (c compression) String() string { return [...]string{"identity", "gzip", "zstd"}[c] }

// compressionsByName has the values of the headers Content-Encoding and grpc-encoding.
var compressionsByName = map[string]compression{"": compressionNone, "identity": compressionNone, "gzip": compressionGzip, "zstd": compressionZstd}

// decompressor streams the content of one request. Its decoders are created on first use.
type decompressor struct {
	io.Reader       // One of the decoders.
	gzipDecoder     gzip.Reader
	zstdDecoder     *zstd.Decoder
	zstdWindowBytes int // The limit of zstdDecoder.

	input           *bufio.Reader
	source          io.LimitedReader // It only counts: N starts at math.MaxInt64.
	compressedBytes int64            // Negative if it is unknown.
}

// estimateTotalBytes applies the compression ratio so far to compressedBytes. It is not positive if that is unknown.
func (d *decompressor) estimateTotalBytes(readBytes int) int64 {
	consumedBytes := math.MaxInt64 - d.source.N - int64(d.input.Buffered())
	return min(d.compressedBytes, MaxRequestBytes) * int64(readBytes) / max(consumedBytes, 1)
}

// decompressorPool is safe for concurrent use.
type decompressorPool struct {
	memory      *requestMemory
	free        [compressionZstd + 1]sync.Pool // Of *decompressor.
	activeCount atomic.Int32
}

// openContent reads the header of a compressed body. The caller calls release after its last read, also after an error.
func (pool *decompressorPool) openContent(ctx context.Context, sent payload) (content *decompressor, release func(), err error) {
	activeCount := pool.activeCount.Add(1)
	content, _ = pool.free[sent.compression].Get().(*decompressor)
	if content == nil {
		if activeCount > minGzipDecoderCount && !pool.memory.budget.CanAllocateForClient(gzipDecoderBytes) {
			return nil, func() { pool.activeCount.Add(-1) }, errBusy
		}
		content = &decompressor{input: bufio.NewReaderSize(nil, decoderInputBytes)}
	}
	content.source, content.compressedBytes = io.LimitedReader{R: sent.reader, N: math.MaxInt64}, sent.length
	content.input.Reset(&content.source)
	if sent.compression == compressionGzip {
		content.Reader = &content.gzipDecoder
		err = content.gzipDecoder.Reset(content.input)
	} else {
		err = pool.resetZstdDecoder(ctx, content)
	}
	return content, func() {
		content.source.R = nil
		pool.free[sent.compression].Put(content)
		pool.activeCount.Add(-1)
	}, err
}

// resetZstdDecoder gives content a decoder for the window of the first frame.
func (pool *decompressorPool) resetZstdDecoder(ctx context.Context, content *decompressor) (err error) {
	prefix, readErr := content.input.Peek(zstd.HeaderMaxSize)
	var header zstd.Header
	if err := header.Decode(prefix); err != nil {
		return errors.Join(err, readErr)
	}
	requiredBytes := header.WindowSize
	if header.SingleSegment {
		requiredBytes = header.FrameContentSize
	}
	if requiredBytes > maxZstdWindowBytes {
		return fmt.Errorf("%w: its window has %d bytes, expected at most %d", errTooLarge, requiredBytes, maxZstdWindowBytes)
	}
	if windowBytes := 1 << bits.Len64(max(requiredBytes, minZstdWindowBytes)-1); windowBytes > content.zstdWindowBytes {
		content.zstdDecoder, content.zstdWindowBytes = nil, 0
		if !pool.memory.waitForHeap(ctx, windowBytes+zstdDecoderBytes) {
			return errBusy
		}
		// With a concurrency of 1 the decoder has no goroutine, so it needs no Close.
		if content.zstdDecoder, err = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderLowmem(true), zstd.WithDecoderMaxWindow(uint64(windowBytes))); err != nil {
			return err
		}
		content.zstdWindowBytes = windowBytes
	}
	content.Reader = content.zstdDecoder
	return content.zstdDecoder.Reset(content.input)
}
