package wire

import "time"

// Priority says how soon a message is written. All priorities except Bulk share one queue and keep their order,
// apart from Channel.SendAhead.
type Priority uint8

const (
	// Immediate messages are written at once.
	Immediate Priority = iota
	// Paced messages are written at once on a quiet node, and at the connection's phase of each tick on a busy one (package pacing).
	Paced
	// Lazy messages go with the next frame, or after LazyDelay.
	Lazy
	// Deferred messages go with the next frame, or after DeferredDelay.
	Deferred
	// Bulk messages are written at once, but each frame takes all other messages first and few bulk bytes.
	Bulk
)

const (
	// LazyDelay is the longest delay of a Lazy message.
	LazyDelay = 200 * time.Millisecond
	// DeferredDelay exceeds the usual gap between frames in a storm on a large fleet (journal/fleet.md).
	DeferredDelay = time.Second
)
