// Command ledger is the Go service of the payment example. It uses Retrace's Go library.
package main

import (
	"log"
	"net/http"
	"os"
	"time"

	"go.opentelemetry.io/otel"

	"github.com/dalmora-pay/retrace/sdk"
	"github.com/dalmora-pay/retrace/sdk/retracehttp"
)

func main() {
	provider := sdk.NewProvider()
	provider.SetGlobal()
	server := &http.Server{
		Addr:              "127.0.0.1:" + os.Getenv("PORT"),
		Handler:           retracehttp.NewHandler(provider, http.HandlerFunc(readBalance), "ledger"),
		ReadHeaderTimeout: 10 * time.Second,
	}
	log.Fatal(server.ListenAndServe())
}

func readBalance(_ http.ResponseWriter, request *http.Request) {
	_, span := otel.Tracer("ledger").Start(request.Context(), "read balance")
	defer span.End()
	if delay, err := time.ParseDuration(request.FormValue("ledger_delay_ms") + "ms"); err == nil {
		log.Println("delaying", span.SpanContext().TraceID())
		time.Sleep(delay)
	}
}
