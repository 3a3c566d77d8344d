// Package deletionlog keeps a copy of the recent deletions of all shards on every coordinator. A forced recovery repeats those
// that a shard has lost with its log.
//
// A directory has one file for each day in UTC. Each line is an Entry in JSON.
package deletionlog

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/system/durable"
)

// Entry is one committed request.
type Entry struct {
	DeletedAt time.Time       `json:"deleted_at"`
	TraceIDs  []model.TraceID `json:"trace_ids"`
}

func formatFileName(day time.Time) string { return day.UTC().Format(time.DateOnly) + ".jsonl" }

// AppendEntries makes entries durable, and removes the files that are older than maxAge. Calls may overlap.
func AppendEntries(directory string, maxAge time.Duration, entries ...Entry) error {
	var lines []byte
	for _, entry := range entries {
		line, err := json.Marshal(entry)
		if err != nil {
			return err
		}
		lines = append(append(lines, '\n'), line...) // The leading newline ends a line that a crash has truncated.
	}
	if err := durable.CreateDirectory(directory); err != nil {
		return err
	}
	file, err := os.OpenFile(filepath.Join(directory, formatFileName(time.Now())), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	_, writeErr := file.Write(lines)
	files, err := os.ReadDir(directory)
	for _, listed := range files {
		if listed.Name() < formatFileName(time.Now().Add(-maxAge)) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(directory, listed.Name())))
		}
	}
	return errors.Join(writeErr, err, file.Sync(), file.Close(), durable.SyncDirectory(directory))
}

// CopyFiles writes the content of all files to output, for ParseTombstones. It continues after an unreadable file.
func CopyFiles(output io.Writer, directory string) error {
	files, err := os.ReadDir(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, listed := range files {
		data, readErr := os.ReadFile(filepath.Join(directory, listed.Name()))
		_, writeErr := output.Write(data)
		err = errors.Join(err, readErr, writeErr)
	}
	return err
}

// ParseTombstones skips truncated lines.
func ParseTombstones(content []byte) (tombstones []catalog.Tombstone) {
	for line := range bytes.Lines(content) {
		var entry Entry
		if json.Unmarshal(line, &entry) != nil {
			continue
		}
		for _, id := range entry.TraceIDs {
			tombstones = append(tombstones, catalog.Tombstone{TraceID: id, DeletedAtUnixMicro: entry.DeletedAt.UnixMicro()})
		}
	}
	return tombstones
}
