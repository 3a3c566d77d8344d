package api

import (
	"encoding/json"
	"io"
	"mime"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/localcluster/testserver/browser"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
)

// overrideProxy is a reverse proxy for the API that lets a test replace the handler of a path.
type overrideProxy struct {
	t             *testing.T
	url           string
	handlerByPath sync.Map
}

func newBackendHandler(t *testing.T, backend Backend) http.HandlerFunc {
	target, err := url.Parse(startServer(t, backend, ""))
	require.NoError(t, err)
	return httputil.NewSingleHostReverseProxy(target).ServeHTTP
}

func startOverrideProxy(t *testing.T, backend Backend) *overrideProxy {
	proxy, defaultHandler := &overrideProxy{t: t}, newBackendHandler(t, backend)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		handler, _ := proxy.handlerByPath.LoadOrStore(request.URL.Path, defaultHandler)
		handler.(http.HandlerFunc)(writer, request)
	}))
	t.Cleanup(server.Close)
	proxy.url = server.URL
	return proxy
}

func (p *overrideProxy) setHandler(path string, handler http.HandlerFunc) {
	p.handlerByPath.Store(path, handler)
}

func (p *overrideProxy) setJSON(path string, content any) {
	body, err := json.Marshal(content)
	require.NoError(p.t, err)
	p.setHandler(path, func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write(body) })
}

// accelerateTimers divides the delay of the current page's future timeouts by 5.
func accelerateTimers(tab browser.Tab) {
	tab.WaitUntil(`window.setTimeout = ((original) => (callback, delay, ...values) => original(callback, delay / 5, ...values))(setTimeout), true`)
}

func TestWebUIRetriesStalledStatusRequest(t *testing.T) {
	t.Parallel()
	for name, bodyPrefix := range map[string]string{"no headers": "", "partial body": `{"health":`} {
		t.Run(name, func(t *testing.T) {
			tab := startParallelBrowser(t)
			proxy, status := startOverrideProxy(t, newFakeBackend()), newHealthyStatus(1)
			proxy.setJSON("/api/v1/status", status)
			tab.OpenURL(proxy.url + "/cluster")
			accelerateTimers(tab)
			tab.WaitForText("main", "The cluster is healthy")
			proxy.setHandler("/api/v1/status", func(writer http.ResponseWriter, _ *http.Request) {
				if bodyPrefix != "" {
					_, _ = io.WriteString(writer, bodyPrefix)
					_ = http.NewResponseController(writer).Flush()
				}
				<-t.Context().Done()
			})
			tab.WaitForText("#connection", "This page is out of date")
			status.Health = model.HealthFailing
			proxy.setJSON("/api/v1/status", status)
			tab.WaitForText("#connection:empty + main", "The cluster is failing")
		})
	}
}

func TestWebUIReportsOverdueRefresh(t *testing.T) {
	tab := startParallelBrowser(t)
	proxy := startOverrideProxy(t, newFakeBackend())
	tab.OpenURL(proxy.url)
	accelerateTimers(tab)
	tab.WaitForText(".trace-link", "checkout")
	// The request's timeout later replaces the notice, so an observer records it.
	tab.WaitUntil(`window.notices = '', new MutationObserver(() => { notices += document.querySelector('#connection').textContent; })
		.observe(document.querySelector('#connection'), {childList: true, characterData: true, subtree: true}), true`)
	proxy.setHandler("/api/v1/traces", func(http.ResponseWriter, *http.Request) { <-t.Context().Done() })
	tab.WaitUntil(`notices.includes('The update is still waiting')`)
}

func TestWebUIRefreshesTraceAfterWatchEnds(t *testing.T) {
	tab, updated, id := startParallelBrowser(t), newFakeBackend(), otlptest.NewTraceID(completeTrace)
	proxy, path := startOverrideProxy(t, newFakeBackend()), "/traces/"+id.String()
	tab.OpenURL(proxy.url + path)
	accelerateTimers(tab)
	tab.WaitForText(".row", "checkout")
	updated.addTrace(completeTrace, nil, newSpan("late span", 2, 1))
	updated.traces[id] = model.StoredTrace{Revisions: append(newFakeBackend().traces[id].Revisions, updated.traces[id].Revisions...)}
	proxy.setHandler("/api/v1"+path, newBackendHandler(t, updated))
	tab.WaitForText(".row", "late span")
	proxy.setHandler("/api/v1"+path, func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusBadGateway) })
	tab.WaitForText("#connection", "This page is out of date")
}

func TestWebUIReportsPausedSearchUpdates(t *testing.T) {
	tab := startParallelBrowser(t)
	proxy := startOverrideProxy(t, newFakeBackend())
	tab.OpenURL(proxy.url)
	accelerateTimers(tab)
	tab.SendKeys(".trace-link", "x")
	proxy.setJSON("/api/v1/traces", map[string]any{"traces": []any{}})
	tab.WaitForText("[role=status]", "Updates are paused")
	tab.WaitForText(".trace-link:focus", "checkout")
	tab.CheckLayout("search-paused")
	tab.WaitUntil(`document.activeElement.blur(), true`)
	tab.WaitForText(".empty", "No stored trace matches")
	tab.WaitUntil(`!document.body.innerText.includes('Updates are paused')`)
}

func TestWebUIRecoversFromFailedStaticFile(t *testing.T) {
	tab := startParallelBrowser(t)
	for _, path := range []string{"/static/main.js", "/static/router.js", "/static/base.css"} {
		proxy := startOverrideProxy(t, newFakeBackend())
		proxy.setHandler(path, func(writer http.ResponseWriter, _ *http.Request) {
			proxy.handlerByPath.Delete(path)
			writer.Header().Set("Content-Type", mime.TypeByExtension(filepath.Ext(path))) // Any other type is logged as a policy violation.
			writer.WriteHeader(http.StatusBadGateway)
		})
		tab.OpenURL(proxy.url + "/traces/1")
		tab.WaitUntil(`getComputedStyle(document.querySelector('#connection')).position === 'sticky'`)
		tab.WaitForText(".row", "checkout")
	}
}

func TestWebUITriggersTraceOpenedByTraceparent(t *testing.T) {
	const traceID = "4bf92f3577b34da6a3ce929d0e0e4736"
	tab := startParallelBrowser(t)
	proxy := startOverrideProxy(t, newFakeBackend())
	proxy.setHandler("/api/v1/triggers", func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		writer.WriteHeader(http.StatusTooManyRequests) // The page shows the message, which is the request's body.
		_ = json.NewEncoder(writer).Encode(map[string]map[string]string{"error": {"message": string(body)}})
	})
	tab.OpenURL(proxy.url + "/traces/00-" + traceID + "-00f067aa0ba902b7-01")
	tab.ClickElement(".prompt button")
	tab.WaitForText(".notice.error", `"trace_id":"`+traceID+`"`)
}
