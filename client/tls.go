package client

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/nivara-health/quorate/internal/library/dialer"
)

// newHTTPTransport returns a transport that trusts the authorities in
// authorityFile, or the system's if authorityFile is empty.
func newHTTPTransport(authorityFile string) (*http.Transport, error) {
	tlsConfig := &tls.Config{MinVersion: tls.VersionTLS13}
	if authorityFile != "" {
		authorityPEM, err := os.ReadFile(authorityFile)
		if err != nil {
			return nil, fmt.Errorf("read the certificate authority: %w", err)
		}
		if tlsConfig.RootCAs = x509.NewCertPool(); !tlsConfig.RootCAs.AppendCertsFromPEM(authorityPEM) {
			return nil, fmt.Errorf("certificate authority file %s has no PEM certificate", authorityFile)
		}
	}
	return &http.Transport{
		DialContext: dialer.DialContext, MaxIdleConnsPerHost: 64, IdleConnTimeout: time.Minute, TLSClientConfig: tlsConfig, TLSHandshakeTimeout: attemptTimeout,
	}, nil
}

// NewHTTPClient returns an HTTP client that trusts the cluster's certificate authority. It adds no token.
func (f *ClusterFile) NewHTTPClient() (*http.Client, error) {
	transport, err := newHTTPTransport(f.CertificateAuthority)
	if err != nil {
		return nil, err
	}
	return &http.Client{Transport: schemeCheckingTransport{dialer.Pool{Transport: transport}}}, nil
}

// validateNodeURL keeps the token and request bodies from leaving the machine unencrypted.
func validateNodeURL(nodeURL string) error {
	parsed, err := url.Parse(nodeURL)
	if err != nil || (parsed.Scheme != "http" && parsed.Scheme != "https") || parsed.Host == "" {
		return errors.New("is not an http or https URL")
	}
	if port, err := strconv.ParseUint(cmp.Or(parsed.Port(), "443"), 10, 16); err != nil || port == 0 {
		return fmt.Errorf("has port %s, expected 1 to 65535", parsed.Port())
	}
	if strings.Trim(parsed.Path, "/") != "" || strings.ContainsAny(nodeURL, "?#") {
		return errors.New("has a path, query or fragment, expected the form https://HOST:PORT")
	}
	address, _ := netip.ParseAddr(parsed.Hostname())
	if parsed.Scheme == "http" && !address.IsLoopback() && parsed.Hostname() != "localhost" {
		return fmt.Errorf("has scheme http and host %q, expected https for a host other than loopback", parsed.Hostname())
	}
	return nil
}

// isConnectFailure reports whether err shows that no request was sent.
func isConnectFailure(err error) bool {
	operation, isOperation := errors.AsType[*net.OpError](err)
	_, isUnverified := errors.AsType[*tls.CertificateVerificationError](err)
	return isUnverified || isOperation && operation.Op == "dial"
}
