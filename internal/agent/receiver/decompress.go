package receiver

import (
	"bufio"
	"context"
	"errors"
	"io"
	"math"
	"sync"
	"sync/atomic"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/semaphore"

	"github.com/dalmora-pay/retrace/internal/agent/memlimit"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

const (
	// Estimates of the memory of a gzip decoder, and of a zstd decoder apart from its window.
	gzipDecoderBytes  = 64 << 10
	zstdDecoderBytes  = 1 << 20
	decoderInputBytes = 16 << 10
	// minGzipDecoderCount decoders are exempt from the budget.
	minGzipDecoderCount = 8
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

// zstdDecoder is pooled apart from its decompressor, so that a request that waits for its turn holds none.
type zstdDecoder struct {
	*zstd.Decoder
	maxWindowBytes int
}

// decompressor streams the content of one request.
type decompressor struct {
	io.Reader     // One of the decoders.
	gzipDecoder   gzip.Reader
	zstdDecoder   *zstdDecoder
	admittedBytes int64 // Its share of decompressorPool.windowBytes.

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
	memory       *requestMemory
	free         sync.Pool // Of *decompressor.
	zstdDecoders sync.Pool // Of *zstdDecoder.
	activeCount  atomic.Int32
	// windowBytes admits zstd requests by their windows, so that those leave memory for the bodies.
	windowBytes    *semaphore.Weighted
	maxWindowBytes int64
}

func newDecompressorPool(memory *requestMemory, bufferBytes int64) *decompressorPool {
	maxWindowBytes := int64(memlimit.GetWorkingBytes(bufferBytes) / 4)
	return &decompressorPool{memory: memory, windowBytes: semaphore.NewWeighted(maxWindowBytes), maxWindowBytes: maxWindowBytes}
}

// openContent reads the header of a compressed body. The caller calls release after its last read, also after an error.
func (pool *decompressorPool) openContent(ctx context.Context, sent payload) (content *decompressor, release func(), err error) {
	activeCount := pool.activeCount.Add(1)
	content, _ = pool.free.Get().(*decompressor)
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
		if content.zstdDecoder != nil {
			pool.zstdDecoders.Put(content.zstdDecoder)
		}
		pool.windowBytes.Release(content.admittedBytes)
		content.Reader, content.zstdDecoder, content.source.R, content.admittedBytes = nil, nil, nil, 0
		pool.free.Put(content)
		pool.activeCount.Add(-1)
	}, err
}

// limitZstdWindow returns the window of the frame that starts with prefix. A streaming encoder declares megabytes however little it
// writes, but no match reaches before the start of the content. So a window above maxContentBytes is lowered in place.
func limitZstdWindow(prefix []byte, maxContentBytes int) (windowBytes uint64, err error) {
	var header zstd.Header
	if err := header.Decode(prefix); err != nil || header.SingleSegment || header.Skippable {
		return header.FrameContentSize, err
	}
	const descriptorOffset = 5 // RFC 8878, section 3.1.1.1.2.
	getWindowBytes := func(descriptor byte) uint64 { return (8 + uint64(descriptor&7)) << (7 + descriptor>>3) }
	for prefix[descriptorOffset] > 0 && getWindowBytes(prefix[descriptorOffset]-1) >= uint64(maxContentBytes) {
		prefix[descriptorOffset]--
	}
	return getWindowBytes(prefix[descriptorOffset]), nil
}

// resetZstdDecoder gives content a decoder for the window of the first frame.
func (pool *decompressorPool) resetZstdDecoder(ctx context.Context, content *decompressor) error {
	prefix, readErr := content.input.Peek(zstd.HeaderMaxSize)
	requiredBytes, err := limitZstdWindow(prefix, pool.memory.maxRequestBytes)
	if err != nil {
		return errors.Join(err, readErr)
	}
	if requiredBytes > 2*uint64(pool.memory.maxRequestBytes) { // A single segment, whose window is its content.
		return pool.memory.newTooLargeError()
	}
	windowBytes := max(int(requiredBytes), minZstdWindowBytes)
	if !pool.admitWindow(ctx, content, windowBytes) {
		return errBusy
	}
	if content.zstdDecoder == nil {
		// With a concurrency of 1 the decoder has no goroutine, so it needs no Close.
		decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderLowmem(true), zstd.WithDecoderMaxWindow(uint64(windowBytes)))
		if err != nil {
			return err
		}
		content.zstdDecoder = &zstdDecoder{decoder, windowBytes}
	}
	content.Reader = content.zstdDecoder
	return content.zstdDecoder.Reset(content.input)
}

// admitWindow waits up to admissionTimeout for the request's turn, and for an idle decoder or the memory of a new one.
func (pool *decompressorPool) admitWindow(ctx context.Context, content *decompressor, windowBytes int) bool {
	defer pool.memory.backlog.startWait(ctx)()
	ctx, cancel := context.WithTimeout(ctx, admissionTimeout)
	defer cancel()
	defer pollUntilStopped(ctx, pool.memory.reclaimMemory)()
	weight := min(int64(windowBytes), pool.maxWindowBytes)
	if pool.windowBytes.Acquire(ctx, weight) != nil {
		return false
	}
	content.admittedBytes = weight
	if idle, _ := pool.zstdDecoders.Get().(*zstdDecoder); idle != nil && idle.maxWindowBytes >= windowBytes {
		content.zstdDecoder = idle
		return true
	}
	for !pool.memory.budget.CanAllocate(windowBytes + zstdDecoderBytes) {
		if !wait.Sleep(ctx, stallPollInterval) {
			return false
		}
	}
	return true
}
