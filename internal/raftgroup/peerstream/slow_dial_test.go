package peerstream

import (
	"context"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/dalmora-pay/retrace/internal/system/wait"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestStreamOpensAlthoughEveryHandshakeIsSlow(t *testing.T) {
	testutil.RunWithFakeClock(t, func(t *testing.T) {
		const handshakeDuration = 3 * time.Second
		received := make(chan *raftpb.Message, 2)
		sender := NewSender(func(ctx context.Context, _ string) (net.Conn, error) {
			if !wait.Sleep(ctx, handshakeDuration) {
				return nil, ctx.Err()
			}
			local, remote := net.Pipe()
			go func() { _ = Receive(t.Context(), remote, func(message *raftpb.Message) { received <- message }) }()
			return local, nil
		}, slog.New(slog.DiscardHandler))
		defer sender.Close()
		sender.Send("peer", &raftpb.Message{Index: new(uint64(1))})
		time.Sleep(handshakeDuration + time.Millisecond)
		require.True(t, sender.IsConnected("peer"))
		sender.Send("peer", &raftpb.Message{Index: new(uint64(2))})
		require.EqualValues(t, 2, (<-received).GetIndex(), "a message that waited for the whole handshake is outdated")
	})
}
