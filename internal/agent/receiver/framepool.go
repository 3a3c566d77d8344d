package receiver

import (
	"sync"

	"google.golang.org/grpc/mem"
)

// maxFrameBytes is the size of all HTTP/2 data frames of a gRPC message except its last.
const maxFrameBytes = 16 << 10

// framePool is the default pool of grpc-go, except that it does not clear the buffer of a full frame, which a read overwrites.
type framePool struct{ frames sync.Pool }

func (pool *framePool) Get(length int) *[]byte {
	if length != maxFrameBytes {
		return mem.DefaultBufferPool().Get(length)
	}
	if frame, isReused := pool.frames.Get().(*[]byte); isReused {
		return frame
	}
	return new(make([]byte, length))
}

func (pool *framePool) Put(buffer *[]byte) {
	if len(*buffer) == maxFrameBytes && cap(*buffer) == maxFrameBytes {
		pool.frames.Put(buffer)
	} else {
		mem.DefaultBufferPool().Put(buffer)
	}
}
