package hub

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/coordinator/membership"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/wire"
)

func TestArchivedHostThatReturnsWithANewBufferIsReincarnated(t *testing.T) {
	archived := []*membership.HostRecord{{
		HostInfo:  model.HostInfo{Name: "host", Incarnation: 1, Services: []string{"ledger"}},
		Departure: membership.Departure{Cause: membership.CauseExpired, IsArchived: true},
	}}
	for name, test := range map[string]struct {
		incarnation       uint64
		earlierRegistries [][]*membership.HostRecord
		laterRegistry     []*membership.HostRecord
		expected          bool
	}{
		"new buffer":             {2, [][]*membership.HostRecord{archived}, nil, true},
		"hello precedes archive": {2, nil, archived, true},
		"same buffer":            {1, [][]*membership.HostRecord{archived}, archived, false},
		"decommissioned":         {2, [][]*membership.HostRecord{archived, nil}, nil, false},
	} {
		t.Run(name, func(t *testing.T) {
			hub := New(discardingHandler{}, nil, nil, slog.New(slog.DiscardHandler))
			defer hub.Close()
			for _, records := range test.earlierRegistries {
				hub.SetRegistry(records, nil)
			}
			session := hub.openSession(wire.Channel{}, 0, &wire.Hello{HostInfo: model.HostInfo{Name: "host", Incarnation: test.incarnation}})
			defer session.close()
			hub.SetRegistry(test.laterRegistry, nil)
			expected := model.HostInfo{Name: "host", Incarnation: test.incarnation, Reincarnated: test.expected}
			require.Equal(t, expected, session.Host.GetAnnouncement().HostInfo)
			require.Empty(t, session.Host.GetInfo().Services)
		})
	}
}
