package config

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"strconv"
	"strings"
)

// TLS names a node's PEM files. The node reads them again every second.
type TLS struct {
	// CertificateFile holds the node's certificate chain and private key.
	CertificateFile string `json:"certificate_file"`
	// AuthorityFile holds the certificates of the authorities that peers' certificates must chain to.
	AuthorityFile string `json:"authority_file"`
}

// IsEnabled reports whether the node uses TLS.
func (t TLS) IsEnabled() bool { return t != TLS{} }

// HasSameAddress reports whether the URLs of p and other spell one host and port. It resolves no name but localhost.
func (p Peer) HasSameAddress(other Peer) bool {
	return normalizeAddress(p.GetAddress()) == normalizeAddress(other.GetAddress())
}

func normalizeAddress(address string) string {
	host, port, _ := net.SplitHostPort(address) // ValidateURL reports an error.
	host = strings.TrimSuffix(strings.ToLower(host), ".")
	if ip, err := netip.ParseAddr(host); err == nil {
		host = ip.Unmap().String()
	} else if host == "localhost" {
		host = "127.0.0.1"
	}
	return net.JoinHostPort(host, strings.TrimLeft(port, "0"))
}

// UsesTLS reports whether the peer's URL is an https URL.
func (p Peer) UsesTLS() bool { return strings.HasPrefix(p.URL, "https://") }

// ValidateURL enforces that the URL is https://HOST:PORT, or http://HOST:PORT on loopback.
func (p Peer) ValidateURL() error {
	if address := p.GetAddress(); p.URL != "http://"+address && p.URL != "https://"+address {
		return fmt.Errorf("url is %q, expected http://HOST:PORT or https://HOST:PORT", p.URL)
	}
	if err := validateAddress(p.GetAddress(), p.UsesTLS()); err != nil {
		return fmt.Errorf("url: %w", err)
	}
	if strings.HasPrefix(p.GetAddress(), ":") {
		return fmt.Errorf("url is %q, expected a host", p.URL)
	}
	return nil
}

// validateAddress enforces that unencrypted traffic stays on the machine.
func validateAddress(address string, usesTLS bool) error {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return fmt.Errorf("expected HOST:PORT: %w", err)
	}
	if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 {
		return fmt.Errorf("port is %q, expected 1 to 65535", port)
	}
	if ip, err := netip.ParseAddr(host); !usesTLS && (err != nil || !ip.IsLoopback()) {
		return fmt.Errorf("host is %q, expected a loopback IP address such as 127.0.0.1; other hosts require https:// node URLs", host)
	}
	return nil
}

func (n *Node) validateTLS() error {
	if n.TLS.IsEnabled() && (n.TLS.CertificateFile == "" || n.TLS.AuthorityFile == "") {
		return errors.New("tls requires both certificate_file and authority_file")
	}
	for _, peer := range n.Cluster.Nodes {
		if peer.UsesTLS() != n.TLS.IsEnabled() {
			return fmt.Errorf("node %s has url %q, expected https:// for all nodes with the tls field, and http:// for all without it", peer.ID, peer.URL)
		}
	}
	if n.ListenAddress != "" {
		if err := validateAddress(n.ListenAddress, n.TLS.IsEnabled()); err != nil {
			return fmt.Errorf("listen_address: %w", err)
		}
	}
	return nil
}
