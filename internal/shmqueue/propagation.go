package shmqueue

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/model/breadcrumb"
)

const (
	// messagePropagation replaces the outcome of a result. The request ID is then the length of the JSON that follows.
	messagePropagation  = 0xff
	maxPropagationBytes = 16 << 20
)

// SetPropagation sends propagation to every current and future producer.
func (s *Server) SetPropagation(propagation breadcrumb.Propagation) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.propagation = propagation
	s.drainer.key.Store(propagation.Key)
	for _, q := range *s.queues.Load() {
		if q.producer != nil {
			s.sendPropagationLocked(q.producer)
		}
	}
}

func (s *Server) sendPropagation(producer *Producer) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sendPropagationLocked(producer)
}

func (s *Server) sendPropagationLocked(producer *Producer) {
	if producer.version == 1 {
		return
	}
	var content any = s.propagation
	if producer.isNamed {
		content = s.propagation.DescribeForPlugin(model.HashHostName(s.options.HostName), s.options.GRPCPort)
	}
	document, _ := json.Marshal(content) // Its fields marshal without error.
	producer.mutex.Lock()
	producer.unsent = append(binary.LittleEndian.AppendUint64(producer.unsent, uint64(len(document))), messagePropagation)
	producer.unsent = append(producer.unsent, document...)
	producer.mutex.Unlock()
	producer.wake.Notify()
}

// GetPropagation returns the latest value from an agent that knew its cluster. Before that, its Key is nil.
func (c *Client) GetPropagation() *breadcrumb.Propagation { return c.propagation.Load() }

func (c *Client) readPropagation(reader io.Reader) error {
	var header [resultBytes]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return fmt.Errorf("read propagation header: %w", err)
	}
	length := binary.LittleEndian.Uint64(header[:])
	if header[8] != messagePropagation || length > maxPropagationBytes {
		return fmt.Errorf("message has type=%d and length=%d, expected a propagation message", header[8], length)
	}
	document, propagation := make([]byte, length), new(breadcrumb.Propagation)
	if _, err := io.ReadFull(reader, document); err != nil {
		return fmt.Errorf("read propagation: %w", err)
	}
	if err := json.Unmarshal(document, propagation); err != nil {
		return fmt.Errorf("decode propagation: %w", err)
	}
	if propagation.Key != nil {
		c.propagation.Store(propagation)
	}
	return nil
}
