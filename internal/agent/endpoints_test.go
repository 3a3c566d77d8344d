package agent

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model/breadcrumb"
	"github.com/dalmora-pay/retrace/internal/settings"
)

// writeSizeRecorder also records the size of the largest write.
type writeSizeRecorder struct {
	*httptest.ResponseRecorder
	maxWriteBytes int
}

func (r *writeSizeRecorder) Write(data []byte) (int, error) {
	r.maxWriteBytes = max(r.maxWriteBytes, len(data))
	return r.ResponseRecorder.Write(data)
}

func TestStatusIsNotBufferedWithAllItsServices(t *testing.T) {
	a, expected := startAgent(t, newConfig(t)), []string(nil)
	for index := range maxServiceCount {
		expected = append(expected, fmt.Sprintf(`"%0200d`, index))
		a.pipeline.runLocked(func() { a.pipeline.registerServiceLocked(expected[index]) })
	}
	recorder := writeSizeRecorder{ResponseRecorder: httptest.NewRecorder()}
	a.handleStatus(&recorder, nil)
	var actual struct {
		Host     string
		Services []string
	}
	require.NoError(t, json.Unmarshal(recorder.Body.Bytes(), &actual))
	require.Equal(t, a.config.Host, actual.Host)
	require.Equal(t, expected, actual.Services)
	require.Less(t, recorder.maxWriteBytes, 4096)
}

func TestRequestWithTooManyHeadersIsRefused(t *testing.T) {
	a := startAgent(t, newConfig(t))
	for _, test := range []struct {
		headerCount, expectedStatus int
		end                         string
	}{{100, http.StatusOK, "\r\n"}, {102, http.StatusRequestHeaderFieldsTooLarge, "\r\n"}, {102, http.StatusRequestHeaderFieldsTooLarge, ""}} {
		var headers strings.Builder
		for index := range test.headerCount - 1 {
			fmt.Fprintf(&headers, "h%d:\r\n", index)
		}
		conn := dialHTTP(t, a)
		_, err := io.WriteString(conn, "GET /healthz HTTP/1.1\r\nHost: localhost\r\n"+headers.String()+test.end)
		require.NoError(t, err)
		response, err := http.ReadResponse(conn.reader, nil)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, test.expectedStatus, response.StatusCode)
	}
}

func TestExternalAddressesArePassedOnUncompiled(t *testing.T) {
	a := startAgent(t, newConfig(t))
	a.propagation.setSettings(&settings.Settings{ExternalDestinations: []settings.Destination{{Address: "192.0.2.0/25"}}})
	require.Nil(t, a.propagation.getCurrent().ExternalAddresses)
	encoded, err := json.Marshal(a.propagation.getCurrent())
	require.NoError(t, err)
	var received breadcrumb.Propagation
	require.NoError(t, json.Unmarshal(encoded, &received))
	require.Regexp(t, received.ExternalAddresses, "192.0.2.127:443")
	require.NotRegexp(t, received.ExternalAddresses, "192.0.2.128:443")
}
