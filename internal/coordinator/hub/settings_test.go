package hub

import (
	"log/slog"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/network/wire"
	"github.com/dalmora-pay/retrace/internal/settings"
)

func TestAgentReceivesEachLaterRevisionOnce(t *testing.T) {
	hub := New(discardingHandler{}, nil, nil, slog.New(slog.DiscardHandler))
	defer hub.Close()
	hubSocket, agentSocket := net.Pipe()
	s, agent := &stream{conn: wire.NewConn(hubSocket, wire.ConnOptions{})}, wire.NewConn(agentSocket, wire.ConnOptions{})
	defer s.conn.Close()
	defer agent.Close()
	hub.mutex.Lock()
	hub.streams[s] = true
	hub.mutex.Unlock()
	hub.sendFirstRouting(s, settings.Version{Revision: 2})
	for _, revision := range []uint64{1, 2, 3, 3, 4} {
		hub.SetSettings(&settings.Settings{Version: settings.Version{Revision: revision}}, 0)
	}
	var actual []uint64
	for len(actual) < 2 {
		frame, err := agent.ReadFrame(nil)
		require.NoError(t, err)
		for _, body := range wire.Messages(frame) {
			received, err := wire.DecodeSettings(body)
			require.NoError(t, err)
			actual = append(actual, received.Revision)
		}
	}
	require.Equal(t, []uint64{3, 4}, actual)
}
