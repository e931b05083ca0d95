package node_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/network"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/audit/audittest"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/process/provision"
	"github.com/nivara-health/quorate/internal/protocol/node"
	"github.com/nivara-health/quorate/internal/protocol/node/nodepb"
	"github.com/nivara-health/quorate/internal/protocol/topology"
)

// firstSpare follows the partitions of newClusterConfig.
const firstSpare = 2

func (a archiveClient) CountPartitions(context.Context) (int, error) {
	return a.cluster.archivedPartitionCount, a.getReadError()
}

func newAdministration(request *wire.AdministrationRequest) *wire.Request {
	return &wire.Request{Operation: &wire.Request_Administration{Administration: request}}
}

func newProposalRequest(partitionCount int) *wire.Request {
	return newAdministration(&wire.AdministrationRequest{Operation: &wire.AdministrationRequest_ProposeSpares{ProposeSpares: uint32(partitionCount)}})
}

func newAdditionRequest(list *wire.SpareList) *wire.Request {
	return newAdministration(&wire.AdministrationRequest{Operation: &wire.AdministrationRequest_AddSpares{AddSpares: list}})
}

// startGrowingCluster returns a cluster that may add spares.
func startGrowingCluster(t *testing.T, cluster *config.Cluster, keepsMarkers bool) *archivedCluster {
	c := &archivedCluster{keepsMarkers: keepsMarkers, signingKeys: audittest.NewKeys("test")}
	cluster.Gateways = []config.Gateway{{
		Name: "bank", URL: "simulated", KeyRetention: config.Duration(time.Hour), RequestTimeout: config.Duration(time.Second), RequestsPerSecond: 100, MaxConcurrency: 10,
	}}
	cluster.AuditMemberships = c.signingKeys.Certify(cluster.PartitionReplicas)
	c.startWithArchive(t, cluster)
	c.deployModule()
	return c
}

func (c *archivedCluster) certifySpares(partitionCount int) *wire.SpareList {
	list, err := provision.CertifySpares(c.keys.Authority, c.machines[1].requireSuccess(newProposalRequest(partitionCount)).GetProposedSpares())
	require.NoError(c.t, err)
	return list
}

func (c *archivedCluster) addSpares(partitionCount int) *wire.SpareList {
	list := c.certifySpares(partitionCount)
	c.machines[1].requireSuccess(newAdditionRequest(list))
	return list
}

// waitForSpare returns the status of partition once it has a signed proof of its last leaf.
func (c *archivedCluster) waitForSpare(partition int) (status *wire.PartitionStatus) {
	m := c.machines[1]
	for deadline := c.scheduler.GetElapsed() + simulatedTimeout; ; c.scheduler.RunFor(100 * time.Millisecond) {
		require.Less(c.t, c.scheduler.GetElapsed(), deadline, "partition %d has the status %v", partition, status)
		request := &wire.Request{Group: uint32(partition), Operation: &wire.Request_PartitionStatus{PartitionStatus: &wire.PartitionStatusRequest{}}}
		if status = m.sendRequest(request).GetPartitionStatus(); !status.GetServing() {
			continue
		}
		request.Operation = &wire.Request_Proof{Proof: &wire.ProofRequest{LeafIndex: status.TreeSize - 1, TreeSize: status.TreeSize}}
		if proof := m.sendRequest(request).GetProof(); proof != nil {
			_, err := c.keys.TrustRoot.Verify(proof)
			require.NoError(c.t, err)
			return status
		}
	}
}

func (c *archivedCluster) restartAll() {
	for _, m := range c.machines[1:] {
		m.killProcess()
	}
	for _, m := range c.machines[1:] {
		m.startProcess()
	}
}

func (m *machine) getTopology() *wire.Topology { return m.GetCatalog().GetWireCatalog().GetTopology() }

func (m *machine) findReplica(id group.ID) (node.ReplicaReport, bool) {
	reports := m.ListReplicas()
	if index := slices.IndexFunc(reports, func(report node.ReplicaReport) bool { return report.Group == id }); index >= 0 {
		return reports[index], true
	}
	return node.ReplicaReport{}, false
}

// requirePromptStability fails if the spares count: with 58 serving partitions, a lightly loaded one writes a segment only every 11 s.
func (c *archivedCluster) requirePromptStability() {
	for range 5 {
		c.machines[1].requireSuccess(c.newCommand())
		c.scheduler.RunFor(3 * time.Second)
		require.Zero(c.t, c.countLaggingLeaders())
	}
}

func TestAddedSparesRunOnceAndTakeNoRequests(t *testing.T) {
	const partitionCount = firstSpare + 56
	c := startGrowingCluster(t, newClusterConfig(), true)
	list, startTime := c.addSpares(partitionCount), c.scheduler.GetElapsed()
	for len(c.machines[1].Describe().Spares) < 56 || c.archivedPartitionCount < partitionCount {
		c.machines[2].requireSuccess(c.newCommand())
		c.scheduler.RunFor(50 * time.Millisecond)
		require.Less(t, c.scheduler.GetElapsed()-startTime, simulatedTimeout)
	}
	t.Logf("56 spares run and the last has archived after %s", c.scheduler.GetElapsed()-startTime)
	epochs := map[int]uint64{}
	for partition := firstSpare; partition < partitionCount; partition++ {
		status := c.waitForSpare(partition)
		require.EqualValues(t, 1, status.TreeSize, "only the leaf of the genesis")
		require.Empty(t, status.Outboxes)
		epochs[partition] = status.Epoch
	}
	for _, m := range c.machines[1:] {
		require.InDelta(t, (partitionCount+1)*3/5, topology.CountReplicas(m.getTopology(), uint32(m.id)), 1)
	}
	require.Len(t, c.machines[3].Describe().Partitions, firstSpare)
	c.scheduler.RunFor(30 * time.Second)
	c.requirePromptStability()
	operation := &wire.EffectOperation{OperationId: c.generateID(), Action: wire.EffectAction_EFFECT_ACTION_ENABLE_FEED}
	refusal := c.machines[3].sendRequest(&wire.Request{Group: firstSpare, Operation: &wire.Request_EffectOperation{EffectOperation: operation}})
	require.Contains(t, refusal.Message, "is a spare")

	// Neither a repeat nor a restart within the boot begins another epoch.
	c.machines[4].requireSuccess(newAdditionRequest(list))
	require.Empty(t, c.addSpares(partitionCount).Spares)
	c.restartAll()
	c.scheduler.RunFor(10 * time.Second)
	require.Len(t, c.machines[1].GetCatalog().GetWireCatalog().AddedMemberships, 56)
	for partition, epoch := range epochs {
		require.Equal(t, epoch, c.waitForSpare(partition).Epoch)
	}
}

func TestSparesStartAfterAllNodesRestartAtAnyStep(t *testing.T) {
	for _, keepsMarkers := range []bool{true, false} {
		for delay := time.Duration(0); delay < 1500*time.Millisecond; delay += 125 * time.Millisecond {
			c := startGrowingCluster(t, newClusterConfig(), keepsMarkers)
			c.addSpares(firstSpare + 2)
			c.scheduler.RunFor(delay)
			c.restartAll()
			for partition := range firstSpare + 2 {
				if status := c.waitForSpare(partition); partition >= firstSpare {
					require.Empty(t, status.Outboxes, "a spare has no outbox and no payment hold")
				}
			}
			c.machines[1].requireSuccess(c.newCommand())
		}
	}
}

// dropGossip loses the gossip for which isDropped is true.
func (c *archivedCluster) dropGossip(isDropped func(to group.NodeID, gossip *nodepb.Gossip) bool) {
	c.isDropped = func(to group.NodeID, message network.Message) bool {
		gossip := &nodepb.Gossip{}
		return message.Kind == network.KindGossip && gossip.UnmarshalVT(message.Payload) == nil && isDropped(to, gossip)
	}
}

func TestFoundersDoNotVoteBeforeTheControlGroupStartsTheSpare(t *testing.T) {
	c := startGrowingCluster(t, newClusterConfig(), false)
	target := c.addSpares(firstSpare + 1).Spares[0].Target
	c.dropGossip(func(_ group.NodeID, gossip *nodepb.Gossip) bool {
		return len(gossip.GetNodeReport().GetFoundedPartitions()) > 0
	})
	c.scheduler.RunFor(10 * time.Second)
	for _, id := range target {
		report, found := c.machines[id].findReplica(firstSpare)
		require.True(t, found)
		require.EqualValues(t, 1, report.Details.LastIndex)
	}
	c.isDropped = nil
	c.waitForSpare(firstSpare)
}

func TestOldCatalogFoundsNoSpareAgain(t *testing.T) {
	c := startGrowingCluster(t, newClusterConfig(), false)
	target := c.addSpares(firstSpare + 1).Spares[0].Target
	// Node 4 has no replica of the control group. Its disk is copied once it has the addition, but no replica.
	founder := c.machines[4]
	require.Contains(t, target, uint32(founder.id))
	c.isDropped = func(to group.NodeID, message network.Message) bool {
		return to == founder.id && message.Kind == network.KindResponse
	}
	c.scheduler.RunFor(5 * time.Second)
	require.Equal(t, wire.GroupState_GROUP_STATE_FOUNDING, founder.getTopology().Groups[firstSpare].State)
	oldDisk := founder.disk.Clone()
	c.isDropped = nil
	epoch := c.waitForSpare(firstSpare).Epoch

	founder.killProcess()
	founder.disk = oldDisk
	c.dropGossip(func(to group.NodeID, gossip *nodepb.Gossip) bool {
		return to == founder.id && gossip.GetCatalogReply() != nil
	})
	founder.startProcess()
	c.scheduler.RunFor(10 * time.Second)
	require.Equal(t, wire.GroupState_GROUP_STATE_FOUNDING, founder.getTopology().Groups[firstSpare].State)
	_, found := founder.findReplica(firstSpare)
	require.False(t, found)

	c.isDropped = nil
	c.waitUntil(func() bool {
		report, _ := founder.findReplica(firstSpare)
		return report.Status.CaughtUp
	})
	require.Equal(t, epoch, c.waitForSpare(firstSpare).Epoch)
}

func TestSpareStartsWithoutADeadFounder(t *testing.T) {
	cluster := newClusterConfig()
	all := []group.NodeID{1, 2, 3, 4, 5}
	cluster.PartitionReplicas, cluster.ReplaceAfter = [][]group.NodeID{all, all}, config.Duration(10*time.Second)
	c := startGrowingCluster(t, cluster, false)
	list := c.certifySpares(firstSpare + 1)
	c.machines[4].killProcess()
	c.machines[1].requireSuccess(newAdditionRequest(list))
	require.EqualValues(t, 1, c.waitForSpare(firstSpare).TreeSize)
	require.Contains(t, c.machines[1].sendRequest(newProposalRequest(firstSpare+2)).Message, "4 active nodes are running")
}

func TestNothingWaitsForASpareWithoutALeader(t *testing.T) {
	c := startGrowingCluster(t, newClusterConfig(), false)
	c.isDropped = func(_ group.NodeID, message network.Message) bool {
		return message.Kind == network.KindReplica && message.Group >= firstSpare && message.Group != group.ControlID
	}
	c.addSpares(firstSpare + 56)
	for range 2 {
		c.scheduler.RunFor(10 * time.Second)
		require.Len(t, c.machines[1].Describe().Spares, 56)
		require.False(t, slices.ContainsFunc(c.machines[1:], func(m *machine) bool { return !m.IsReady() }))
		c.requirePromptStability()
		c.machines[1].requireSuccess(c.newDeployment())
		c.restartAll()
	}
	c.isDropped = nil
	c.waitForSpare(firstSpare)
}

func TestInvalidAdditionChangesNothing(t *testing.T) {
	c := startGrowingCluster(t, newClusterConfig(), false)
	proposal := c.machines[1].requireSuccess(newProposalRequest(firstSpare + 2)).GetProposedSpares()
	_, err := provision.CertifySpares(audittest.NewKeys("another cluster").Authority, proposal)
	require.ErrorContains(t, err, "has not signed this cluster's")
	for expected, damage := range map[string]func(*wire.SpareList){
		"not a signed note":               func(list *wire.SpareList) { list.Spares[1] = proposal.Spares[1] },
		"expected the next one, 2":        func(list *wire.SpareList) { list.Spares = list.Spares[1:] },
		"the nodes of the membership":     func(list *wire.SpareList) { list.Spares[1].Target[0] = 9 },
		"the archive has partition 2":     func(*wire.SpareList) { c.archivedPartitionCount++ },
		"list the partitions of the arch": func(*wire.SpareList) { c.isUnreadable = true },
	} {
		list := c.certifySpares(firstSpare + 2)
		damage(list)
		require.Contains(t, c.machines[1].sendRequest(newAdditionRequest(list)).Message, expected)
		c.archivedPartitionCount, c.isUnreadable = firstSpare, false
	}
	require.Contains(t, c.machines[1].sendRequest(newProposalRequest(config.MaxTotalPartitionCount+1)).Message, "expected at most 2048")
	c.scheduler.RunFor(time.Second)
	require.Equal(t, firstSpare, topology.CountPartitions(c.machines[1].getTopology()))

	old, oldConfig := &archivedCluster{}, newClusterConfig()
	oldConfig.ProtocolVersion = version.Fifth
	old.startWithArchive(t, oldConfig)
	require.Contains(t, old.machines[1].sendRequest(newProposalRequest(firstSpare+1)).Message, "finalize-upgrade")
}

func TestClusterIsCreatedWithTheSparesOfItsPredecessor(t *testing.T) {
	cluster := newClusterConfig()
	cluster.AddedPartitionCount, cluster.PartitionReplicas = 1, append(cluster.PartitionReplicas, []group.NodeID{3, 4, 5})
	c := startGrowingCluster(t, cluster, false)
	require.Len(t, c.addSpares(firstSpare+2).Spares, 1)
	c.waitForSpare(firstSpare)
	c.waitForSpare(firstSpare + 1)
	require.Len(t, c.machines[1].Describe().Spares, 2)
}
