package collector

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/coordinator/shard"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/wire"
)

func newUnstartedIntake() *intake {
	options := &Options{clock: &shardClock{epoch: time.Now()}}
	options.proposer = newProposer(options)
	return &intake{options: options}
}

func TestCommitRunsOnlyTheCallbackOfItsCommandAndOnlyOnce(t *testing.T) {
	p, actual := newUnstartedIntake().options.proposer, map[string][]uint64{}
	for _, name := range []string{"first", "second"} {
		p.queueCommand(new(shard.Command), nil)
		p.queueCommand(new(shard.Command), func(index uint64) { actual[name] = append(actual[name], index) })
	}
	entries := p.takeEntries()
	for index, entry := range append(entries, entries...) {
		var command shard.Command
		require.NoError(t, command.Decode(entry))
		p.handleApplied(uint64(index), command.Sequence)
	}
	require.Equal(t, map[string][]uint64{"first": {1}, "second": {3}}, actual)
	require.Empty(t, p.takeEntries())
}

// A proposed trigger may commit in the next term, so its client must not be told that it was refused.
func TestEndOfATermAnswersEachWaitingTriggerOnce(t *testing.T) {
	in := newUnstartedIntake()
	proposed, unproposed := make(chan model.Outcome, 2), make(chan model.Outcome, 2)
	in.appendLocked(shard.Submission{TraceID: model.TraceID{1}, Trigger: model.Trigger{Name: "slow"}}, waiter{outcome: proposed})
	in.queueBatches()
	in.appendLocked(shard.Submission{TraceID: model.TraceID{2}, Trigger: model.Trigger{Name: "slow"}}, waiter{outcome: unproposed})
	committed := in.batches[0]
	in.close()
	in.removeBatch(committed)
	committed.sendOutcome(wire.Paced, model.OutcomeAccepted)
	in.submitNameless(model.TraceID{3}, shard.NotDeferred)

	require.Equal(t, []int{1, 1, 0}, []int{len(proposed), len(unproposed), len(in.batches)})
	require.Equal(t, model.OutcomeUnknown, <-proposed)
	require.Equal(t, model.OutcomeNotLeader, <-unproposed)
	require.Equal(t, model.OutcomeNotLeader, <-in.submit(&model.TriggerRequest{TraceID: model.TraceID{4}, Name: "slow"}, "node"))
}

func TestRecordOfAClockJumpPrecedesEveryCommandWithTheCorrectedTime(t *testing.T) {
	in := newUnstartedIntake()
	p := in.options.proposer
	p.queueCommand(&shard.Command{FleetRecord: []byte("earlier")}, nil)
	in.appendLocked(shard.Submission{TraceID: model.TraceID{1}, Trigger: model.Trigger{Name: "slow"}}, waiter{})
	in.queueBatches()
	taken := make(chan [][]byte)
	p.correctClock(time.Hour, func() []byte {
		go func() { taken <- p.takeEntries() }()
		return []byte("jump")
	})
	var records []string
	for _, entry := range <-taken {
		var command shard.Command
		require.NoError(t, command.Decode(entry))
		require.GreaterOrEqual(t, command.Time, time.Hour)
		records = append(records, string(command.FleetRecord))
	}
	require.Equal(t, []string{"jump", "", ""}, records)
}
