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

// A transport that reports only its connections does not say which headers it sent on them.
func TestRequestThatACustomTransportSendsTwiceExpectsTwoCallees(t *testing.T) {
	isControl, r := testutil.StartKnownIssue(t), startTrackedRequest(t)
	for range 2 {
		if isControl {
			r.injectAttempt(r.ctx)
		}
		r.call.RecordConnection(nil, nil)
	}
	r.call.Finish(nil)
	r.span.End()
	require.Len(t, r.agent.WaitForVisits().GetCalls(), 2, testutil.KnownIssue)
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
