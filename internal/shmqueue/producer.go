package shmqueue

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/system/rawsocket"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

const (
	maxTriggerBatchSize = 1024
	// maxUnsentResultBytes bounds the memory for a producer that does not read. Its triggers then time out.
	maxUnsentResultBytes = maxPendingTriggers * resultBytes
)

// Producer is the server's connection to one service process.
type Producer struct {
	conn    net.Conn
	wake    wait.Signal
	version uint8 // Of the socket protocol.
	isNamed bool
	queueID uint64

	mutex  sync.Mutex
	unsent []byte
}

// SendResults answers triggers. It copies results, never blocks and may be called after the process has disconnected.
func (p *Producer) SendResults(results []model.TriggerResult) {
	p.mutex.Lock()
	if len(p.unsent) < maxUnsentResultBytes {
		for _, result := range results {
			result.Outcome = p.translateOutcome(result.Outcome)
			p.unsent = appendResult(p.unsent, result)
		}
	}
	p.mutex.Unlock()
	p.wake.Notify()
}

// translateOutcome returns the closest outcome that the client knows.
func (p *Producer) translateOutcome(outcome model.Outcome) model.Outcome {
	switch {
	case p.version < minLaneVersion && outcome == model.OutcomeAcceptedUnstored:
		return model.OutcomeAccepted
	case p.version <= minServerVersion && (outcome == model.OutcomeMuted || outcome == model.OutcomeLimited):
		return model.OutcomeOverloaded
	default:
		return outcome
	}
}

// deriveTriggerID returns the ID of a trigger that has none. A client repeats the request ID when it resends a trigger.
func (p *Producer) deriveTriggerID(requestID uint64) model.TriggerID {
	input := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(make([]byte, 0, 16), p.queueID), requestID)
	return model.TriggerID(max(xxhash.Sum64(input), 1))
}

func (p *Producer) writeResults(ctx context.Context) {
	var batch []byte
	for wait.ForChannel(ctx, p.wake) {
		p.mutex.Lock()
		batch, p.unsent = p.unsent, batch[:0]
		p.mutex.Unlock()
		if len(batch) == 0 {
			continue
		}
		if _, err := p.conn.Write(batch); err != nil {
			return
		}
	}
}

func (s *Server) serveProducer(serverContext context.Context, conn *net.UnixConn) {
	ctx, cancel := context.WithCancel(serverContext)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = conn.Close() })

	stream := rawsocket.Wrap(conn)
	if s.options.WrapConnection != nil {
		stream = s.options.WrapConnection(stream)
	}
	defer stream.Close()
	handshakeTimer := time.AfterFunc(handshakeTimeout, cancel)
	request, err := readHello(stream)
	handshakeTimer.Stop()
	s.handshakes.Release(1)
	if err != nil {
		if !errors.Is(err, io.EOF) {
			s.options.Logger.Warn("producer handshake failed", "error", err)
		}
		return
	}
	producer := &Producer{conn: stream, wake: wait.NewSignal(), version: request.version, isNamed: request.isNamed}
	q, file, err := s.attachQueue(producer, request)
	defer s.detachQueue(q, producer)
	if err != nil {
		if !request.isNamed { // A plug-in that has records holds the waiting FIFO.
			s.options.OnLostProducer()
		}
		s.refusalLog.Do(func() { s.options.Logger.Warn("producer has no queue", "service", request.service, "error", err) })
		return
	}
	producer.queueID = q.id
	reply := helloReply{version: request.version, queueID: q.id, host: model.HashHostName(s.options.HostName), file: file}
	if q.isNamed {
		reply.path = s.getClientPath(q)
	}
	err = reply.send(conn)
	_ = file.Close() // A nil file returns an error.
	if err == nil {
		s.sendPropagation(producer)
		s.group.Go(func() { producer.writeResults(ctx) })
		s.options.OnWakeup()
		s.readMessages(bufio.NewReaderSize(stream, socketBufferBytes), producer, strings.ToValidUTF8(request.service, ""))
	} else if !q.isNamed && q.id != request.queueID && serverContext.Err() == nil {
		s.options.OnLostProducer() // It has exited while it waited for the queue.
	}
}

// readMessages returns when the connection ends or carries an unknown message.
func (s *Server) readMessages(reader *bufio.Reader, producer *Producer, service string) {
	var batch []model.TriggerRequest
	request := model.TriggerRequest{Service: service}
	for {
		messageType, err := reader.ReadByte()
		switch {
		case err == nil && messageType == messageWakeup:
			s.options.OnWakeup()
		case err == nil && messageType == messageAge:
			if _, err = reader.Discard(ageBytes); err != nil {
				return
			}
			continue
		case err != nil || messageType != messageTrigger && messageType != messageTriggerWithoutID:
			return
		case readTrigger(reader, messageType == messageTrigger, &request) != nil:
			return
		case validateTrigger(request.TraceID, request.Name) != nil:
			producer.SendResults([]model.TriggerResult{{RequestID: request.RequestID, Outcome: model.OutcomeInvalid}})
		default:
			if request.ID == 0 {
				request.ID = producer.deriveTriggerID(request.RequestID)
			}
			batch = append(batch, request)
		}
		if len(batch) >= maxTriggerBatchSize || len(batch) > 0 && reader.Buffered() == 0 {
			s.options.OnTriggers(producer, batch)
			batch = batch[:0]
		}
	}
}
