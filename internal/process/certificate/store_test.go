package certificate

import (
	"crypto/tls"
	"crypto/x509"
	"net/url"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/library/config"
)

func TestReloadKeepsACertificateThatClientsAccept(t *testing.T) {
	directory, node := t.TempDir(), Node{ID: 1, Host: "n1.invalid"}
	require.NoError(t, Issue(directory, "cluster", []Node{node}, time.Hour))
	files := config.TLS{CertificateFile: filepath.Join(directory, GetNodeFileName(1)), AuthorityFile: filepath.Join(directory, AuthorityFileName)}
	store, err := Load(files, "cluster", node)
	require.NoError(t, err)
	keyPath := filepath.Join(directory, AuthorityKeyFileName)
	authority, err := tls.LoadX509KeyPair(keyPath, keyPath)
	require.NoError(t, err)
	renewCertificate := func(host string, usages ...x509.ExtKeyUsage) error {
		template := &x509.Certificate{URIs: []*url.URL{formatIdentity("cluster", 1)}, DNSNames: []string{host}, ExtKeyUsage: usages}
		certificatePEM, keyPEM, err := createCertificate(template, time.Hour, &authority)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(files.CertificateFile, append(certificatePEM, keyPEM...), 0o600))
		isChanged, err := store.reload()
		require.Equal(t, err == nil, isChanged)
		return err
	}

	require.ErrorContains(t, renewCertificate("other.invalid", x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth), "not n1.invalid")
	require.ErrorContains(t, renewCertificate(node.Host, x509.ExtKeyUsageClientAuth), "key usage")
	require.NoError(t, renewCertificate(node.Host, x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth))
}

func TestExpiryIsThatOfAnAuthorityWhichEndsBeforeTheCertificate(t *testing.T) {
	directory := t.TempDir()
	authorityPEM, authorityKeyPEM, err := createCertificate(&x509.Certificate{KeyUsage: x509.KeyUsageCertSign, IsCA: true, BasicConstraintsValid: true}, time.Hour, nil)
	require.NoError(t, err)
	authority, err := tls.X509KeyPair(authorityPEM, authorityKeyPEM)
	require.NoError(t, err)
	expected := authority.Leaf.NotAfter
	// Another issuer may exceed its own validity, which createCertificate never does.
	authority.Leaf.NotAfter = expected.Add(DefaultValidity)
	template := &x509.Certificate{URIs: []*url.URL{formatIdentity("cluster", 1)}, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}
	certificatePEM, keyPEM, err := createCertificate(template, DefaultValidity, &authority)
	require.NoError(t, err)
	files := config.TLS{CertificateFile: filepath.Join(directory, GetNodeFileName(1)), AuthorityFile: filepath.Join(directory, AuthorityFileName)}
	require.NoError(t, os.WriteFile(files.CertificateFile, append(certificatePEM, keyPEM...), 0o600))
	require.NoError(t, os.WriteFile(files.AuthorityFile, authorityPEM, 0o600))

	store, err := Load(files, "cluster", Node{ID: 1})
	require.NoError(t, err)
	require.Equal(t, expected, store.GetExpiry())
}
