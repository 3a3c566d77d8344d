package otlpclient

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
)

// One goroutine at each end copies all bytes of a connection, so concurrent calls get further connections.
const maxGRPCConnectionCount = 8

// connectionPool holds at least one connection to a target.
type connectionPool struct {
	dial func() (*grpc.ClientConn, error)

	mutex       sync.Mutex
	connections []*grpc.ClientConn
	callCounts  [maxGRPCConnectionCount]int
}

func newConnectionPool(target string, security credentials.TransportCredentials) (*connectionPool, error) {
	// The default backoff reaches 2 minutes.
	params := grpc.ConnectParams{Backoff: backoff.DefaultConfig, MinConnectTimeout: 20 * time.Second}
	params.Backoff.MaxDelay = maxRetryDelay
	dial := func() (*grpc.ClientConn, error) {
		return grpc.NewClient(target, grpc.WithTransportCredentials(security), grpc.WithDisableServiceConfig(),
			grpc.WithWriteBufferSize(writeBufferBytes), grpc.WithConnectParams(params))
	}
	first, err := dial()
	return &connectionPool{dial: dial, connections: []*grpc.ClientConn{first}}, err
}

// acquireConnection returns the first of the connections with the fewest calls.
func (pool *connectionPool) acquireConnection() (connection *grpc.ClientConn, release func(), err error) {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	index := slices.Index(pool.callCounts[:], slices.Min(pool.callCounts[:]))
	if index == len(pool.connections) {
		if connection, err = pool.dial(); err != nil {
			return nil, nil, err
		}
		pool.connections = append(pool.connections, connection)
	}
	pool.callCounts[index]++
	return pool.connections[index], func() {
		pool.mutex.Lock()
		defer pool.mutex.Unlock()
		pool.callCounts[index]--
	}, nil
}

func (pool *connectionPool) closeAll() (err error) {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	for _, connection := range pool.connections {
		err = errors.Join(err, connection.Close())
	}
	return err
}

func (client *Client) sendGRPC(ctx context.Context, body []byte) (response []byte, err error) {
	connection, release, err := client.connections.acquireConnection()
	if err != nil {
		return nil, err
	}
	defer release()
	ctx = metadata.NewOutgoingContext(ctx, client.headers)
	if err := connection.Invoke(ctx, exportMethod, body, &response, grpc.ForceCodecV2(rawCodec{})); err != nil {
		return nil, classifyGRPCFailure(err)
	}
	return response, nil
}

// rawCodec sends an encoded message without a copy, and receives one into a *[]byte.
type rawCodec struct{}

func (rawCodec) Name() string { return "proto" }

func (rawCodec) Marshal(message any) (mem.BufferSlice, error) {
	return mem.BufferSlice{mem.SliceBuffer(message.([]byte))}, nil
}

func (rawCodec) Unmarshal(data mem.BufferSlice, message any) error {
	*message.(*[]byte) = data.Materialize()
	return nil
}
