package replicated

import (
	"context"
	"io"
	"net"
	"net/url"
	"slices"

	"github.com/dalmora-pay/retrace/internal/store/peer"
	"github.com/dalmora-pay/retrace/internal/store/segment"
)

// retainedStreamCount is the number of idle streams that a leader keeps to a replica after a burst.
const retainedStreamCount = 4

func (b *Backend) sendSegment(node peer.Replica, destination *target, data []byte) error {
	ctx, cancel := context.WithTimeout(b.ctx, peer.GetTransferTimeout(int64(len(data))))
	defer cancel()
	return destination.idleStreams.Send(ctx, func(ctx context.Context) (net.Conn, error) {
		return b.Peers.DialStream(ctx, node, "/segments?node="+url.QueryEscape(node.Name))
	}, data)
}

// trimIdleStreams closes at most one stream to each node.
func (b *Backend) trimIdleStreams(isLeading bool) {
	nodes := b.Peers.ListNodes()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for name, destination := range b.targets {
		retainedCount := 0
		if isLeading && slices.ContainsFunc(nodes, func(node peer.Replica) bool { return node.Name == name }) {
			retainedCount = retainedStreamCount
		}
		destination.idleStreams.CloseSurplus(retainedCount)
	}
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
	return peer.ReceiveMessage(stream, encodedHeader[:], header.Length, func(data []byte) bool {
		if err = header.VerifyBody(data); err == nil {
			err = b.storeSegment(&header, data)
		}
		if err != nil {
			b.rejectionLog.Do(func() { b.Logger.Error("segment from the leader was not stored", "error", err) })
		}
		return err == nil
	})
}
