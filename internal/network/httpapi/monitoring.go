package httpapi

import (
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// scrapeWriteTimeout is how long a scraper that does not read its response can delay the others.
const scrapeWriteTimeout = 5 * time.Second

// serializeScrapes serves one request at a time, because each holds all series in memory.
func serializeScrapes(handler http.Handler) http.Handler {
	slot := make(chan struct{}, 1)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		select {
		case slot <- struct{}{}:
			defer func() { <-slot }()
			handler.ServeHTTP(deadlineWriter{writer}, request)
		case <-request.Context().Done():
			WriteError(writer, http.StatusServiceUnavailable, CodeUnavailable, "the request ended while it waited for another scrape")
		}
	})
}

// deadlineWriter gives each write scrapeWriteTimeout. The server clears the deadline after the response.
type deadlineWriter struct{ http.ResponseWriter }

func (w deadlineWriter) Write(data []byte) (int, error) {
	_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(scrapeWriteTimeout)) // Write reports a closed connection.
	return w.ResponseWriter.Write(data)
}

// RegisterMonitoring adds /healthz and /readyz (no token), /metrics (any token) and /debug/pprof/ (admin) to mux.
// checkReady returns the reason why the node is not ready, or nil.
func RegisterMonitoring(mux *http.ServeMux, guard *Guard, metrics prometheus.Gatherer, checkReady func() error) {
	mux.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) {
		WriteJSON(writer, http.StatusOK, map[string]string{"status": "ok"})
	})
	mux.HandleFunc("GET /readyz", func(writer http.ResponseWriter, _ *http.Request) {
		if err := checkReady(); err != nil {
			WriteError(writer, http.StatusServiceUnavailable, CodeUnavailable, err.Error())
			return
		}
		WriteJSON(writer, http.StatusOK, map[string]string{"status": "ready"})
	})
	mux.Handle("GET /metrics", guard.Require(ScopeMetrics, serializeScrapes(promhttp.HandlerFor(metrics, promhttp.HandlerOpts{DisableCompression: true}))))
	for path, handler := range map[string]http.HandlerFunc{"": pprof.Index, "profile": pprof.Profile, "trace": pprof.Trace} {
		mux.Handle("GET /debug/pprof/"+path, guard.RequireAndAudit(ScopeAdmin, handler))
	}
}
