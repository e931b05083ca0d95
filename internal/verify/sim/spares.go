package sim

// In these seeds an operator adds empty partitions throughout the faults.

import (
	"context"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/provision"
	"github.com/nivara-health/quorate/internal/protocol/node"
	"github.com/nivara-health/quorate/internal/protocol/replica/recovery"
	"github.com/nivara-health/quorate/internal/protocol/restartmarker"
	"github.com/nivara-health/quorate/internal/protocol/topology"
)

const (
	// The second million of these seeds has regions.
	firstSpareSeed, spareSeedLimit = 16_000_000, 18_000_000

	maxSpareCount       = 6
	maxAdditionInterval = 3 * time.Second

	counterSpareVerified    = "outcome.spare_verified"
	counterAdditionRepeated = "outcome.spare_addition_repeated"
	counterSpareColdStart   = "outcome.spare_cold_start"
)

var spareCounterNames = []string{counterSpareVerified, counterAdditionRepeated, counterSpareColdStart}

func isSpareSeed(seed uint64) bool { return firstSpareSeed <= seed && seed < spareSeedLimit }

// getPartitionLimit exceeds the ID of every partition that the execution can have.
func (s *simulation) getPartitionLimit() group.ID {
	if isSpareSeed(s.seed) {
		return group.ID(s.cluster.Placement.RootPartitionCount + maxSpareCount)
	}
	return group.ID(s.cluster.GetTotalPartitionCount())
}

func (s *simulation) isAddedPartition(id group.ID) bool {
	return id != group.ControlID && int(id) >= s.cluster.Placement.RootPartitionCount
}

// spareWorkload adds spares, and checks that each is founded once and keeps its history.
type spareWorkload struct {
	*simulation
	// lists are all that the authority has signed. Any of them may be sent again at any time.
	lists []*wire.SpareList
	// acknowledgedCount is the partition count of the greatest addition that has succeeded, at acknowledgementTime.
	acknowledgedCount   int
	acknowledgementTime time.Duration
}

func newControlRequest(request *wire.AdministrationRequest) *wire.Request {
	return &wire.Request{Operation: &wire.Request_Administration{Administration: request}}
}

// addSpares runs until the clients stop.
func (w *spareWorkload) addSpares() {
	if w.workload.isStopped {
		return
	}
	w.Schedule(w.drawDuration(maxAdditionInterval), w.addSpares)
	if len(w.lists) > 0 && w.drawChance(0.3) {
		w.counts[counterAdditionRepeated]++
		w.sendAddition(drawElement(w.random, w.lists...))
		return
	}
	partitionCount := min(max(w.acknowledgedCount, w.cluster.GetTotalPartitionCount())+1+w.random.IntN(2), int(w.getPartitionLimit()))
	proposal := &wire.AdministrationRequest_ProposeSpares{ProposeSpares: uint32(partitionCount)}
	w.sendRequest(w.operator.drawMachine(), newControlRequest(&wire.AdministrationRequest{Operation: proposal}), func(response *wire.Response) {
		if proposed := response.GetProposedSpares(); len(proposed.GetSpares()) > 0 {
			list, err := provision.CertifySpares(w.keys.Authority, proposed)
			w.require(err == nil, "certify spares: %v", err)
			w.lists = append(w.lists, list)
			w.sendAddition(list)
		}
	})
}

func (w *spareWorkload) sendAddition(list *wire.SpareList) {
	last, err := audit.ParseMembership(audit.GetNoteText(list.Spares[len(list.Spares)-1].Membership))
	w.require(err == nil, "parse a spare's membership: %v", err)
	addition := &wire.AdministrationRequest_AddSpares{AddSpares: list}
	w.sendRequest(w.operator.drawMachine(), newControlRequest(&wire.AdministrationRequest{Operation: addition}), func(response *wire.Response) {
		w.logger.Info("add spares", "last", last.Partition, "code", response.Code, "message", response.Message)
		if response.Code == wire.Code_CODE_OK && int(last.Partition) >= w.acknowledgedCount {
			w.acknowledgedCount, w.acknowledgementTime = int(last.Partition)+1, w.GetElapsed()
		}
	})
}

// addPartitionsToConfig returns a copy of cluster with partitionCount partitions, as a restore configures them.
func addPartitionsToConfig(cluster *config.Cluster, partitionCount int) *config.Cluster {
	grown, rootCount := *cluster, cluster.Placement.RootPartitionCount
	grown.AddedPartitionCount, grown.PartitionReplicas = partitionCount-rootCount, nil
	for partition := range partitionCount {
		grown.PartitionReplicas = append(grown.PartitionReplicas, cluster.PartitionReplicas[partition%rootCount])
	}
	return &grown
}

// CountPartitions implements checkpoint.ArchiveClient.
func (a *archive) CountPartitions(ctx context.Context) (int, error) {
	if err := a.getOutageError(); err != nil {
		return 0, err
	}
	return a.nodeView.CountPartitions(ctx)
}

func (m *machine) openRestartMarker(partitionCount int) *restartmarker.Marker {
	return restartmarker.OpenGrowing(m.markerRegion, m.id.String(), partitionCount, func(byteCount int) []byte {
		m.markerRegion = append(m.markerRegion, make([]byte, byteCount-len(m.markerRegion))...)
		return m.markerRegion
	})
}

// findNewestTopology returns that of the newest catalog on a running node, or nil.
func (s *simulation) findNewestTopology() *wire.Topology {
	var newest *wire.Catalog
	for _, m := range s.machines {
		if m.node != nil && m.node.GetCatalog() != nil && (newest == nil || !m.node.GetCatalog().IsNewer(newest)) {
			newest = m.node.GetCatalog().GetWireCatalog()
		}
	}
	return newest.GetTopology()
}

// listStartedSpares returns the added partitions of which a running node has a replica with an epoch, in ascending order.
func (w *spareWorkload) listStartedSpares() (ids []group.ID) {
	if !isSpareSeed(w.seed) {
		return nil
	}
	for _, report := range w.listReplicas() {
		if w.isAddedPartition(report.Group) && report.Details.CommitIndex > recovery.GenesisIndex {
			ids = append(ids, report.Group)
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// hostsAllItsSpares reports whether m has started a replica of each added partition that any running node places on it.
// After the loss of its disk it may have yet to hear of some.
func (m *machine) hostsAllItsSpares() bool {
	s := m.simulation
	if !isSpareSeed(s.seed) {
		return true
	}
	groups, reports := s.findNewestTopology().GetGroups(), m.node.ListReplicas()
	for id := s.cluster.GetTotalPartitionCount(); id < len(groups)-1; id++ {
		isHosted := slices.ContainsFunc(reports, func(report node.ReplicaReport) bool { return report.Group == group.ID(id) })
		if !isHosted && slices.Contains(groups[id].Replicas, uint32(m.id)) {
			return false
		}
	}
	return m.node.IsReady()
}

// verifySpares requires that each spare has started, has one history in the archive, and has a proof under the trust root.
func (w *spareWorkload) verifySpares() {
	if !isSpareSeed(w.seed) {
		return
	}
	w.waitForSuccess(newControlRequest(&wire.AdministrationRequest{Operation: &wire.AdministrationRequest_GetStatus{GetStatus: true}}))
	w.runFor(maxMessageDelay)
	partitionCount := topology.CountPartitions(w.findNewestTopology())
	w.require(partitionCount >= w.acknowledgedCount || w.nemesis.mayBeDiscarded(w.acknowledgementTime, maxMessageDelay),
		"P1: the control group has %d partitions, expected the %d that it has acknowledged", partitionCount, w.acknowledgedCount)
	for partition := w.cluster.Placement.GetPartitionCount(); partition < partitionCount; partition++ {
		var status *wire.PartitionStatus
		w.waitUntil("a spare to serve", func() bool {
			status = w.getPartitionStatus(partition)
			return status.Serving
		})
		w.require(len(status.Outboxes) == 0, "spare %d has the outboxes %v, expected none", partition, status.Outboxes)
		w.verifier.verifyArchive(status)
		request := &wire.ProofRequest{LeafIndex: status.TreeSize - 1, TreeSize: status.TreeSize}
		proof := w.waitForSuccess(&wire.Request{Group: uint32(partition), Operation: &wire.Request_Proof{Proof: request}}).GetProof()
		_, err := w.keys.TrustRoot.Verify(proof)
		w.require(err == nil, "P6: the proof of spare %d: %v", partition, err)
		if w.counts[counterSpareVerified]++; status.TreeSize > 1 {
			w.counts[counterSpareColdStart]++
		}
	}
}
