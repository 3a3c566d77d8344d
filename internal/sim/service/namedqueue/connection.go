package namedqueue

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/dalmora-pay/retrace/internal/system/wait"
)

const (
	socketVersion = 5
	helloNamed    = 0x40
	// queueSizeUnits limits the queue in units of 8 MiB, as the Java plug-in does.
	queueSizeUnits  = 8
	messageWakeup   = 1
	helloReplyBytes = 17
	reconnectDelay  = 50 * time.Millisecond
	probeTimeout    = time.Minute
	// maxUnreadAge is how long before a disconnection the records of an abandoned queue may have been written.
	maxUnreadAge = 2 * time.Second
)

// newQueue is a file that the connection hands to the writer. Records of the previous one are lost from lossSince on.
type newQueue struct {
	file      *queueFile
	lossSince time.Time
}

func sendHello(connection net.Conn, queueID uint64, shape byte, service string) (reply [helloReplyBytes]byte, err error) {
	hello := append(binary.LittleEndian.AppendUint64([]byte{socketVersion}, queueID), shape, byte(len(service)))
	if _, err := connection.Write(append(hello, service...)); err != nil {
		return reply, err
	}
	_, err = io.ReadFull(connection, reply[:])
	return reply, err
}

// IsSupported reports whether the agent at socketPath has named queues. It asks for a descriptor queue, which it does not use.
func IsSupported(socketPath string) (bool, error) {
	connection, err := net.Dial("unix", socketPath)
	if err != nil {
		return false, err
	}
	defer connection.Close()
	if err := connection.SetDeadline(time.Now().Add(probeTimeout)); err != nil {
		return false, err
	}
	reply, err := sendHello(connection, 0, 1, "")
	return reply[0] >= socketVersion, err
}

// maintainConnection connects again at once after a connection has ended, and then every reconnectDelay.
func (c *Client) maintainConnection(ctx context.Context) {
	var queueID uint64
	var disconnectedAt time.Time
	for ctx.Err() == nil {
		wasConnected, err := c.runConnection(ctx, &queueID, disconnectedAt)
		if wasConnected {
			disconnectedAt = time.Now()
			continue
		}
		c.logger.Debug("no connection to the agent", "error", err)
		if c.isWaiting.Load() {
			_ = os.Truncate(c.socketPath+".presence", 1) // A client goes on without that file.
		}
		wait.Sleep(ctx, reconnectDelay)
	}
}

func (c *Client) runConnection(ctx context.Context, queueID *uint64, disconnectedAt time.Time) (wasConnected bool, err error) {
	connection, err := net.Dial("unix", c.socketPath)
	if err != nil {
		return false, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	offeredID, path, err := c.performHandshake(connection, *queueID)
	if err != nil {
		return false, err
	}
	if offeredID != *queueID {
		if err := c.handOverQueue(ctx, offeredID, path, disconnectedAt); err != nil {
			return false, err
		}
		*queueID = offeredID
	}
	c.markConnected()
	c.running.Go(func() {
		defer cancel()
		_, _ = io.Copy(io.Discard, connection) // The agent sends only propagation messages, which the simulator does not need.
	})
	for err == nil && wait.ForChannel(ctx, c.wakeup) {
		_, err = connection.Write([]byte{messageWakeup})
	}
	return true, err
}

func (c *Client) performHandshake(connection net.Conn, queueID uint64) (offeredID uint64, path string, err error) {
	reply, err := sendHello(connection, queueID, helloNamed|queueSizeUnits, c.service)
	if err != nil {
		return 0, "", err
	}
	if reply[0] != socketVersion {
		return 0, "", fmt.Errorf("the agent has socket version %d, expected %d", reply[0], socketVersion)
	}
	var pathBytes uint16
	if err := binary.Read(connection, binary.LittleEndian, &pathBytes); err != nil {
		return 0, "", err
	}
	encodedPath := make([]byte, pathBytes)
	if _, err := io.ReadFull(connection, encodedPath); err != nil {
		return 0, "", err
	}
	path = string(encodedPath)
	if !filepath.IsAbs(path) {
		path = filepath.Join(filepath.Dir(c.socketPath), path)
	}
	return binary.LittleEndian.Uint64(reply[1:]), path, nil
}

func (c *Client) handOverQueue(ctx context.Context, id uint64, path string, disconnectedAt time.Time) error {
	file, err := openQueueFile(id, path, c.sourceTable)
	if err != nil {
		return err
	}
	opened := newQueue{file: file}
	if !disconnectedAt.IsZero() {
		opened.lossSince = disconnectedAt.Add(-maxUnreadAge)
	}
	select {
	case c.newQueues <- opened:
		return nil
	case <-ctx.Done():
		file.close()
		return ctx.Err()
	}
}
