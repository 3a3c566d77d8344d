// Package backup copies the traces of a running cluster to a directory, and from there into any cluster, through the
// HTTP API. A backup holds revisions, not the files of nodes, so it is independent of shards, nodes and back end.
// docs/formats/backup.md gives the layout.
//
// Invariant: the manifest lists only durable files, and is replaced atomically. An interrupted backup therefore leaves
// the previous one intact.
package backup

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/encoding/checksum"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

const (
	formatVersion = 1
	manifestName  = "backup.json"
	// shardConcurrency is the number of shards that are copied at a time.
	shardConcurrency = 8
	maxAttemptCount  = 5
)

// Progress counts the stored bytes that a backup or a restore covers. Any goroutine may read it.
type Progress struct{ DoneBytes, TotalBytes atomic.Int64 }

type manifest struct {
	FormatVersion int    `json:"format_version"`
	ClusterID     string `json:"cluster_id"`
	// TakenAt precedes the cut of every shard. It is zero until the first backup into the directory has finished.
	TakenAt time.Time `json:"taken_at,omitzero"`
	Shards  [][]file  `json:"shards"` // The files of each shard, in log order.
	// Checksum is absent from the manifest of an earlier release.
	Checksum string `json:"checksum,omitempty"`
}

// computeChecksum covers the values and not their formatting.
func (m *manifest) computeChecksum() (string, error) {
	content := *m
	content.Checksum = ""
	encoded, err := json.Marshal(content)
	return fmt.Sprintf("%08x", checksum.Compute(encoded)), err
}

// file describes a sequence of segments with the revisions of a range of one pack.
type file struct {
	Pack     string `json:"pack"`
	Version  int64  `json:"version"`
	Position int64  `json:"position"` // Of the pack.
	Start    int64  `json:"start"`
	End      int64  `json:"end"`
	Bytes    int64  `json:"bytes"`
	// LossVersion is that of the pack when the file was listed.
	LossVersion int64 `json:"loss_version,omitempty"`
}

const fileNameFormat = "%25s-%d-%d-%d.segments"

func (f file) getName() string { return fmt.Sprintf(fileNameFormat, f.Pack, f.Version, f.Start, f.End) }

func parseFileName(name string) (f file, isValid bool) {
	_, err := fmt.Sscanf(name, fileNameFormat, &f.Pack, &f.Version, &f.Start, &f.End)
	return f, err == nil && f.getName() == name
}

func getShardDirectory(directory string, shard int) string {
	return filepath.Join(directory, "shard-"+strconv.Itoa(shard))
}

func (m *manifest) countBytes() (count int64) {
	for _, files := range m.Shards {
		for _, listed := range files {
			count += listed.Bytes
		}
	}
	return count
}

func readManifest(directory string) (m manifest, err error) {
	path := filepath.Join(directory, manifestName)
	encoded, err := os.ReadFile(path)
	if err != nil {
		return m, fmt.Errorf("%s holds no backup: %w", directory, err)
	}
	if err := json.Unmarshal(encoded, &m); err != nil {
		return m, fmt.Errorf("decode %s: %w", path, err)
	}
	if m.FormatVersion != formatVersion {
		return m, fmt.Errorf("%s has format_version %d, expected %d", path, m.FormatVersion, formatVersion)
	}
	decoder := json.NewDecoder(bytes.NewReader(encoded))
	decoder.DisallowUnknownFields()
	sum, err := m.computeChecksum()
	if err = errors.Join(err, decoder.Decode(new(manifest))); err == nil && m.Checksum != "" && m.Checksum != sum {
		err = fmt.Errorf("its checksum is %s, expected %s", sum, m.Checksum)
	}
	if err != nil {
		return m, fmt.Errorf("%s is damaged: %w", path, err)
	}
	return m, nil
}

func readFinishedManifest(directory string) (manifest, error) {
	m, err := readManifest(directory)
	if err == nil && m.TakenAt.IsZero() {
		err = fmt.Errorf("the first backup to %s has not finished: repeat it", directory)
	}
	return m, err
}

// retryRequest repeats an idempotent request that a failover or a restart may have interrupted.
func retryRequest(ctx context.Context, send func() error) error {
	for attempt := 1; ; attempt++ {
		err := send()
		failure, hasStatus := errors.AsType[*client.Error](err)
		isPermanent := hasStatus && failure.StatusCode < http.StatusInternalServerError && failure.StatusCode != http.StatusTooManyRequests
		if err == nil || isPermanent || attempt == maxAttemptCount || !wait.Sleep(ctx, time.Duration(attempt)*time.Second) {
			return err
		}
	}
}
