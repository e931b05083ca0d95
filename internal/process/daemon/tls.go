package daemon

import (
	"cmp"
	"crypto/tls"
	"net"
	"syscall"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/certificate"
	"github.com/nivara-health/quorate/internal/process/connlimit"
)

// loadCertificates returns nil if the node does not use TLS.
func loadCertificates(node *config.Node) (*certificate.Store, error) {
	if !node.TLS.IsEnabled() {
		return nil, nil
	}
	self, _ := node.Cluster.GetPeer(node.ID)
	host, _, _ := net.SplitHostPort(self.GetAddress())
	return certificate.Load(node.TLS, node.Cluster.ID, certificate.Node{ID: node.ID, Host: host})
}

// openListener relies on config.Node.Validate, which allows only loopback addresses without TLS.
func (i *instance) openListener(self config.Peer) (net.Listener, error) {
	listener, err := net.Listen("tcp", cmp.Or(i.config.ListenAddress, self.GetAddress()))
	if err != nil {
		return nil, err
	}
	listener = connlimit.NewListener(listener.(*net.TCPListener), getConnectionLimit())
	if i.certificates == nil {
		return listener, nil
	}
	return tls.NewListener(listener, i.certificates.NewServerConfig()), nil
}

// getConnectionLimit leaves half of the file descriptors to the store, the archive, and connections to peers and gateways.
func getConnectionLimit() int {
	const maxConnectionCount = 65536
	descriptors := syscall.Rlimit{Cur: 1024}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &descriptors) // It fails only for an invalid argument.
	return int(min(descriptors.Cur/2, maxConnectionCount))
}
