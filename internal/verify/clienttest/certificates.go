package clienttest

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"net"
	"time"
)

// certificateSet has a certificate for each kind of node with TLS.
type certificateSet struct {
	authorityPEM string
	byKind       map[string]*tls.Certificate
}

func newCertificateSet() certificateSet {
	newAuthority := func(name string) *tls.Certificate {
		return issueCertificate(&x509.Certificate{
			Subject: pkix.Name{CommonName: name}, NotAfter: time.Now().Add(time.Hour), IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign,
		}, nil)
	}
	newLeaf := func(authority *tls.Certificate, address string, validity time.Duration) *tls.Certificate {
		return issueCertificate(&x509.Certificate{
			Subject: pkix.Name{CommonName: "node"}, NotAfter: time.Now().Add(validity), IPAddresses: []net.IP{net.ParseIP(address)},
		}, authority)
	}
	trusted := newAuthority("trusted")
	good := newLeaf(trusted, "127.0.0.1", time.Hour)
	return certificateSet{string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: trusted.Leaf.Raw})), map[string]*tls.Certificate{
		"good": good, "expects_https": good, "down": nil,
		"untrusted":  newLeaf(newAuthority("untrusted"), "127.0.0.1", time.Hour),
		"wrong_host": newLeaf(trusted, "127.0.0.2", time.Hour),
		"expired":    newLeaf(trusted, "127.0.0.1", -time.Minute),
	}}
}

// issueCertificate signs template itself if authority is nil.
func issueCertificate(template *x509.Certificate, authority *tls.Certificate) *tls.Certificate {
	key := mustSucceed(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	if template.NotBefore = time.Now().Add(-time.Hour); authority == nil {
		authority = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	encoded := mustSucceed(x509.CreateCertificate(rand.Reader, template, authority.Leaf, key.Public(), authority.PrivateKey))
	return &tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key, Leaf: mustSucceed(x509.ParseCertificate(encoded))}
}

func mustSucceed[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
