// Package httpapi holds what the HTTP listeners of agents and coordinators share: JSON responses and errors, bearer
// tokens, the trigger endpoint, and the metrics, health and profiling endpoints.
package httpapi

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
)

// Error codes, in addition to those of model.Outcome.
const (
	CodeInvalid          = "invalid"
	CodeUnauthorized     = "unauthorized"
	CodeForbidden        = "forbidden"
	CodeNotFound         = "not_found"
	CodeMethodNotAllowed = "method_not_allowed"
	CodeConflict         = "conflict"
	CodeOverloaded       = "overloaded"
	CodeInternal         = "internal"
	CodeUnavailable      = "unavailable"
)

// WriteJSON sends value as the response.
func WriteJSON(writer http.ResponseWriter, status int, value any) {
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	writer.WriteHeader(status)
	_ = json.NewEncoder(writer).Encode(value) // The status is sent, so a write error cannot be reported.
}

// WriteError sends {"error": {"code": code, "message": message}}.
func WriteError(writer http.ResponseWriter, status int, code, message string) {
	WriteJSON(writer, status, map[string]any{"error": map[string]string{"code": code, "message": message}})
}

// ReadJSON decodes a request body of at most maxBytes into value. Otherwise it answers 400 and returns false.
func ReadJSON(writer http.ResponseWriter, request *http.Request, maxBytes int64, value any) bool {
	body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, maxBytes))
	if err != nil {
		WriteError(writer, http.StatusBadRequest, CodeInvalid, fmt.Sprintf("read body of at most %d bytes: %v", maxBytes, err))
		return false
	}
	if err := json.Unmarshal(body, value); err != nil {
		WriteError(writer, http.StatusBadRequest, CodeInvalid, "decode JSON body: "+err.Error())
		return false
	}
	return true
}

// RegisterFallback makes mux answer unknown paths and methods under /api/v1/ with error JSON.
func RegisterFallback(mux *http.ServeMux) {
	const fallbackPattern = "/api/v1/"
	mux.HandleFunc(fallbackPattern, func(writer http.ResponseWriter, request *http.Request) {
		status, code := http.StatusNotFound, CodeNotFound
		for _, method := range []string{http.MethodGet, http.MethodPost, http.MethodPut, http.MethodDelete} {
			if _, pattern := mux.Handler(&http.Request{Method: method, URL: request.URL}); pattern != fallbackPattern {
				writer.Header().Add("Allow", method)
				status, code = http.StatusMethodNotAllowed, CodeMethodNotAllowed
			}
		}
		WriteError(writer, status, code, fmt.Sprintf("this node has no endpoint %s %s", request.Method, request.URL.Path))
	})
}
