// Package peerrpc carries the requests that coordinators send to each other over HTTP.
//
// A request is JSON, and so is a response unless it is a slice or Streamed. An error is a status with a text body or, once the
// handler has sent the response header, a trailer.
package peerrpc

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
)

const (
	maxBodyBytes  = 64 << 20
	maxErrorBytes = 4 << 10
	errorTrailer  = "Retrace-Error"
)

// errors.Is detects these on both ends of a call, if the message starts with them.
var (
	// ErrInvalidRequest marks an error that a retry cannot fix.
	ErrInvalidRequest = errors.New("invalid request")
	// ErrNotStarted marks a request that had no effect.
	ErrNotStarted = errors.New("request not started")
)

func writeError(w http.ResponseWriter, err error) {
	status := http.StatusServiceUnavailable
	if errors.Is(err, ErrInvalidRequest) {
		status = http.StatusBadRequest
	}
	http.Error(w, err.Error(), status)
}

// parseError restores the sentinel with which a message starts.
func parseError(address string, status int, message string) error {
	for _, sentinel := range []error{ErrInvalidRequest, ErrNotStarted} {
		if detail, found := strings.CutPrefix(message, sentinel.Error()); found {
			return fmt.Errorf("%w%s", sentinel, detail)
		}
	}
	return fmt.Errorf("node %s answered %d: %s", address, status, message)
}
