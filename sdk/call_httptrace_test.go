package sdk_test

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/contrib/instrumentation/net/http/otelhttp"
	"go.opentelemetry.io/otel/propagation"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/testutil"
	"github.com/dalmora-pay/retrace/sdk/retracehttp"
)

type baseTransportFunc func(*http.Request) (*http.Response, error)

func (send baseTransportFunc) RoundTrip(request *http.Request) (*http.Response, error) {
	return send(request)
}

func TestBaseTransportExpectsACalleeForEachAttemptThatIsNotKnownToFail(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer server.Close()
	sent, unsent := model.Call{}, model.Call{Flags: model.CallNoCallee}
	direct := server.Client().Transport
	refusing := &http.Transport{DialContext: func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, "127.0.0.1:0") // No socket can listen on port 0.
	}}
	send := func(transport http.RoundTripper, request *http.Request) {
		if response, err := transport.RoundTrip(request); transport == refusing {
			require.Error(t, err)
		} else {
			require.NoError(t, errors.Join(err, response.Body.Close()))
		}
	}
	var h host
	inject := func(ctx context.Context, request *http.Request) *http.Request {
		attempt := request.Clone(ctx)
		h.Propagator().Inject(request.Context(), propagation.HeaderCarrier(attempt.Header))
		return attempt
	}
	sendWithOtelHTTP := func(request *http.Request) (*http.Response, error) {
		return otelhttp.NewTransport(direct, otelhttp.WithTracerProvider(h.Provider), otelhttp.WithPropagators(h.Propagator())).RoundTrip(request)
	}
	for name, test := range map[string]struct {
		base     baseTransportFunc
		expected []model.Call
	}{
		"mirror with another context": {func(request *http.Request) (*http.Response, error) {
			send(direct, inject(context.Background(), request))
			return direct.RoundTrip(inject(request.Context(), request))
		}, []model.Call{sent, sent}},
		"mirror with another context and a refusal": {func(request *http.Request) (*http.Response, error) {
			send(direct, inject(context.Background(), request))
			return refusing.RoundTrip(inject(request.Context(), request))
		}, []model.Call{sent, unsent}},
		"mirror that is still connecting": {func(request *http.Request) (*http.Response, error) {
			httptrace.ContextClientTrace(inject(request.Context(), request).Context()).GetConn("mirror:80")
			return direct.RoundTrip(inject(request.Context(), request))
		}, []model.Call{sent, sent}},
		"failover after a refusal": {func(request *http.Request) (*http.Response, error) {
			send(refusing, inject(request.Context(), request))
			return direct.RoundTrip(inject(request.Context(), request))
		}, []model.Call{unsent, sent}},
		"two refusals": {func(request *http.Request) (*http.Response, error) {
			send(refusing, inject(request.Context(), request))
			return refusing.RoundTrip(inject(request.Context(), request))
		}, []model.Call{unsent, unsent}},
		"token request before otelhttp": {func(request *http.Request) (*http.Response, error) {
			tokenRequest := request.Clone(request.Context())
			clear(tokenRequest.Header)
			send(direct, tokenRequest)
			return sendWithOtelHTTP(request)
		}, []model.Call{sent}},
		"sent request before otelhttp": {func(request *http.Request) (*http.Response, error) {
			send(direct, request)
			return sendWithOtelHTTP(request)
		}, []model.Call{sent, sent}},
	} {
		t.Run(name, func(t *testing.T) {
			h = startHost(t, "caller")
			request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL, nil)
			require.NoError(t, err)
			if response, err := retracehttp.NewTransport(h.Provider, test.base).RoundTrip(request); err == nil {
				require.NoError(t, response.Body.Close())
			}
			h.checkCalls(t, test.expected...)
		})
	}
}

// A Transport with Dial reports no failed dial, so its attempt looks like a mirror that is still connecting.
func TestFailoverAfterAnUnreportedRefusalExpectsOneCallee(t *testing.T) {
	isControl := testutil.StartKnownIssue(t)
	caller, callee := startHost(t, "caller"), startHost(t, "callee")
	server := callee.serveHTTP(t, respondEmpty)
	refusing := &http.Transport{DialContext: func(ctx context.Context, network, _ string) (net.Conn, error) {
		if !isControl {
			ctx = context.Background()
		}
		return new(net.Dialer).DialContext(ctx, network, "127.0.0.1:0")
	}}
	base := baseTransportFunc(func(request *http.Request) (*http.Response, error) {
		if response, err := (injectingTransport{refusing, caller.Propagator()}).RoundTrip(request.Clone(request.Context())); err == nil {
			return response, nil
		}
		return injectingTransport{server.Client().Transport, caller.Propagator()}.RoundTrip(request.Clone(request.Context()))
	})
	require.NoError(t, sendRequest(t.Context(), retracehttp.NewTransport(caller.Provider, base), server))
	calls := caller.agent.WaitForVisits().GetCalls()
	require.Len(t, calls, 2)
	require.True(t, slices.ContainsFunc(calls, func(call model.Call) bool { return call.Flags&model.CallNoCallee != 0 }), testutil.KnownIssue)
}
