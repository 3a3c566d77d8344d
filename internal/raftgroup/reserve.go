package raftgroup

import (
	"context"
	"crypto/rand"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/dalmora-pay/retrace/internal/system/durable"
	"github.com/dalmora-pay/retrace/internal/system/filesystem"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

const (
	defaultReserveBytes  = 8 << 20
	reserveCheckInterval = 5 * time.Second
)

// diskReserve is a file that is deleted when a log write finds the disk full. The commands that free space, such as
// retention, must themselves be committed, so without it a full disk could not recover.
type diskReserve struct {
	directory string
	sizeBytes int64
	logger    *slog.Logger
}

func (r *diskReserve) getPath() string { return filepath.Join(r.directory, "reserve") }

func (r *diskReserve) release() {
	if os.Remove(r.getPath()) == nil {
		r.logger.Warn("disk is full: released the space reserved for raft logs", "bytes", r.sizeBytes)
	}
}

// maintain creates the file whenever it is missing and the disk has space to spare.
func (r *diskReserve) maintain(ctx context.Context) {
	for running := true; running; running = wait.Sleep(ctx, reserveCheckInterval) {
		if err := r.allocate(); err != nil {
			r.logger.Warn("reserve disk space for raft logs", "error", err)
		}
	}
}

func (r *diskReserve) allocate() error {
	if _, err := os.Stat(r.getPath()); err == nil {
		return nil
	}
	if usage, err := filesystem.GetUsage(r.directory); err != nil || usage.FreeBytes < 3*r.sizeBytes {
		return err
	}
	content := make([]byte, r.sizeBytes)
	rand.Read(content) // A compressing file system would allocate nothing for zeros.
	return durable.WriteFile(r.getPath(), content)
}
