// Command releasedservice is an HTTP service that tests build with the Go library of an earlier release.
// Its arguments are the agent's socket and an external destination. It prints its own address.
package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log"
	"net"
	"net/http"
	"os"

	"go.opentelemetry.io/otel/trace"

	"github.com/dalmora-pay/retrace/sdk"
	"github.com/dalmora-pay/retrace/sdk/retracehttp"
)

type service struct {
	provider  *sdk.Provider
	transport http.RoundTripper
}

func main() {
	provider := sdk.NewProvider(sdk.WithSocketPath(os.Args[1]), sdk.WithServiceName("released"), sdk.WithExternalDestinations(os.Args[2]))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err := errors.Join(err, provider.WaitUntilConnected(context.Background())); err != nil {
		log.Fatal(err)
	}
	fmt.Println(listener.Addr())
	log.Fatal(http.Serve(listener, retracehttp.NewHandler(provider, service{provider, retracehttp.NewTransport(provider, &http.Transport{})}, "serve")))
}

// ServeHTTP acts on the query parameters trigger, call and overwrite, in that order, and returns the trace ID.
func (s service) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	var err error
	ctx, query := request.Context(), request.URL.Query()
	if query.Has("trigger") {
		err = s.provider.Trigger(ctx, "slow")
	}
	for _, url := range query["call"] {
		err = errors.Join(err, s.callServer(ctx, url))
	}
	if query.Has("overwrite") {
		err = errors.Join(err, s.overwriteRing(ctx))
	}
	if err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		return
	}
	fmt.Fprint(writer, trace.SpanContextFromContext(ctx).TraceID())
}

func (s service) callServer(ctx context.Context, url string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := s.transport.RoundTrip(request)
	if err != nil {
		return err
	}
	return response.Body.Close()
}

// overwriteRing writes 40 MB of other requests.
func (s service) overwriteRing(ctx context.Context) error {
	name := make([]byte, 2000)
	for range 10000 {
		_, _ = rand.Read(name) // It never fails.
		_, span := s.provider.Tracer("released").Start(context.Background(), fmt.Sprintf("%x", name))
		span.End()
	}
	return s.provider.ForceFlush(ctx)
}
