package model

// PendingHistory locates the finished revisions of a trace that has pending triggers.
type PendingHistory struct {
	TraceID TraceID
	// FinishedBefore is a position in the shard's log that follows every finished revision of the trace.
	FinishedBefore int64
}
