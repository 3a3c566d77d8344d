package exchange

import (
	"crypto/subtle"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/dalmora-pay/retrace/internal/system/wait"
)

type valueKey struct {
	name         string
	machineIndex int
}

type storedValue struct {
	content []byte
	written chan struct{} // Closed once content is set.
}

// handler is the server on machine 0.
type handler struct {
	options Options

	mutex     sync.Mutex
	values    map[valueKey]*storedValue
	deadlines []time.Time // By machine: from this time on, it counts as lost.
}

func newHandler(options Options) http.Handler {
	h := &handler{options: options, values: map[valueKey]*storedValue{}}
	for range options.Machine.Count {
		h.deadlines = append(h.deadlines, time.Now().Add(startTimeout))
	}
	mux := http.NewServeMux()
	mux.Handle("/runs/"+options.RunID+"/{name}/{machine}", h)
	return mux
}

func getAuthorization(token string) string { return strings.TrimSpace("Bearer " + token) }

func (h *handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	machineIndex, err := strconv.Atoi(request.PathValue("machine"))
	switch key := (valueKey{request.PathValue("name"), machineIndex}); {
	case subtle.ConstantTimeCompare([]byte(request.Header.Get("Authorization")), []byte(getAuthorization(h.options.Token))) == 0:
		http.Error(writer, "the bearer token differs from that of machine 0", http.StatusUnauthorized)
	case err != nil || machineIndex < 0 || machineIndex >= h.options.Machine.Count:
		http.Error(writer, fmt.Sprintf("expected a machine index below %d", h.options.Machine.Count), http.StatusBadRequest)
	case request.Method == http.MethodPut:
		content, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, maxValueBytes))
		if err != nil {
			http.Error(writer, err.Error(), http.StatusBadRequest)
			return
		}
		h.writeValue(key, content)
	default:
		h.serveValue(writer, request, key)
	}
}

func (h *handler) getValue(key valueKey) (value *storedValue, deadline time.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.values[key] == nil {
		h.values[key] = &storedValue{written: make(chan struct{})}
	}
	return h.values[key], h.deadlines[key.machineIndex]
}

func (h *handler) writeValue(key valueKey, content []byte) {
	value, _ := h.getValue(key)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.deadlines[key.machineIndex] = time.Now().Add(silenceTimeout)
	select {
	case <-value.written:
	default:
		value.content = content
		close(value.written)
	}
}

// serveValue answers 200 with the value, 202 if the reader must ask again, or 410 if the writer is lost.
func (h *handler) serveValue(writer http.ResponseWriter, request *http.Request, key valueKey) {
	value, deadline := h.getValue(key)
	timeout := min(pollTimeout, time.Until(deadline))
	wait.ForChannelOrTimeout(request.Context(), value.written, timeout)
	select {
	case <-value.written:
		_, _ = writer.Write(value.content) // The reader retries.
	default:
		if timeout > 0 {
			writer.WriteHeader(http.StatusAccepted)
		} else {
			writer.WriteHeader(http.StatusGone)
		}
	}
}
