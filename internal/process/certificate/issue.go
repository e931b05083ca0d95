// Package certificate issues a cluster's TLS certificates, and keeps a running node's current.
//
// A node certificate names its owner in one URI, quorate://CLUSTER_ID/nN, which
// peers verify, and its host in a DNS name or IP address, which clients verify.
package certificate

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/config"
)

const identityScheme = "quorate"

const (
	// AuthorityFileName holds the trusted authorities' certificates. It is public.
	AuthorityFileName = "ca.pem"
	// AuthorityKeyFileName holds the issuing authority's certificate and private key. No node needs it.
	AuthorityKeyFileName = "ca.key"
	// DefaultValidity is the lifetime of a node certificate.
	DefaultValidity = 365 * 24 * time.Hour

	authorityValidity = 10 * DefaultValidity
	// backdating keeps a certificate valid for a node whose clock is behind, which
	// must still reach its peers to learn that.
	backdating = 30 * 24 * time.Hour
)

// Node is the subject of a certificate.
type Node struct {
	ID group.NodeID
	// Host is the DNS name or IP address that clients dial.
	Host string
}

// GetNodeFileName returns the name of the file with a node's certificate and
// private key. They share a file so that one rename replaces both.
func GetNodeFileName(id group.NodeID) string { return id.String() + ".pem" }

func formatIdentity(clusterID string, id group.NodeID) *url.URL {
	return &url.URL{Scheme: identityScheme, Host: clusterID, Path: "/" + id.String()}
}

// GetClusterID returns the cluster that a node's certificate names, or "". It verifies nothing.
func GetClusterID(leaf *x509.Certificate) string {
	for _, identity := range leaf.URIs {
		if identity.Scheme == identityScheme {
			return identity.Host
		}
	}
	return ""
}

// Issue writes a new certificate for each node to directory. It creates the authority if directory has none.
func Issue(directory, clusterID string, nodes []Node, validity time.Duration) error {
	if validity <= 0 || validity > authorityValidity {
		return fmt.Errorf("certificate validity is %s, expected above 0 and at most %s", validity, authorityValidity)
	}
	if _, err := os.Stat(filepath.Join(directory, AuthorityFileName)); errors.Is(err, fs.ErrNotExist) {
		if err := AddAuthority(directory, clusterID); err != nil {
			return err
		}
	}
	authority, err := loadAuthority(directory)
	if err != nil {
		return err
	}
	for _, node := range nodes {
		template := &x509.Certificate{
			Subject:     pkix.Name{CommonName: node.ID.String()},
			URIs:        []*url.URL{formatIdentity(clusterID, node.ID)},
			KeyUsage:    x509.KeyUsageDigitalSignature,
			ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
		}
		if address := net.ParseIP(node.Host); address != nil {
			template.IPAddresses = []net.IP{address}
		} else {
			template.DNSNames = []string{strings.TrimSuffix(node.Host, ".")} // Most clients refuse a name with a trailing dot.
		}
		certificatePEM, keyPEM, err := createCertificate(template, validity, &authority)
		if err != nil {
			return fmt.Errorf("issue the certificate of %s: %w", node.ID, err)
		}
		if err := config.WriteFileAtomically(filepath.Join(directory, GetNodeFileName(node.ID)), append(certificatePEM, keyPEM...)); err != nil {
			return err
		}
	}
	return nil
}

// CheckAuthority returns an error if directory has an authority with which Issue cannot sign.
func CheckAuthority(directory string) error {
	if _, err := os.Stat(filepath.Join(directory, AuthorityFileName)); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	_, err := loadAuthority(directory)
	return err
}

func loadAuthority(directory string) (tls.Certificate, error) {
	keyPath := filepath.Join(directory, AuthorityKeyFileName)
	authority, err := tls.LoadX509KeyPair(keyPath, keyPath)
	if err != nil {
		return authority, fmt.Errorf("load the certificate authority's key: %w", err)
	}
	return authority, nil
}

// AddAuthority creates an authority that issues all later certificates. Earlier ones stay trusted.
func AddAuthority(directory, clusterID string) error {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return fmt.Errorf("create certificate directory: %w", err)
	}
	trustedPEM, err := os.ReadFile(filepath.Join(directory, AuthorityFileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	certificatePEM, keyPEM, err := createCertificate(&x509.Certificate{
		Subject:  pkix.Name{CommonName: "Quorate cluster " + clusterID, SerialNumber: rand.Text()},
		KeyUsage: x509.KeyUsageCertSign, IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true,
	}, authorityValidity, nil)
	if err != nil {
		return fmt.Errorf("create the certificate authority: %w", err)
	}
	// The authority is trusted before it issues, so a crash between the writes is harmless.
	if err := config.WriteFileAtomically(filepath.Join(directory, AuthorityFileName), fmt.Appendf(nil, "%s%s", certificatePEM, trustedPEM)); err != nil {
		return err
	}
	return config.WriteFileAtomically(filepath.Join(directory, AuthorityKeyFileName), append(certificatePEM, keyPEM...))
}

// RemoveOldAuthorities leaves only the issuing authority trusted.
func RemoveOldAuthorities(directory string) error {
	keyPath := filepath.Join(directory, AuthorityKeyFileName)
	authority, err := tls.LoadX509KeyPair(keyPath, keyPath)
	if err != nil {
		return fmt.Errorf("load the certificate authority's key: %w", err)
	}
	return config.WriteFileAtomically(filepath.Join(directory, AuthorityFileName), encodeCertificate(authority.Certificate[0]))
}

// createCertificate generates a key and certifies it. Without an issuer the certificate is self-signed.
func createCertificate(template *x509.Certificate, validity time.Duration, issuer *tls.Certificate) (certificatePEM, keyPEM []byte, err error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	template.NotBefore, template.NotAfter = time.Now().Add(-backdating), time.Now().Add(validity)
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	} else if template.NotAfter.After(issuer.Leaf.NotAfter) {
		template.NotAfter = issuer.Leaf.NotAfter
	}
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	if err != nil {
		return nil, nil, err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	return encodeCertificate(certificateDER), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}), err
}

func encodeCertificate(certificateDER []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateDER})
}
