package membership

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
)

// newFleetCommand registers hostCount hosts, whose numbers start at first.
func newFleetCommand(first, hostCount int, generation uint64) *command {
	change := &command{}
	for number := first; number < first+hostCount; number++ {
		info := model.HostInfo{Name: fmt.Sprint("host-", number), Services: listServices(number, 3)}
		change.RegisterHosts = append(change.RegisterHosts, HostRecord{HostInfo: info, Generation: generation})
	}
	return change
}

// pollDelta returns the receiver's next state and the size of the sender's response.
func pollDelta(t testing.TB, receiver, sender *clusterState) (*clusterState, int) {
	encoded := encodeVersioned(sender.buildDelta(receiver.Version))
	delta, err := decodeVersioned[stateDelta](encoded)
	require.NoError(t, err)
	return receiver.applyDelta(delta), len(encoded)
}

func TestNodesThatPollEachOtherReachTheLeadersState(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	nodes := []*clusterState{{Topology: new(Topology)}, {}, {}, {}, {}} // The first applies the log.
	expectedByVersion := map[uint64][]byte{}
	for step := range 2000 {
		names := []string{fmt.Sprint("host-", random.IntN(20))}
		changes := []*command{
			newFleetCommand(random.IntN(16), 1+random.IntN(4), uint64(step)),
			{ExpireHosts: names}, {ArchiveHosts: names}, {DecommissionHosts: names}, {PurgeHosts: names},
		}
		nodes[0] = applyCommands(t, nodes[0], changes[random.IntN(len(changes))])
		expectedByVersion[nodes[0].Version] = encodeVersioned(nodes[0])
		receiver, sender := 1+random.IntN(3), nodes[random.IntN(len(nodes))]
		if step%600 == 599 { // It is further behind than the change log reaches.
			receiver, sender = 4, nodes[0]
		}
		if sender.Version > nodes[receiver].Version {
			nodes[receiver], _ = pollDelta(t, nodes[receiver], sender)
			require.ElementsMatch(t, sender.Hosts, nodes[receiver].Hosts)
			require.Equal(t, string(expectedByVersion[sender.Version]), string(encodeVersioned(nodes[receiver])))
		}
	}
}

func TestOneChangeInALargeFleetSendsAndWritesOneHost(t *testing.T) {
	const maxBytes = 1000
	path, logger := filepath.Join(t.TempDir(), "state"), slog.New(slog.DiscardHandler)
	leader := applyCommands(t, &clusterState{Topology: new(Topology)}, newFleetCommand(0, 4000, 1))
	for generation := range uint64(3) {
		cache, err := loadStateCache(path, logger)
		require.NoError(t, err)
		next, responseBytes := pollDelta(t, cache.getState(), leader)
		cache.publish(next)
		require.NoError(t, cache.persist())
		require.Equal(t, leader.Hosts, cache.getState().Hosts)
		if generation > 0 {
			written, err := os.ReadFile(path + deltaSuffix)
			require.NoError(t, err)
			require.Less(t, max(responseBytes, len(written)), maxBytes)
		}
		leader = applyCommands(t, leader, newFleetCommand(int(generation), 1, 2))
	}
}

func BenchmarkPollOneChangeOf4000Hosts(b *testing.B) {
	receiver, _ := (&clusterState{Topology: new(Topology)}).applyCommand(newFleetCommand(0, 4000, 1))
	sender, _ := receiver.applyCommand(newFleetCommand(7, 1, 2))
	for name, receiver := range map[string]*clusterState{"delta": receiver, "whole state": {}} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_, responseBytes := pollDelta(b, receiver, sender)
				b.ReportMetric(float64(responseBytes), "response-bytes")
			}
		})
	}
}
