package node

import (
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/protocol/topology"
)

// peerSourceInterval is how long a node without a token lease dials the config's URLs, and then the topology's.
const peerSourceInterval = 2 * time.Second

// listPeers returns the members of the topology. With usesConfig, the config replaces their URLs, and adds the nodes that the topology has never had.
func (n *Node) listPeers(usesConfig bool) (peers []config.Peer) {
	current := n.topology.Load()
	for _, member := range topology.ListMembers(current) {
		peer := config.Peer{ID: group.NodeID(member.Id), URL: member.Url, Zone: member.Zone}
		if configured, found := n.config.Cluster.GetPeer(peer.ID); found && usesConfig {
			peer.URL = configured.URL
		}
		peers = append(peers, peer)
	}
	for _, configured := range n.config.Cluster.Nodes {
		if usesConfig && topology.FindNode(current, uint32(configured.ID)) == nil {
			peers = append(peers, configured)
		}
	}
	return peers
}

func (n *Node) setPeers(peers []config.Peer) {
	if n.config.SetPeers != nil && !slices.Equal(peers, n.peers) {
		n.config.SetPeers(peers)
	}
	n.peers = peers
}

// searchConfiguredPeers runs in each gossip interval. A node that cannot confirm its
// cached topology does not know whether that or its config is outdated, so it tries both in turn.
func (n *Node) searchConfiguredPeers() {
	const intervalBeats = uint64(peerSourceInterval / gossipInterval)
	usedConfig := n.usesConfiguredPeers
	n.usesConfiguredPeers = !n.HasTokenLease() && (n.gossiper.beat+intervalBeats/2)/intervalBeats%2 == 1
	hasLease := n.HasTokenLease()
	if !hasLease {
		n.arePeersCurrent.Store(false)
	}
	defer n.arePeersCurrent.Store(hasLease)
	if !usedConfig && !n.usesConfiguredPeers {
		return
	}
	n.setPeers(n.listPeers(n.usesConfiguredPeers))
	for _, peer := range n.peers {
		if known := topology.FindNode(n.topology.Load(), uint32(peer.ID)); peer.ID != n.config.ID && known.GetUrl() != peer.URL {
			n.catalogs.sendRequest(peer.ID, 0)
		}
	}
}

// ArePeersCurrent reports whether the last Config.SetPeers had the URLs of a topology that
// the latest renewals of the token lease confirm. It is safe for concurrent use.
func (n *Node) ArePeersCurrent() bool {
	return n.arePeersCurrent.Load() && n.gossiper.liveness.isRenewedContinuously(n.config.Runtime.GetElapsed())
}
