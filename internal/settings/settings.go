// Package settings defines the cluster settings, which the metadata group replicates to every coordinator and agent.
//
// ParseUpdate reads what an operator wrote, Settings.ApplyUpdate derives the next revision, and a Matcher tests spans
// against the declared destinations. A *Settings is immutable once shared.
package settings

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"time"
)

// An agent asks for the grant of a pin after maxMaxDeferral.
const defaultMaxDeferral, maxMaxDeferral = 10 * time.Minute, 30 * time.Minute

// DefaultExportWait covers the 5 s batch delay of stock SDKs.
const DefaultExportWait = 6 * time.Second

// Settings holds the values of docs/settings.md. Its JSON encoding is the API's, the wire's and the stored form.
type Settings struct {
	Version
	ExternalDestinations []Destination `json:"external_destinations"` // In addition to the built-in ones.
	EdgeServices         []string      `json:"edge_services"`
	ExportWait           Duration      `json:"export_wait"`
	// MaxDeferral is the longest expected time to drain the deferred traces. Zero refuses a trigger in place of deferring it.
	MaxDeferral Duration `json:"max_deferral"`
	// Rules is the list of a rule file. GetRuleFile returns it in the form that the agent parses.
	Rules             json.RawMessage `json:"rules"`
	Redaction         Redaction       `json:"redaction"`
	IndexedAttributes []string        `json:"indexed_attributes"`
	// TriggerLimits caps the accepted triggers per second of a name, summed over all shards. 0 mutes the name.
	TriggerLimits map[string]float64 `json:"trigger_limits"`
	// IsUnconfirmed is set only in a message to an agent. It marks a coordinator's cached copy, which may lack committed updates.
	IsUnconfirmed bool `json:"unconfirmed,omitempty"`
}

// Version identifies the content of Settings.
type Version struct {
	ClusterID string `json:"cluster_id"`
	Revision  uint64 `json:"revision"` // It is 0 for the defaults, and increases with each update.
}

// Supersedes reports whether a node that has applied the other version should adopt v. A coordinator that lags
// therefore never takes an agent back to older settings.
func (v Version) Supersedes(other Version) bool {
	return v.ClusterID != other.ClusterID || v.Revision > other.Revision
}

// Redaction applies in addition to each agent's --redact-* flags.
type Redaction struct {
	Keys        []string `json:"keys"`
	Patterns    []string `json:"patterns"`
	CardNumbers bool     `json:"card_numbers"`
}

// Duration is a time.Duration whose JSON form is a string such as "6s".
type Duration time.Duration

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(time.Duration(d).String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error {
	parsed, err := time.ParseDuration(string(text))
	*d = Duration(parsed)
	return err
}

// NewDefault returns the settings of a cluster that was never updated.
func NewDefault() *Settings {
	return &Settings{
		ExternalDestinations: []Destination{}, EdgeServices: []string{}, ExportWait: Duration(DefaultExportWait), MaxDeferral: Duration(defaultMaxDeferral),
		Rules: json.RawMessage("[]"), Redaction: Redaction{Keys: []string{}, Patterns: []string{}},
		IndexedAttributes: []string{}, TriggerLimits: map[string]float64{},
	}
}

// Decode reads the result of Encode. Absent keys have their defaults, and unknown keys are skipped.
func Decode(data []byte) (*Settings, error) {
	decoded := NewDefault()
	if err := json.Unmarshal(data, decoded); err != nil {
		return nil, fmt.Errorf("decode cluster settings: %w", err)
	}
	return decoded, nil
}

// Encode returns the JSON encoding.
func (s *Settings) Encode() []byte {
	data, _ := json.Marshal(s) // Cannot fail for a result of Decode or NewDefault.
	return data
}

// IsMuted reports whether TriggerLimits mutes a trigger name.
func (s *Settings) IsMuted(name string) bool {
	perSecond, isLimited := s.TriggerLimits[name]
	return isLimited && perSecond == 0
}

// GetRuleFile returns Rules as the content of a rule file.
func (s *Settings) GetRuleFile() []byte { return formatRuleFile(s.Rules) }

func formatRuleFile(list []byte) []byte { return fmt.Appendf(nil, `{"rules": %s}`, list) }

// Update maps the keys to replace to the JSON encoding of their new values.
type Update map[string]json.RawMessage

// ApplyUpdate returns the next revision, or s itself if update changes nothing or names another revision.
func (s *Settings) ApplyUpdate(update Update) (*Settings, error) {
	current, values := s.Encode(), Update{}
	if err := json.Unmarshal(current, &values); err != nil {
		return nil, err
	}
	if revision := update[revisionKey]; revision != nil && !bytes.Equal(revision, values[revisionKey]) {
		return s, nil
	}
	for key := range update {
		if values[key] == nil {
			return nil, fmt.Errorf("unknown setting %q", key)
		}
	}
	maps.Copy(values, update)
	merged, err := json.Marshal(values)
	if err != nil {
		return nil, err
	}
	next, err := Decode(merged)
	if err != nil {
		return nil, err
	}
	if next.Version = s.Version; string(next.Encode()) == string(current) {
		return s, nil
	}
	next.Revision++
	return next, nil
}
