package otlpclient

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestErrorsOmitCredentials(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	defer server.Close()
	for _, header := range []string{"Authorization: Basic secret==", "Authorization: secret", "=secret", "name=secret\x00"} {
		_, err := New(server.URL, []string{header})
		require.ErrorContains(t, err, "header 1")
		require.NotContains(t, err.Error(), "secret")
	}
	for _, endpoint := range []string{"htps://secret:secret@host/?key=secret", "user:secret@host"} {
		_, err := New(endpoint, nil)
		require.ErrorContains(t, err, "host")
		require.NotContains(t, err.Error(), "secret")
	}
	client, err := New(strings.Replace(server.URL, "//", "//secret@", 1)+"?key=secret@secret", []string{"name = value"})
	require.NoError(t, err)
	defer client.Close()
	_, err = client.Send(t.Context(), nil)
	require.ErrorContains(t, err, server.URL+"/v1/traces")
	require.NotContains(t, err.Error(), "secret")
}

func TestErrorOmitsAPasswordWithAQuestionMark(t *testing.T) {
	for _, endpoint := range []string{"https://user:secret?secret@host/", "user:secret?secret@host", "htps://host?key=secret@secret", "https://user:secret/a?secret@host"} {
		_, err := New(endpoint, nil)
		require.ErrorContains(t, err, "is not a URL")
		require.NotContains(t, err.Error(), "secret")
	}
}

func TestErrorsOmitATokenInThePath(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	defer server.Close()
	for _, path := range []string{"/receiver/secret", "/secret/v1/traces", "/secret@secret/secret", "/v1/traces/secret"} {
		client, err := New(server.URL+path, nil)
		require.NoError(t, err)
		_, err = client.Send(t.Context(), nil)
		client.Close()
		require.ErrorContains(t, err, server.URL)
		require.NotContains(t, err.Error(), "secret")

		_, err = New("htps://host"+path, nil)
		require.ErrorContains(t, err, "is not a URL")
		require.NotContains(t, err.Error(), "secret")
	}
}

func TestErrorOmitsAPathThatTheDestinationRepeats(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		http.Error(writer, "Cannot POST "+request.RequestURI+" or "+request.URL.Path, http.StatusNotFound)
	}))
	defer server.Close()
	client, err := New(server.URL+"/a%20b/secret?key=secret", nil)
	require.NoError(t, err)
	defer client.Close()
	_, err = client.Send(t.Context(), nil)
	require.ErrorContains(t, err, "Cannot POST")
	require.NotContains(t, err.Error(), "secret")
}
