package replicated

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/store/peer"
	"github.com/dalmora-pay/retrace/internal/store/segment"
	"github.com/dalmora-pay/retrace/internal/transport"
)

// On a segment stream the leader sends one segment, and the replica answers with one of these bytes. Unlike an HTTP
// request body, which is copied in pieces of 32 KiB, a segment takes one write from the Builder's memory.
const (
	answerDurable byte = 1
	answerFailed  byte = 2
)

// retainedStreamCount is the number of idle streams that a leader keeps to a replica after a burst.
const retainedStreamCount = 4

var errRejected = errors.New("replica could not store the segment; its log has the cause")

func (b *Backend) sendSegment(node peer.Replica, destination *target, data []byte) error {
	ctx, cancel := context.WithTimeout(b.ctx, peer.GetTransferTimeout(int64(len(data))))
	defer cancel()
	select {
	case stream := <-destination.idleStreams:
		if err := destination.exchange(ctx, stream, data); err == nil || errors.Is(err, errRejected) {
			return err
		}
		// The replica may have restarted, which broke all its idle streams.
		destination.closeIdleStreams()
	default:
	}
	stream, err := b.Peers.DialStream(ctx, node, "/segments?node="+url.QueryEscape(node.Name))
	if err != nil {
		return err
	}
	return destination.exchange(ctx, stream, data)
}

// exchange sends one segment and reads the answer. It then closes the stream or makes it idle.
func (t *target) exchange(ctx context.Context, stream net.Conn, data []byte) error {
	stop := context.AfterFunc(ctx, func() { stream.Close() })
	var answer [1]byte
	_, err := stream.Write(data)
	if err == nil {
		_, err = io.ReadFull(stream, answer[:])
	}
	if !stop() || err != nil {
		stream.Close()
		return errors.Join(ctx.Err(), err)
	}
	t.idleStreams <- stream
	if answer[0] != answerDurable {
		return errRejected
	}
	return nil
}

func (t *target) closeIdleStream() {
	select {
	case stream := <-t.idleStreams:
		stream.Close()
	default:
	}
}

func (t *target) closeIdleStreams() {
	for range len(t.idleStreams) {
		t.closeIdleStream()
	}
}

// trimIdleStreams closes at most one stream to each node, so a load that needs them all causes few dials.
func (b *Backend) trimIdleStreams(isLeading bool) {
	nodes := b.Peers.ListNodes()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for name, destination := range b.targets {
		isInUse := isLeading && slices.ContainsFunc(nodes, func(node peer.Replica) bool { return node.Name == name })
		if !isInUse || len(destination.idleStreams) > retainedStreamCount {
			destination.closeIdleStream()
		}
	}
}

func (b *Backend) serveSegmentStream(writer http.ResponseWriter, request *http.Request) {
	// A replacement may have the address of the node that it replaces. One disk must not count as two voters.
	if request.URL.Query().Get("node") != b.Peers.LocalName {
		http.Error(writer, "segment stream is addressed to another node", http.StatusMisdirectedRequest)
		return
	}
	stream, err := transport.AcceptStream(writer, request)
	if err != nil {
		return
	}
	defer stream.Close()
	defer context.AfterFunc(request.Context(), func() { stream.Close() })()
	for err == nil {
		err = b.receiveSegment(stream)
	}
	b.Logger.Debug("segment stream ended", "error", err)
}

func (b *Backend) receiveSegment(stream net.Conn) error {
	var encodedHeader [segment.HeaderBytes]byte
	if _, err := io.ReadFull(stream, encodedHeader[:]); err != nil {
		return err
	}
	header, err := segment.DecodeHeader(encodedHeader[:])
	if err != nil {
		return err
	}
	defer b.disk.markIncoming(header)()
	buffer := b.receiveBuffers.Get().(*[]byte)
	*buffer = slices.Grow((*buffer)[:0], int(header.Length))
	data := append(*buffer, encodedHeader[:]...)[:header.Length]
	if !segment.IsOversized(data) {
		defer b.receiveBuffers.Put(buffer)
	}
	if err := readWithTimeout(stream, data[segment.HeaderBytes:]); err != nil {
		return err
	}
	if err = header.VerifyBody(data); err == nil {
		err = b.storeSegment(&header, data)
	}
	answer := answerDurable
	if err != nil {
		answer = answerFailed
		b.rejectionLog.Do(func() { b.Logger.Error("segment from the leader was not stored", "error", err) })
	}
	_, err = stream.Write([]byte{answer})
	return err
}

func readWithTimeout(stream net.Conn, data []byte) error {
	if err := stream.SetReadDeadline(time.Now().Add(peer.GetTransferTimeout(int64(len(data))))); err != nil {
		return err
	}
	if _, err := io.ReadFull(stream, data); err != nil {
		return err
	}
	return stream.SetReadDeadline(time.Time{})
}
