// Command go is an HTTP service on Retrace's Go library. It forwards each request to the next service, if there is
// one. A request for /fail fails, and every service that sees the failure triggers its trace.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"net"
	"net/http"
	"os"
	"os/signal"
	"time"

	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/trace"

	"github.com/dalmora-pay/retrace/sdk"
	"github.com/dalmora-pay/retrace/sdk/retracehttp"
)

func main() {
	address := flag.String("listen", "127.0.0.1:8080", "listen address")
	nextURL := flag.String("next", "", "base URL of the next service")
	flag.Parse()

	// The provider reads RETRACE_SOCKET and OTEL_SERVICE_NAME.
	provider := sdk.NewProvider()
	provider.SetGlobal()
	client := &http.Client{Transport: retracehttp.NewTransport(provider, nil), Timeout: 30 * time.Second}

	handler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		ctx := request.Context()
		if err := processPayment(ctx, client, *nextURL, request.URL.EscapedPath()); err != nil {
			trace.SpanFromContext(ctx).RecordError(err)
			provider.TriggerAsync(ctx, "payment_failed", nil)
			writer.WriteHeader(http.StatusBadGateway)
		}
		fmt.Fprintln(writer, trace.SpanContextFromContext(ctx).TraceID())
	})
	err := serveUntilInterrupt(*address, retracehttp.NewHandler(provider, handler, "payment"))
	if err := errors.Join(err, provider.Shutdown(context.Background())); err != nil {
		log.Fatal(err)
	}
}

func processPayment(ctx context.Context, client *http.Client, nextURL, path string) error {
	ctx, span := otel.Tracer("example").Start(ctx, "process payment")
	defer span.End()
	if nextURL == "" {
		if path == "/fail" {
			return errors.New("card declined")
		}
		return nil
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, nextURL+path, nil)
	if err != nil {
		return err
	}
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("GET %s: %s", request.URL, response.Status)
	}
	return nil
}

func serveUntilInterrupt(address string, handler http.Handler) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	fmt.Printf("listening on http://%s\n", listener.Addr())
	server := &http.Server{Handler: handler, ReadHeaderTimeout: 10 * time.Second}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	context.AfterFunc(ctx, func() { _ = server.Close() })
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
