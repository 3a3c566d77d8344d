package main

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"
)

// event is one line of a record, which is gzip-compressed JSON Lines. Exactly one pointer is set.
type event struct {
	TraceID string        `json:"trace_id,omitempty"`
	Write   *writeEvent   `json:"write,omitempty"`
	Trigger *triggerEvent `json:"trigger,omitempty"`
	Read    *readEvent    `json:"read,omitempty"`
	Probe   *probeEvent   `json:"probe,omitempty"`
	// Deletion lasts from the first attempt to the one that succeeded.
	Deletion *exchange    `json:"deletion,omitempty"`
	Search   *searchEvent `json:"search,omitempty"`
	Export   *exportEvent `json:"export,omitempty"`
	Backup   *backupEvent `json:"backup,omitempty"`
	Storm    *stormEvent  `json:"storm,omitempty"`
	// ExportEnd is the time at which the client stopped receiving the export.
	ExportEnd *time.Duration `json:"export_end_ns,omitempty"`
	// StartedAt is the wall time at which the client's monotonic clock was zero.
	StartedAt *time.Time     `json:"started_at,omitempty"`
	Fault     *declaredFault `json:"fault,omitempty"`
}

// exchange is one request and its response. Times are on the client's monotonic clock, from the start of the run.
type exchange struct {
	Node   string        `json:"node"` // An agent's host name or a coordinator's URL.
	Start  time.Duration `json:"start_ns"`
	End    time.Duration `json:"end_ns"`
	Status int           `json:"status"` // The HTTP status or the library's equivalent. Zero if there was no response.
	Error  string        `json:"error,omitempty"`
}

// span identifies a span and its content.
type span struct {
	ID     string `json:"id"`
	Digest uint32 `json:"digest"`
}

type input string

const (
	inputLibrary input = "library"
	inputPlugin  input = "plugin"
	inputStock   input = "stock"
	inputService input = "service"
)

func (i input) usesQueue() bool { return i == inputLibrary || i == inputService }

// writeEvent is the submission of spans to one host. Status 200 means that the host has them.
type writeEvent struct {
	exchange
	Input        input         `json:"input"`
	RequestStart time.Duration `json:"request_start_ns"`
	VisitEnd     time.Duration `json:"visit_end_ns"`
	// Unreferenced says that the other records of the trace may have no gap without these spans.
	Unreferenced bool `json:"unreferenced,omitempty"`
	// MayNotHaveStarted says that the service was killed before it had confirmed the start of the span.
	MayNotHaveStarted bool   `json:"may_not_have_started,omitempty"`
	Spans             []span `json:"spans"`
}

// triggerEvent is one trigger. Its name is unique within the trace, so a read shows which triggers were recorded.
type triggerEvent struct {
	exchange
	Name string `json:"name"`
	// Unstored says that the trigger was accepted with stored: false.
	Unstored bool `json:"unstored,omitempty"`
}

// readEvent is one GET of a trace.
type readEvent struct {
	exchange
	Final        bool          `json:"final,omitempty"` // The last read of this trace from this coordinator.
	TraceStatus  string        `json:"trace_status,omitempty"`
	Gap          string        `json:"gap,omitempty"`
	Deferred     bool          `json:"deferred,omitempty"`
	WasGranted   bool          `json:"was_granted,omitempty"` // The trace has granted_at.
	Revision     int           `json:"revision,omitempty"`
	TriggerNames []string      `json:"trigger_names,omitempty"`
	Missing      []missingHost `json:"missing,omitempty"`
	Evidence     string        `json:"evidence,omitempty"`
	LateWindow   time.Duration `json:"late_window_ns,omitempty"` // From the first acceptance to watched_until.
	Spans        []span        `json:"spans,omitempty"`

	acceptedAt time.Time // Of the first trigger, on the cluster's clock.
}

// judgment is what a read, a search, the export and a backup must agree on.
type judgment struct {
	TraceStatus string `json:"status,omitempty"`
	Gap         string `json:"gap,omitempty"`
}

func (read *readEvent) getJudgment() judgment { return judgment{read.TraceStatus, read.Gap} }

// searchEvent is one search with all its pages. One with a trace ID covers only the time of that trace's first trigger.
type searchEvent struct {
	exchange
	Query string `json:"query"`
	// Filter has the values that Query selects. An empty one selects all.
	Filter judgment `json:"filter"`
	// NeedsSpan says that Query selects no trace without a span.
	NeedsSpan bool `json:"needs_span,omitempty"`
	// Results has the traces of this client's requests.
	Results []searchResult `json:"results,omitempty"`
}

type searchResult struct {
	judgment
	TraceID   string `json:"trace_id"`
	SpanCount int    `json:"span_count"`
}

// exportEvent is one resource of a request of the OTLP export.
type exportEvent struct {
	judgment
	ReceivedAt time.Duration `json:"received_at_ns"`
	FinishedAt time.Time     `json:"finished_at"`
	Spans      []span        `json:"spans,omitempty"`
}

// backupEvent is a read from an empty cluster into which a backup was restored. Its times are those of the backup.
type backupEvent struct{ readEvent }

// stormEvent counts the triggers of the storm, whose traces have no events of their own.
type stormEvent struct {
	AcceptedCount int `json:"accepted_count"`
	UnstoredCount int `json:"unstored_count"`
	FailedCount   int `json:"failed_count"`
	// The final search lacks the accepted traces AbsentIDs, has EmptyIDs with no span and no gap, and has UnfinishedIDs with no status.
	AbsentIDs     []string `json:"absent_ids,omitempty"`
	EmptyIDs      []string `json:"empty_ids,omitempty"`
	UnfinishedIDs []string `json:"unfinished_ids,omitempty"`
}

func (read *readEvent) isFinished() bool {
	return read.TraceStatus == "complete" || read.TraceStatus == "incomplete"
}

func (read *readEvent) isCollecting() bool { return read.TraceStatus == "collecting" }

type missingHost struct {
	Host      string `json:"host"`
	Reason    string `json:"reason"`
	Confirmed bool   `json:"confirmed"`
}

// probeEvent is a periodic sample of a node.
type probeEvent struct {
	exchange
	agentStatus
	Final    bool    `json:"final,omitempty"` // The last sample of an agent, after the drain.
	Ready    bool    `json:"ready,omitempty"`
	RSSBytes float64 `json:"rss_bytes,omitempty"`
	// ProcessStart is the metric process_start_time_seconds, which reveals a restart between two samples.
	ProcessStart float64 `json:"process_start,omitempty"`
}

// isUnanswered reports whether the node was down, paused or cut off from the client.
func (probe *probeEvent) isUnanswered() bool {
	return probe.Status == 0 || probe.End-probe.Start > maxProbeTime
}

func (probe *probeEvent) getHistory() time.Duration {
	return time.Duration(probe.HistorySeconds * float64(time.Second))
}

// agentStatus is part of an agent's GET /api/v1/status.
type agentStatus struct {
	Incarnation    string  `json:"incarnation,omitempty"`
	BufferBytes    float64 `json:"buffer_bytes,omitempty"`
	HistorySeconds float64 `json:"history_s,omitempty"`
	Wrapped        bool    `json:"wrapped,omitempty"`
	PinCount       int     `json:"pin_count,omitempty"`
	PinnedBytes    int     `json:"pinned_bytes,omitempty"`
}

// recordWriter appends events to a file. It is safe for concurrent use.
type recordWriter struct {
	mutex      sync.Mutex
	file       *os.File
	compressor *gzip.Writer
	err        error // The first write error.
}

func createRecord(path string) (*recordWriter, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	compressor, _ := gzip.NewWriterLevel(file, gzip.BestSpeed) // It fails only for an invalid level.
	return &recordWriter{file: file, compressor: compressor}, nil
}

func (w *recordWriter) appendEvent(e event) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.err == nil {
		w.err = json.NewEncoder(w.compressor).Encode(e)
	}
}

// Close flushes the record and returns any error of an earlier write.
func (w *recordWriter) Close() error {
	return errors.Join(w.err, w.compressor.Close(), w.file.Close())
}

func readRecord(path string) ([]event, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	decompressor, err := gzip.NewReader(file)
	if err != nil {
		return nil, fmt.Errorf("read record %s: %w", path, err)
	}
	var events []event
	for decoder := json.NewDecoder(decompressor); ; {
		var e event
		if err := decoder.Decode(&e); errors.Is(err, io.EOF) {
			return events, nil
		} else if err != nil {
			return nil, fmt.Errorf("read event %d of record %s: %w", len(events), path, err)
		}
		events = append(events, e)
	}
}
