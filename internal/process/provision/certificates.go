package provision

import (
	"cmp"
	"fmt"
	"net"
	"path/filepath"
	"time"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/certificate"
)

// CertificateDirectoryName is the subdirectory of a cluster's directory that holds its certificates.
const CertificateDirectoryName = "tls"

// ConfigureTLS points a node's config at the files that IssueCertificates writes, if peer's URL is an https URL.
func ConfigureTLS(node *config.Node, peer config.Peer) {
	if !peer.UsesTLS() {
		return
	}
	node.TLS = config.TLS{
		CertificateFile: filepath.Join(CertificateDirectoryName, certificate.GetNodeFileName(peer.ID)),
		AuthorityFile:   filepath.Join(CertificateDirectoryName, certificate.AuthorityFileName),
	}
	// A DNS name may resolve to a loopback or translated address on the node's own machine.
	if host, port, err := net.SplitHostPort(peer.GetAddress()); err == nil && net.ParseIP(host) == nil && host != "localhost" {
		node.ListenAddress = ":" + port
	}
}

// IssueCertificates writes a certificate for each peer with an https URL. directory holds the node configs.
func IssueCertificates(directory, clusterID string, peers []config.Peer, validity time.Duration) error {
	var subjects []certificate.Node
	for _, peer := range peers {
		if host, _, _ := net.SplitHostPort(peer.GetAddress()); peer.UsesTLS() {
			subjects = append(subjects, certificate.Node{ID: peer.ID, Host: host})
		}
	}
	if len(subjects) == 0 {
		return nil
	}
	return certificate.Issue(filepath.Join(directory, CertificateDirectoryName), clusterID, subjects, validity)
}

// ListTLSNodes returns the nodes whose configs are in directory. All must use TLS.
func ListTLSNodes(directory string) (clusterID string, peers []config.Peer, err error) {
	paths, err := ListNodeConfigs(directory)
	if err != nil {
		return "", nil, err
	}
	for _, path := range paths {
		node, err := config.LoadNode(path)
		if err != nil {
			return "", nil, err
		}
		if !node.TLS.IsEnabled() || node.Cluster.ID != cmp.Or(clusterID, node.Cluster.ID) {
			return "", nil, fmt.Errorf("%s does not use TLS, or belongs to another cluster than the other configs", filepath.Base(path))
		}
		self, _ := node.Cluster.GetPeer(node.ID)
		clusterID, peers = node.Cluster.ID, append(peers, self)
	}
	return clusterID, peers, nil
}
