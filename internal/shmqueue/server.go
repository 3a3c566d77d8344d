package shmqueue

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/model/breadcrumb"
	"github.com/dalmora-pay/retrace/internal/system/filesystem"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

const (
	// DefaultSocketPath is the socket that the Go library uses unless it is configured otherwise.
	DefaultSocketPath = "/run/retrace/agent.sock"
	// MaxProducerCount is the limit on the queues of one agent.
	MaxProducerCount = 1024

	// extendedQueueCount covers the pods of a usual host.
	extendedQueueCount = 32
	// maxHandshakeCount limits the connections that have not sent their hello. Further ones wait in the kernel.
	maxHandshakeCount  = 128
	refusalLogInterval = 10 * time.Second
	acceptRetryDelay   = 100 * time.Millisecond
	// MaxUnreadAge bounds the age of an unread record, given that the agent drains at least this often.
	MaxUnreadAge = 2 * time.Second
)

// Memory is the memory budget of the agent's process.
type Memory interface {
	// CanAllocate reports whether byteCount more bytes may be allocated.
	CanAllocate(byteCount int) bool
	// AddMappedBytes receives each change of the total size of the queues.
	AddMappedBytes(byteCount int)
}

// Options configures a Server. All fields except Listener, Handover, ExtensionBytes, GRPCPort and WrapConnection are required.
type Options struct {
	SocketPath string
	// Listener, if not nil, already listens on SocketPath. The Server closes it.
	Listener *net.UnixListener
	// Handover, if not nil, comes from a Server that accepted producers on the same socket until now.
	Handover *Handover
	// Directory holds the queue files, except named ones beside the socket. It should be on tmpfs and as durable as the agent's buffer.
	Directory string
	// BudgetBytes plus ExtensionBytes bounds all queues together. A producer that finds it exhausted waits, and counts as loss meanwhile.
	BudgetBytes int64
	// ExtensionBytes is further memory, which raises the size of the smaller queues.
	ExtensionBytes int64
	// MaxSpanBytes limits a fragmented span, which the server assembles in its heap.
	MaxSpanBytes int
	Memory       Memory
	HostName     string
	GRPCPort     string // Of the agent, for the propagation message of plug-ins.
	Logger       *slog.Logger
	// WrapConnection, if not nil, returns the stream on which a producer's triggers are read.
	WrapConnection func(net.Conn) net.Conn
	// OnWakeup asks for a Drain. Producers send a wake-up only when a subqueue fills, so the
	// owner also drains on a timer, at least once a second.
	OnWakeup func()
	// OnLostProducer says that a process has got no queue, so the records in its heap may never arrive. It retries more
	// often than MaxUnreadAge, unless it has exited.
	OnLostProducer func()
	// OnTriggers receives valid triggers on the goroutine of their connection. The slice is reused after the call.
	// The owner drains before it pins, and answers each request with Producer.SendResults.
	OnTriggers func(*Producer, []model.TriggerRequest)
}

// Stats describes the queues of a Server.
type Stats struct {
	QueueCount         int
	QueueBytes         int64
	InvalidRecordCount uint64
}

// Server is the agent's end of all producer queues. The callbacks may run before Listen returns.
type Server struct {
	options                   Options
	directory, namedDirectory directory
	listener                  *net.UnixListener
	presence                  *os.File
	waiting                   *waitingFIFO
	detached                  wait.Signal // A queue has lost its connection.
	handshakes                *semaphore.Weighted
	refusalLog                rate.Sometimes
	cancel                    context.CancelFunc
	group                     sync.WaitGroup

	mutex       sync.Mutex                     // Serializes changes of queues. It is never held during a callback.
	queues      atomic.Pointer[[]*queueReader] // The slice is immutable.
	propagation breadcrumb.Propagation         // Guarded by mutex.

	drainMutex sync.Mutex // Taken before mutex. It guards drainer and the read state of each queue.
	drainer    drainer
	passQueues []*queueReader // Those that the current pass has not finished. It is empty between passes.
	// completeUntil is the time before which all records were delivered or reported, as of the last finished pass.
	completeUntil time.Time
	attachedAt    time.Time // When every producer last had a queue.
	handover      Handover  // Set by Close.

	hasUnreportedLoss bool // Listen found a loss of unknown age, which no queue header records.
}

// Listen recovers the queues in options.Directory and accepts producers on options.SocketPath.
func Listen(options Options) (_ *Server, err error) {
	listener := options.Listener
	if listener == nil {
		if listener, err = ListenUnix(options.SocketPath); err != nil {
			return nil, err
		}
	}
	s := &Server{options: options, directory: directory(options.Directory), listener: listener, detached: wait.NewSignal()}
	s.drainer.memory, s.drainer.maxAssembledBytes = options.Memory, min(spanPrefixBytes+options.MaxSpanBytes, maxAssembledBytes)
	s.refusalLog.Interval, s.handshakes = refusalLogInterval, semaphore.NewWeighted(maxHandshakeCount)
	var wasMarked bool
	if s.presence, wasMarked, err = openPresence(options.SocketPath); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	if s.waiting, err = openWaitingFIFO(options.SocketPath); err != nil {
		return nil, errors.Join(err, listener.Close(), s.presence.Close())
	}
	queues, lost, err := s.recoverQueues()
	if err != nil {
		return nil, errors.Join(fmt.Errorf("recover producer queues: %w", err), listener.Close(), s.presence.Close(), s.waiting.close())
	}
	s.queues.Store(new([]*queueReader))
	s.replaceQueues(queues)
	if options.Handover != nil {
		s.restoreAssemblies(options.Handover)
	}
	s.hasUnreportedLoss = lost || wasMarked && options.Handover == nil
	ctx, cancel := context.WithCancel(context.Background())
	s.cancel = cancel
	s.group.Go(func() { s.acceptProducers(ctx) })
	s.group.Go(func() { s.runReaper(ctx) })
	return s, nil
}

func (s *Server) recoverQueues() (queues []*queueReader, lost bool, err error) {
	if s.namedDirectory, err = openNamedDirectory(&s.options); err != nil {
		return nil, false, err
	}
	for _, d := range []directory{s.directory, directory(s.options.SocketPath + namedDirectorySuffix)} {
		recovered, hasInvalid, err := d.recoverQueues(s.options.Logger)
		if err != nil {
			return nil, false, err
		}
		queues, lost = append(queues, recovered...), lost || hasInvalid
	}
	return queues, lost, nil
}

// ListenUnix replaces a stale socket. Any user who can enter the socket's directory may connect.
func ListenUnix(path string) (*net.UnixListener, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return nil, err
	}
	if info, err := os.Lstat(path); err == nil && info.Mode().Type() == os.ModeSocket {
		if conn, err := net.Dial("unix", path); err == nil {
			return nil, errors.Join(fmt.Errorf("another process is listening on socket %s", path), conn.Close())
		}
		if err := os.Remove(path); err != nil {
			return nil, err
		}
	}
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: path, Net: "unix"})
	if err != nil {
		return nil, err
	}
	if err := os.Chmod(path, 0o666); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	return listener, nil
}

// GetStats may be called concurrently with Drain.
func (s *Server) GetStats() Stats {
	queues := *s.queues.Load()
	stats := Stats{QueueCount: len(queues), InvalidRecordCount: s.drainer.invalidRecordCount.Load()}
	for _, q := range queues {
		stats.QueueBytes += int64(q.getFileBytes())
	}
	return stats
}

// replaceQueues returns the previous queues.
func (s *Server) replaceQueues(queues []*queueReader) []*queueReader {
	previousBytes := s.GetStats().QueueBytes
	previous := *s.queues.Swap(&queues)
	s.options.Memory.AddMappedBytes(int(s.GetStats().QueueBytes - previousBytes))
	return previous
}

// Close disconnects the producers and waits for running callbacks. The queue files stay, and producers keep writing
// to them, for the next Server.
func (s *Server) Close() error {
	s.cancel()
	_ = s.listener.Close() // The owner of Options.Listener may have closed it.
	s.group.Wait()
	s.drainMutex.Lock()
	defer s.drainMutex.Unlock()
	s.passQueues = nil
	for _, q := range s.replaceQueues(nil) {
		s.handover.addAssemblies(q)
		q.close()
	}
	return errors.Join(s.presence.Close(), s.waiting.close())
}

func (s *Server) acceptProducers(ctx context.Context) {
	for s.handshakes.Acquire(ctx, 1) == nil {
		conn, err := s.listener.AcceptUnix()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			s.options.Logger.Warn("accepting a producer failed", "error", err)
			s.handshakes.Release(1)
			time.Sleep(acceptRetryDelay)
			continue
		}
		s.group.Go(func() { s.serveProducer(ctx, conn) })
	}
}

// attachQueue gives a producer the queue that it names, or else a new one. It returns the descriptor to send to it, unless
// the queue is named.
func (s *Server) attachQueue(producer *Producer, request hello) (*queueReader, *os.File, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	queues := *s.queues.Load()
	for _, q := range queues {
		// The FIFO of a restored copy of the directory has no holder.
		if q.id != request.queueID || q.isNamed != request.isNamed || q.abandoned.Load() || q.isNamed && q.isReleased() {
			continue
		}
		if file, err := q.attachProducer(producer); err == nil {
			return q, file, nil
		}
	}
	target := s.directory
	if request.isNamed {
		target = s.namedDirectory
	}
	sizeBytes, err := s.chooseQueueSize(target)
	if err != nil {
		return nil, nil, err
	}
	q, err := target.createQueue(planGeometry(sizeBytes, request))
	if err != nil {
		return nil, nil, fmt.Errorf("create queue: %w", err)
	}
	s.replaceQueues(append(slices.Clone(queues), q))
	file, err := q.attachProducer(producer)
	return q, file, err
}

// chooseQueueSize gives the first queue half of the budget, and leaves its last quarter for queues of the minimum size. A process that
// starts late may have the highest rate, so each of the next extendedQueueCount gets at least its part of Options.ExtensionBytes.
func (s *Server) chooseQueueSize(target directory) (sizeBytes int64, err error) {
	stats, limitBytes := s.GetStats(), s.options.BudgetBytes+s.options.ExtensionBytes
	if stats.QueueCount >= MaxProducerCount || stats.QueueBytes+minQueueBytes > limitBytes {
		return 0, fmt.Errorf("%d of at most %d queues use %d of %d bytes: raise --buffer-size", stats.QueueCount, MaxProducerCount, stats.QueueBytes, limitBytes)
	}
	sizeBytes = (s.options.BudgetBytes*3/4 - stats.QueueBytes) * 2 / int64(2*stats.QueueCount+3)
	extendedBytes := s.options.ExtensionBytes / extendedQueueCount
	if sizeBytes >= extendedBytes || stats.QueueCount > extendedQueueCount || stats.QueueBytes+extendedBytes > limitBytes {
		return sizeBytes, nil
	}
	// A file system that is sized for the budget alone must keep its space for further processes.
	if usage, err := filesystem.GetUsage(string(target)); err == nil && usage.FreeBytes >= limitBytes-stats.QueueBytes {
		return extendedBytes, nil
	}
	return sizeBytes, nil
}

func (q *queueReader) attachProducer(producer *Producer) (file *os.File, err error) {
	if !q.isNamed {
		if file, err = q.openForProducer(); err != nil {
			return nil, err
		}
	}
	q.producer = producer
	return file, nil
}

// getClientPath returns the path of a named queue for the hello reply. A container may mount the socket's directory anywhere.
func (s *Server) getClientPath(q *queueReader) string {
	if filepath.Dir(q.file.Name()) == filepath.Clean(s.options.SocketPath+namedDirectorySuffix) {
		return filepath.Join(filepath.Base(s.options.SocketPath)+namedDirectorySuffix, filepath.Base(q.file.Name()))
	}
	return s.namedDirectory.getPath(q.id)
}

func (s *Server) detachQueue(q *queueReader, producer *Producer) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if q != nil && q.producer == producer {
		q.producer = nil
	}
	s.detached.Notify()
}

// removeQueue deletes a queue. A producer that is still connected reconnects and gets a new one.
func (s *Server) removeQueue(q *queueReader) {
	for index := range q.subqueues {
		s.drainer.discardAssembly(&q.subqueues[index].assembly)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.replaceQueues(slices.DeleteFunc(slices.Clone(*s.queues.Load()), func(other *queueReader) bool { return other == q }))
	if q.producer != nil {
		_ = q.producer.conn.Close()
	}
	q.close()
	if err := deleteQueueFiles(q.file.Name()); err != nil {
		s.options.Logger.Warn("deleting a producer queue failed", "error", err)
	}
}
