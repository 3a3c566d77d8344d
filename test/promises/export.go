package main

import (
	"compress/gzip"
	"encoding/hex"
	"io"
	"net/http"
	"sync"
	"time"

	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"
)

const (
	// statusSpanName is the name of the span that carries a status with no new span.
	statusSpanName = "retrace.status"
	// maxExportLag is the time after the final reads within which the export must agree with them.
	maxExportLag = 30 * time.Second
	// minExportIdleTime lets late spans arrive that change no status.
	minExportIdleTime = 2 * time.Second
)

// exportReceiver records the cluster's OTLP/HTTP export of this client's requests.
type exportReceiver struct {
	*client
	server *http.Server

	mutex         sync.Mutex
	latest        map[string]*exportEvent // By trace ID.
	lastRequestAt time.Duration
}

func (c *client) startExportReceiver() *exportReceiver {
	receiver := &exportReceiver{client: c, latest: map[string]*exportEvent{}}
	if c.exportListener != nil {
		receiver.server = &http.Server{Handler: receiver, ReadHeaderTimeout: requestTimeout}
		go receiver.server.Serve(c.exportListener) //nolint:errcheck // The record then lacks the export.
	}
	return receiver
}

func decodeExport(request *http.Request) (traces *tracepb.TracesData, err error) {
	body := request.Body
	if request.Header.Get("Content-Encoding") == "gzip" {
		if body, err = gzip.NewReader(body); err != nil {
			return nil, err
		}
	}
	content, err := io.ReadAll(body)
	if err != nil {
		return nil, err
	}
	traces = new(tracepb.TracesData)
	return traces, proto.Unmarshal(content, traces)
}

func (e *exportReceiver) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	traces, err := decodeExport(request)
	if err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.lastRequestAt = e.getElapsed()
	for _, resource := range traces.ResourceSpans {
		e.recordResourceLocked(resource)
	}
	writer.Header().Set("Content-Type", "application/x-protobuf")
}

func (e *exportReceiver) recordResourceLocked(resource *tracepb.ResourceSpans) {
	attributes := resource.GetResource().GetAttributes()
	export := &exportEvent{judgment: judgment{getAttribute(attributes, "retrace.status"), getAttribute(attributes, "retrace.gap")}, ReceivedAt: e.lastRequestAt}
	export.FinishedAt, _ = time.Parse(time.RFC3339Nano, getAttribute(attributes, "retrace.finished_at")) // The checker reports a zero time.
	var traceID string
	for _, scope := range resource.ScopeSpans {
		for _, exported := range scope.Spans {
			if traceID = hex.EncodeToString(exported.TraceId); !e.isRequest[traceID] {
				return
			}
			if exported.Name != statusSpanName {
				export.Spans = append(export.Spans, computeSpanDigest(getAttribute(attributes, serviceKey), exported))
			}
		}
	}
	e.record.appendEvent(event{TraceID: traceID, Export: export})
	if previous := e.latest[traceID]; previous == nil || !export.FinishedAt.Before(previous.FinishedAt) {
		e.latest[traceID] = export
	}
}

func (e *exportReceiver) isCurrent(expected map[string]judgment) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for traceID, final := range expected {
		if latest := e.latest[traceID]; latest == nil || latest.judgment != final {
			return false
		}
	}
	return e.getElapsed() > e.lastRequestAt+minExportIdleTime
}

// stopWhenCurrent stops the receiver once it has the expected judgment of each trace, or after maxExportLag.
func (e *exportReceiver) stopWhenCurrent(expected map[string]judgment) {
	if e.server == nil {
		return
	}
	for deadline := e.getElapsed() + maxExportLag; !e.isCurrent(expected) && e.getElapsed() < deadline; {
		time.Sleep(probeInterval)
	}
	_ = e.server.Close() // It fails only if the listener is closed.
	end := e.getElapsed()
	e.record.appendEvent(event{ExportEnd: &end})
}
