package daemon

import (
	"crypto/tls"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/certificate"
	"github.com/nivara-health/quorate/internal/process/provision"
)

func (n *testNode) getCertificateExpiry() time.Time {
	httpClient := n.newHTTPClient()
	defer httpClient.CloseIdleConnections()
	response, err := httpClient.Get(n.URL + "/healthz")
	if err != nil {
		return time.Time{}
	}
	defer response.Body.Close()
	require.Equal(n.t, uint16(tls.VersionTLS13), response.TLS.Version)
	return response.TLS.PeerCertificates[0].NotAfter
}

func TestTLSClusterServesAndReloadsCertificates(t *testing.T) {
	nodes := createNodesWithScheme(t, "https", 3, nil)
	startNodes(nodes...)
	node, directory := nodes[0], filepath.Dir(nodes[0].ConfigPath)

	status, err := node.newClient(node.token).GetStatus(t.Context())
	require.NoError(t, err)
	require.NotEmpty(t, status.Control.Leader)
	clientWithoutAuthority, err := client.New(client.Config{URLs: []string{node.URL}, Token: node.token, DisableRetries: true})
	require.NoError(t, err)
	defer clientWithoutAuthority.Close()
	require.ErrorContains(t, clientWithoutAuthority.Connect(t.Context()), "certificate")
	response, err := http.Get(strings.Replace(node.URL, "https", "http", 1) + "/healthz")
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusBadRequest, response.StatusCode)

	// Replace the authority and every certificate, then make the peers dial again.
	clusterID, peers, err := provision.ListTLSNodes(directory)
	require.NoError(t, err)
	certificateDirectory := filepath.Join(directory, provision.CertificateDirectoryName)
	require.NoError(t, certificate.AddAuthority(certificateDirectory, clusterID))
	require.NoError(t, provision.IssueCertificates(directory, clusterID, peers, time.Hour))
	require.NoError(t, certificate.RemoveOldAuthorities(certificateDirectory))
	for _, reloading := range nodes {
		require.Eventually(t, func() bool {
			return time.Until(reloading.getCertificateExpiry()).Round(time.Hour) == time.Hour
		}, testTimeout, pollInterval)
	}
	nodes[2].stop()
	startNodes(nodes[2])

	expiry := node.getCertificateExpiry()
	require.NoError(t, os.WriteFile(filepath.Join(certificateDirectory, "n1.pem"), []byte("truncated"), 0o600))
	node.waitForMetric("quorate_certificate_reload_failed 1")
	require.Equal(t, expiry, node.getCertificateExpiry())
}

func TestNodeRefusesUnsafeListenerOrWrongCertificate(t *testing.T) {
	options := provision.ClusterOptions{
		Directory: t.TempDir(), NodeURLs: []string{"http://127.0.0.1:7100"}, PartitionCount: 1, ReplicaCount: 1, DedupRetention: time.Hour,
	}
	options.ConfigureNode = func(node *config.Node) { node.ListenAddress = ":7100" }
	_, err := provision.CreateCluster(options)
	require.ErrorContains(t, err, "listen_address: host is \"\", expected a loopback")

	options = provision.ClusterOptions{
		Directory: t.TempDir(), NodeURLs: []string{"http://127.0.0.1:7100", "http://127.0.0.1:7101"}, PartitionCount: 1, ReplicaCount: 1, DedupRetention: time.Hour,
	}
	options.NodeURLs[1] = "https://127.0.0.1:7101"
	_, err = provision.CreateCluster(options)
	require.ErrorContains(t, err, "expected https:// for all nodes")

	node := createNodesWithScheme(t, "https", 2, func(node *config.Node) { node.TLS.CertificateFile = "tls/n2.pem" })[0]
	require.ErrorContains(t, node.run(t.Context()), "/n2\"], expected quorate://")
}
