package peerrpc

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"
)

// Call invokes the handler at path on the node at address.
func Call[Response any](ctx context.Context, client *http.Client, address, path string, request any) (Response, error) {
	return callHandler[Response](ctx, client, address, path, request, func() {})
}

// CallAcknowledged is Call, but fails unless the handler acknowledges or answers the request within timeout.
func CallAcknowledged[Response any](ctx context.Context, timeout time.Duration, client *http.Client, address, path string, request any) (Response, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(timeout, func() { cancel(context.DeadlineExceeded) })
	defer timer.Stop()
	return callHandler[Response](ctx, client, address, path, request, func() { timer.Stop() })
}

func callHandler[Response any](ctx context.Context, client *http.Client, address, path string, request any, onHeader func()) (result Response, err error) {
	body, err := json.Marshal(request)
	if err != nil {
		return result, fmt.Errorf("encode request for %s: %w", path, err)
	}
	response, err := sendRequest(ctx, client, address, path, body)
	if err != nil {
		return result, err
	}
	defer response.Body.Close()
	onHeader()
	err = decodeResponse(response.Body, &result)
	_, _ = io.Copy(io.Discard, response.Body) // Receives the trailer, and keeps the connection reusable.
	if message := response.Trailer.Get(errorTrailer); message != "" {
		return result, errors.New(message)
	}
	if err != nil {
		return result, fmt.Errorf("decode response of %s%s: %w", address, path, err)
	}
	return result, nil
}

// Post sends body to path on the node at address, and returns the body of a 200 response.
func Post(ctx context.Context, client *http.Client, address, path string, body []byte) ([]byte, error) {
	response, err := sendRequest(ctx, client, address, path, body)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return io.ReadAll(io.LimitReader(response.Body, maxBodyBytes))
}

// OpenStream sends request as JSON, and returns a 200 response, whose body the caller must close.
func OpenStream(ctx context.Context, client *http.Client, address, path string, request any) (*http.Response, error) {
	body, err := json.Marshal(request)
	if err != nil {
		return nil, fmt.Errorf("encode request for %s: %w", path, err)
	}
	return sendRequest(ctx, client, address, path, body)
}

// sendRequest returns a 200 response, whose body the caller must close.
func sendRequest(ctx context.Context, client *http.Client, address, path string, body []byte) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+address+path, bytes.NewReader(body))
	if err != nil {
		return nil, fmt.Errorf("%w: address %q: %w", ErrInvalidRequest, address, err)
	}
	response, err := client.Do(request)
	if err != nil || response.StatusCode == http.StatusOK {
		return response, err
	}
	defer response.Body.Close()
	message, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBytes))
	return nil, parseError(address, response.StatusCode, string(bytes.TrimSpace(message)))
}
