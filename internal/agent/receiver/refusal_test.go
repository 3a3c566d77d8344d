package receiver

import (
	"bytes"
	"errors"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"github.com/dalmora-pay/retrace/internal/agent/connlimit"
	"github.com/dalmora-pay/retrace/internal/agent/memlimit"
	"github.com/dalmora-pay/retrace/internal/encoding/bytesize"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/otlp/counted"
	"github.com/dalmora-pay/retrace/internal/otlp/otlpclient"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

// failingSink refuses spans while err is set.
type failingSink struct {
	recordingSink
	err error
}

func (sink *failingSink) AddSpans(source *otlp.Source, spans []Span) error {
	if sink.err != nil {
		return sink.err
	}
	return sink.recordingSink.AddSpans(source, spans)
}

func TestRequestThatTheSinkRefusesIsStoredOnItsRetry(t *testing.T) {
	sink, request := &failingSink{err: errors.New("no successor")}, slices.Concat(newRequest("a"), newMarker(counted.NewEncoder(nil)))
	receiver := New(sink, getTestKey, bytesize.GB, memlimit.NewBudget(0), new(Backlog), prometheus.NewRegistry())
	_, err := receiver.ingestRequest(t.Context(), payload{reader: bytes.NewReader(request), length: -1})
	require.Error(t, err)
	require.Equal(t, codes.Unavailable, convertError(err).Code())
	sink.err = nil
	_, err = receiver.ingestRequest(t.Context(), payload{reader: bytes.NewReader(request), length: -1})
	require.NoError(t, err)
	require.Equal(t, []string{"start", "call", "start", "call", "span a", "end"}, sink.calls)
}

func TestOversizedRequestIsALossEvenIfItsPrefixHasNoTraceID(t *testing.T) {
	padding := strings.Repeat("x", MaxRequestBytes)
	for _, test := range []struct {
		contentType, body string
		isHostLoss        bool
		expectedIDs       []model.TraceID
	}{
		{contentTypeJSON, `{"resourceSpans":[{"schemaUrl":"` + padding, true, nil},
		{contentTypeProtobuf, string(otlptest.NewRequest(padding, otlptest.Marshal(otlptest.NewSpan(1, "name")))), false, []model.TraceID{otlptest.NewTraceID(1)}},
		{contentTypeJSON, `{"other":"` + padding, false, nil},
	} {
		sink := new(refusalSink)
		require.Equal(t, http.StatusRequestEntityTooLarge, postBody(sink, test.contentType, "", strings.NewReader(test.body)).Code)
		require.Equal(t, test.isHostLoss, sink.HostLoss, "%q", test.body[:20])
		require.Subset(t, sink.refusedIDs, test.expectedIDs, "%q", test.body[:20])
	}
}

func TestRequestThatWaitsForMemoryIsBacklogAndNotIdle(t *testing.T) {
	for _, scheme := range []string{"http", "grpc"} {
		t.Run(scheme, func(t *testing.T) {
			var refusedCount, closedCount atomic.Int32
			receiver := New(new(recordingSink), getTestKey, 64*bytesize.MB, memlimit.NewBudget(0), new(Backlog), prometheus.NewRegistry())
			socket, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
			listener := connlimit.NewListener(socket, connlimit.ListenerOptions{
				Budget: memlimit.NewBudget(0), Backlog: new(connlimit.Backlog), MaxBytes: 1, ConnectionBytes: 1,
				OnRefusal: func() { refusedCount.Add(1) }, OnIdleClose: func() { closedCount.Add(1) },
			})
			httpServer := &http.Server{Handler: receiver, ConnContext: connlimit.AddConnectionToContext}
			defer httpServer.Close()
			grpcServer := receiver.NewGRPCServer(func(string, string) error { return nil })
			defer grpcServer.Stop()
			go func() {
				_ = map[string]func(net.Listener) error{"http": httpServer.Serve, "grpc": grpcServer.Serve}[scheme](listener)
			}()
			exporter, err := otlpclient.New(scheme+"://"+socket.Addr().String(), nil)
			require.NoError(t, err)
			defer exporter.Close()

			require.True(t, receiver.memory.pooledBytes.TryAcquire(minPoolBytes) && receiver.memory.mappingSlot.TryAcquire(1))
			results := make(chan error, 1)
			go func() { _, err := exporter.Send(t.Context(), newRequest("a")); results <- err }()
			testutil.WaitUntil(t, "the request counts as backlog", func() bool { return receiver.backlog.GetAge() > 0 })
			other, err := net.Dial("tcp", socket.Addr().String())
			require.NoError(t, err)
			defer other.Close()
			testutil.WaitUntil(t, "the limit is applied", func() bool { return refusedCount.Load()+closedCount.Load() > 0 })
			receiver.memory.mappingSlot.Release(1)
			require.Zero(t, closedCount.Load())
			require.NoError(t, <-results)
		})
	}
}
