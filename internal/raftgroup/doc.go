// Package raftgroup runs Raft groups on go.etcd.io/raft: storage, transport, membership changes, and the return of
// replicas whose disks are empty or old. A Host is one node's endpoint, and a Group is its replica of one group.
//
// # Goroutines
//
// A mutex guards a replica's raft.RawNode. The goroutine that has an input (a proposal, a message, a tick or a finished
// write) steps it under that mutex and distributes the output to three queues: the peer streams, the log writer and
// the applier. No I/O and no StateMachine call happens under the mutex, so a slow disk never delays a heartbeat.
//
// # Replica identity
//
// A Raft ID is random and is stored in the log file, so a replica that loses the file cannot vote under its old ID.
// The leader compares the members with the placement, and changes one member at a time until they agree.
//
// A replica that has a file takes part only when the file is shown to be current (logstate.go).
package raftgroup
