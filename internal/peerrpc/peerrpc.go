// Package peerrpc carries the JSON control requests that coordinators send to each other.
package peerrpc

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
)

const (
	maxBodyBytes  = 64 << 20
	maxErrorBytes = 4 << 10
)

// ErrInvalidRequest marks an error that a retry cannot fix. errors.Is detects it on both ends of a call.
var ErrInvalidRequest = errors.New("invalid request")

// NewHandler returns the HTTP handler of a function that Call can invoke.
func NewHandler[Request, Response any](serve func(context.Context, Request) (Response, error)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var request Request
		if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxBodyBytes)).Decode(&request); err != nil {
			http.Error(w, "decode body: "+err.Error(), http.StatusBadRequest)
			return
		}
		switch response, err := serve(r.Context(), request); {
		case errors.Is(err, ErrInvalidRequest):
			http.Error(w, err.Error(), http.StatusBadRequest)
		case err != nil:
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		default:
			_ = json.NewEncoder(w).Encode(response) // The caller detects a truncated response.
		}
	})
}

// Call invokes the handler at path on the node at address.
func Call[Response any](ctx context.Context, client *http.Client, address, path string, request any) (Response, error) {
	var response Response
	body, err := json.Marshal(request)
	if err != nil {
		return response, fmt.Errorf("encode request for %s: %w", path, err)
	}
	if body, err = Post(ctx, client, address, path, body); err != nil {
		return response, err
	}
	if err := json.Unmarshal(body, &response); err != nil {
		return response, fmt.Errorf("decode response of %s%s: %w", address, path, err)
	}
	return response, nil
}

// Post sends body to path on the node at address, and returns the body of a 200 response.
func Post(ctx context.Context, client *http.Client, address, path string, body []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+address+path, bytes.NewReader(body))
	if err != nil {
		return nil, fmt.Errorf("%w: address %q: %w", ErrInvalidRequest, address, err)
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		return io.ReadAll(io.LimitReader(response.Body, maxBodyBytes))
	}
	message, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBytes))
	message = bytes.TrimSpace(message)
	if detail, found := bytes.CutPrefix(message, []byte(ErrInvalidRequest.Error())); found {
		return nil, fmt.Errorf("%w%s", ErrInvalidRequest, detail)
	}
	return nil, fmt.Errorf("node %s answered %d: %s", address, response.StatusCode, message)
}
