package model

import (
	"net/netip"
	"time"
)

// UnlimitedAge is the age of an event that never happened. Sums of a few ages do not overflow.
const UnlimitedAge = 20 * 365 * 24 * time.Hour

// Reason says why a host's spans are, or may be, missing from a trace.
type Reason string

// The reasons of docs/completeness.md.
const (
	ReasonEvicted        Reason = "evicted"
	ReasonHistoryExpired Reason = "history_expired"
	ReasonUnreachable    Reason = "unreachable"
	ReasonBufferLost     Reason = "buffer_lost"
	ReasonSpansDropped   Reason = "spans_dropped"
	ReasonStillRunning   Reason = "still_running"
	ReasonCallUnresolved Reason = "call_unresolved"
	ReasonParentNotFound Reason = "parent_not_found"
	ReasonPinCapacity    Reason = "pin_capacity"
	ReasonSizeLimit      Reason = "size_limit"
	ReasonNotFound       Reason = "not_found"
	ReasonStorageLost    Reason = "storage_lost"
)

// HostRoles says for which traces a host is a candidate, apart from its services. Its values are stored.
type HostRoles uint8

const (
	// RoleUnlinked says that the host has received an unlinked visit or an uncounted span within LateWindow.
	RoleUnlinked HostRoles = 1 << iota
	// RoleConsumer says that a service on the host has consumed a message.
	RoleConsumer
	// RoleService says that the host has had a service. Only coordinators set it.
	RoleService
	// RoleWasDown marks an exception that applies to every trace with a gap. Only coordinators set it.
	RoleWasDown
	// RoleIdleExporter says that the host has had a stock SDK, and no longer imposes its export wait. That SDK may still hold a
	// span, so a silence of the host starts earlier by the export wait.
	RoleIdleExporter
)

// HostInfo is what an agent announces and what the host registry keeps.
type HostInfo struct {
	Name        string       `json:"name"`
	Addresses   []netip.Addr `json:"addresses,omitempty"`
	Services    []string     `json:"services,omitempty"`
	Roles       HostRoles    `json:"roles,omitempty"`
	Incarnation uint64       `json:"incarnation,string"` // Random. It changes when the buffer is lost.
	// Reincarnated says that the registry has known another incarnation of the host. Agents leave it false.
	Reincarnated bool `json:"reincarnated,omitempty"`
}

// HostStatus is the content of an agent's heartbeat.
type HostStatus struct {
	SpanHistory      time.Duration // The time for which the ring has the spans of all services.
	Wrapped          bool          // The ring has overwritten spans, so SpanHistory is limited by its size.
	PinCount         uint64
	WaitingPinCount  uint64 // The pins whose trigger is deferred.
	PinnedBytes      uint64 // Firm pins, in the arena and spilled.
	PinCapacityBytes uint64
	// PinPressure is the used share of the pin bytes, or the square of that of the pin slots if it is higher.
	PinPressure float64
	RuleDrops   RuleDrops
	// HasSettingsError says that a part of the cluster settings is not in force.
	HasSettingsError bool
	// HeaviestServices has up to MaxHeaviestServiceCount services, by descending rate.
	HeaviestServices []ServiceUsage
}

const (
	// MaxHeaviestServiceCount keeps heartbeats small, because every coordinator receives those of every host.
	MaxHeaviestServiceCount = 5
	// OtherServices is the ServiceUsage.Name of the services beyond a host's limit.
	OtherServices = "(other)"
)

// ServiceUsage describes the spans of one service on one host.
type ServiceUsage struct {
	Name           string `json:"name"`
	BytesPerSecond uint64 `json:"bytes_per_s"` // A mean over about 10 s.
	// HistorySeconds is the time for which the host has all its spans, except in traces that include a service with a higher rate.
	HistorySeconds float64 `json:"history_s"`
	SpanBytes      uint64  `json:"span_bytes"` // A counter.
}

// LossInterval is a period in which a host may have lost input. StartAge >= EndAge.
type LossInterval struct {
	StartAge time.Duration // UnlimitedAge if the start is unknown.
	EndAge   time.Duration
	Reason   Reason // ReasonSpansDropped or ReasonBufferLost.
	// IsGapOnly says that only OTLP input can have been lost, and that the host has had none. A leader counts the interval
	// all the same, because the host's first export may have failed.
	IsGapOnly bool
	// IsOverflow says that a client has dropped single records and has not named their traces.
	IsOverflow bool
}

// Coverage states the times for which "this is all I had" is proof. Ages are relative to the moment it was read.
type Coverage struct {
	HistoryAge time.Duration // Age of the newest trace that has left the set of overwritten traces, or UnlimitedAge.
	Losses     []LossInterval
}
