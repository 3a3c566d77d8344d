package rules

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/dalmora-pay/retrace/internal/model"
)

const (
	logFileName         = "rule-triggers.jsonl"
	fallbackLogFileName = "rule-triggers-fallback.jsonl"
	// The log is rewritten when it has minLogRecordCount records more than twice the pending triggers.
	minLogRecordCount = 1024
)

// logRecord is one line of the log. A record without a Name ends the trigger with its RequestID.
type logRecord struct {
	RequestID uint64          `json:"id"`
	TraceID   model.TraceID   `json:"trace_id,omitzero"`
	Name      string          `json:"name,omitzero"`
	Service   string          `json:"service,omitzero"`
	Rule      string          `json:"rule,omitzero"`
	Origin    model.TraceID   `json:"origin,omitzero"`
	TriggerID model.TriggerID `json:"trigger_id,omitzero"`
	Weight    uint32          `json:"weight,omitzero"`
}

func (trigger *pendingTrigger) createRecord() logRecord {
	request := &trigger.request
	return logRecord{request.RequestID, request.TraceID, request.Name, request.Service, trigger.ruleName, trigger.origin, request.ID, request.Weight}
}

// triggerLog keeps the pending triggers in a file that is as durable as the buffer, which holds their spans.
type triggerLog struct {
	paths       []string // In order of preference. The log is at one of them.
	file        *os.File // Nil until a rewrite succeeds.
	recordCount int
	isDamaged   bool // A write failed, so the next one rewrites the file.
	logger      *slog.Logger
	retry       rate.Sometimes
}

// OpenLog queues the triggers that an earlier process left, and records all later ones in directory, or in
// fallbackDirectory if a write there fails. It must precede the first trigger.
func (d *Dispatcher) OpenLog(directory, fallbackDirectory string, logger *slog.Logger) error {
	d.logMutex.Lock()
	defer d.logMutex.Unlock()
	paths := []string{filepath.Join(directory, logFileName), filepath.Join(fallbackDirectory, fallbackLogFileName)}
	for _, path := range paths {
		records, err := readPendingRecords(path)
		if err != nil {
			return fmt.Errorf("open the log of rule triggers: %w", err)
		}
		d.mutex.Lock()
		for _, requestID := range slices.Sorted(maps.Keys(records)) {
			record := records[requestID]
			d.enqueueLocked(record.Rule, model.TriggerRequest{
				ID: cmp.Or(record.TriggerID, model.NewTriggerID()), TraceID: record.TraceID, Name: record.Name, Service: record.Service, Weight: record.Weight,
			}, record.Origin)
		}
		d.mutex.Unlock()
	}
	d.log = &triggerLog{paths: paths, logger: logger, retry: rate.Sometimes{Interval: time.Second}}
	d.rewriteLog()
	return nil
}

// readPendingRecords returns the triggers that have not ended, by RequestID.
func readPendingRecords(path string) (map[uint64]logRecord, error) {
	records := map[uint64]logRecord{}
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return records, nil
	} else if err != nil {
		return nil, err
	}
	for decoder := json.NewDecoder(file); ; {
		var record logRecord
		if decoder.Decode(&record) != nil { // A crash may have cut off the last record.
			return records, file.Close()
		}
		if records[record.RequestID] = record; record.Name == "" {
			delete(records, record.RequestID)
		}
	}
}

// Close closes the log, which keeps the pending triggers. No trigger or result may follow.
func (d *Dispatcher) Close() error {
	d.flushLog()
	d.logMutex.Lock()
	defer d.logMutex.Unlock()
	if d.log == nil {
		return nil
	}
	defer func() { d.log = nil }()
	if d.log.isDamaged {
		d.rewriteLog()
	}
	if d.log.isDamaged {
		d.log.logger.Error("waiting rule triggers may be lost: no directory has space for their log", "trigger_count", d.GetPendingCount())
	}
	return d.log.replaceFile(nil)
}

// flushLog writes the unlogged records, or discards them if no log is open. The caller must not hold mutex.
func (d *Dispatcher) flushLog() (needsRetry bool) {
	d.logMutex.Lock()
	defer d.logMutex.Unlock()
	d.mutex.Lock()
	records, pendingCount := d.unlogged, len(d.pending)
	d.unlogged = nil
	d.mutex.Unlock()
	switch l := d.log; {
	case l == nil:
		return false
	case l.isDamaged:
		l.retry.Do(d.rewriteLog)
	case len(records) == 0:
	case l.recordCount >= minLogRecordCount+2*pendingCount || l.appendRecords(records) != nil:
		d.rewriteLog()
	}
	return d.log.isDamaged
}

// rewriteLog replaces the log by the pending triggers. The caller holds logMutex.
func (d *Dispatcher) rewriteLog() {
	d.mutex.Lock()
	pending := slices.Collect(maps.Values(d.pending))
	d.unlogged = nil
	d.mutex.Unlock()
	d.log.recordResult(d.log.rewriteAtAnyPath(pending))
}

func (l *triggerLog) appendRecords(records []logRecord) error {
	l.recordCount += len(records)
	for _, record := range records {
		if err := json.NewEncoder(l.file).Encode(record); err != nil {
			return err
		}
	}
	return nil
}

func (l *triggerLog) recordResult(err error) {
	if err != nil && !l.isDamaged {
		l.logger.Error("waiting rule triggers will not survive a restart", "error", err)
	}
	l.isDamaged = err != nil
}

// rewriteAtAnyPath writes the log at the first path that has space, and then removes the other copies.
func (l *triggerLog) rewriteAtAnyPath(pending []*pendingTrigger) (failures error) {
	for _, path := range l.paths {
		if err := l.rewriteFile(path, pending); err != nil {
			failures = errors.Join(failures, err)
			continue
		}
		for _, other := range l.paths {
			if other != path {
				_ = os.Remove(other) // A copy that remains only repeats its triggers.
			}
		}
		return nil
	}
	return failures
}

func (l *triggerLog) rewriteFile(path string, pending []*pendingTrigger) error {
	file, err := os.OpenFile(path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	writer := bufio.NewWriter(file)
	encoder := json.NewEncoder(writer)
	for _, trigger := range pending {
		_ = encoder.Encode(trigger.createRecord()) // Flush returns the error.
	}
	if err = writer.Flush(); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return errors.Join(err, file.Close(), os.Remove(file.Name()))
	}
	l.recordCount = len(pending)
	_ = l.replaceFile(file) // The content of the previous file is obsolete.
	return nil
}

// replaceFile closes the current file, if there is one.
func (l *triggerLog) replaceFile(file *os.File) (err error) {
	if l.file != nil {
		err = l.file.Close()
	}
	l.file = file
	return err
}
