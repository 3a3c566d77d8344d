package peer

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/dalmora-pay/retrace/internal/network/transport"
	"github.com/dalmora-pay/retrace/internal/system/bufferpool"
)

// On a write stream the sender writes one message, and the receiver answers with one of these bytes. Unlike an HTTP
// request body, which is copied in pieces of 32 KiB, a message is written directly from the sender's memory.
const (
	answerDurable byte = 1
	answerFailed  byte = 2
)

// coalescedBytes is the size of one TLS record. A header shares it with the start of its body.
const coalescedBytes = 16 << 10

var (
	errRejected = errors.New("node could not store the data; its log has the cause")

	writers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, coalescedBytes) }}
)

// StreamPool holds the idle write streams to one node. Its capacity bounds their count.
type StreamPool chan net.Conn

// Send writes parts as one message, and returns nil once the receiver has made it durable.
func (pool StreamPool) Send(ctx context.Context, dial func(context.Context) (net.Conn, error), parts ...[]byte) error {
	select {
	case stream := <-pool:
		if err := pool.exchangeMessage(ctx, stream, parts); err == nil || errors.Is(err, errRejected) || ctx.Err() != nil {
			return err
		}
		// The node may have restarted, which broke all its idle streams.
		pool.CloseAll()
	default:
	}
	stream, err := dial(ctx)
	if err != nil {
		return err
	}
	return pool.exchangeMessage(ctx, stream, parts)
}

// exchangeMessage sends one message and reads the answer. It then closes the stream or makes it idle.
func (pool StreamPool) exchangeMessage(ctx context.Context, stream net.Conn, parts [][]byte) error {
	stop := context.AfterFunc(ctx, func() { stream.Close() })
	writer := writers.Get().(*bufio.Writer)
	writer.Reset(stream)
	for _, part := range parts {
		_, _ = writer.Write(part) // Flush returns the error.
	}
	err := writer.Flush()
	writer.Reset(nil)
	writers.Put(writer)
	var answer [1]byte
	if err == nil {
		_, err = io.ReadFull(stream, answer[:])
	}
	if !stop() || err != nil {
		stream.Close()
		return errors.Join(ctx.Err(), err)
	}
	select {
	case pool <- stream:
	default:
		stream.Close()
	}
	if answer[0] != answerDurable {
		return errRejected
	}
	return nil
}

// CloseSurplus closes one stream if more than retainedCount are idle, so a load that needs them all causes few dials.
func (pool StreamPool) CloseSurplus(retainedCount int) {
	if len(pool) > retainedCount {
		select {
		case stream := <-pool:
			stream.Close()
		default:
		}
	}
}

// CloseAll closes the idle streams. The pool stays usable.
func (pool StreamPool) CloseAll() {
	for range len(pool) {
		pool.CloseSurplus(0)
	}
}

// RequireNode rejects a request whose parameter "node" is not name. A replacement may have the address of the node
// that it replaces, and one disk must not count as two.
func RequireNode(name string, handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Query().Get("node") != name {
			http.Error(writer, "request is addressed to another node than "+name, http.StatusMisdirectedRequest)
			return
		}
		handler.ServeHTTP(writer, request)
	})
}

// NewStreamHandler serves write streams. It calls receive for each message, until that fails or the request's context ends.
func NewStreamHandler(receive func(net.Conn) error) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		stream, err := transport.AcceptStream(writer, request)
		if err != nil {
			return
		}
		defer stream.Close()
		defer context.AfterFunc(request.Context(), func() { stream.Close() })()
		buffered := &bufferedStream{stream, bufio.NewReaderSize(stream, coalescedBytes)}
		for err == nil {
			err = receive(buffered)
		}
	})
}

// bufferedStream gets the header and the body of a small message with one system call.
type bufferedStream struct {
	net.Conn
	reader *bufio.Reader
}

func (s *bufferedStream) Read(buffer []byte) (int, error) { return s.reader.Read(buffer) }

// ReceiveMessage reads the rest of a message of length bytes, passes the whole message to store, and answers.
func ReceiveMessage(stream net.Conn, header []byte, length int64, store func(message []byte) (isDurable bool)) error {
	message := append(bufferpool.Bytes.Get(int(length)), header...)[:length]
	defer bufferpool.Bytes.Put(message)
	err := stream.SetReadDeadline(time.Now().Add(GetTransferTimeout(length)))
	if err == nil {
		_, err = io.ReadFull(stream, message[len(header):])
	}
	if err := errors.Join(err, stream.SetReadDeadline(time.Time{})); err != nil {
		return err
	}
	answer := answerFailed
	if store(message) {
		answer = answerDurable
	}
	_, err = stream.Write([]byte{answer})
	return err
}
