package peerrpc

import (
	"context"
	"encoding/json"
	"net/http"
)

// NewHandler returns the HTTP handler of a function that Call can invoke.
func NewHandler[Request, Response any](serve func(context.Context, Request) (Response, error)) http.Handler {
	return NewAcknowledgingHandler(func(ctx context.Context, request Request, _ func()) (Response, error) { return serve(ctx, request) })
}

// NewAcknowledgingHandler is NewHandler for a function that may run long. serve calls acknowledge once it is able to
// answer, which stops the timer of CallAcknowledged. A later error reaches the caller as text only.
func NewAcknowledgingHandler[Request, Response any](serve func(ctx context.Context, request Request, acknowledge func()) (Response, error)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var request Request
		if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxBodyBytes)).Decode(&request); err != nil {
			http.Error(w, "decode body: "+err.Error(), http.StatusBadRequest)
			return
		}
		isAcknowledged := false
		response, err := serve(r.Context(), request, func() {
			isAcknowledged = true
			w.Header().Set("Trailer", errorTrailer)
			_ = http.NewResponseController(w).Flush() // Fails only if the caller is gone.
		})
		switch {
		case err == nil:
			_ = encodeResponse(w, response) // The caller detects a truncated response.
		case isAcknowledged:
			message := err.Error()
			w.Header().Set(errorTrailer, message[:min(len(message), maxErrorBytes)])
		default:
			writeError(w, err)
		}
	})
}
