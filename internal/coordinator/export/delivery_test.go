package export

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	collectorpb "go.opentelemetry.io/proto/otlp/collector/trace/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

// grpcDestination is a testDestination for OTLP/gRPC. Like the Collector, it accepts every empty request.
type grpcDestination struct {
	collectorpb.UnimplementedTraceServiceServer
	testDestination
	chooseError func([]receivedSpan) error
}

func (d *grpcDestination) Export(_ context.Context, request *collectorpb.ExportTraceServiceRequest) (_ *collectorpb.ExportTraceServiceResponse, err error) {
	if spans := listSpans(&tracepb.TracesData{ResourceSpans: request.ResourceSpans}); len(spans) > 0 {
		if err = d.chooseError(spans); err == nil {
			d.mutex.Lock()
			defer d.mutex.Unlock()
			d.spans = append(d.spans, spans...)
		}
	}
	return new(collectorpb.ExportTraceServiceResponse), err
}

func startGRPCDestination(t *testing.T, chooseError func([]receivedSpan) error) *grpcDestination {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server, d := grpc.NewServer(), &grpcDestination{chooseError: chooseError}
	d.url = "grpc://" + listener.Addr().String()
	collectorpb.RegisterTraceServiceServer(server, d)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return d
}

func hasRejectedSpan(spans []receivedSpan) bool {
	return slices.ContainsFunc(spans, func(span receivedSpan) bool { return span.name == "rejected" })
}

func TestResourceExhaustedWithoutRetryInfoLosesNothing(t *testing.T) {
	t.Parallel()
	var requestCount atomic.Int32
	source, destination := newTestSource(), startGRPCDestination(t, func(spans []receivedSpan) error {
		if requestCount.Add(1) <= 10 || len(spans) > 6 { // An overload, and a size limit.
			return status.Error(codes.ResourceExhausted, "limit")
		}
		return nil
	})
	var expected []string
	for index := range 20 {
		if expected = append(expected, strconv.Itoa(index)); index%10 == 9 {
			source.addRevision(model.TraceID{byte(index)}, model.StatusComplete, expected[index-9:]...)
		}
	}
	source.exportAll(t, destination.url)
	requireEqual(t, destination.describeSpans(), expected)
	require.Empty(t, source.ListRefusals())
}

func TestFailingTraceBlocksNoOtherAndIsSentAgain(t *testing.T) {
	t.Parallel()
	var isRepaired atomic.Bool
	overGRPC := startGRPCDestination(t, func(spans []receivedSpan) error {
		if hasRejectedSpan(spans) && !isRepaired.Load() {
			return status.Error(codes.FailedPrecondition, "TRACE_TOO_LARGE")
		}
		return nil
	})
	overHTTP := startDestination(t, func(spans []receivedSpan) int {
		if hasRejectedSpan(spans) && !isRepaired.Load() {
			return http.StatusInternalServerError
		}
		return http.StatusOK
	})
	sources := map[*testDestination]*testSource{}
	for reason, destination := range map[string]*testDestination{"TRACE_TOO_LARGE": &overGRPC.testDestination, "HTTP status 500": overHTTP} {
		source := newTestSource()
		source.addRevision(model.TraceID{1}, model.StatusComplete, "sibling", "rejected")
		source.addRevision(model.TraceID{2}, model.StatusComplete, "later")
		require.Equal(t, 1, source.exportAll(t, destination.url).GetStatus(time.Now()).RefusedCount)
		requireEqual(t, destination.describeSpans(), []string{"later"})
		require.Equal(t, model.TraceID{1}, source.ListRefusals()[0].TraceID)
		require.Contains(t, source.ListRefusals()[0].Reason, reason)
		sources[destination] = source
	}
	isRepaired.Store(true)
	for destination, source := range sources {
		testutil.WaitUntil(t, "the list is empty", func() bool { return len(source.ListRefusals()) == 0 })
		requireEqual(t, destination.describeSpans(), []string{"later", "sibling", "rejected"})
	}
}

func TestInvalidTraceCostsFewRequestsAndWaitsForOperator(t *testing.T) {
	t.Parallel()
	var requestCount atomic.Int32
	source, destination := newTestSource(), startGRPCDestination(t, func([]receivedSpan) error {
		requestCount.Add(1)
		return status.Error(codes.InvalidArgument, "invalid")
	})
	source.addRevision(model.TraceID{1}, model.StatusComplete, slices.Repeat([]string{"rejected"}, 1000)...)
	exporter := source.exportAll(t, destination.url)
	require.Less(t, requestCount.Load(), int32(40))
	require.False(t, source.ListRefusals()[0].IsQueued)
	for _, isDiscard := range []bool{false, true} {
		testutil.WaitUntil(t, "the trace is not queued", func() bool { return !source.ListRefusals()[0].IsQueued })
		count, err := exporter.ApplyCommand(t.Context(), source, RefusalCommand{TraceIDs: []model.TraceID{{1}, {2}}, IsDiscard: isDiscard})
		require.NoError(t, err)
		require.Equal(t, 1, count)
	}
	require.Empty(t, source.ListRefusals())
}

func TestRetryWaitsForTheRequestedDelay(t *testing.T) {
	t.Parallel()
	times := make(chan time.Time, 100)
	isThrottled := func() bool {
		times <- time.Now()
		return len(times) == 1
	}
	overHTTP := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		if isThrottled() {
			writer.Header().Set("Retry-After", "1")
			writer.WriteHeader(http.StatusTooManyRequests)
		}
	}))
	t.Cleanup(overHTTP.Close)
	overGRPC := startGRPCDestination(t, func([]receivedSpan) error {
		if !isThrottled() {
			return nil
		}
		failure, _ := status.New(codes.ResourceExhausted, "").WithDetails(&errdetails.RetryInfo{RetryDelay: durationpb.New(time.Second)})
		return failure.Err()
	})
	for _, endpoint := range []string{overHTTP.URL, overGRPC.url} {
		source := newTestSource()
		source.addRevision(model.TraceID{1}, model.StatusComplete, "only")
		source.exportAll(t, endpoint)
		require.Len(t, times, 2)
		first := <-times
		require.GreaterOrEqual(t, (<-times).Sub(first), time.Second)
	}
}

func TestPositionWaitsForTheOldestOfConcurrentRequests(t *testing.T) {
	t.Parallel()
	source := newTestSource()
	var laterRequests sync.WaitGroup
	laterRequests.Add(3)
	destination := startGRPCDestination(t, func(spans []receivedSpan) error {
		if spans[0].name[0] != '0' {
			laterRequests.Done()
		} else if laterRequests.Wait(); source.GetExportPosition() != 0 {
			t.Errorf("position is %d before the first request is acknowledged", source.GetExportPosition())
		}
		return nil
	})
	for index := range 4 {
		source.addRevision(model.TraceID{1, byte(index)}, model.StatusComplete, strings.Repeat(strconv.Itoa(index), 2<<20))
	}
	source.exportAll(t, destination.url)
	require.Len(t, destination.describeSpans(), 4)
}

func TestTraceDeletedDuringOutageIsNotSent(t *testing.T) {
	t.Parallel()
	source := newTestSource()
	destination := startDestination(t, func([]receivedSpan) int {
		if _, isDeleted := source.deleted.LoadOrStore(model.TraceID{2}, true); !isDeleted {
			return http.StatusServiceUnavailable
		}
		return http.StatusOK
	})
	for index, name := range []string{"before", "deleted", "after"} {
		source.addRevision(model.TraceID{byte(index + 1)}, model.StatusComplete, name)
	}
	source.exportAll(t, destination.url)
	requireEqual(t, destination.describeSpans(), []string{"before", "after"})
}

func TestOversizedSpanIsQueuedWithoutRetriesThatDelayOtherTraces(t *testing.T) {
	t.Parallel()
	var attemptCount atomic.Int32
	source := newTestSource()
	destination := startGRPCDestination(t, func(spans []receivedSpan) error {
		if len(source.ListRefusals()) == 0 {
			attemptCount.Add(1)
		}
		return status.Errorf(codes.ResourceExhausted, "a span has %d bytes", len(spans[0].name))
	})
	source.addRevision(model.TraceID{1}, model.StatusComplete, strings.Repeat("x", 1<<20))
	source.exportAll(t, destination.url)
	require.EqualValues(t, 1, attemptCount.Load())
	require.True(t, source.ListRefusals()[0].IsQueued)
}
