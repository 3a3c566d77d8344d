package transport

import (
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"maps"
	"sync"
	"time"
)

// peerIdentity is what the peer of a connection proved in its handshake.
type peerIdentity struct {
	certificates []*x509.Certificate // The leaf comes first.
	verifiedAt   time.Time
}

// checkAuthority verifies as of the handshake, so that an expiry does not end a connection.
func (peer peerIdentity) checkAuthority(authorities *x509.CertPool) error {
	options := x509.VerifyOptions{
		Roots: authorities, Intermediates: x509.NewCertPool(), CurrentTime: peer.verifiedAt, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageAny},
	}
	for _, certificate := range peer.certificates[1:] {
		options.Intermediates.AddCert(certificate)
	}
	_, err := peer.certificates[0].Verify(options)
	return err
}

// connectionSet holds a node's open TLS connections, and closes those whose authority is removed.
type connectionSet struct {
	mutex       sync.Mutex
	authorities *x509.CertPool
	peers       map[*recordSocket]peerIdentity
}

// newTrackingConfig returns a copy of config whose handshake adds socket to the set.
func (set *connectionSet) newTrackingConfig(config *tls.Config, socket *recordSocket) *tls.Config {
	config = config.Clone()
	config.VerifyConnection = func(state tls.ConnectionState) error {
		peer := peerIdentity{state.PeerCertificates, time.Now()}
		set.mutex.Lock()
		authorities := set.authorities
		if !socket.isClosed {
			set.peers[socket] = peer
		}
		set.mutex.Unlock()
		if authorities != config.RootCAs { // They changed during the handshake.
			return peer.checkAuthority(authorities)
		}
		return nil
	}
	return config
}

func (set *connectionSet) removeSocket(socket *recordSocket) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	socket.isClosed = true
	delete(set.peers, socket)
}

func (set *connectionSet) setAuthorities(authorities *x509.CertPool) {
	set.mutex.Lock()
	set.authorities = authorities
	peers := maps.Clone(set.peers)
	set.mutex.Unlock()
	for socket, peer := range peers {
		if err := peer.checkAuthority(authorities); err != nil {
			slog.Info("closing a connection whose certificate authority was removed", "address", socket.RemoteAddr().String(), "error", err)
			_ = socket.Close()
		}
	}
}
