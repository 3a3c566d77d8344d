package client

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func listChangeErrors(t *testing.T, handler http.HandlerFunc) []error {
	server := httptest.NewServer(handler)
	defer server.Close()
	api := New(server.URL, "")
	defer api.Close()
	_, err := api.UpdateSettings(t.Context(), []byte("{}"))
	return []error{err, api.DeleteTrace(t.Context(), TraceID{1}), api.DeleteTraces(t.Context(), []TraceID{{1}}), api.Trigger(t.Context(), TraceID{1}, "slow")}
}

func TestChangeFailsIfARedirectAltersItsMethod(t *testing.T) {
	node := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost || request.Method == http.MethodDelete {
			writer.WriteHeader(http.StatusAccepted)
		}
		_, _ = io.WriteString(writer, "{}")
	}))
	defer node.Close()
	for status, keepsMethod := range map[int]bool{301: false, 302: false, 303: false, 307: true, 308: true} {
		for index, err := range listChangeErrors(t, func(writer http.ResponseWriter, request *http.Request) {
			http.Redirect(writer, request, node.URL+request.URL.Path, status)
		}) {
			require.Equal(t, keepsMethod, err == nil, "status %d, call %d: %v", status, index, err)
		}
	}
}

func TestWebPageIsNoSuccess(t *testing.T) {
	for _, err := range listChangeErrors(t, func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, "<html>Sign in") }) {
		require.ErrorContains(t, err, "check the URL")
	}
}
