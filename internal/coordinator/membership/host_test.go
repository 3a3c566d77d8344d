package membership

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
)

func applyCommands(t *testing.T, state *clusterState, commands ...*command) *clusterState {
	for _, c := range commands {
		var err error
		state, err = state.applyCommand(c)
		require.NoError(t, err)
	}
	return state
}

func newRegistration(generation uint64, cause Cause) *command {
	return &command{RegisterHosts: []HostRecord{{model.HostInfo{Name: "host"}, generation, Departure{Cause: cause}}}}
}

func TestOnlyANewProcessUndoesADrain(t *testing.T) {
	running, leaving, restarted := newRegistration(1, ""), newRegistration(1, CauseDrained), newRegistration(2, "")
	state := applyCommands(t, &clusterState{Topology: new(Topology)}, running, leaving, running, leaving, &command{ExpireHosts: []string{"host"}})
	require.Equal(t, Departure{Cause: CauseDrained, StateVersion: 2}, state.Hosts[0].Departure)
	require.True(t, state.containsHost(running.RegisterHosts[0]) && state.containsHost(leaving.RegisterHosts[0]))
	state = applyCommands(t, state, restarted, leaving, &command{PurgeHosts: []string{"host"}})
	require.Equal(t, []*HostRecord{&restarted.RegisterHosts[0]}, state.Hosts)
}

func TestSilentHostExpiresAndIsArchivedUntilItReturnsOrIsDecommissioned(t *testing.T) {
	state := applyCommands(t, &clusterState{Topology: new(Topology)}, newRegistration(1, ""))
	var absent absences
	advanceTime := func(duration time.Duration, isResponsive bool) {
		for range duration / time.Second {
			var change *command
			absent, change = absent.advanceTime(state.Hosts, map[string]bool{"host": isResponsive}, time.Second, defaultHostExpiry)
			state = applyCommands(t, state, change)
		}
	}
	advanceTime(time.Minute, false)
	advanceTime(time.Second, true)
	advanceTime(time.Minute, false)
	require.False(t, state.Hosts[0].HasDeparted())
	advanceTime(time.Second, false)
	require.Equal(t, CauseExpired, state.Hosts[0].Departure.Cause)
	advanceTime(model.LateWindow, false)
	require.False(t, state.Hosts[0].Departure.IsArchived)
	advanceTime(time.Second, false)
	require.True(t, state.Hosts[0].Departure.IsArchived)
	advanceTime(2*model.LateWindow, false)
	require.Len(t, state.Hosts, 1)
	require.Empty(t, applyCommands(t, state, &command{DecommissionHosts: []string{"host"}}).Hosts)
	require.Zero(t, applyCommands(t, state, newRegistration(1, "")).Hosts[0].Departure)

	state = applyCommands(t, state, newRegistration(2, CauseDrained))
	advanceTime(model.LateWindow, false)
	require.Len(t, state.Hosts, 1)
	advanceTime(time.Second, false)
	require.Empty(t, state.Hosts)
}

func TestArchiveDropsTheHostsThatExpiredFirst(t *testing.T) {
	state := applyCommands(t, &clusterState{Topology: new(Topology)}, newFleetCommand(0, maxArchivedHosts+2, 1))
	var names []string
	for _, host := range state.Hosts[1:] {
		names = append(names, host.Name)
	}
	state = applyCommands(t, state, &command{ExpireHosts: []string{"host-7"}}, &command{ExpireHosts: names}, &command{ArchiveHosts: names})
	require.Len(t, state.Hosts, maxArchivedHosts+1)
	require.Nil(t, state.getHost("host-7"))
}

func TestRolesThatOutlastAnAnnouncement(t *testing.T) {
	previous := model.HostInfo{Incarnation: 1, Roles: model.RoleUnlinked | model.RoleConsumer}
	require.Equal(t, model.RoleConsumer, MergeHostInfo(previous, model.HostInfo{Incarnation: 1}).Roles)
	reincarnated := model.HostInfo{Incarnation: 2}
	require.Equal(t, previous.Roles, MergeHostInfo(MergeHostInfo(previous, reincarnated), reincarnated).Roles)
}

func listServices(first, count int) (services []string) {
	for index := range count {
		services = append(services, "service-"+strconv.Itoa(first+index))
	}
	return services
}

// A quadratic merge of these lists takes 10^11 comparisons, and so exceeds the timeout of `go test`.
func TestMergeOfLongListsDropsNoAnnouncedService(t *testing.T) {
	const count = 400_000
	announced := listServices(count/2, count)
	require.True(t, slices.Equal(announced, mergeServices(listServices(0, count), announced)))
}

func BenchmarkMergeServices(b *testing.B) {
	known, announced := listServices(0, 1000), listServices(0, 1001)
	for b.Loop() {
		mergeServices(known, announced)
	}
}
