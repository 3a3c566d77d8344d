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

	"github.com/dalmora-pay/retrace/internal/system/filesystem"
)

const (
	fileNameFormat       = "queue-%016x"
	namedDirectorySuffix = ".queues"
	aliveSuffix          = ".alive"
)

// directory is a path that holds queue files.
type directory string

// openNamedDirectory returns the directory for new named queues. It is beside the socket, which is all that a container
// mounts, unless the kernel would write the queues to a disk from there.
func openNamedDirectory(options *Options) (directory, error) {
	if !filesystem.IsOnTmpfs(filepath.Dir(options.SocketPath)) {
		path, err := filepath.Abs(options.Directory)
		return directory(path), err
	}
	path := options.SocketPath + namedDirectorySuffix
	if err := filesystem.CreatePrivateDirectory(path); err != nil {
		return "", err
	}
	return directory(path), os.Chmod(path, 0o711) // Other users can open a file only if they know its name.
}

func (d directory) getPath(queueID uint64) string {
	return filepath.Join(string(d), fmt.Sprintf(fileNameFormat, queueID))
}

func (d directory) createQueue(g geometry) (*queueReader, error) {
	id := rand.Uint64() | 1 // The generator is ChaCha8, so the ID is a secret.
	if err := os.MkdirAll(string(d), 0o700); err != nil {
		return nil, err
	}
	path := d.getPath(id)
	err := writeEmptyQueue(path, g)
	if err == nil && g.isNamed {
		err = errors.Join(os.Chmod(path, 0o666), createFIFO(path+aliveSuffix))
	}
	if err != nil {
		return nil, errors.Join(err, deleteQueueFiles(path))
	}
	return d.openQueue(id)
}

// createFIFO creates a FIFO that every user can open, or keeps an existing one.
func createFIFO(path string) error {
	if err := unix.Mkfifo(path, 0o666); errors.Is(err, unix.EEXIST) {
		return nil
	} else if err != nil {
		return &os.PathError{Op: "mkfifo", Path: path, Err: err}
	}
	return os.Chmod(path, 0o666)
}

func deleteQueueFiles(path string) error {
	return errors.Join(os.RemoveAll(path+aliveSuffix), os.RemoveAll(path))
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
		if _, err := fmt.Sscanf(entry.Name(), fileNameFormat, &id); err != nil || filepath.Ext(entry.Name()) == aliveSuffix {
			continue
		}
		q, err := d.openQueue(id)
		if err != nil {
			logger.Warn("discarding an invalid producer queue", "path", d.getPath(id), "error", errors.Join(err, deleteQueueFiles(d.getPath(id))))
			lost = true
			continue
		}
		q.drainedAt, q.createdAt = time.Time{}, time.Time{}
		queues = append(queues, q)
	}
	return queues, lost, nil
}

// openForProducer returns a descriptor with a shared lock. The lock travels with the descriptor and lasts until the
// producer closes it or exits, so it shows whether the producer is alive, across agent restarts and PID namespaces.
func (q *queueReader) openForProducer() (*os.File, error) {
	file, err := os.OpenFile(q.file.Name(), os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(file.Fd()), unix.LOCK_SH|unix.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s: %w", file.Name(), err), file.Close())
	}
	return file, nil
}

// isReleased reports whether no process holds the queue. A descriptor queue then stays locked, so that none gets it again.
func (q *queueReader) isReleased() bool {
	if !q.isNamed {
		return unix.Flock(int(q.file.Fd()), unix.LOCK_EX|unix.LOCK_NB) == nil
	}
	// Opening a FIFO for writing fails with ENXIO if it has no reader.
	descriptor, err := unix.Open(q.file.Name()+aliveSuffix, unix.O_WRONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err == nil {
		_ = unix.Close(descriptor)
	}
	return errors.Is(err, unix.ENXIO) || errors.Is(err, unix.ENOENT)
}
