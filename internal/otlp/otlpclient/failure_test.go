package otlpclient

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
)

func TestRetryInfoDoesNotMakeAPermanentCodeRetryable(t *testing.T) {
	permanentErrors := map[codes.Code]error{
		codes.InvalidArgument: ErrRejected, codes.Unknown: ErrFailed, codes.NotFound: ErrFailed, codes.AlreadyExists: ErrFailed,
		codes.FailedPrecondition: ErrFailed, codes.Internal: ErrFailed,
	}
	for code := codes.Canceled; code <= codes.Unauthenticated; code++ {
		failure, err := status.New(code, "").WithDetails(&errdetails.RetryInfo{RetryDelay: durationpb.New(time.Minute)})
		require.NoError(t, err)
		err = classifyGRPCFailure(failure.Err())
		if expected := permanentErrors[code]; expected != nil {
			require.ErrorIs(t, err, expected, code)
			require.Zero(t, GetRetryAfter(err), code)
		} else {
			require.False(t, ConcernsRequest(err), code)
			require.Equal(t, time.Minute, GetRetryAfter(err), code)
		}
		require.Equal(t, code == codes.Unauthenticated || code == codes.PermissionDenied, errors.Is(err, errCredentials), code)
	}
}

func TestRetryAfterOfAPermanentStatusCausesNoPause(t *testing.T) {
	for code, expected := range map[int]time.Duration{400: 0, 413: 0, 422: 0, 500: 0, 429: time.Minute, 503: time.Minute} {
		err := classifyHTTPFailure(&http.Response{StatusCode: code, Header: http.Header{"Retry-After": {"60"}}}, nil)
		require.Equal(t, expected, GetRetryAfter(err), code)
	}
}

func TestErrorDescribesTheBadData(t *testing.T) {
	failure, err := status.New(codes.InvalidArgument, "bad data").WithDetails(&errdetails.BadRequest{
		FieldViolations: []*errdetails.BadRequest_FieldViolation{{Field: "spans[0].name", Description: "too long"}},
	})
	require.NoError(t, err)
	const expected = "bad data; spans[0].name: too long"
	require.ErrorContains(t, classifyGRPCFailure(failure.Err()), expected)
	require.ErrorContains(t, classifyHTTPFailure(&http.Response{StatusCode: http.StatusBadRequest}, otlptest.Marshal(failure.Proto())), expected)
}
