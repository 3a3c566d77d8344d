package e2e

import (
	"net/http"
	"net/url"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/sdk/retracehttp"
)

// repeatingTransport sends each request to firstHost, and then with the same headers to its own URL.
type repeatingTransport struct {
	http.RoundTripper
	firstHost string
}

func (r repeatingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	attempt := request.Clone(request.Context())
	attempt.URL.Host = r.firstHost
	response, err := r.RoundTripper.RoundTrip(attempt)
	if err != nil {
		return nil, err
	}
	_ = response.Body.Close()
	return r.RoundTripper.RoundTrip(request)
}

func TestRepeatedRequestIsCompleteOnlyWithEachCallee(t *testing.T) {
	t.Parallel()
	fleet := startStatusFleet(t)
	caller, second := connectLibrary(t, fleet.Agents[0]), fleet.startLibraryServer(t, 2, http.NotFoundHandler())
	sendTwice := func(first *url.URL) client.TraceID {
		return sendTracedRequest(t, caller, retracehttp.NewTransport(caller, repeatingTransport{&http.Transport{}, first.Host}), second)
	}
	whole := sendTwice(fleet.startLibraryServer(t, 1, http.NotFoundHandler()))
	require.NoError(t, checkComplete(fleet.readFirstStatus(t, 0, whole), 2, 1, 1))

	partial := fleet.readFirstStatus(t, 0, sendTwice(startHTTPService(t, http.NotFoundHandler()))) // This server leaves no record.
	require.Equal(t, client.StatusIncomplete, partial.Status)
	require.True(t, slices.ContainsFunc(partial.Missing, func(entry client.Missing) bool { return entry.Reason == "call_unresolved" }), "%+v", partial.Missing)
}
