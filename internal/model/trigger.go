package model

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"
	"unicode/utf8"
)

// MaxTriggerNameBytes is the length limit of a trigger name.
const MaxTriggerNameBytes = 128

// ValidateTriggerName returns an error unless name is 1 to MaxTriggerNameBytes bytes of UTF-8.
func ValidateTriggerName(name string) error {
	if name == "" || len(name) > MaxTriggerNameBytes {
		return fmt.Errorf("trigger name has %d bytes, expected 1 to %d", len(name), MaxTriggerNameBytes)
	}
	if !utf8.ValidString(name) {
		return errors.New("trigger name is not valid UTF-8")
	}
	return nil
}

// Outcome is the answer to a trigger.
type Outcome uint8

const (
	// OutcomeUnknown says that the trigger may or may not be recorded (HTTP 503). A retry is safe.
	OutcomeUnknown Outcome = iota
	// OutcomeAccepted says that a majority of the shard has fsynced the trigger, and that the spans which the agents held are durable
	// (HTTP 202 with stored: true).
	OutcomeAccepted
	// OutcomeOverloaded says that admission refused the trigger and did not record it (HTTP 429).
	OutcomeOverloaded
	// OutcomeStorageFull says that the trigger was refused for lack of disk space and not recorded (HTTP 429).
	OutcomeStorageFull
	// OutcomeInvalid says that the trace ID or the name is invalid, or that the trace is deleted (HTTP 400).
	OutcomeInvalid
	// OutcomeNotLeader says that the node does not lead the shard and recorded nothing. Users never see it.
	OutcomeNotLeader
	// OutcomeMuted says that the setting trigger_limits mutes the name. Nothing was recorded (HTTP 429).
	OutcomeMuted
	// OutcomeLimited says that the name is above its rate in the setting trigger_limits. Nothing was recorded (HTTP 429).
	OutcomeLimited
	// OutcomeAcceptedUnstored is OutcomeAccepted, except that only the trigger is durable so far (HTTP 202 with stored: false).
	OutcomeAcceptedUnstored
	// OutcomeCount is one more than the highest Outcome.
	OutcomeCount
)

// String returns the error code of the HTTP API, which is also the metric label.
func (outcome Outcome) String() string {
	names := [OutcomeCount]string{"unavailable", "accepted", "overloaded", "storage_full", "invalid", "not_leader", "muted", "limited", "accepted"}
	if int(outcome) >= len(names) {
		return names[OutcomeUnknown]
	}
	return names[outcome]
}

// IsAccepted reports whether the trigger is durable, so that its trace will finish.
func (outcome Outcome) IsAccepted() bool {
	return outcome == OutcomeAccepted || outcome == OutcomeAcceptedUnstored
}

// TriggerID identifies a trigger among those of one trace. Its first sender chooses it, and every resubmission repeats it. Zero
// means that the sender has chosen none.
type TriggerID uint64

// NewTriggerID returns a random ID that is not zero.
func NewTriggerID() TriggerID { return TriggerID(1 + rand.Uint64N(math.MaxUint64)) }

// MarshalText returns 16 hexadecimal digits.
func (id TriggerID) MarshalText() ([]byte, error) { return fmt.Appendf(nil, "%016x", uint64(id)), nil }

// UnmarshalText parses 1 to 16 hexadecimal digits.
func (id *TriggerID) UnmarshalText(text []byte) error {
	value, err := strconv.ParseUint(string(text), 16, 64)
	if err != nil {
		return fmt.Errorf("trigger_id is %q, expected 1 to 16 hexadecimal digits", text)
	}
	*id = TriggerID(value)
	return nil
}

// TriggerRequest submits a trigger to a shard leader.
type TriggerRequest struct {
	RequestID uint64 // Chosen by the sender and repeated in the TriggerResult.
	ID        TriggerID
	TraceID   TraceID
	Name      string
	Service   string // The triggering service, for fair admission. May be empty.
	// Weight is the count of matches of a rate-limited rule for which the trigger stands. Zero means one.
	Weight uint32
}

// TriggerResult answers a TriggerRequest.
type TriggerResult struct {
	RequestID uint64
	Outcome   Outcome
}

// RecentDropDuration is the time for which RuleDrops names a rule.
const RecentDropDuration = time.Minute

// RuleDrops counts the triggers that the rules of one agent process selected and that were never accepted, by cause.
type RuleDrops struct {
	Muted       uint64 `json:"muted"`
	Limited     uint64 `json:"limited"`
	RateLimited uint64 `json:"rate_limited"`
	Expired     uint64 `json:"expired"`
	QueueFull   uint64 `json:"queue_full"`
	// RecentRule is the last rule that had a drop within RecentDropDuration, other than by the setting trigger_limits.
	RecentRule string `json:"recent_rule,omitempty"`
}

// MaxRelatedTraces limits each field of Related.
const MaxRelatedTraces = 100

// Related bounds the further traces that are triggered together with a trace.
type Related struct {
	Links        int `json:"links" yaml:"links"`
	LastRequests int `json:"last_requests" yaml:"last_requests"`
}

// MaxTriggersPerTrace bounds the triggers that are listed for a trace. Half of it exceeds the hosts of a large request.
const MaxTriggersPerTrace = 1024

// Trigger is an accepted trigger.
type Trigger struct {
	// Name is empty if a host reopened a finished trace with late spans. Such a trigger is not shown to users.
	Name string
	// Host names the node that received the trigger.
	Host string
	// FromCoordinator says that Host is a coordinator, so the trigger has no origin host.
	FromCoordinator     bool
	AcceptedAtUnixMicro int64
	// ID is that of the latest trigger with this name and host. It is zero in the data of earlier releases.
	ID TriggerID
	// Weight is TriggerRequest.Weight.
	Weight uint32
}

// MergeTrigger appends trigger unless the list has one with the same name and host, which then takes its ID. Past half of
// MaxTriggersPerTrace it appends only new names, so that many hosts with one name do not displace another name. It modifies triggers.
func MergeTrigger(triggers []Trigger, trigger Trigger) []Trigger {
	if len(triggers) >= MaxTriggersPerTrace {
		return triggers
	}
	for index := range triggers {
		if listed := &triggers[index]; listed.Name == trigger.Name && (listed.Host == trigger.Host || len(triggers) >= MaxTriggersPerTrace/2) {
			listed.ID, listed.Weight = trigger.ID, min(listed.Weight, trigger.Weight)
			return triggers
		}
	}
	return append(triggers, trigger)
}

// IsResubmissionOf reports whether triggers lists the ID of trigger.
func (trigger *Trigger) IsResubmissionOf(triggers []Trigger) bool {
	return trigger.ID != 0 && slices.ContainsFunc(triggers, func(listed Trigger) bool { return listed.ID == trigger.ID && listed.Name == trigger.Name })
}

// MayOmitTriggers reports whether MergeTrigger may have left a trigger out of a list with listedCount elements.
func MayOmitTriggers(listedCount int) bool { return listedCount >= MaxTriggersPerTrace/2 }
