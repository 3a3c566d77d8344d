package httpapi

import (
	"net/http"
	"net/http/pprof"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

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
	mux.Handle("GET /metrics", guard.Require(ScopeMetrics, promhttp.HandlerFor(metrics, promhttp.HandlerOpts{DisableCompression: true})))
	for path, handler := range map[string]http.HandlerFunc{"": pprof.Index, "profile": pprof.Profile, "trace": pprof.Trace} {
		mux.Handle("GET /debug/pprof/"+path, guard.RequireAndAudit(ScopeAdmin, handler))
	}
}
