package otlpclient

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"google.golang.org/genproto/googleapis/rpc/errdetails"
	statuspb "google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

const (
	minRetryDelay = 100 * time.Millisecond
	maxRetryDelay = 5 * time.Second
	maxRetryAfter = 10 * time.Minute
	// A refusal of the credentials is followed by a pause as long as such refusals have lasted, within these bounds.
	minCredentialsPause = 2 * time.Second
	maxCredentialsPause = time.Minute
)

// The failures that OTLP does not make retryable and that may concern one request. Any other failure concerns the
// destination as a whole: it is retryable, or says that the endpoint or the credentials are wrong.
var (
	// ErrRejected says that the request is invalid or too large, so a retry cannot succeed.
	ErrRejected = errors.New("destination rejected the request")
	// ErrExhausted is ResourceExhausted without RetryInfo, which destinations use both for a size limit and for overload.
	ErrExhausted = errors.New("destination lacks resources for the request")
	// ErrFailed is any other such failure, for example HTTP 500 or FailedPrecondition.
	ErrFailed = errors.New("destination failed to process the request")
)

var errCredentials = errors.New("destination refused the credentials")

// throttleCredentials makes the attempts with wrong credentials rare. They cannot stop: the export would lose its traces, or
// would not notice a repair at the destination.
func (client *Client) throttleCredentials(err error) error {
	if !errors.Is(err, errCredentials) {
		client.refusedAt.Store(nil)
		return err
	}
	firstAt := new(time.Now())
	client.refusedAt.CompareAndSwap(nil, firstAt)
	firstAt = cmp.Or(client.refusedAt.Load(), firstAt)
	return throttledError{err, max(GetRetryAfter(err), min(max(time.Since(*firstAt), minCredentialsPause), maxCredentialsPause))}
}

// ConcernsRequest reports whether err is ErrRejected, ErrExhausted or ErrFailed.
func ConcernsRequest(err error) bool {
	return errors.Is(err, ErrRejected) || errors.Is(err, ErrExhausted) || errors.Is(err, ErrFailed)
}

// throttledError is a failure after which the destination gets no request for delay.
type throttledError struct {
	error
	delay time.Duration
}

func (e throttledError) Unwrap() error { return e.error }

// GetRetryAfter returns the time for which the destination must get no request, or zero.
func GetRetryAfter(err error) time.Duration {
	throttled, _ := errors.AsType[throttledError](err)
	return min(max(throttled.delay, 0), maxRetryAfter)
}

// GetRetryDelay returns GetRetryAfter plus an exponential backoff with jitter. attemptIndex counts from 0.
func GetRetryDelay(err error, attemptIndex int) time.Duration {
	backoff := min(minRetryDelay<<min(attemptIndex, 10), maxRetryDelay)
	return GetRetryAfter(err) + backoff/2 + rand.N(backoff/2)
}

func classifyHTTPFailure(response *http.Response, body []byte) error {
	if failure := new(statuspb.Status); proto.Unmarshal(body, failure) == nil {
		body = []byte(failure.GetMessage() + describeViolations(status.FromProto(failure)))
	}
	message := strings.TrimSpace(string(body))
	if response.Request != nil {
		message = removeRequestTarget(message, response.Request.URL)
	}
	err := errors.New(strings.TrimSuffix(fmt.Sprintf("HTTP status %d: %.200s", response.StatusCode, message), ": "))
	switch code := response.StatusCode; code {
	case http.StatusTooManyRequests, http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout, http.StatusRequestTimeout:
	case http.StatusNotFound, http.StatusMethodNotAllowed:
	case http.StatusUnauthorized, http.StatusForbidden, http.StatusProxyAuthRequired:
		err = fmt.Errorf("%w: %w", errCredentials, err)
	case http.StatusBadRequest, http.StatusRequestEntityTooLarge:
		err = fmt.Errorf("%w: %w", ErrRejected, err)
	default:
		if code >= http.StatusBadRequest {
			err = fmt.Errorf("%w: %w", ErrFailed, err)
		}
	}
	if ConcernsRequest(err) {
		return err // OTLP defines Retry-After only for retryable codes. A pause would let one bad request delay all others.
	}
	header := response.Header.Get("Retry-After")
	if seconds, parseErr := strconv.ParseUint(header, 10, 32); parseErr == nil {
		return throttledError{err, time.Duration(seconds) * time.Second}
	}
	if date, parseErr := http.ParseTime(header); parseErr == nil {
		return throttledError{err, time.Until(date)}
	}
	return err
}

// removeRequestTarget removes the path and the query of target, which an error page may repeat and which may hold a token.
func removeRequestTarget(message string, target *url.URL) string {
	for _, part := range []string{target.RawQuery, target.EscapedPath(), target.Path} {
		if part != "" && part != defaultPath {
			message = strings.ReplaceAll(message, part, "...")
		}
	}
	return message
}

// classifyGRPCFailure decides by the code. RetryInfo makes only ResourceExhausted retryable.
func classifyGRPCFailure(err error) error {
	failure := status.Convert(err)
	if violations := describeViolations(failure); violations != "" {
		err = fmt.Errorf("%w%s", err, violations)
	}
	retryInfo := findRetryInfo(failure)
	switch failure.Code() {
	case codes.Canceled, codes.DeadlineExceeded, codes.Aborted, codes.OutOfRange, codes.Unavailable, codes.DataLoss, codes.Unimplemented:
	case codes.Unauthenticated, codes.PermissionDenied:
		err = fmt.Errorf("%w: %w", errCredentials, err)
	case codes.ResourceExhausted:
		if retryInfo == nil {
			return fmt.Errorf("%w: %w", ErrExhausted, err)
		}
	case codes.InvalidArgument:
		return fmt.Errorf("%w: %w", ErrRejected, err)
	default:
		return fmt.Errorf("%w: %w", ErrFailed, err)
	}
	if retryInfo == nil {
		return err
	}
	return throttledError{err, retryInfo.GetRetryDelay().AsDuration()}
}

func findRetryInfo(failure *status.Status) *errdetails.RetryInfo {
	for _, detail := range failure.Details() {
		if retryInfo, isRetryInfo := detail.(*errdetails.RetryInfo); isRetryInfo {
			return retryInfo
		}
	}
	return nil
}

// describeViolations returns a suffix for the message of failure with its BadRequest details, in which OTLP describes bad data.
func describeViolations(failure *status.Status) string {
	var suffix strings.Builder
	for _, detail := range failure.Details() {
		badRequest, _ := detail.(*errdetails.BadRequest)
		for _, violation := range badRequest.GetFieldViolations() {
			fmt.Fprintf(&suffix, "; %s: %s", violation.GetField(), violation.GetDescription())
		}
	}
	return suffix.String()
}
