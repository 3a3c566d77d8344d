package service

import (
	"bufio"
	"context"
	"encoding/binary"
	"encoding/gob"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/dalmora-pay/retrace/internal/encoding/codec"
	"github.com/dalmora-pay/retrace/internal/sim/ledger"
	"github.com/dalmora-pay/retrace/internal/system/rawsocket"
)

const readBufferBytes = 256 << 10

// server performs the operations of a Child on a Local, and is that Local's Observer.
type server struct {
	logger          *slog.Logger
	local           *Local
	visits          map[uint64]*Visit
	tickSpanCount   int64
	reportedCPUTime time.Duration
	hasStopped      bool

	mutex      sync.Mutex // Guards the remaining fields.
	output     *bufio.Writer
	encoder    *gob.Encoder
	batchCount int64
}

// ServeParent is the main function of a Child's process, whose standard input is a socket. It returns after Child.Stop.
func ServeParent(logger *slog.Logger) error {
	socket, err := net.FileConn(os.Stdin)
	if err != nil {
		return fmt.Errorf("the standard input must be a socket to the simulator: %w", err)
	}
	// Ordinary system calls would wake the runtime's monitor thread, which doubles the cost of the process.
	connection := rawsocket.Wrap(socket)
	s := &server{logger: logger, visits: map[uint64]*Visit{}, output: bufio.NewWriter(connection)}
	s.encoder = gob.NewEncoder(s.output)
	frames := bufio.NewReaderSize(connection, readBufferBytes)
	var frame []byte
	for !s.hasStopped {
		var header [frameHeaderBytes]byte
		if _, err := io.ReadFull(frames, header[:]); err != nil {
			return fmt.Errorf("read from the simulator: %w", err)
		}
		length := int(binary.LittleEndian.Uint32(header[:]))
		frame = slices.Grow(frame[:0], length)[:length]
		if _, err := io.ReadFull(frames, frame); err != nil {
			return fmt.Errorf("read a frame of %d bytes from the simulator: %w", length, err)
		}
		if err := s.performOperations(frame); err != nil {
			return err
		}
	}
	return nil
}

func (s *server) performOperations(frame []byte) error {
	reader := codec.NewReader(frame)
	defer s.flushMessages()
	for reader.HasMore() {
		switch kind := operation(reader.ReadUint8()); kind {
		case operationConnect:
			if err := s.connect(reader.ReadBytes()); err != nil {
				return err
			}
		case operationStartVisit:
			visit := readVisit(&reader)
			s.visits[visit.ID] = visit
			s.local.StartVisit(visit)
		case operationRecordCall:
			s.local.RecordCall(s.visits[reader.ReadFixed64()], readCall(&reader))
		case operationReplaceCall:
			s.local.ReplaceCall(s.visits[reader.ReadFixed64()], readCall(&reader))
		case operationWriteSpan:
			s.local.WriteSpan(s.visits[reader.ReadFixed64()], reader.ReadBytes())
			s.tickSpanCount++
		case operationEndVisit:
			id := reader.ReadFixed64()
			s.local.EndVisit(s.visits[id])
			delete(s.visits, id)
		default:
			if err := s.performTimedOperation(kind, time.Duration(reader.ReadFixed64()), &reader); err != nil {
				return err
			}
		}
	}
	return reader.Finish()
}

func (s *server) performTimedOperation(kind operation, value time.Duration, reader *codec.Reader) error {
	switch kind {
	case operationFinishTick:
		s.local.FinishTick(value)
		cpuTime := GetOwnCPUTime()
		s.addMessage(message{Kind: messageTick, End: value, Number: s.tickSpanCount, CPUTime: cpuTime - s.reportedCPUTime})
		s.reportedCPUTime = cpuTime
		s.tickSpanCount = 0
		return nil
	case operationSubmitTriggers:
		s.local.SubmitTriggers(readTriggers(reader), value)
		return nil
	case operationStop:
		s.hasStopped = true
		return s.local.Stop(value)
	case operationKill:
		return syscall.Kill(os.Getpid(), syscall.SIGKILL)
	default:
		return fmt.Errorf("unknown operation %d", kind)
	}
}

// GetOwnCPUTime returns the user and system time of the calling process.
func GetOwnCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func (s *server) connect(encodedOptions []byte) (err error) {
	var options Options
	if err := json.Unmarshal(encodedOptions, &options); err != nil {
		return fmt.Errorf("decode the options of the service: %w", err)
	}
	if s.local, err = NewLocal(options, s, s.logger); err != nil {
		return err
	}
	go func() {
		if s.local.WaitUntilConnected(context.Background()) == nil {
			s.addMessage(message{Kind: messageConnected})
			s.flushMessages()
		}
	}()
	return nil
}

// addMessage buffers a message until the end of the next frame, which is about flushInterval away.
func (s *server) addMessage(added message) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_ = s.encoder.Encode(&added) // It fails only if the simulator has exited, which also ends the input.
}

func (s *server) flushMessages() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_ = s.output.Flush()
}

func (s *server) AddBatch(startTime, endTime time.Duration) func(time.Duration) {
	s.mutex.Lock()
	s.batchCount++
	number := s.batchCount
	s.mutex.Unlock()
	s.addMessage(message{Kind: messageBatch, Number: number, Start: startTime, End: endTime})
	return func(sinceExport time.Duration) {
		s.addMessage(message{Kind: messageDelivery, Number: number, SinceExport: sinceExport})
	}
}

func (s *server) AddDrops(recordCount int64) {
	s.addMessage(message{Kind: messageDrops, Number: recordCount})
}

func (s *server) RecordAnswer(key ledger.Key, answer ledger.Answer, firstTime time.Duration) {
	s.addMessage(message{Kind: messageAnswer, Key: key, Answer: answer, Start: firstTime})
}
