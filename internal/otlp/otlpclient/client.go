// Package otlpclient sends encoded trace requests to an OTLP/HTTP or OTLP/gRPC endpoint.
//
// An endpoint usually stands for several replicas, behind a load balancer that assigns connections or behind a name with several
// addresses. A client therefore starts no request on a connection that is older than maxConnectionAge, and dials a random address.
package otlpclient

import (
	"context"
	"fmt"
	"net/url"
	"regexp"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/net/http/httpguts"
	"google.golang.org/grpc/metadata"
)

// Client is safe for concurrent use.
type Client struct {
	transports *transportRotation
	refusedAt  atomic.Pointer[time.Time] // The first of the current refusals of the credentials, or nil.
}

// New returns a client that connects on first use. The scheme of endpoint is http or https for OTLP/HTTP, where an
// empty path means /v1/traces, and grpc or grpcs for OTLP/gRPC. Each header has the form NAME=VALUE.
func New(endpoint string, headers []string) (*Client, error) {
	headerValues, err := parseHeaders(headers)
	if err != nil {
		return nil, err
	}
	var createTransport func() (transport, error)
	switch target, err := url.Parse(endpoint); {
	case err != nil || target.Host == "":
	case target.Scheme == "http" || target.Scheme == "https":
		createTransport = func() (transport, error) { return newHTTPTransport(*target, headerValues), nil }
	case target.Scheme == "grpc" || target.Scheme == "grpcs":
		createTransport = func() (transport, error) { return newGRPCTransport(*target, headerValues) }
	}
	if createTransport == nil {
		return nil, fmt.Errorf("endpoint %q is not a URL with scheme http, https, grpc or grpcs", removeCredentials(endpoint))
	}
	transports, err := newTransportRotation(createTransport)
	if err != nil {
		return nil, err
	}
	return &Client{transports: transports}, nil
}

func parseHeaders(headers []string) (metadata.MD, error) {
	values := metadata.MD{}
	for index, header := range headers {
		name, value, found := strings.Cut(header, "=")
		// The errors quote nothing, because any part of a malformed header may be a credential.
		name, value = strings.TrimSpace(name), strings.TrimSpace(value)
		if !found || !httpguts.ValidHeaderFieldName(name) {
			return nil, fmt.Errorf("header %d does not have the form NAME=VALUE, with no colon or space in NAME", index+1)
		}
		if !httpguts.ValidHeaderFieldValue(value) {
			return nil, fmt.Errorf("the value of header %d contains a control character", index+1)
		}
		values.Append(name, value)
	}
	return values, nil
}

// credentialsPattern matches the user information, the path and the query of a URL, also of a malformed one. If an "@" follows
// a "/" or a "?", any part may belong to a password or a token, so only the scheme remains.
var credentialsPattern = regexp.MustCompile(`(?s)^(\w+://)?(?:.*?[/?].*@.*|.*@)?([^/?]*).*`)

func removeCredentials(endpoint string) string {
	return credentialsPattern.ReplaceAllString(endpoint, "$1$2")
}

// Send makes one attempt to deliver an ExportTraceServiceRequest. OTLP forbids a retry after a partial success.
func (client *Client) Send(ctx context.Context, request []byte) (PartialSuccess, error) {
	current, err := client.transports.acquireTransport()
	if err != nil {
		return PartialSuccess{}, err
	}
	defer client.transports.releaseTransport(current)
	partialSuccess, err := current.sendRequest(ctx, request)
	return partialSuccess, client.throttleCredentials(err)
}

// Close releases the client's connections. No call of Send may run or follow.
func (client *Client) Close() error {
	return client.transports.closeConnections()
}
