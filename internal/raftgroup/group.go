package raftgroup

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"
)

// MaxCommandBytes is the size limit of one command.
const MaxCommandBytes = 16 << 20

var (
	// ErrNotLeader means that the command was not appended.
	ErrNotLeader = errors.New("replica is not the leader")
	// ErrLeadershipLost means that the command was appended, and that a later leader may or may not commit it.
	ErrLeadershipLost = errors.New("leadership was lost before the command was applied")
	// ErrNotReady means that the replica is stopped, or not known to be current. Another replica may be able to answer.
	ErrNotReady = errors.New("replica is not ready")
)

// StateMachine is the replicated state. Calls never overlap and follow log order. They may call Group.Propose and
// Group.GetStatus, but nothing that waits for an entry to be applied.
type StateMachine interface {
	// Apply applies a committed command, which it may keep but not modify. A restart repeats the commands
	// after the last snapshot.
	Apply(index, term uint64, command []byte)
	// Snapshot encodes the state after the last Apply into a slice that it does not modify afterwards.
	Snapshot() ([]byte, error)
	// Restore replaces the state with a snapshot. After a forced recovery, that may be an older state.
	Restore(snapshot []byte) error
	// SetLeadership starts or ends a term as leader. It starts only after all entries of earlier terms are applied,
	// and ends before any entry of a later term is.
	SetLeadership(term uint64, leading bool)
}

// Status is a replica's view of its group.
type Status struct {
	Term         uint64   `json:"term"`
	Leader       string   `json:"leader"`  // Node name. Empty if unknown.
	Leading      bool     `json:"leading"` // This replica accepts proposals for Term.
	Members      []Member `json:"members"` // Shared: the caller must not modify it.
	Ready        bool     `json:"ready"`   // This replica is a current voter that has caught up and knows a leader.
	Reason       string   `json:"reason,omitempty"`
	AppliedIndex uint64   `json:"applied_index"`
	// Partner is the only node from which a paired replica accepts messages, and otherwise empty.
	Partner string `json:"partner,omitempty"`
	// RecoveryAdvice is set while the group has no leader and may need a forced recovery.
	RecoveryAdvice string `json:"recovery_advice,omitempty"`
}

// GroupKey identifies a group.
type GroupKey struct {
	ClusterID string `json:"cluster_id"`
	Name      string `json:"name"` // Also the base name of the replica's files.
}

// Group is this node's replica of one Raft group. Its methods are safe for concurrent use.
type Group struct {
	host          *Host
	key           GroupKey
	logger        *slog.Logger
	holdsAllData  func() bool
	machine       StateMachine
	placement     atomic.Pointer[Placement]
	removed       atomic.Bool
	unplacedPeers sync.Map // Node name to Peer.
	haltReason    atomic.Pointer[string]
	ctx           context.Context
	cancel        context.CancelFunc
	supervisor    sync.WaitGroup

	// restartMutex serializes replacements of replica, each of which gives the group a new Raft ID on this node.
	restartMutex sync.Mutex
	replica      atomic.Pointer[replica] // Nil before Start.
}

// Start loads the log, restores machine from its snapshot and joins the group.
func (g *Group) Start(machine StateMachine) error {
	g.machine = machine
	if err := g.startReplica(); err != nil {
		return fmt.Errorf("start group %s: %w", g.key.Name, err)
	}
	g.host.groups.Store(g.key, g)
	g.supervisor.Go(g.runSupervisor)
	return nil
}

func (g *Group) startReplica() error {
	r, err := openReplica(g)
	if err != nil {
		return err
	}
	g.replica.Store(r)
	r.start()
	return nil
}

// restartReplica stops r, lets rewriteLog change its files, and starts a replica from the result.
func (g *Group) restartReplica(r *replica, rewriteLog func() error) error {
	g.restartMutex.Lock()
	defer g.restartMutex.Unlock()
	if g.ctx.Err() != nil || g.replica.Load() != r {
		return ErrNotReady
	}
	r.stop()
	err := rewriteLog()
	r.log.Close()
	return errors.Join(err, g.startReplica())
}

// Close stops the replica. No StateMachine call follows.
func (g *Group) Close() {
	g.cancel()
	g.supervisor.Wait()
	g.host.groups.CompareAndDelete(g.key, g)
	g.restartMutex.Lock()
	defer g.restartMutex.Unlock()
	if r := g.replica.Load(); r != nil {
		r.stop()
		r.log.Close()
	}
}

// Halt stops the replica until the process restarts. StateMachine.Apply calls it for a command that it cannot apply, in
// place of skipping it. No later command is applied, the log stays intact, and Status.Reason gives the cause.
func (g *Group) Halt(cause error) {
	reason := fmt.Sprintf("replica of %s stopped at a command that this binary cannot apply (%v): upgrade this coordinator", g.key.Name, cause)
	g.logger.Error(reason)
	g.haltReason.Store(&reason)
	r := g.replica.Load()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	g.cancel()
	r.leading, r.electedTerm = false, 0
}

// IsHalted reports whether Halt was called.
func (g *Group) IsHalted() bool { return g.haltReason.Load() != nil }

// GetClusterID returns the ID of the cluster that the group belongs to.
func (g *Group) GetClusterID() string { return g.key.ClusterID }

// SetPlacement sets the nodes that the group's members converge to.
func (g *Group) SetPlacement(placement Placement) { g.placement.Store(&placement) }

// IsRemoved reports whether this node is outside the placement, a leader has confirmed that it is not a member, and the placed nodes hold all data.
func (g *Group) IsRemoved() bool {
	return g.removed.Load() && !g.placement.Load().contains(g.host.options.NodeName)
}

// Propose appends commands in term with one message to each follower and one fsync, or returns an error. It does not block,
// and commands keep their order. The caller must not modify them afterwards. After nil, they are applied unless
// SetLeadership(term, false) comes first. After ErrNotLeader, no later proposal for term succeeds.
func (g *Group) Propose(term uint64, commands ...[]byte) error {
	r, err := g.getReplicaForCommands(commands...)
	if err != nil || len(commands) == 0 {
		return err
	}
	entries := make([]*raftpb.Entry, len(commands))
	for i, command := range commands {
		entries[i] = &raftpb.Entry{Data: command}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.proposeLocked(term, func() error {
		return r.node.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: &r.id, Entries: entries})
	})
}

// ProposeAndWait appends command in the current term, and returns nil once this replica has applied it.
func (g *Group) ProposeAndWait(ctx context.Context, command []byte) error {
	r, err := g.getReplicaForCommands(command)
	if err != nil {
		return err
	}
	return r.proposeAndWait(ctx, func() error { return r.node.Propose(command) })
}

func (g *Group) getReplicaForCommands(commands ...[]byte) (*replica, error) {
	for _, command := range commands {
		if len(command) == 0 || len(command) > MaxCommandBytes {
			return nil, fmt.Errorf("propose to %s: command has %d bytes, expected 1 to %d", g.key.Name, len(command), MaxCommandBytes)
		}
	}
	if r := g.replica.Load(); r != nil {
		return r, nil
	}
	return nil, ErrNotLeader
}

// WaitForReadIndex returns nil once this replica has applied every command that was committed before the call.
// Concurrent calls share one round trip to a quorum.
func (g *Group) WaitForReadIndex(ctx context.Context) error {
	if r := g.replica.Load(); r != nil {
		return r.waitForReadIndex(ctx)
	}
	return ErrNotReady
}

// GetStatus returns the replica's view of the group without I/O.
func (g *Group) GetStatus() Status {
	r := g.replica.Load()
	if r == nil {
		return Status{Reason: "replica is starting"}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	reason := r.getUnreadyReasonLocked()
	leader, _ := r.config.findMemberByID(r.leaderID)
	return Status{
		Term: r.term, Leader: leader.Name, Leading: r.leading, Members: r.config.Members, Partner: r.pairing.partner.Name,
		Ready: reason == "", Reason: reason, AppliedIndex: r.applied.Index, RecoveryAdvice: r.getRecoveryAdviceLocked(),
	}
}
