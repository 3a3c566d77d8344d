package transport

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"
)

// clockSkewAllowance backdates certificates, so that a node with a slow clock accepts new ones.
const clockSkewAllowance = 24 * time.Hour

type keyPair struct {
	certificate *x509.Certificate
	key         *ecdsa.PrivateKey
}

// CreateCertificates creates a certificate authority and writes one credentials directory per role under directory.
// It fails if one exists. The authority's key is discarded, so no further certificate can be issued.
func CreateCertificates(directory string, validity time.Duration) error {
	authority, err := issueCertificate(&x509.Certificate{
		Subject:               pkix.Name{CommonName: "Retrace cluster authority"},
		IsCA:                  true,
		BasicConstraintsValid: true,
		KeyUsage:              x509.KeyUsageCertSign,
	}, validity, nil)
	if err != nil {
		return fmt.Errorf("create certificate authority: %w", err)
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	for _, role := range []Role{RoleCoordinator, RoleAgent} {
		if err := writeRoleDirectory(filepath.Join(directory, string(role)), role, validity, authority); err != nil {
			return fmt.Errorf("create %s credentials: %w", role, err)
		}
	}
	return nil
}

func writeRoleDirectory(directory string, role Role, validity time.Duration, authority *keyPair) error {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: "Retrace " + string(role)},
		DNSNames:    []string{role.getDNSName()},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	if role == RoleCoordinator {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	}
	node, err := issueCertificate(template, validity, authority)
	if err != nil {
		return err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(node.key)
	if err != nil {
		return err
	}
	if err := os.Mkdir(directory, 0o700); err != nil {
		return err
	}
	return errors.Join(
		writePEM(filepath.Join(directory, authorityFile), "CERTIFICATE", authority.certificate.Raw),
		writePEM(filepath.Join(directory, certificateFile), "CERTIFICATE", node.certificate.Raw),
		writePEM(filepath.Join(directory, keyFile), "PRIVATE KEY", keyDER),
	)
}

// issueCertificate generates a key and signs template with issuer, or with the new key if issuer is nil.
func issueCertificate(template *x509.Certificate, validity time.Duration, issuer *keyPair) (*keyPair, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	if issuer == nil {
		issuer = &keyPair{certificate: template, key: key}
	}
	template.NotBefore, template.NotAfter = time.Now().Add(-clockSkewAllowance), time.Now().Add(validity)
	encoded, err := x509.CreateCertificate(rand.Reader, template, issuer.certificate, key.Public(), issuer.key)
	if err != nil {
		return nil, err
	}
	certificate, err := x509.ParseCertificate(encoded)
	return &keyPair{certificate: certificate, key: key}, err
}

func writePEM(path, blockType string, content []byte) error {
	return os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: content}), 0o600)
}
