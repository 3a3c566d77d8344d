// Package collect brings the spans of triggered traces from the hosts into the store.
//
// It writes facts and decides no status. A trace is written as soon as the current hosts have answered its key, and is then forgotten.
// Whether the other hosts have proved their part is for the coverage log, so a slow or dead host delays only the traces of which it is
// known to hold something. A report that arrives later continues from the stored revision.
//
// A trace in memory is in one state:
//
//	stateQueued   A host has reported a trace that is not in memory. Further reports gather before its load.
//	stateLoading  Its last revision is being read.
//	stateOpen     It has triggers or reports that no revision holds, or expects some from a host.
//	stateWriting  Its revision is being committed.
//	stateParked   It keeps a copy of its last revision, which saves the load for a late report.
//
// Every report is first queued on its trace, and folded into the records only in stateOpen. So all reports of a trace are usually
// folded at once, while it is in the CPU cache.
//
// Invariants:
//   - A trace has at most one load or one revision in flight, and no revision is written before the last one is loaded.
//   - A release covers only data that a committed revision holds, or that the size cap excludes.
//   - After each Commit, every trace with a trigger or a report that no earlier revision holds is pending in the shard's log.
//   - A trace completes only once every host has watched its key to the end of its period.
//
// An Engine serves one shard for one Raft term. It is a deterministic state machine: it performs no I/O, starts no goroutine and is not
// thread-safe. Its only clock is the shard time in the parameter now, which never decreases.
package collect
