package certificate

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/config"
)

const reloadInterval = time.Second

// Store holds a node's certificate and the authorities that it trusts. It is safe for concurrent use.
type Store struct {
	files     config.TLS
	clusterID string
	node      Node

	current         atomic.Pointer[material]
	hasReloadFailed atomic.Bool
}

// material is one consistent reading of the files.
type material struct {
	nodePEM, authorityPEM []byte
	certificate           tls.Certificate
	authorities           *x509.CertPool
	expiry                time.Time
	// clientErr is why a client refuses the certificate at the host of the node's URL.
	clientErr error
}

// Load reads the files, which must hold a valid certificate of the given node.
func Load(files config.TLS, clusterID string, node Node) (*Store, error) {
	store := &Store{files: files, clusterID: clusterID, node: node}
	if _, err := store.reload(); err != nil {
		return nil, err
	}
	return store, nil
}

// Watch adopts changed files until ctx ends. While they are invalid, the previous ones stay in use.
func (s *Store) Watch(ctx context.Context, logger *slog.Logger) {
	ticker := time.NewTicker(reloadInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		isChanged, err := s.reload()
		if hadFailed := s.hasReloadFailed.Swap(err != nil); err != nil && !hadFailed {
			logger.Error("cannot reload the certificates; keeping the previous ones", "error", err)
		} else if isChanged {
			logger.Info("reloaded the certificates", "expires_at", s.GetExpiry())
		}
	}
}

func (s *Store) reload() (isChanged bool, err error) {
	nodePEM, nodeErr := os.ReadFile(s.files.CertificateFile)
	authorityPEM, authorityErr := os.ReadFile(s.files.AuthorityFile)
	if err := errors.Join(nodeErr, authorityErr); err != nil {
		return false, fmt.Errorf("tls: %w", err)
	}
	if current := s.current.Load(); current != nil && bytes.Equal(current.nodePEM, nodePEM) && bytes.Equal(current.authorityPEM, authorityPEM) {
		return false, nil
	}
	next := &material{nodePEM: nodePEM, authorityPEM: authorityPEM, authorities: x509.NewCertPool()}
	if !next.authorities.AppendCertsFromPEM(authorityPEM) {
		return false, fmt.Errorf("tls.authority_file %s has no PEM certificate", s.files.AuthorityFile)
	}
	var chain []*x509.Certificate
	if next.certificate, err = tls.X509KeyPair(nodePEM, nodePEM); err == nil {
		chain, err = x509.ParseCertificates(slices.Concat(next.certificate.Certificate...))
	}
	if err == nil {
		err = next.verifyNode(chain, s.clusterID, s.node.ID)
	}
	if err == nil {
		// Clients may reach the node under another name, so only a reload that would lose the host is refused.
		next.clientErr = next.verifyChain(chain, x509.ExtKeyUsageServerAuth, s.node.Host)
		if current := s.current.Load(); current != nil && current.clientErr == nil {
			err = next.clientErr
		}
	}
	if err != nil {
		return false, fmt.Errorf("tls.certificate_file %s: %w", s.files.CertificateFile, err)
	}
	next.expiry = findExpiry(chain, next.authorities)
	s.current.Store(next)
	return true, nil
}

func (m *material) verifyChain(chain []*x509.Certificate, usage x509.ExtKeyUsage, host string) error {
	if len(chain) == 0 {
		return errors.New("no certificate was presented")
	}
	options := x509.VerifyOptions{Roots: m.authorities, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{usage}, DNSName: host}
	for _, intermediate := range chain[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	_, err := chain[0].Verify(options)
	return err
}

func (m *material) verifyNode(chain []*x509.Certificate, clusterID string, id group.NodeID) error {
	if err := m.verifyChain(chain, x509.ExtKeyUsageClientAuth, ""); err != nil {
		return err
	}
	expected := formatIdentity(clusterID, id).String()
	if !slices.ContainsFunc(chain[0].URIs, func(identity *url.URL) bool { return identity.String() == expected }) {
		return fmt.Errorf("the certificate names %q, expected %s", chain[0].URIs, expected)
	}
	return nil
}

// VerifyPeer returns nil if the other end of a connection holds the certificate of node id. state is nil without TLS.
func (s *Store) VerifyPeer(state *tls.ConnectionState, id group.NodeID) error {
	if state == nil {
		return errors.New("the connection does not use TLS")
	}
	return s.current.Load().verifyNode(state.PeerCertificates, s.clusterID, id)
}

// NewServerConfig returns the listener's configuration. Clients and peers share
// the port, so a certificate is optional here, and the transport calls VerifyPeer.
func (s *Store) NewServerConfig() *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13, NextProtos: []string{"h2", "http/1.1"}, ClientAuth: tls.RequestClientCert,
		// A resumed session would skip a reloaded certificate.
		SessionTicketsDisabled: true,
		GetCertificate:         func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &s.current.Load().certificate, nil },
	}
}

// NewPeerConfig returns the configuration with which to dial node id.
func (s *Store) NewPeerConfig(id group.NodeID) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{s.current.Load().certificate}, DynamicRecordSizingDisabled: true,
		// VerifyConnection replaces the check of the host name with one of the node's identity.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if err := s.VerifyPeer(&state, id); err != nil {
				return &tls.CertificateVerificationError{UnverifiedCertificates: state.PeerCertificates, Err: err}
			}
			return nil
		},
	}
}

// GetExpiry returns when the certificate in use, or an authority that it needs, expires.
func (s *Store) GetExpiry() time.Time { return s.current.Load().expiry }

// findExpiry returns when chain, which begins with its leaf, stops being valid: with the first certificate to expire on its
// longest-lived path to one of authorities.
func findExpiry(chain []*x509.Certificate, authorities *x509.CertPool) (expiry time.Time) {
	options := x509.VerifyOptions{
		Roots: authorities, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	for _, intermediate := range chain[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	paths, err := chain[0].Verify(options)
	if err != nil {
		paths = [][]*x509.Certificate{chain} // It has expired since it was verified.
	}
	for _, path := range paths {
		first := slices.MinFunc(path, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) })
		if first.NotAfter.After(expiry) {
			expiry = first.NotAfter
		}
	}
	return expiry
}

// HasReloadFailed reports whether the files were invalid when last read.
func (s *Store) HasReloadFailed() bool { return s.hasReloadFailed.Load() }
