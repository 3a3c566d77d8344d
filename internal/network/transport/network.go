// Package transport connects the nodes of a cluster: HTTP/1.1 requests and upgraded byte streams, over mutual TLS
// if a credentials directory is configured.
//
// A certificate proves a role, not a host name. Only coordinators listen, so a dialing node requires the
// coordinator role of its peer, and a handler restricts its callers with RequireRole. Without credentials a listener
// is restricted to loopback unless Config.Insecure is set.
package transport

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"syscall"
	"time"

	"github.com/spf13/pflag"
	"golang.org/x/sys/unix"

	"github.com/dalmora-pay/retrace/internal/system/filesystem/reload"
	"github.com/dalmora-pay/retrace/internal/system/rawsocket"
)

const (
	dialTimeout       = 10 * time.Second // For the TCP connection, and again for the TLS handshake.
	readHeaderTimeout = 20 * time.Second
	// The client closes an idle connection first, so that it never sends a request on one that the server closes.
	clientIdleTimeout         = 10 * time.Second
	serverIdleTimeout         = 5 * time.Minute
	maxIdleConnectionsPerPeer = 256
	maxHeaderBytes            = 64 << 10
	connectionBufferBytes     = 16 << 10
	maxUnsentBytes            = 256 << 10
)

// Config selects the security of connections between nodes. The zero value is plaintext on loopback.
type Config struct {
	CredentialsDirectory string
	Insecure             bool
	SourceAddress        string
}

// RegisterFlags binds the fields to flags.
func (config *Config) RegisterFlags(flags *pflag.FlagSet) {
	flags.StringVar(&config.CredentialsDirectory, "credentials-dir", "",
		"directory with this role's certificate and tokens, from 'retrace admin credentials'; enables mutual TLS")
	flags.BoolVar(&config.Insecure, "insecure-cluster", false,
		"allow a coordinator's cluster listener on a non-loopback address without mutual TLS")
	flags.StringVar(&config.SourceAddress, "source-address", "",
		"local IP address of connections to coordinators (default: chosen by the operating system)")
}

// Network creates the listeners and connections of one node. It is safe for concurrent use.
type Network struct {
	insecure    bool
	dialer      net.Dialer
	credentials *reload.Value[*credentials] // Nil without credentials.
	connections *connectionSet
	handshakes  handshakeLimiter
	client      *http.Client
}

// New loads the credentials of config, which must have been issued for role.
func New(config Config, role Role) (*Network, error) {
	network := &Network{insecure: config.Insecure, dialer: net.Dialer{Timeout: dialTimeout, Control: limitUnsentBytes}}
	if config.SourceAddress != "" {
		source, err := netip.ParseAddr(config.SourceAddress)
		if err != nil {
			return nil, fmt.Errorf("parse --source-address: %w", err)
		}
		network.dialer.LocalAddr = &net.TCPAddr{IP: source.AsSlice()}
	}
	if config.CredentialsDirectory != "" {
		var err error
		network.handshakes.queues = map[handshakeKey]*handshakeQueue{}
		network.connections = &connectionSet{peers: map[*recordSocket]peerIdentity{}}
		if network.credentials, err = watchCredentials(config.CredentialsDirectory, role, network.connections); err != nil {
			return nil, err
		}
	}
	network.client = &http.Client{Transport: &http.Transport{
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			return network.Dial(ctx, address)
		},
		MaxIdleConnsPerHost: maxIdleConnectionsPerPeer,
		IdleConnTimeout:     clientIdleTimeout,
		DisableCompression:  true,
		ReadBufferSize:      connectionBufferBytes,
		WriteBufferSize:     connectionBufferBytes,
	}}
	return network, nil
}

// limitUnsentBytes keeps the backlog of a slow connection in the process, where control messages can overtake it.
func limitUnsentBytes(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(descriptor uintptr) {
		// The connection also works without the option, which a sandboxed kernel may lack.
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
	})
}

func (network *Network) isLoopbackOnly() bool { return network.credentials == nil && !network.insecure }

// Listen opens the cluster listener. It refuses a non-loopback address without credentials or Config.Insecure.
func (network *Network) Listen(address string) (net.Listener, error) {
	if network.isLoopbackOnly() && !IsLoopback(address) {
		return nil, fmt.Errorf("cluster address %q is not loopback: set --credentials-dir, or --insecure-cluster", address)
	}
	listener, err := (&net.ListenConfig{Control: limitUnsentBytes}).Listen(context.Background(), "tcp", address) // Accepted sockets inherit it.
	if err != nil {
		return nil, err
	}
	if listener = (rawsocket.Listener{Listener: listener}); network.credentials == nil {
		return listener, nil
	}
	getConfig := func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		return network.connections.newTrackingConfig(network.credentials.Get().tlsConfig, hello.Conn.(*recordSocket)), nil
	}
	return tls.NewListener(recordListener{listener, network.connections}, &tls.Config{MinVersion: tls.VersionTLS13, GetConfigForClient: getConfig}), nil
}

// Dial connects to the cluster listener of a coordinator.
func (network *Network) Dial(ctx context.Context, address string) (net.Conn, error) {
	return network.dial(ctx, handshakeKey{address: address})
}

func (network *Network) dial(ctx context.Context, key handshakeKey) (net.Conn, error) {
	socket, err := network.dialer.DialContext(ctx, "tcp", key.address)
	if err != nil {
		return nil, err
	}
	if socket = rawsocket.Wrap(socket); network.credentials == nil {
		return socket, nil
	}
	tracked := &recordSocket{Conn: socket, connections: network.connections}
	connection := tls.Client(tracked, network.connections.newTrackingConfig(network.credentials.Get().tlsConfig, tracked))
	if err := network.handshakes.runHandshake(ctx, key, connection); err != nil {
		return nil, err
	}
	return connection, nil
}

// Client returns the shared client for cluster listeners. URLs have the form http://ADDRESS/PATH, also with TLS.
// It has no timeout: each request needs a context with a deadline.
func (network *Network) Client() *http.Client { return network.client }

// NewServer returns a server for a listener from Listen.
func (network *Network) NewServer(handler http.Handler) *http.Server {
	return NewHTTPServer(handler, network.isLoopbackOnly())
}

// Close closes the idle connections of Client.
func (network *Network) Close() { network.client.CloseIdleConnections() }
