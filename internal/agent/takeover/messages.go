// Package takeover is the protocol by which a new agent process, the successor, replaces a running one, the predecessor.
// docs/formats/takeover.md describes the exchanges. The two may be different releases, so no field ever changes its meaning.
package takeover

import (
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/otlp/counted"
	"github.com/dalmora-pay/retrace/internal/shmqueue"
)

// Call is the first message of a connection. It has one of its fields, or Source with Spans.
type Call struct {
	// Takeover is answered by an Offer. The others come from a predecessor, and are answered by a Result.
	Takeover *Identity `json:"takeover,omitempty"`

	Source  *otlp.Source `json:"source,omitempty"`
	Spans   []Span       `json:"spans,omitempty"`
	Records *Records     `json:"records,omitempty"`
	Trigger *Trigger     `json:"trigger,omitempty"`
	// ForwardRequest is an OTLP request with unredacted spans that are in the buffer, and still have to be forwarded.
	ForwardRequest []byte `json:"forward_request,omitempty"`
	// HasConnection says that the call carries an HTTP connection that is between two requests.
	HasConnection bool `json:"has_connection,omitempty"`
}

// Identity holds the settings that both processes must share, because the content of the buffer depends on them.
type Identity struct {
	Host               string `json:"host"`
	BufferBytes        int64  `json:"buffer_bytes"`
	DataDirectoryInode uint64 `json:"data_directory_inode"` // Containers may mount the directory at different paths.
}

// Span is an encoded OTLP span.
type Span struct {
	Data  []byte          `json:"data"`
	Input model.InputKind `json:"input"`
}

// Records is OTLP input other than spans.
type Records struct {
	Events     []model.Event   `json:"events,omitempty"`
	DroppedIDs []model.TraceID `json:"dropped_ids,omitempty"`
	RefusedIDs []model.TraceID `json:"refused_ids,omitempty"`
	// HasStockInput says that a request of a stock SDK was refused.
	HasStockInput bool `json:"has_stock_input,omitempty"`
	// LossAge is the start of a period in which spans of unknown traces were lost.
	LossAge *time.Duration `json:"loss_age_ns,omitempty"`
	// IsOverflow says that a plug-in has dropped them.
	IsOverflow bool               `json:"is_overflow,omitempty"`
	Watermark  *counted.Watermark `json:"watermark,omitempty"`
}

// Trigger triggers a trace or, with Related, only the traces that are related to it.
type Trigger struct {
	ID      model.TriggerID `json:"trigger_id,omitempty"`
	TraceID model.TraceID   `json:"trace_id"`
	Name    string          `json:"name"`
	Related *model.Related  `json:"related,omitempty"`
}

// Result says that a Call was executed.
type Result struct {
	Outcome    model.Outcome   `json:"outcome,omitempty"`
	RelatedIDs []model.TraceID `json:"related_ids,omitempty"`
}

// Offer carries one listening socket for each of Listeners, unless it has a Refusal.
type Offer struct {
	Refusal   string     `json:"refusal,omitempty"`
	Listeners []Endpoint `json:"listeners,omitempty"`
}

// Endpoint identifies a listener by its purpose and by its address as configured.
type Endpoint struct {
	Flag    string `json:"flag"`
	Address string `json:"address"`
}

// Proceed is sent twice by the successor: to ask for the State, and once it serves.
type Proceed struct{}

// State is what the predecessor held only in its heap when it stopped using the buffer.
type State struct {
	Services  []string           `json:"services"`
	Queues    *shmqueue.Handover `json:"queues"`
	Processes []Process          `json:"processes,omitempty"`
	// SettingsRevision is that of the last cluster settings, which may have arrived after the successor read the saved ones.
	SettingsRevision uint64 `json:"settings_revision,omitempty"`
}

// Process is a plug-in process that has not made its final export.
type Process struct {
	ID uint64 `json:"id"`
	// ClockAge is the time on the process's clock, and Lag the age of its last watermark.
	ClockAge time.Duration `json:"clock_age_ns"`
	Lag      time.Duration `json:"lag_ns"`
}
