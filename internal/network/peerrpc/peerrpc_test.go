package peerrpc

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/system/wait"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestCallKeepsInvalidRequestsDistinct(t *testing.T) {
	failures := map[string]error{"invalid": fmt.Errorf("%w: count is 0", ErrInvalidRequest), "busy": errors.New("no leader")}
	server := httptest.NewServer(NewHandler(func(_ context.Context, name string) (int, error) { return len(name), failures[name] }))
	defer server.Close()
	call := func(name string) (int, error) {
		return Call[int](t.Context(), server.Client(), server.Listener.Addr().String(), "/", name)
	}
	actual, err := call("valid")
	require.NoError(t, err)
	require.Equal(t, 5, actual)
	_, err = call("invalid")
	require.ErrorIs(t, err, ErrInvalidRequest)
	require.EqualError(t, err, failures["invalid"].Error())
	_, err = call("busy")
	require.NotErrorIs(t, err, ErrInvalidRequest)
	require.ErrorContains(t, err, "no leader")
}

func TestCallEachYieldsInArrivalOrderAndCancelsTheRest(t *testing.T) {
	testutil.RunWithFakeClock(t, func(t *testing.T) {
		results := CallEach(t.Context(), time.Minute, []time.Duration{time.Hour, time.Second}, func(ctx context.Context, delay time.Duration) (bool, error) {
			return wait.Sleep(ctx, delay), ctx.Err()
		})
		require.Equal(t, map[int]Result[bool]{0: {Err: context.DeadlineExceeded}, 1: {Response: true}}, maps.Collect(results))
		start := time.Now()
		for index := range results {
			require.Equal(t, 1, index)
			break
		}
		require.Equal(t, time.Second, time.Since(start))
	})
}

type testElement struct{ Data []byte }

func TestCallAcknowledged(t *testing.T) {
	expected := []testElement{{bytes.Repeat([]byte{0xff}, 3*listBufferBytes)}, {}, {[]byte("last")}}
	server := httptest.NewServer(NewAcknowledgingHandler(func(_ context.Context, name string, acknowledge func()) ([]testElement, error) {
		if name != "early failure" {
			acknowledge()
		}
		if name != "success" {
			return nil, fmt.Errorf("%w: %s\nsecond line", ErrNotStarted, name)
		}
		return expected, nil
	}))
	defer server.Close()
	call := func(name string) ([]testElement, error) {
		return CallAcknowledged[[]testElement](t.Context(), time.Minute, server.Client(), server.Listener.Addr().String(), "/", name)
	}
	actual, err := call("success")
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	_, err = call("early failure")
	require.ErrorIs(t, err, ErrNotStarted)
	_, err = call("late failure")
	require.NotErrorIs(t, err, ErrNotStarted)
	require.ErrorContains(t, err, "late failure second line")
}

// delayedTransport answers 1, with the header after headerDelay and the body an hour later.
type delayedTransport struct{ headerDelay time.Duration }

func (transport delayedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx := request.Context()
	if !wait.Sleep(ctx, transport.headerDelay) {
		return nil, context.Cause(ctx)
	}
	reader, writer := io.Pipe()
	go func() {
		if wait.Sleep(ctx, time.Hour) {
			_, _ = io.WriteString(writer, "1")
		}
		writer.CloseWithError(ctx.Err())
	}()
	return &http.Response{StatusCode: http.StatusOK, Body: reader}, nil
}

func TestAcknowledgementStopsTheTimer(t *testing.T) {
	testutil.RunWithFakeClock(t, func(t *testing.T) {
		for headerDelay, expected := range map[time.Duration]error{time.Second: nil, 2 * time.Minute: context.DeadlineExceeded} {
			_, err := CallAcknowledged[int](t.Context(), time.Minute, &http.Client{Transport: delayedTransport{headerDelay}}, "peer", "/", "")
			require.ErrorIs(t, err, expected)
		}
	})
}

func TestTruncatedListIsAnError(t *testing.T) {
	var encoded bytes.Buffer
	require.NoError(t, encodeResponse(&encoded, []testElement{{[]byte("a")}, {[]byte("b")}}))
	for length := range encoded.Len() {
		require.Error(t, decodeResponse(bytes.NewReader(encoded.Bytes()[:length]), new([]testElement)), "length %d", length)
	}
}
