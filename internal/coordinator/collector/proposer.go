package collector

import (
	"context"
	"errors"
	"fmt"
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
	p.mutex.Lock()
	commands := p.queued
	p.queued = nil
	p.mutex.Unlock()
	now := p.options.clock.getTime()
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
