package sdk_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/testutil"
	"github.com/dalmora-pay/retrace/sdk/retracehttp"
)

// The library observes only the requests that have the context of the call.
func TestRequestThatIsSentTwiceWithAnotherContextExpectsTwoCallees(t *testing.T) {
	isControl, h := testutil.StartKnownIssue(t), startHost(t, "caller")
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	base := baseTransportFunc(func(request *http.Request) (*http.Response, error) {
		if !isControl {
			request = request.WithContext(t.Context())
		}
		if response, err := server.Client().Transport.RoundTrip(request); err == nil {
			response.Body.Close()
		}
		return server.Client().Transport.RoundTrip(request)
	})
	require.NoError(t, sendRequest(t.Context(), retracehttp.NewTransport(h.Provider, base), server))
	require.Greater(t, len(h.agent.WaitForVisits().GetCalls()), 1, testutil.KnownIssue)
}

// refuseFirstStream answers the first HEADERS frame of an HTTP/2 client with a GOAWAY whose last stream ID is 0.
func refuseFirstStream(connection net.Conn) {
	const prefaceSize, headersType, settingsType, goAwayType = 24, 1, 4, 7
	defer connection.Close()
	var header [9]byte
	_, err := io.CopyN(io.Discard, connection, prefaceSize)
	for err == nil && header[3] != headersType {
		if _, err = io.ReadFull(connection, header[:]); err == nil {
			_, err = io.CopyN(io.Discard, connection, int64(header[0])<<16|int64(header[1])<<8|int64(header[2]))
		}
	}
	settings, goAway := [9]byte{3: settingsType}, [9 + 8]byte{2: 8, 3: goAwayType}
	_, _ = connection.Write(append(settings[:], goAway[:]...))
	_, _ = io.Copy(io.Discard, connection)
}

func TestRequestThatIsRetriedAfterAGoAwayExpectsOneCallee(t *testing.T) {
	isControl, h := testutil.StartKnownIssue(t), startHost(t, "caller")
	server, protocols := httptest.NewUnstartedServer(http.NotFoundHandler()), new(http.Protocols)
	protocols.SetUnencryptedHTTP2(true)
	server.Config.Protocols = protocols
	server.Start()
	defer server.Close()
	var dialCount atomic.Int32
	base := &http.Transport{Protocols: protocols, DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		if isControl || dialCount.Add(1) > 1 {
			return new(net.Dialer).DialContext(ctx, network, address)
		}
		clientEnd, serverEnd := net.Pipe()
		go refuseFirstStream(serverEnd)
		return clientEnd, nil
	}}
	defer base.CloseIdleConnections()
	require.NoError(t, sendRequest(t.Context(), retracehttp.NewTransport(h.Provider, base), server))
	require.Len(t, h.agent.WaitForVisits().GetCalls(), 1, testutil.KnownIssue)
}
