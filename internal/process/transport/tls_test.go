package transport

import (
	"crypto/tls"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/network"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/process/certificate"
)

func issueCertificate(t *testing.T, directory, clusterID string, id group.NodeID) *certificate.Store {
	require.NoError(t, certificate.Issue(directory, clusterID, []certificate.Node{{ID: id, Host: "127.0.0.1"}}, time.Hour))
	store, err := certificate.Load(config.TLS{
		CertificateFile: filepath.Join(directory, certificate.GetNodeFileName(id)), AuthorityFile: filepath.Join(directory, certificate.AuthorityFileName),
	}, clusterID, certificate.Node{ID: id, Host: "127.0.0.1"})
	require.NoError(t, err)
	return store
}

// misconfiguredCertificates trusts the right peers, but presents another certificate, or none.
type misconfiguredCertificates struct {
	*certificate.Store
	presented *certificate.Store
}

func (c misconfiguredCertificates) NewPeerConfig(id group.NodeID) *tls.Config {
	peerConfig := c.Store.NewPeerConfig(id)
	if peerConfig.Certificates = nil; c.presented != nil {
		peerConfig.Certificates = c.presented.NewPeerConfig(id).Certificates
	}
	return peerConfig
}

// Every node here knows the cluster secret, so only the certificates differ.
func TestMutualTLSRefusesWrongCertificate(t *testing.T) {
	directory := t.TempDir()
	first, second := issueCertificate(t, directory, "cluster", 1), issueCertificate(t, directory, "cluster", 2)
	startTLSPair := func(dialerCertificate, acceptorCertificate *certificate.Store) (dialer, acceptor *testNode) {
		listener := openListener(t, "127.0.0.1:0")
		dialerConfig, acceptorConfig := newConfig(1, listener.Addr().String()), newConfig(2, "127.0.0.1:1")
		dialerConfig.Certificates, acceptorConfig.Certificates = misconfiguredCertificates{first, dialerCertificate}, second
		acceptorConfig.AreAddressesCurrent = func() bool { return false }
		return startNode(t, openListener(t, "127.0.0.1:0"), dialerConfig), startNode(t, tls.NewListener(listener, acceptorCertificate.NewServerConfig()), acceptorConfig)
	}
	requireRefusal := func(dialerCertificate, acceptorCertificate *certificate.Store, expected string) {
		t.Helper()
		dialer, _ := startTLSPair(dialerCertificate, acceptorCertificate)
		err := dialer.dialOnce()
		require.ErrorContains(t, err, expected)
		require.True(t, isAuthenticationFailure(err))
	}

	dialer, acceptor := startTLSPair(first, second)
	require.True(t, dialer.Send(2, network.LaneNormal, newMessage("encrypted")))
	require.Equal(t, newMessage("encrypted"), receiveValue(t, acceptor.messages))

	requireRefusal(nil, second, "no certificate was presented")
	requireRefusal(issueCertificate(t, t.TempDir(), "cluster", 1), second, "unknown authority")
	requireRefusal(issueCertificate(t, directory, "other", 1), second, "expected quorate://cluster/n1")
	requireRefusal(issueCertificate(t, directory, "cluster", 3), second, "expected quorate://cluster/n1")
	requireRefusal(first, issueCertificate(t, t.TempDir(), "cluster", 2), "unknown authority")
	requireRefusal(first, issueCertificate(t, directory, "cluster", 3), "expected quorate://cluster/n2")
}

func (n *testNode) dialOnce() error {
	connection, err := n.dialPeer(n.getPeers()[2], network.LaneUrgent)
	if err != nil {
		return err
	}
	return connection.Close()
}

func TestRefusesDialerWithoutCommonProtocolVersion(t *testing.T) {
	node := New(newConfig(1, "127.0.0.1:1"))
	defer node.Close()
	newest := version.Supported.Newest
	require.NoError(t, node.checkDialerVersions(version.Range{Oldest: newest, Newest: newest + 1}.String()))
	require.ErrorContains(t, node.checkDialerVersions(version.Range{Oldest: newest + 1, Newest: newest + 2}.String()), "upgrade the older binary")
	require.Error(t, node.checkDialerVersions(""))
}

func TestRefusesAPeerThatRunsAProtocolBelow5(t *testing.T) {
	config, recordedVersion := newConfig(1, "127.0.0.1:1"), uint32(version.Fourth)
	config.GetRecordedProtocolVersion = func() uint32 { return recordedVersion }
	node := New(config)
	defer node.Close()
	require.NoError(t, node.checkDialerVersions(node.getVersions().String()), "both have this build")
	require.NoError(t, node.checkDialerVersions("5-5"))
	for _, offered := range []string{"1-1", "1-2", "3-3", "4-4", "4-5"} {
		require.ErrorContains(t, node.checkDialerVersions(offered), "upgrade to the fifth release")
	}

	recordedVersion = version.Fifth
	require.NoError(t, node.checkDialerVersions("4-5"), "a node of the fifth release with an empty disk knows only its config's version")
	require.ErrorContains(t, node.checkDialerVersions("4-4"), "upgrade the older binary")
}
