package otlpclient

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
)

func TestLongResponseIsADeliveryOnlyIfItIsAPartialSuccess(t *testing.T) {
	sendRequest := func(response string) (PartialSuccess, error) {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, response) }))
		defer server.Close()
		client, err := New(server.URL, nil)
		require.NoError(t, err)
		defer client.Close()
		return client.Send(t.Context(), nil)
	}
	text := strings.Repeat("invalid ", 20_000)
	for _, expected := range []int{0, 1000} {
		response := newPartialSuccess(expected)
		response.PartialSuccess.ErrorMessage = text
		actual, err := sendRequest(string(otlptest.Marshal(response)))
		require.NoError(t, err)
		require.Equal(t, PartialSuccess{int64(expected), text[:maxMessageLength]}, actual)
	}
	actual, err := sendRequest(`{"partialSuccess": {"errorMessage": "` + text + `"}}`)
	require.NoError(t, err)
	require.Equal(t, PartialSuccess{0, text[:maxMessageLength]}, actual)
	for padding := range len(`\u00e9`) { // The limit divides an escape sequence at each offset.
		actual, err = sendRequest(strings.Repeat(" ", padding) + `{"partialSuccess": {"rejectedSpans": "7", "errorMessage": "` + strings.Repeat(`\u00e9`, 20_000) + `"}}`)
		require.NoError(t, err)
		require.Equal(t, PartialSuccess{7, strings.Repeat("é", maxMessageLength)}, actual)
	}
	for _, start := range []string{"", "<!DOCTYPE html>", "\n<!DOCTYPE html>", "\n\n"} {
		_, err = sendRequest(start + text)
		require.ErrorContains(t, err, "web page", "%q", start)
	}
}
