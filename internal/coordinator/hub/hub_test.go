package hub

import (
	"log/slog"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/coordinator/membership"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/wire"
)

type discardingHandler struct{ Handler }

func (discardingHandler) HandleHello(*Host) {}

func (discardingHandler) HandleSession(*Session, bool) {}

func TestUnregisteredHostStaysOnlyWhileConnectedOrAnnounced(t *testing.T) {
	hub := New(discardingHandler{}, nil, nil, slog.New(slog.DiscardHandler))
	defer hub.Close()
	for _, name := range []string{"connected", "announced", "removed", "removed before its registration was seen"} {
		if session := hub.openSession(wire.Channel{}, 0, &wire.Hello{HostInfo: model.HostInfo{Name: name}}); name != "connected" {
			session.close()
		}
	}
	hub.SetRegistry([]*membership.HostRecord{{HostInfo: model.HostInfo{Name: "removed"}}}, func(string) bool { return true })
	require.Len(t, hub.ListHosts(), 4)

	hub.SetRegistry(nil, func(name string) bool { return slices.Contains([]string{"announced", "removed"}, name) })
	var actual []string
	for _, host := range hub.ListHosts() {
		actual = append(actual, host.Name)
	}
	require.ElementsMatch(t, []string{"connected", "announced"}, actual)
}
