package transport

import (
	"context"
	"errors"
	"io"
	"log"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func createCredentials(t *testing.T) string {
	directory := t.TempDir()
	require.NoError(t, CreateCertificates(directory, time.Hour))
	return directory
}

// newNetwork uses plaintext if credentials is empty.
func newNetwork(t *testing.T, credentials string, role Role) *Network {
	var config Config
	if credentials != "" {
		config.CredentialsDirectory = filepath.Join(credentials, string(role))
	}
	network, err := New(config, role)
	require.NoError(t, err)
	t.Cleanup(network.Close)
	return network
}

// startServer serves /restricted to coordinators, and a stream that sends "first" and then echoes.
func startServer(t *testing.T, network *Network) (address string) {
	mux := http.NewServeMux()
	mux.Handle("/restricted", RequireRole(RoleCoordinator, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})))
	mux.HandleFunc("/stream", func(writer http.ResponseWriter, request *http.Request) {
		if stream, err := AcceptStream(writer, request); err == nil {
			defer stream.Close()
			_, _ = io.Copy(stream, io.MultiReader(strings.NewReader("first"), stream))
		}
	})
	listener, err := network.Listen("127.0.0.1:0")
	require.NoError(t, err)
	server := network.NewServer(mux)
	server.ErrorLog = log.New(io.Discard, "", 0)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { server.Close() })
	return listener.Addr().String()
}

// getStatus returns 0 if the connection fails.
func getStatus(t *testing.T, network *Network, address, hostHeader string) int {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+address+"/restricted", nil)
	require.NoError(t, err)
	request.Host = hostHeader
	response, err := network.Client().Do(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	return response.StatusCode
}

func TestStreamCarriesBytesInBothDirections(t *testing.T) {
	for name, credentials := range map[string]string{"plaintext": "", "tls": createCredentials(t)} {
		t.Run(name, func(t *testing.T) {
			address, agent := startServer(t, newNetwork(t, credentials, RoleCoordinator)), newNetwork(t, credentials, RoleAgent)
			ctx, cancel := context.WithCancel(t.Context())
			stream, err := agent.DialStream(ctx, address, "/stream")
			cancel() // The stream must outlive the context of its setup.
			require.NoError(t, err)
			defer stream.Close()
			_, err = io.WriteString(stream, " second")
			require.NoError(t, err)
			const expected = "first second"
			if actual, err := io.ReadAll(io.LimitReader(stream, int64(len(expected)))); string(actual) != expected {
				t.Errorf("read %q, %v; expected %q", actual, err, expected)
			}
			if _, err := agent.DialStream(t.Context(), address, "/absent"); err == nil || !strings.Contains(err.Error(), "404") {
				t.Errorf("error is %v, expected status 404", err)
			}
		})
	}
}

func TestDialStreamStopsWhenThePeerIsSilent(t *testing.T) {
	network := newNetwork(t, "", RoleCoordinator)
	listener, err := network.Listen("127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if _, err := network.DialStream(ctx, listener.Addr().String(), "/stream"); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("error is %v, expected a timeout", err)
	}
}

func TestOnlyCoordinatorsOfTheClusterReachRestrictedHandlers(t *testing.T) {
	credentials := createCredentials(t)
	coordinator := newNetwork(t, credentials, RoleCoordinator)
	address := startServer(t, coordinator)
	foreign := newNetwork(t, createCredentials(t), RoleCoordinator)
	foreign.credentials.Get().tlsConfig.RootCAs = coordinator.credentials.Get().tlsConfig.RootCAs // Only the server's check remains.
	for network, expected := range map[*Network]int{coordinator: 200, newNetwork(t, credentials, RoleAgent): 403, foreign: 0} {
		if actual := getStatus(t, network, address, ""); actual != expected {
			t.Errorf("status is %d, expected %d", actual, expected)
		}
	}
	if getStatus(t, newNetwork(t, "", RoleCoordinator), address, "") == http.StatusOK {
		t.Error("a plaintext request succeeded")
	}
}

func TestAgentCredentialsCannotActAsACoordinator(t *testing.T) {
	credentials := createCredentials(t)
	if _, err := New(Config{CredentialsDirectory: filepath.Join(credentials, "agent")}, RoleCoordinator); err == nil {
		t.Error("a coordinator loaded agent credentials")
	}
	agent := newNetwork(t, credentials, RoleAgent)
	if _, err := agent.Dial(t.Context(), startServer(t, agent)); err == nil {
		t.Error("a server with an agent certificate was trusted")
	}
}

func TestPlaintextIsRestrictedToLoopback(t *testing.T) {
	for address, expected := range map[string]bool{
		"127.0.0.1:1": true, "localhost": true, "[::1]:1": true, ":1": false, "0.0.0.0:1": false, "localhost.example:1": false,
	} {
		if actual := IsLoopback(address); actual != expected {
			t.Errorf("IsLoopback(%q) = %t", address, actual)
		}
	}
	network := newNetwork(t, "", RoleCoordinator)
	if _, err := network.Listen(":0"); err == nil || !strings.Contains(err.Error(), "--credentials-dir") {
		t.Errorf("error is %v, expected one that names --credentials-dir", err)
	}
	if actual := getStatus(t, network, startServer(t, network), "site.example"); actual != http.StatusForbidden {
		t.Errorf("status for a foreign Host header is %d, expected 403", actual)
	}
}

func TestCredentialsArePrivateAndNeverOverwritten(t *testing.T) {
	credentials := createCredentials(t)
	info, err := os.Stat(filepath.Join(credentials, "agent", keyFile))
	require.NoError(t, err)
	if info.Mode().Perm() != 0o600 {
		t.Errorf("key has mode %v, expected 0600", info.Mode())
	}
	if err := CreateCertificates(credentials, time.Hour); !errors.Is(err, os.ErrExist) {
		t.Errorf("error is %v, expected os.ErrExist", err)
	}
}
