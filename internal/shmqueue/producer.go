package shmqueue

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"sync"
	"time"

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

	mutex  sync.Mutex
	unsent []byte
}

// SendResults answers triggers. It copies results, never blocks and may be called after the process has disconnected.
func (p *Producer) SendResults(results []model.TriggerResult) {
	p.mutex.Lock()
	if len(p.unsent) < maxUnsentResultBytes {
		for _, result := range results {
			if p.version <= minServerVersion && (result.Outcome == model.OutcomeMuted || result.Outcome == model.OutcomeLimited) {
				result.Outcome = model.OutcomeOverloaded
			}
			p.unsent = appendResult(p.unsent, result)
		}
	}
	p.mutex.Unlock()
	p.wake.Notify()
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
	producer := &Producer{conn: stream, wake: wait.NewSignal(), version: request.version}
	q, file, err := s.attachQueue(producer, request)
	if err != nil {
		s.options.OnLostProducer()
		s.refusalLog.Do(func() { s.options.Logger.Warn("producer has no queue", "service", request.service, "error", err) })
		return
	}
	err = helloReply{version: request.version, queueID: q.id, host: model.HashHostName(s.options.HostName), file: file}.send(conn)
	_ = file.Close()
	if err == nil {
		s.sendPropagation(producer)
		s.group.Go(func() { producer.writeResults(ctx) })
		s.options.OnWakeup()
		s.readMessages(bufio.NewReaderSize(stream, socketBufferBytes), producer, strings.ToValidUTF8(request.service, ""))
	} else if q.id != request.queueID && serverContext.Err() == nil {
		s.options.OnLostProducer() // It has exited while it waited for the queue.
	}
	s.detachQueue(q, producer)
	if serverContext.Err() == nil {
		s.reapQueues()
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
			if request.Age, err = readAge(reader); err != nil {
				return
			}
			continue
		case err != nil || messageType != messageTrigger || readTrigger(reader, &request) != nil:
			return
		case validateTrigger(request.TraceID, request.Name) != nil:
			producer.SendResults([]model.TriggerResult{{RequestID: request.RequestID, Outcome: model.OutcomeInvalid}})
		default:
			batch = append(batch, request)
		}
		if request.Age = 0; len(batch) >= maxTriggerBatchSize || len(batch) > 0 && reader.Buffered() == 0 {
			s.options.OnTriggers(producer, batch)
			batch = batch[:0]
		}
	}
}
