package otlpclient

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	collectorpb "go.opentelemetry.io/proto/otlp/collector/trace/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

// destination answers with the status in the request's "result" header, and rejects one span on success.
type destination struct {
	collectorpb.UnimplementedTraceServiceServer
}

func newPartialSuccess(rejectedCount int) *collectorpb.ExportTraceServiceResponse {
	return &collectorpb.ExportTraceServiceResponse{PartialSuccess: &collectorpb.ExportTracePartialSuccess{RejectedSpans: int64(rejectedCount)}}
}

func (destination) Export(ctx context.Context, request *collectorpb.ExportTraceServiceRequest) (*collectorpb.ExportTraceServiceResponse, error) {
	code, _ := strconv.Atoi(metadata.ValueFromIncomingContext(ctx, "result")[0])
	return newPartialSuccess(len(request.ResourceSpans)), status.Error(codes.Code(code), "")
}

func (destination) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	code, _ := strconv.Atoi(request.Header.Get("result"))
	writer.WriteHeader(code)
	_, _ = writer.Write(otlptest.Marshal(newPartialSuccess(1)))
}

func TestSendClassifiesResults(t *testing.T) {
	mux := http.NewServeMux()
	mux.Handle("POST /v1/traces", destination{})
	httpServer := httptest.NewServer(mux)
	defer httpServer.Close()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	grpcServer := grpc.NewServer()
	collectorpb.RegisterTraceServiceServer(grpcServer, destination{})
	go func() { _ = grpcServer.Serve(listener) }()
	defer grpcServer.Stop()

	// The results are a success, a permanent failure and a transient failure.
	for endpoint, results := range map[string][3]int{
		httpServer.URL:                       {http.StatusOK, http.StatusBadRequest, http.StatusServiceUnavailable},
		"grpc://" + listener.Addr().String(): {int(codes.OK), int(codes.InvalidArgument), int(codes.Unavailable)},
	} {
		for index, result := range results {
			client, err := New(endpoint, []string{"result=" + strconv.Itoa(result)})
			if err != nil {
				t.Fatal(err)
			}
			partialSuccess, err := client.Send(t.Context(), otlptest.NewRequest("service", otlptest.GenerateHTTPSpans(1, 1)...))
			rejectedCount := partialSuccess.RejectedSpanCount
			if (err == nil && rejectedCount == 1) != (index == 0) || (err == nil) != (index == 0) || errors.Is(err, ErrRejected) != (index == 1) {
				t.Errorf("%s, result %d: %d rejected spans and error %v", endpoint, result, rejectedCount, err)
			}
			client.Close()
		}
	}
}

func TestInvalidEndpointIsAnError(t *testing.T) {
	for _, endpoint := range []string{"", "localhost:4317", "ftp://localhost"} {
		if _, err := New(endpoint, nil); err == nil {
			t.Errorf("expected an error for %q", endpoint)
		}
	}
}

func TestPauseGrowsWhileTheCredentialsAreRefused(t *testing.T) {
	testutil.RunWithFakeClock(t, func(t *testing.T) {
		var (
			client Client
			actual []float64
		)
		unauthorized := classifyHTTPFailure(&http.Response{StatusCode: http.StatusUnauthorized}, nil)
		unauthenticated := classifyGRPCFailure(status.Error(codes.Unauthenticated, ""))
		throttled := classifyHTTPFailure(&http.Response{StatusCode: http.StatusUnauthorized, Header: http.Header{"Retry-After": {"120"}}}, nil)
		for _, err := range []error{unauthorized, unauthorized, unauthenticated, unauthorized, throttled, unauthorized, nil, unauthorized} {
			pause := GetRetryAfter(client.throttleCredentials(err))
			actual = append(actual, pause.Seconds())
			time.Sleep(pause)
		}
		require.Equal(t, []float64{2, 2, 4, 8, 120, 60, 0, 2}, actual)
	})
}

func TestWebPageIsNoDelivery(t *testing.T) {
	for _, testCase := range []struct {
		contentType, body string
		isDelivered       bool
	}{
		{"text/html; charset=utf-8", "\ufeff<!doctype html>", false}, {"application/octet-stream", "\n<html><body>Sign in", false},
		{"text/html", "", true}, {"application/json", "{}", true}, {"text/html", "{}", true}, {"text/plain", "healthy", false},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Content-Type", testCase.contentType)
			_, _ = writer.Write([]byte(testCase.body))
		}))
		client, err := New(server.URL, nil)
		require.NoError(t, err)
		_, err = client.Send(t.Context(), nil)
		require.Equal(t, testCase.isDelivered, err == nil, "%+v: %v", testCase, err)
		require.False(t, ConcernsRequest(err), "a wrong endpoint must be retried without limit")
		require.NoError(t, client.Close())
		server.Close()
	}
}
