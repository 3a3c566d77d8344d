// Command releasedservice is an HTTP service that tests build with the Go library of an earlier release.
// Its arguments are the agent's socket, an external destination and the agent's URL. It prints its own address.
package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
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
	agentURL  string
}

func main() {
	provider := sdk.NewProvider(sdk.WithSocketPath(os.Args[1]), sdk.WithServiceName("released"), sdk.WithExternalDestinations(os.Args[2]))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err := errors.Join(err, provider.WaitUntilConnected(context.Background())); err != nil {
		log.Fatal(err)
	}
	fmt.Println(listener.Addr())
	handler := service{provider, retracehttp.NewTransport(provider, &http.Transport{}), os.Args[3]}
	log.Fatal(http.Serve(listener, retracehttp.NewHandler(provider, handler, "serve")))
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
		err = errors.Join(err, s.overwriteRing())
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

// overwriteRing writes 40 MB of other requests. The released agent records any backlog of the library as a loss
// interval, so each batch fits in the smallest subqueue (40 KiB) and is drained before the next one.
func (s service) overwriteRing() error {
	const batchCount, spansPerBatch = 1250, 8
	name := make([]byte, 2000)
	for range batchCount {
		for range spansPerBatch {
			_, _ = rand.Read(name) // It never fails.
			_, span := s.provider.Tracer("released").Start(context.Background(), fmt.Sprintf("%x", name))
			span.End()
		}
		if err := s.drainQueue(); err != nil {
			return err
		}
	}
	return nil
}

// drainQueue requests the agent's status. The agent drains all queues before it responds.
func (s service) drainQueue() error {
	response, err := http.Get(s.agentURL + "/api/v1/status")
	if err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, response.Body)
	if response.StatusCode != http.StatusOK {
		err = fmt.Errorf("GET %s returned status %d, expected 200", response.Request.URL, response.StatusCode)
	}
	return errors.Join(err, response.Body.Close())
}
