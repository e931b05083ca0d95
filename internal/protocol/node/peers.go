package node

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/protocol/node/catalogcache"
	"github.com/nivara-health/quorate/internal/protocol/node/gossip"
	"github.com/nivara-health/quorate/internal/protocol/topology"
)

// peerSourceInterval is how long a node without a token lease dials the config's URLs, and then the topology's.
const peerSourceInterval = 2 * time.Second

// addressBook selects the URLs at which the node dials its peers. It runs on the gossiper's loop.
type addressBook struct {
	nodeID      group.NodeID
	cluster     *config.Cluster
	gossiper    *gossip.Gossiper
	catalogs    *catalogcache.Cache
	getTopology func() *wire.Topology
	// onChange is Config.SetPeers, and peers its last argument.
	onChange            func(peers []config.Peer)
	peers               []config.Peer
	usesConfiguredPeers bool
	// Any goroutine may read isCurrent.
	isCurrent atomic.Bool
}

// listPeers returns the members of the topology. With usesConfig, the config replaces their URLs, and adds the nodes that the topology has never had.
func (b *addressBook) listPeers(usesConfig bool) (peers []config.Peer) {
	current := b.getTopology()
	for _, member := range topology.ListMembers(current) {
		peer := config.Peer{ID: group.NodeID(member.Id), URL: member.Url, Zone: member.Zone}
		if configured, found := b.cluster.GetPeer(peer.ID); found && usesConfig {
			peer.URL = configured.URL
		}
		peers = append(peers, peer)
	}
	for _, configured := range b.cluster.Nodes {
		if usesConfig && topology.FindNode(current, uint32(configured.ID)) == nil {
			peers = append(peers, configured)
		}
	}
	return peers
}

func (b *addressBook) setPeers(peers []config.Peer) {
	if b.onChange != nil && !slices.Equal(peers, b.peers) {
		b.onChange(peers)
	}
	b.peers = peers
}

// searchConfiguredPeers runs in each gossip interval. A node that cannot confirm its
// cached topology does not know whether that or its config is outdated, so it tries both in turn.
func (b *addressBook) searchConfiguredPeers() {
	const intervalBeats = uint64(peerSourceInterval / gossip.Interval)
	usedConfig := b.usesConfiguredPeers
	b.usesConfiguredPeers = !b.gossiper.HasTokenLease() && (b.gossiper.GetBeat()+intervalBeats/2)/intervalBeats%2 == 1
	hasLease := b.gossiper.HasTokenLease()
	if !hasLease {
		b.isCurrent.Store(false)
	}
	defer b.isCurrent.Store(hasLease)
	if !usedConfig && !b.usesConfiguredPeers {
		return
	}
	b.setPeers(b.listPeers(b.usesConfiguredPeers))
	for _, peer := range b.peers {
		if known := topology.FindNode(b.getTopology(), uint32(peer.ID)); peer.ID != b.nodeID && known.GetUrl() != peer.URL {
			b.catalogs.SendRequest(peer.ID, 0)
		}
	}
}
