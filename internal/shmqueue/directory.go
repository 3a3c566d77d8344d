package shmqueue

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

const fileNameFormat = "queue-%016x"

// directory is the path that holds the queue files.
type directory string

func (d directory) getPath(queueID uint64) string {
	return filepath.Join(string(d), fmt.Sprintf(fileNameFormat, queueID))
}

func (d directory) createQueue(g geometry) (*queueReader, error) {
	id := rand.Uint64() | 1
	if err := os.MkdirAll(string(d), 0o700); err != nil {
		return nil, err
	}
	if err := writeEmptyQueue(d.getPath(id), g); err != nil {
		return nil, errors.Join(err, os.Remove(d.getPath(id)))
	}
	return d.openQueue(id)
}

// writeEmptyQueue writes every page. With a sparse file, a full file system would raise SIGBUS in the service.
func writeEmptyQueue(path string, g geometry) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	zeros := make([]byte, minQueueBytes)
	for remaining := g.getFileBytes(); remaining > 0; remaining -= len(zeros) {
		if _, err := file.Write(zeros[:min(remaining, len(zeros))]); err != nil {
			return err
		}
	}
	_, err = file.WriteAt(g.encode(), 0)
	return err
}

func (d directory) openQueue(id uint64) (*queueReader, error) {
	file, err := os.OpenFile(d.getPath(id), os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	m, err := mapQueue(file)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	q, err := newQueueReader(id, m)
	if err != nil {
		m.close()
		return nil, err
	}
	return q, nil
}

// recoverQueues opens the queues of an earlier agent process. It deletes those that are invalid and reports that as loss.
func (d directory) recoverQueues(logger *slog.Logger) (queues []*queueReader, lost bool, err error) {
	entries, err := os.ReadDir(string(d))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, false, err
	}
	for _, entry := range entries {
		var id uint64
		if _, err := fmt.Sscanf(entry.Name(), fileNameFormat, &id); err != nil {
			continue
		}
		q, err := d.openQueue(id)
		if err != nil {
			logger.Warn("discarding an invalid producer queue", "path", d.getPath(id), "error", errors.Join(err, os.Remove(d.getPath(id))))
			lost = true
			continue
		}
		q.drainedAt = time.Time{}
		queues = append(queues, q)
	}
	return queues, lost, nil
}

// openForProducer returns a descriptor with a shared lock. The lock travels with the descriptor and lasts until the
// producer closes it or exits, so it shows whether the producer is alive, across agent restarts and PID namespaces.
func (d directory) openForProducer(queueID uint64) (*os.File, error) {
	file, err := os.OpenFile(d.getPath(queueID), os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(file.Fd()), unix.LOCK_SH|unix.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s: %w", file.Name(), err), file.Close())
	}
	return file, nil
}

// lockIfUnused takes the exclusive lock of a queue that no producer holds, and reports whether it did.
func (q *queueReader) lockIfUnused() bool {
	return unix.Flock(int(q.file.Fd()), unix.LOCK_EX|unix.LOCK_NB) == nil
}
