package collector

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/dalmora-pay/retrace/internal/coordinator/shard"
	"github.com/dalmora-pay/retrace/internal/raftgroup"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

// proposer appends the commands of one term to the shard's log. The commands of one tick of the node's clock share one
// Raft message and one fsync. It is thread-safe.
type proposer struct {
	options *Options
	wake    wait.Signal

	clockMutex sync.Mutex // Held while commands get their shard time, and acquired before mutex.

	mutex     sync.Mutex
	queued    []*shard.Command
	sequence  uint64
	callbacks map[uint64]func(index uint64) // By Command.Sequence, until the command is applied.
}

func newProposer(options *Options) *proposer {
	return &proposer{options: options, wake: wait.NewSignal(), callbacks: map[uint64]func(uint64){}}
}

// queueCommand takes ownership of command and does not block. Commands are applied in the order of the calls, unless the
// term ends first. onApplied, which may be nil, then gets the Raft index on the goroutine that applies the log.
func (p *proposer) queueCommand(command *shard.Command, onApplied func(index uint64)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if onApplied != nil {
		p.sequence++
		command.Sequence, p.callbacks[p.sequence] = p.sequence, onApplied
	}
	p.queued = append(p.queued, command)
	p.wake.Notify()
}

// correctClock adds missed to the shard time. The result of takeRecord precedes every command with the corrected time in the
// log, so that a later leader that continues from that time knows of the correction.
func (p *proposer) correctClock(missed time.Duration, takeRecord func() []byte) {
	p.clockMutex.Lock()
	defer p.clockMutex.Unlock()
	p.options.clock.addTime(missed)
	p.prependRecord(takeRecord())
}

// prependRecord queues a record of the fleet before all other commands. It replaces the records in those.
func (p *proposer) prependRecord(record []byte) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, command := range p.queued {
		command.FleetRecord = nil
	}
	p.queued = slices.Insert(p.queued, 0, &shard.Command{FleetRecord: record})
	p.wake.Notify()
}

// run proposes until the term ends. It calls queueTriggers before each proposal, so that a batch of triggers stays open
// until then.
func (p *proposer) run(ctx context.Context, queueTriggers func()) {
	for wait.ForChannel(ctx, p.wake) && wait.Sleep(ctx, p.options.Clock.GetDelay(time.Now())) {
		p.wake.Clear()
		queueTriggers()
		entries := p.takeEntries()
		if err := p.options.Group.Propose(p.options.Term, entries...); errors.Is(err, raftgroup.ErrNotLeader) {
			return
		} else if err != nil {
			panic(fmt.Sprintf("propose %d commands of term %d to shard %d: %v", len(entries), p.options.Term, p.options.Shard, err))
		}
	}
}

func (p *proposer) takeEntries() (entries [][]byte) {
	p.clockMutex.Lock()
	p.mutex.Lock()
	commands, now := p.queued, p.options.clock.getTime()
	p.queued = nil
	p.mutex.Unlock()
	p.clockMutex.Unlock()
	for _, command := range commands {
		command.Time = now
		entries = append(entries, command.Encode())
	}
	return entries
}

// handleApplied runs the callback of the command with this sequence, if it has one.
func (p *proposer) handleApplied(index, sequence uint64) {
	p.mutex.Lock()
	onApplied := p.callbacks[sequence]
	delete(p.callbacks, sequence)
	p.mutex.Unlock()
	if onApplied != nil {
		onApplied(index)
	}
}
