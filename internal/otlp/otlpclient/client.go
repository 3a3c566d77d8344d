// Package otlpclient sends encoded trace requests to an OTLP/HTTP or OTLP/gRPC endpoint.
package otlpclient

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"

	"go.opentelemetry.io/collector/pdata/ptrace/ptraceotlp"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"
)

const (
	exportMethod     = "/opentelemetry.proto.collector.trace.v1.TraceService/Export"
	maxResponseBytes = 64 << 10
)

// ErrRejected says that the destination found the request invalid or too large, so a retry cannot succeed.
var ErrRejected = errors.New("destination rejected the request")

// Client is safe for concurrent use.
type Client struct {
	url        string
	headers    metadata.MD
	httpClient *http.Client
	connection *grpc.ClientConn // Nil for OTLP/HTTP.
}

// New returns a client that connects on first use. The scheme of endpoint is http or https for OTLP/HTTP, where an
// empty path means /v1/traces, and grpc or grpcs for OTLP/gRPC. Each header has the form NAME=VALUE.
func New(endpoint string, headers []string) (*Client, error) {
	client := &Client{headers: metadata.MD{}}
	for index, header := range headers {
		name, value, found := strings.Cut(header, "=")
		if !found {
			return nil, fmt.Errorf("header %d does not have the form NAME=VALUE", index+1)
		}
		client.headers.Append(name, value)
	}
	switch target, err := url.Parse(endpoint); {
	case err != nil || target.Host == "":
	case target.Scheme == "http" || target.Scheme == "https":
		if strings.Trim(target.Path, "/") == "" {
			target.Path = "/v1/traces"
		}
		client.url = target.String()
		client.httpClient = &http.Client{
			Transport: http.DefaultTransport.(*http.Transport).Clone(),
			// A redirect may turn the POST into a GET, whose success would look like a delivery.
			CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		}
		return client, nil
	case target.Scheme == "grpc" || target.Scheme == "grpcs":
		security := insecure.NewCredentials()
		if target.Scheme == "grpcs" {
			security = credentials.NewTLS(nil)
		}
		client.connection, err = grpc.NewClient(target.Host, grpc.WithTransportCredentials(security), grpc.WithDisableServiceConfig())
		return client, err
	}
	return nil, fmt.Errorf("endpoint %q is not a URL with scheme http, https, grpc or grpcs", endpoint)
}

// Send makes one attempt to deliver an ExportTraceServiceRequest. It returns the count of spans that a partial
// success rejected.
func (client *Client) Send(ctx context.Context, request []byte) (rejectedSpanCount int64, err error) {
	send := client.sendHTTP
	if client.connection != nil {
		send = client.sendGRPC
	}
	body, err := send(ctx, request)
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
		return nil, err
	}
	defer response.Body.Close()
	switch code := response.StatusCode; {
	case code == http.StatusBadRequest || code == http.StatusRequestEntityTooLarge:
		return nil, fmt.Errorf("%w: HTTP status %d", ErrRejected, code)
	case code/100 != 2:
		return nil, fmt.Errorf("destination answered with HTTP status %d", code)
	}
	return io.ReadAll(io.LimitReader(response.Body, maxResponseBytes))
}

// sendGRPC carries both messages as the unknown fields of an empty message, so neither is decoded.
func (client *Client) sendGRPC(ctx context.Context, body []byte) ([]byte, error) {
	var request, response emptypb.Empty
	request.ProtoReflect().SetUnknown(body)
	err := client.connection.Invoke(metadata.NewOutgoingContext(ctx, client.headers), exportMethod, &request, &response)
	// OTLP makes ResourceExhausted retryable only with a RetryInfo detail.
	if failure := status.Convert(err); failure.Code() == codes.InvalidArgument ||
		failure.Code() == codes.ResourceExhausted && len(failure.Details()) == 0 {
		err = fmt.Errorf("%w: %w", ErrRejected, err)
	}
	return response.ProtoReflect().GetUnknown(), err
}

// Close releases the client's connections.
func (client *Client) Close() error {
	if client.connection != nil {
		return client.connection.Close()
	}
	client.httpClient.CloseIdleConnections()
	return nil
}
