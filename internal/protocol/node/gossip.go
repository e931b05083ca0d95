package node

import (
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/protocol/clockguard"
	"github.com/nivara-health/quorate/internal/protocol/node/catalogcache"
	"github.com/nivara-health/quorate/internal/protocol/node/directory"
	"github.com/nivara-health/quorate/internal/protocol/node/gossip"
	"github.com/nivara-health/quorate/internal/protocol/node/nodepb"
	"github.com/nivara-health/quorate/internal/protocol/node/report"
	"github.com/nivara-health/quorate/internal/protocol/partition/checkpoint"
)

// HasPeerServingRecord is that of gossip.Gossiper.
func (n *Node) HasPeerServingRecord() bool { return n.gossiper.HasPeerServingRecord() }

// GetLeaderTable is that of gossip.Gossiper.
func (n *Node) GetLeaderTable() *wire.LeaderTable { return n.gossiper.GetLeaderTable() }

// GetLiveness is that of gossip.Gossiper.
func (n *Node) GetLiveness() map[group.NodeID]bool { return n.gossiper.GetLiveness() }

// HasTokenLease is that of gossip.Gossiper.
func (n *Node) HasTokenLease() bool { return n.gossiper.HasTokenLease() }

// AnnounceRestart is that of gossip.Gossiper.
func (n *Node) AnnounceRestart(done func(stayingNodes []group.NodeID)) {
	n.gossiper.AnnounceRestart(done)
}

// WithdrawRestart is that of gossip.Gossiper.
func (n *Node) WithdrawRestart() { n.gossiper.WithdrawRestart() }

func (n *Node) createGossiper(storedFrontier []byte) {
	n.guard = clockguard.New(clockguard.Config{
		GetUnixNanos: n.config.Runtime.GetUnixNanos, GetUptime: n.config.GetUptime,
		// The config of a founder omits the added nodes, so only the cached topology shows that it has no peer.
		PeerCount:     max(len(n.config.Cluster.Nodes)-1, 1),
		SavedBaseline: n.config.SavedClockBaseline, SaveBaseline: n.config.SaveClockBaseline, Logger: n.config.Logger,
	})
	// A write to the store can stall, and gossip must not.
	gossipLoop, cacheLoop := n.config.Runtime.NewLoop("gossip"), n.config.Runtime.NewLoop("catalog-cache")
	n.catalogs = &catalogcache.Cache{
		Loop: gossipLoop, Network: n.config.Network, Control: n.directory.GetControl(), Logger: n.config.Logger,
		RoundTrips: n.roundTrips, Router: n.router,
		OnCatalog: func(catalog *wire.Catalog) {
			// The config's nodes stay in effect until the control group has recorded a topology.
			if len(catalog.Topology.GetGroups()) > n.config.Cluster.GetTotalPartitionCount() {
				n.founder.addPartitions(catalog)
				n.adoptTopology(catalog.Topology)
			}
		},
		Save: func(encoded []byte) {
			cacheLoop.Post(func() { n.config.Store.SetNodeValue(catalogValueName, encoded, nil) })
		},
	}
	n.gossipLoop, n.frontier = gossipLoop, checkpoint.NewFrontier(n.config.Cluster.Placement.GetPartitionCount())
	n.frontierSaver = checkpoint.NewFrontierSaver(n.frontier, storedFrontier, n.config.Store.GetRestartMarker(), func(encoded []byte) {
		cacheLoop.Post(func() { n.config.Store.SetNodeValue(frontierValueName, encoded, nil) })
	})
	n.gossiper = gossip.New(gossip.Config{
		NodeID: n.config.ID, Loop: gossipLoop, Network: n.config.Network, Directory: n.directory, Guard: n.guard, Catalogs: n.catalogs,
		Frontier: n.frontier, OwnRetention: time.Duration(n.config.Cluster.DedupRetention), GetUptime: n.config.GetUptime,
		GetOwnArchiveLeaseExpiry: n.config.GetArchiveLeaseExpiry, HasServingRecord: n.config.HasServingRecord,
		GetArchiveCheckDuration: n.config.GetArchiveCheckDuration,
		RoundTrips:              n.roundTrips, HasArchiveAccess: n.hasArchiveAccess, AccessScores: n.config.ArchiveAccessScores,
		ServingPartitionCount: n.config.Cluster.Placement.GetPartitionCount(),
		OnLeaderChange: func() {
			n.router.NotifyLeaderChange()
			n.frontier.SuspendDeferral()
		},
		OnReport: func(from group.NodeID, message *nodepb.NodeReport) { n.reporter.HandleReport(from, message) },
		OnStalling: func() {
			n.config.Logger.Warn("the process stalls repeatedly; it declines leadership while its peers do not stall")
			n.eligibility.updateLeaderEligibility()
		},
		OnTick: func() {
			n.eligibility.updateLeaderEligibility()
			n.founder.createReplicas()
			n.reporter.ReportPlacement(n.gossiper.GetBeat())
			n.addresses.searchConfiguredPeers()
			n.upgradeStorageFormat()
			n.frontierSaver.UpdateMarker()
			n.frontierSaver.SaveIfSettled(gossipLoop.GetElapsed())
			n.router.SetInMinority(n.gossiper.IsInMinority())
		},
	})
	n.eligibility = leaderEligibility{directory: n.directory, guard: n.guard, gossiper: n.gossiper, logger: n.config.Logger,
		states: map[group.ID]eligibilityState{}}
	n.founder = founder{
		config: &n.config, directory: n.directory, createReplica: func(entry *directory.Entry) { n.startGroup(entry, true) },
		confirmCatalog: func(done func(bool)) {
			n.catalogs.ConfirmCatalog(func(isConfirmed bool) { gossipLoop.Post(func() { done(isConfirmed) }) })
		},
	}
	n.addresses = &addressBook{
		nodeID: n.config.ID, cluster: n.config.Cluster, getTopology: n.topology.Load, onChange: n.config.SetPeers, gossiper: n.gossiper, catalogs: n.catalogs,
	}
	n.reporter = &report.Reporter{
		NodeID: n.config.ID, Loop: gossipLoop, Network: n.config.Network, Directory: n.directory, Catalogs: n.catalogs,
		ReadCPUUsage: n.config.ReadCPUUsage, ReadDiskUsage: n.config.ReadDiskUsage,
		Signer: n.config.Signer, Ticker: n.ticker, ObserveLoad: n.gossiper.ObserveLoad,
		RoundTrips: n.roundTrips, GetTopology: n.topology.Load, GetProtocolVersion: n.GetProtocolVersion,
	}
}
