package rules

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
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
	logFileName = "rule-triggers.jsonl"
	// The log is rewritten when it has minLogRecordCount records more than twice the pending triggers.
	minLogRecordCount = 1024
)

// logRecord is one line of the log. A record without a Name ends the trigger with its RequestID.
type logRecord struct {
	RequestID uint64        `json:"id"`
	TraceID   model.TraceID `json:"trace_id,omitzero"`
	Name      string        `json:"name,omitzero"`
	Service   string        `json:"service,omitzero"`
	Rule      string        `json:"rule,omitzero"`
	Origin    model.TraceID `json:"origin,omitzero"`
}

func (trigger *pendingTrigger) createRecord() logRecord {
	request := &trigger.request
	return logRecord{request.RequestID, request.TraceID, request.Name, request.Service, trigger.ruleName, trigger.origin}
}

// triggerLog keeps the pending triggers in a file that is as durable as the buffer, which holds their spans.
type triggerLog struct {
	path        string
	file        *os.File
	recordCount int
	isDamaged   bool // A write failed, so the next one rewrites the file.
	logger      *slog.Logger
	retry       rate.Sometimes
}

// OpenLog queues the triggers that an earlier process left in directory, and records all later ones there. It must
// precede the first trigger.
func (d *Dispatcher) OpenLog(directory string, logger *slog.Logger) error {
	d.logMutex.Lock()
	defer d.logMutex.Unlock()
	path := filepath.Join(directory, logFileName)
	file, err := os.OpenFile(path, os.O_RDONLY|os.O_CREATE, 0o600)
	if err != nil {
		return fmt.Errorf("open the log of rule triggers: %w", err)
	}
	d.log = &triggerLog{path: path, file: file, logger: logger, retry: rate.Sometimes{Interval: time.Second}}
	records := map[uint64]logRecord{}
	for decoder := json.NewDecoder(file); ; {
		var record logRecord
		if decoder.Decode(&record) != nil { // A crash may have cut off the last record.
			break
		}
		if records[record.RequestID] = record; record.Name == "" {
			delete(records, record.RequestID)
		}
	}
	d.mutex.Lock()
	for _, d.lastRequestID = range slices.Sorted(maps.Keys(records)) {
		record := records[d.lastRequestID]
		request := model.TriggerRequest{RequestID: record.RequestID, TraceID: record.TraceID, Name: record.Name, Service: record.Service}
		d.enqueueLocked(&pendingTrigger{request: request, ruleName: record.Rule, origin: record.Origin})
	}
	d.mutex.Unlock()
	d.rewriteLog()
	return nil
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
	return d.log.file.Close()
}

// flushLog writes the unlogged records, or discards them if no log is open. The caller must not hold mutex.
func (d *Dispatcher) flushLog() {
	d.logMutex.Lock()
	defer d.logMutex.Unlock()
	d.mutex.Lock()
	records, pendingCount := d.unlogged, len(d.pending)
	d.unlogged = nil
	d.mutex.Unlock()
	switch l := d.log; {
	case l == nil || len(records) == 0:
	case l.isDamaged:
		l.retry.Do(d.rewriteLog)
	case l.recordCount >= minLogRecordCount+2*pendingCount:
		d.rewriteLog()
	default:
		l.recordResult(l.appendRecords(records))
	}
}

// rewriteLog replaces the log by the pending triggers. The caller holds logMutex.
func (d *Dispatcher) rewriteLog() {
	d.mutex.Lock()
	pending := slices.Collect(maps.Values(d.pending))
	d.unlogged = nil
	d.mutex.Unlock()
	d.log.recordResult(d.log.rewriteFile(pending))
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

func (l *triggerLog) rewriteFile(pending []*pendingTrigger) error {
	file, err := os.OpenFile(l.path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	writer := bufio.NewWriter(file)
	encoder := json.NewEncoder(writer)
	for _, trigger := range pending {
		_ = encoder.Encode(trigger.createRecord()) // Flush returns the error.
	}
	if err = writer.Flush(); err == nil {
		err = os.Rename(file.Name(), l.path)
	}
	if err == nil {
		file, l.file, l.recordCount = l.file, file, len(pending)
	}
	return errors.Join(err, file.Close())
}
