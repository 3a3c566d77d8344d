package otlpclient

import (
	"context"
	"errors"
	"net/url"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
)

const (
	exportMethod     = "/opentelemetry.proto.collector.trace.v1.TraceService/Export"
	writeBufferBytes = 256 << 10
	// One goroutine at each end copies all bytes of a connection, so concurrent calls get further connections.
	maxGRPCConnectionCount = 8
	// By default, every connection goes to the first address of a name.
	randomAddressConfig = `{"loadBalancingConfig": [{"pick_first": {"shuffleAddressList": true}}]}`
)

// grpcTransport holds at least one connection to a target.
type grpcTransport struct {
	dial    func() (*grpc.ClientConn, error)
	headers metadata.MD

	mutex       sync.Mutex
	connections []*grpc.ClientConn
	callCounts  [maxGRPCConnectionCount]int
}

func newGRPCTransport(target url.URL, headers metadata.MD) (*grpcTransport, error) {
	security := insecure.NewCredentials()
	if target.Scheme == "grpcs" {
		security = credentials.NewTLS(nil)
	}
	// The default backoff reaches 2 minutes.
	params := grpc.ConnectParams{Backoff: backoff.DefaultConfig, MinConnectTimeout: 20 * time.Second}
	params.Backoff.MaxDelay = maxRetryDelay
	dial := func() (*grpc.ClientConn, error) {
		return grpc.NewClient(target.Host, grpc.WithTransportCredentials(security), grpc.WithDisableServiceConfig(),
			grpc.WithDefaultServiceConfig(randomAddressConfig), grpc.WithWriteBufferSize(writeBufferBytes), grpc.WithConnectParams(params))
	}
	first, err := dial()
	return &grpcTransport{dial: dial, headers: headers, connections: []*grpc.ClientConn{first}}, err
}

// acquireConnection returns the first of the connections with the fewest calls.
func (t *grpcTransport) acquireConnection() (connection *grpc.ClientConn, release func(), err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	index := slices.Index(t.callCounts[:], slices.Min(t.callCounts[:]))
	if index == len(t.connections) {
		if connection, err = t.dial(); err != nil {
			return nil, nil, err
		}
		t.connections = append(t.connections, connection)
	}
	t.callCounts[index]++
	return t.connections[index], func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.callCounts[index]--
	}, nil
}

func (t *grpcTransport) closeConnections() (err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, connection := range t.connections {
		err = errors.Join(err, connection.Close())
	}
	return err
}

func (t *grpcTransport) sendRequest(ctx context.Context, body []byte) (PartialSuccess, error) {
	connection, release, err := t.acquireConnection()
	if err != nil {
		return PartialSuccess{}, err
	}
	defer release()
	var response []byte
	ctx = metadata.NewOutgoingContext(ctx, t.headers)
	if err := connection.Invoke(ctx, exportMethod, body, &response, grpc.ForceCodecV2(rawCodec{})); err != nil {
		return PartialSuccess{}, classifyGRPCFailure(err)
	}
	partialSuccess, _ := decodeProtobufResponse(response) // Some destinations answer a success with other content.
	return partialSuccess.shortenMessage(), nil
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
