// Package retracehttp instruments net/http. Stock otelhttp creates the spans; this package adds what proves that a
// call was direct, so that Retrace collects the trace from its own hosts alone.
package retracehttp

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"

	"go.opentelemetry.io/contrib/instrumentation/net/http/otelhttp"
	"go.opentelemetry.io/otel/propagation"

	"github.com/dalmora-pay/retrace/internal/model/breadcrumb"
	"github.com/dalmora-pay/retrace/sdk"
)

func addProviderOptions(provider *sdk.Provider, options []otelhttp.Option) []otelhttp.Option {
	return slices.Concat([]otelhttp.Option{otelhttp.WithTracerProvider(provider), otelhttp.WithPropagators(provider.Propagator())}, options)
}

// NewHandler replaces otelhttp.NewHandler. It also names this host in the response to a request with a breadcrumb of
// this cluster, and removes the breadcrumb from the headers that handler sees.
func NewHandler(provider *sdk.Provider, handler http.Handler, operation string, options ...otelhttp.Option) http.Handler {
	traced := otelhttp.NewHandler(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		breadcrumb.RemoveFromHeaders(request.Header, "Tracestate") // otelhttp extracts nothing from a filtered request.
		handler.ServeHTTP(writer, request)
	}), operation, addProviderOptions(provider, options)...)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		callee, finish := provider.ReceiveCall(propagation.HeaderCarrier(request.Header), request.RemoteAddr)
		defer finish()
		if callee != "" {
			writer.Header().Set(sdk.CalleeHeader, callee)
		}
		traced.ServeHTTP(writer, request)
	})
}

type transport struct {
	provider *sdk.Provider
	traced   http.RoundTripper
}

// NewTransport replaces otelhttp.NewTransport. A nil base means http.DefaultTransport.
func NewTransport(provider *sdk.Provider, base http.RoundTripper, options ...otelhttp.Option) http.RoundTripper {
	if base == nil {
		base = http.DefaultTransport
	}
	return &transport{provider: provider, traced: otelhttp.NewTransport(base, addProviderOptions(provider, options)...)}
}

func (t *transport) RoundTrip(request *http.Request) (response *http.Response, err error) {
	ctx, call := t.provider.TrackCall(request.Context(), getDestination(request.URL))
	var reportsConnections atomic.Bool // A base transport need not support httptrace.
	hooks := call.NewClientTrace()
	recordAttempt := hooks.GetConn
	hooks.GetConn = func(address string) {
		reportsConnections.Store(true)
		recordAttempt(address)
	}
	ctx = httptrace.WithClientTrace(ctx, hooks)
	wasExpired := ctx.Err() != nil
	defer func() {
		switch {
		case response != nil:
			call.Finish(response.Header.Values(sdk.CalleeHeader))
			// A reverse proxy would copy the header into its own response, where it describes another call.
			response.Header.Del(sdk.CalleeHeader)
		case reportsConnections.Load() || wasExpired && errors.Is(err, context.Cause(ctx)) || isInvalidRequest(err):
			call.FinishFailed()
		default:
			call.Finish(nil)
		}
	}()
	return t.traced.RoundTrip(request.WithContext(ctx))
}

// isInvalidRequest recognizes the errors with which http.Transport refuses a request before it asks for a connection. They
// have no type. Any other error may come from a transport of RegisterProtocol, which need not report its connections.
func isInvalidRequest(err error) bool {
	prefixes := []string{"net/http: invalid header ", "net/http: invalid trailer ", "net/http: invalid method ", "unsupported protocol scheme ", "http: no Host "}
	return err != nil && slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(err.Error(), prefix) })
}

// getDestination returns "host:port".
func getDestination(target *url.URL) string {
	switch {
	case target.Port() != "":
		return target.Host
	case target.Scheme == "https":
		return target.Host + ":443"
	}
	return target.Host + ":80"
}
