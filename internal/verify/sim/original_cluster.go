package sim

import (
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/network"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/protocol/executor/simgateway"
	"github.com/nivara-health/quorate/internal/protocol/node"
	"github.com/nivara-health/quorate/internal/protocol/storage"
)

const (
	// successorPollInterval is how long package daemon may take to find a restore's marker.
	successorPollInterval = 5 * time.Second
	originalRunDuration   = coldStartDuration + successorPollInterval

	counterOriginalReturned = "fault.original_cluster_returns"
)

// originalCluster is a lost cluster that boots again after its restore, without the mount of its archive. The mount
// then returns, and it runs until it would find the marker. It reaches neither the clients nor the gateway.
type originalCluster struct {
	simulation *simulation
	cluster    *config.Cluster
	machines   []machine
	nodes      map[group.NodeID]*node.Node
}

// originalNetwork connects one node of an originalCluster to the others, without faults.
type originalNetwork struct {
	*originalCluster
	from group.NodeID
}

// Send implements network.Network.
func (o originalNetwork) Send(to group.NodeID, _ network.Lane, message network.Message) bool {
	o.simulation.Schedule(time.Millisecond, func() {
		if receiver := o.nodes[to]; receiver != nil {
			receiver.Receive(o.from, message)
		}
	})
	return true
}

// saveOriginalCluster requires that all processes have ended, and that each machine gets a new disk.
func (s *simulation) saveOriginalCluster() *originalCluster {
	original := &originalCluster{simulation: s, cluster: s.cluster, nodes: map[group.NodeID]*node.Node{}}
	for _, m := range s.machines {
		original.machines = append(original.machines,
			machine{id: m.id, disk: m.disk, markerRegion: slices.Clone(m.markerRegion), signers: m.signers})
	}
	return original
}

// startNodes returns at once. The nodes either resume in their epochs, or begin later ones than the restored cluster's.
func (o *originalCluster) startNodes() {
	s := o.simulation
	hasRebooted := s.drawChance(0.7)
	s.logger.Info("fault", "name", counterOriginalReturned, "has_rebooted", hasRebooted)
	s.counts[counterOriginalReturned]++
	mount := &archiveMount{Backend: createEmptyBackend(), mounted: s.archive.mount.mounted}
	s.Schedule(coldStartDuration, func() { mount.Backend = mount.mounted })
	for index := range o.machines {
		if hasRebooted {
			o.machines[index].dropRestartMarker()
		}
		o.startNode(&o.machines[index], mount)
	}
}

// startNode leaves the node down if an earlier fault has damaged its disk.
func (o *originalCluster) startNode(m *machine, mount *archiveMount) {
	s := o.simulation
	process, logger := s.NewProcess(), s.logger.With("original_node", m.id)
	stop := func() {
		process.Kill()
		delete(o.nodes, m.id)
	}
	s.Schedule(originalRunDuration, stop)
	reportFault := func(error) { s.Schedule(0, stop) }
	store, err := storage.Open(storage.Options{
		Disk: m.disk, Runtime: process, Logger: logger, OnFault: reportFault, Limits: storage.GetSmallLimits(),
		RestartMarker: m.openRestartMarker(o.cluster.GetTotalPartitionCount()),
	})
	if err == nil {
		gateway, archive := simgateway.New(s.Scheduler), s.archive.newClient()
		gateway.Bank.Settings.Down, archive.Client = true, s.archive.locations.openView(mount)
		o.nodes[m.id], err = node.New(node.Config{
			ID: m.id, Cluster: o.cluster, Runtime: process, Network: originalNetwork{o, m.id}, Store: store,
			Signer: m.getSigner(), Logger: logger, Loader: s.module, VerifyArtifact: func(*wire.Artifact) error { return nil },
			GatewayClient: gateway, OnFault: reportFault, Archive: archive,
		})
	}
	if err != nil {
		stop()
		return
	}
	o.nodes[m.id].Start()
}
