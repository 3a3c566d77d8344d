package shmqueue

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/dalmora-pay/retrace/internal/model"
)

const (
	// socketVersion is the version of this client. The server also answers version 1, which gets no propagation message.
	socketVersion = 5
	// minLaneVersion is the lowest version that has files with a lane, named queues, trigger IDs and model.OutcomeAcceptedUnstored.
	minLaneVersion = 5
	// ageBytes is the size of the body of messageAge.
	ageBytes = 4
	// minServerVersion is the lowest version that this client accepts. It has no model.OutcomeMuted or model.OutcomeLimited.
	minServerVersion = 2

	handshakeTimeout    = 10 * time.Second
	socketBufferBytes   = 16 << 10
	maxServiceNameBytes = 255

	// helloNamed is a bit in the byte of the subqueue count.
	helloNamed = 0x40

	helloPrefixBytes = 11
	helloReplyBytes  = 17
	resultBytes      = 9
)

// After its hello, a client sends messages that start with one of these bytes.
const (
	messageWakeup = iota + 1
	messageTriggerWithoutID
	messageAge // A client of version 4 sends it before a resubmission, which the derived trigger ID identifies.
	messageTrigger
)

// hello is the first message of a client.
type hello struct {
	version       uint8
	queueID       uint64 // The queue that the client already writes to, or zero.
	subqueueCount int
	isNamed       bool
	service       string
}

func (h hello) encode() []byte {
	encoded := binary.LittleEndian.AppendUint64([]byte{h.version}, h.queueID)
	shape := byte(h.subqueueCount)
	if h.isNamed {
		shape |= helloNamed
	}
	return append(append(encoded, shape, byte(len(h.service))), h.service...)
}

func readHello(reader io.Reader) (hello, error) {
	var prefix [helloPrefixBytes]byte
	if _, err := io.ReadFull(reader, prefix[:]); err != nil {
		return hello{}, fmt.Errorf("read hello: %w", err)
	}
	if prefix[0] == 0 {
		return hello{}, errors.New("hello has version=0")
	}
	service := make([]byte, prefix[10])
	if _, err := io.ReadFull(reader, service); err != nil {
		return hello{}, fmt.Errorf("read service name: %w", err)
	}
	request := hello{
		version: min(prefix[0], socketVersion), queueID: binary.LittleEndian.Uint64(prefix[1:]), subqueueCount: int(prefix[9]), service: string(service),
	}
	if request.version >= minLaneVersion && request.subqueueCount&helloNamed != 0 {
		request.isNamed = true
		request.subqueueCount &^= helloNamed
	}
	return request, nil
}

// helloReply answers a hello.
type helloReply struct {
	version uint8 // The lower of the client's and the server's.
	queueID uint64
	host    model.HostKey
	file    *os.File // Nil for a named queue.
	path    string   // Of a named queue.
}

func (w helloReply) send(conn *net.UnixConn) error {
	encoded := binary.LittleEndian.AppendUint64([]byte{w.version}, w.queueID)
	encoded = binary.LittleEndian.AppendUint64(encoded, uint64(w.host))
	if w.file == nil {
		_, err := conn.Write(append(binary.LittleEndian.AppendUint16(encoded, uint16(len(w.path))), w.path...))
		return err
	}
	_, _, err := conn.WriteMsgUnix(encoded, unix.UnixRights(int(w.file.Fd())), nil)
	return err
}

func receiveHelloReply(conn *net.UnixConn) (helloReply, error) {
	var encoded [helloReplyBytes]byte
	control := make([]byte, unix.CmsgSpace(4))
	byteCount, controlBytes, _, _, err := conn.ReadMsgUnix(encoded[:], control)
	if err != nil {
		return helloReply{}, fmt.Errorf("read hello reply: %w", err)
	}
	messages, err := unix.ParseSocketControlMessage(control[:controlBytes])
	if err != nil || len(messages) == 0 {
		return helloReply{}, errors.New("hello reply has no control message")
	}
	descriptors, err := unix.ParseUnixRights(&messages[0])
	if err != nil || len(descriptors) == 0 {
		return helloReply{}, errors.New("hello reply has no file descriptor")
	}
	file := os.NewFile(uintptr(descriptors[0]), "retrace-queue")
	if byteCount != helloReplyBytes || encoded[0] < minServerVersion || encoded[0] > socketVersion {
		_ = file.Close()
		return helloReply{}, fmt.Errorf("hello reply has %d bytes and version=%d, expected %d and %d to %d", byteCount, encoded[0], helloReplyBytes, minServerVersion, socketVersion)
	}
	return helloReply{
		version: encoded[0],
		queueID: binary.LittleEndian.Uint64(encoded[1:]),
		host:    model.HostKey(binary.LittleEndian.Uint64(encoded[9:])),
		file:    file,
	}, nil
}

// appendTrigger encodes a trigger for an agent of this socket version.
func appendTrigger(destination []byte, version uint8, request *model.TriggerRequest) []byte {
	if version >= minLaneVersion {
		destination = binary.LittleEndian.AppendUint64(append(destination, messageTrigger), request.RequestID)
		destination = binary.BigEndian.AppendUint64(destination, uint64(request.ID))
	} else {
		destination = binary.LittleEndian.AppendUint64(append(destination, messageTriggerWithoutID), request.RequestID)
	}
	return append(append(append(destination, request.TraceID[:]...), byte(len(request.Name))), request.Name...)
}

// readTrigger reads a trigger after its type byte. It allocates only if the name differs from request.Name.
func readTrigger(reader *bufio.Reader, hasID bool, request *model.TriggerRequest) error {
	traceIDOffset := 8
	if hasID {
		traceIDOffset += 8
	}
	prefixBytes := traceIDOffset + traceIDBytes + 1
	encoded, err := reader.Peek(prefixBytes)
	if err != nil {
		return err
	}
	if encoded, err = reader.Peek(prefixBytes + int(encoded[prefixBytes-1])); err != nil {
		return err
	}
	request.RequestID, request.ID = binary.LittleEndian.Uint64(encoded), 0
	if hasID {
		request.ID = model.TriggerID(binary.BigEndian.Uint64(encoded[8:]))
	}
	request.TraceID = model.TraceID(encoded[traceIDOffset:])
	if name := encoded[prefixBytes:]; string(name) != request.Name {
		request.Name = string(name)
	}
	_, err = reader.Discard(len(encoded))
	return err
}

func appendResult(destination []byte, result model.TriggerResult) []byte {
	return append(binary.LittleEndian.AppendUint64(destination, result.RequestID), byte(result.Outcome))
}

// readResults waits for one result, then appends all that have arrived. It stops before a propagation message.
func readResults(reader *bufio.Reader, results []model.TriggerResult) ([]model.TriggerResult, error) {
	for len(results) == 0 || reader.Buffered() >= resultBytes {
		encoded, err := reader.Peek(resultBytes)
		if err != nil {
			return nil, err
		}
		if encoded[8] == messagePropagation {
			break
		}
		results = append(results, model.TriggerResult{RequestID: binary.LittleEndian.Uint64(encoded), Outcome: model.Outcome(encoded[8])})
		_, _ = reader.Discard(resultBytes) // Peek has buffered these bytes.
	}
	return results, nil
}
