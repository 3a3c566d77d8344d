package otlpclient

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"

	"google.golang.org/grpc/metadata"
)

const (
	defaultPath            = "/v1/traces"
	maxResponseBytes       = 64 << 10
	maxIdleConnectionCount = 256
	// addressTimeout allows one lost SYN, and leaves time for the other addresses of a name.
	addressTimeout     = 2 * time.Second
	lastAddressTimeout = 30 * time.Second // As in http.DefaultTransport.
)

type httpTransport struct {
	url       *url.URL
	publicURL string // The part of url that errors may show.
	headers   metadata.MD
	client    *http.Client
}

func newHTTPTransport(target url.URL, headers metadata.MD) *httpTransport {
	if strings.Trim(target.Path, "/") == "" {
		target.Path = defaultPath
	}
	publicURL := target.Scheme + "://" + target.Host
	if target.Path == defaultPath { // Another path may hold a token.
		publicURL += defaultPath
	}
	connections := http.DefaultTransport.(*http.Transport).Clone()
	connections.MaxIdleConns = maxIdleConnectionCount
	connections.MaxIdleConnsPerHost = maxIdleConnectionCount
	connections.DialContext = dialHost
	return &httpTransport{url: &target, publicURL: publicURL, headers: headers, client: &http.Client{
		Transport: connections,
		// A redirect may turn the POST into a GET, whose success would look like a delivery.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}
}

// dialHost replaces net.Dialer, which connects to the first address of a name every time.
func dialHost(ctx context.Context, network, hostPort string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(hostPort)
	if err != nil {
		return nil, err
	}
	addresses, err := net.DefaultResolver.LookupHost(ctx, host)
	if err != nil {
		return nil, err
	}
	return dialRandomAddress(ctx, network, addresses, port)
}

// dialRandomAddress tries addresses in a random order. It returns the first connection, or the last error.
func dialRandomAddress(ctx context.Context, network string, addresses []string, port string) (connection net.Conn, err error) {
	for attemptIndex, addressIndex := range rand.Perm(len(addresses)) {
		dialer := net.Dialer{Timeout: addressTimeout}
		if attemptIndex == len(addresses)-1 {
			dialer.Timeout = lastAddressTimeout
		}
		connection, err = dialer.DialContext(ctx, network, net.JoinHostPort(addresses[addressIndex], port))
		if err == nil {
			break
		}
	}
	return connection, err
}

func (t *httpTransport) sendRequest(ctx context.Context, body []byte) (PartialSuccess, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, t.url.String(), bytes.NewReader(body))
	if err != nil {
		return PartialSuccess{}, err
	}
	for name, values := range t.headers {
		request.Header[http.CanonicalHeaderKey(name)] = values
	}
	request.Header.Set("Content-Type", "application/x-protobuf")
	response, err := t.client.Do(request)
	if err != nil {
		if failure, isURLError := errors.AsType[*url.Error](err); isURLError { // The status and the log show the error.
			failure.URL = t.publicURL
		}
		return PartialSuccess{}, err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(io.LimitReader(response.Body, maxResponseBytes))
	if response.StatusCode/100 != 2 {
		return PartialSuccess{}, classifyHTTPFailure(response, content)
	}
	if err != nil {
		return PartialSuccess{}, err
	}
	if len(content) == maxResponseBytes {
		content = completeTruncatedResponse(content)
	}
	partialSuccess, isExportResponse := decodeHTTPResponse(content)
	if !isExportResponse {
		return PartialSuccess{}, fmt.Errorf("HTTP status %d with a web page or other text, expected an OTLP response: check the port and the path of the endpoint", response.StatusCode)
	}
	partialSuccess.Message = removeRequestTarget(partialSuccess.Message, t.url)
	return partialSuccess.shortenMessage(), nil
}

func (t *httpTransport) closeConnections() error {
	t.client.CloseIdleConnections()
	return nil
}
