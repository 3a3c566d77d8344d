// Package otlpclient sends encoded trace requests to an OTLP/HTTP or OTLP/gRPC endpoint.
package otlpclient

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"sync/atomic"
	"time"

	"go.opentelemetry.io/collector/pdata/ptrace/ptraceotlp"
	"golang.org/x/net/http/httpguts"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
)

const (
	exportMethod           = "/opentelemetry.proto.collector.trace.v1.TraceService/Export"
	defaultPath            = "/v1/traces"
	maxResponseBytes       = 64 << 10
	writeBufferBytes       = 256 << 10
	maxIdleConnectionCount = 256
)

// Client is safe for concurrent use.
type Client struct {
	url         string
	publicURL   string // The part of url that errors may show.
	headers     metadata.MD
	httpClient  *http.Client
	connections *connectionPool           // Nil for OTLP/HTTP.
	refusedAt   atomic.Pointer[time.Time] // The first of the current refusals of the credentials, or nil.
}

// New returns a client that connects on first use. The scheme of endpoint is http or https for OTLP/HTTP, where an
// empty path means /v1/traces, and grpc or grpcs for OTLP/gRPC. Each header has the form NAME=VALUE.
func New(endpoint string, headers []string) (*Client, error) {
	client := &Client{headers: metadata.MD{}}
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
		client.headers.Append(name, value)
	}
	switch target, err := url.Parse(endpoint); {
	case err != nil || target.Host == "":
	case target.Scheme == "http" || target.Scheme == "https":
		if strings.Trim(target.Path, "/") == "" {
			target.Path = defaultPath
		}
		client.url, client.publicURL = target.String(), target.Scheme+"://"+target.Host
		if target.Path == defaultPath { // Another path may hold a token.
			client.publicURL += defaultPath
		}
		transport := http.DefaultTransport.(*http.Transport).Clone()
		transport.MaxIdleConns, transport.MaxIdleConnsPerHost = maxIdleConnectionCount, maxIdleConnectionCount
		client.httpClient = &http.Client{
			Transport: transport,
			// A redirect may turn the POST into a GET, whose success would look like a delivery.
			CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		}
		return client, nil
	case target.Scheme == "grpc" || target.Scheme == "grpcs":
		security := insecure.NewCredentials()
		if target.Scheme == "grpcs" {
			security = credentials.NewTLS(nil)
		}
		client.connections, err = newConnectionPool(target.Host, security)
		return client, err
	}
	return nil, fmt.Errorf("endpoint %q is not a URL with scheme http, https, grpc or grpcs", removeCredentials(endpoint))
}

// credentialsPattern matches the user information, the path and the query of a URL, also of a malformed one. If an "@" follows
// a "/" or a "?", any part may belong to a password or a token, so only the scheme remains.
var credentialsPattern = regexp.MustCompile(`(?s)^(\w+://)?(?:.*?[/?].*@.*|.*@)?([^/?]*).*`)

func removeCredentials(endpoint string) string {
	return credentialsPattern.ReplaceAllString(endpoint, "$1$2")
}

// Send makes one attempt to deliver an ExportTraceServiceRequest. It returns the count of spans that a partial
// success rejected.
func (client *Client) Send(ctx context.Context, request []byte) (rejectedSpanCount int64, err error) {
	send := client.sendHTTP
	if client.connections != nil {
		send = client.sendGRPC
	}
	body, err := send(ctx, request)
	err = client.throttleCredentials(err)
	response := ptraceotlp.NewExportResponse()
	if err != nil || response.UnmarshalProto(body) != nil { // Some destinations answer a success with other content.
		return 0, err
	}
	return response.PartialSuccess().RejectedSpans(), nil
}

func (client *Client) sendHTTP(ctx context.Context, body []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, client.url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	for name, values := range client.headers {
		request.Header[http.CanonicalHeaderKey(name)] = values
	}
	request.Header.Set("Content-Type", "application/x-protobuf")
	response, err := client.httpClient.Do(request)
	if err != nil {
		if failure, isURLError := errors.AsType[*url.Error](err); isURLError { // The status and the log show the error.
			failure.URL = client.publicURL
		}
		return nil, err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(io.LimitReader(response.Body, maxResponseBytes))
	if response.StatusCode/100 != 2 {
		return nil, classifyHTTPFailure(response, content)
	}
	if len(content) == maxResponseBytes {
		content = removeErrorMessage(content)
	}
	if !isExportResponse(content) {
		return nil, fmt.Errorf("HTTP status %d with a web page or other text, expected an OTLP response: check the port and the path of the endpoint", response.StatusCode)
	}
	return content, err
}

// isExportResponse rules out what a web UI, a login page or a health check answers to any request. An empty body is valid protobuf.
func isExportResponse(body []byte) bool {
	return json.Valid(body) || ptraceotlp.NewExportResponse().UnmarshalProto(body) == nil && !strings.HasPrefix(http.DetectContentType(body), "text/html")
}

// Close releases the client's connections.
func (client *Client) Close() error {
	if client.connections != nil {
		return client.connections.closeAll()
	}
	client.httpClient.CloseIdleConnections()
	return nil
}
