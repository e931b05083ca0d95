package control

// A spare is a partition that is added to a running cluster. It has a group, a log and a ledger, but is not in the
// placement table, so it has no entities and no peers, and nothing waits for it.
//
// A group must be founded only once. A node with an empty disk cannot tell whether it has taken part in the group
// before, and a catalog from its cache or from a peer may be out of date. An addition therefore has three steps:
//
//  1. The leader proposes founders, and the operator's tool signs their memberships with the audit authority.
//  2. The leader logs the partitions as FOUNDING. A founder creates its replica only once it has confirmed its
//     catalog with the leader, in its current process. It delivers no message to that replica.
//  3. Once the founders have stored their replicas, the leader logs the state SPARE, and messages flow.
//
// Invariant: a process creates a replica only if it was running before step 3, when no earlier process of its node
// can have voted or acknowledged. After step 3, a founder without a replica joins like any node with an empty disk.
//
// One step that names the founders' processes would be as safe, but a restart of most of them just after it would
// leave a group that can never start. See journal/spare-partitions.md.

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/protocol/control/controlpb"
	"github.com/nivara-health/quorate/internal/protocol/topology"
)

// additionRetryDelay separates the tries to propose an addition while another topology is in flight.
const additionRetryDelay = 10 * time.Millisecond

var (
	sparesAddedStep  = probe.NewStep("control.spares_added")
	spareStartedStep = probe.NewStep("control.spare_started")
)

// FounderReport is the part of a node's report that concerns added partitions.
type FounderReport struct {
	VerifierKey string
	// FoundedPartitions are those in the state FOUNDING of which the node has stored a replica.
	FoundedPartitions []uint32
}

// RecordFounderReport takes ownership of report. It is safe for concurrent use.
func (c *Control) RecordFounderReport(from group.NodeID, report FounderReport) {
	if c.config.Loop.GetQueueLength() < maxQueuedTasks {
		c.config.Loop.Post(func() {
			if c.placement != nil {
				c.placement.founders[uint32(from)] = report
			}
		})
	}
}

// checkSpareRequest returns nil if this replica can answer a request about spares.
func (c *Control) checkSpareRequest() *wire.Response {
	switch {
	case !c.status.Leading || c.status.HandingOver:
		return wire.NewErrorResponse(wire.Code_CODE_NOT_LEADER, notLeaderMessage)
	case !version.SparePartitions.AppliesAt(max(c.config.Cluster.ProtocolVersion, c.machine.catalog.ProtocolVersion)):
		return wire.NewErrorResponse(wire.Code_CODE_INVALID_REQUEST,
			"adding partitions needs protocol version %d; run 'quorate cluster finalize-upgrade' first", version.SparePartitions)
	case c.machine.catalog.Topology == nil || c.placement.tickCount <= silentTicks:
		return wire.NewErrorResponse(wire.Code_CODE_UNAVAILABLE, "the control group's leader is new, and has not heard from the nodes yet")
	}
	return nil
}

// proposeSpares is step 1. It changes nothing.
func (c *Control) proposeSpares(partitionCount uint32) *wire.Response {
	if refusal := c.checkSpareRequest(); refusal != nil {
		return refusal
	}
	if partitionCount > config.MaxTotalPartitionCount {
		return wire.NewErrorResponse(wire.Code_CODE_INVALID_REQUEST, "partition count is %d, expected at most %d", partitionCount, config.MaxTotalPartitionCount)
	}
	list := &wire.SpareList{}
	if memberships := c.config.Cluster.AuditMemberships; len(memberships) > 0 {
		list.FirstMembership = memberships[0]
	}
	first, err := audit.ParseMembership(audit.GetNoteText(list.FirstMembership))
	if err != nil {
		return wire.NewErrorResponse(wire.Code_CODE_INVALID_REQUEST, "cluster.audit_memberships[0]: %v", err)
	}
	firstID, founders := topology.CountPartitions(c.machine.catalog.Topology), c.placement.founders
	targets, err := topology.PlaceSpares(c.machine.catalog.Topology, int(partitionCount)-firstID, func(id uint32) bool {
		return c.getLiveness(id) == topology.Alive && founders[id].VerifierKey != ""
	})
	if err != nil {
		return wire.NewErrorResponse(wire.Code_CODE_UNAVAILABLE, "%v", err)
	}
	for index, target := range targets {
		membership := audit.Membership{Authority: first.Authority, Partition: group.ID(firstID + index)}
		for _, id := range slices.Sorted(slices.Values(target)) {
			membership.Members = append(membership.Members, audit.Member{Node: group.NodeID(id), VerifierKey: founders[id].VerifierKey})
		}
		list.Spares = append(list.Spares, &wire.Spare{Target: target, Membership: membership.Format()})
	}
	return &wire.Response{Detail: &wire.Response_ProposedSpares{ProposedSpares: list}}
}

// addSpares is step 2. The archive can have a partition that the topology lacks only if the control group has lost entries.
func (c *Control) addSpares(list *wire.SpareList, respond func(*wire.Response)) {
	if refusal := c.checkSpareRequest(); refusal != nil {
		respond(refusal)
		return
	}
	// The count is read first, because the archive gains a partition only after the topology has.
	leadership := c.placement
	c.config.CountArchivedPartitions(func(archivedCount int, err error) {
		c.config.Loop.Post(func() {
			switch {
			case c.placement != leadership:
				respond(wire.NewErrorResponse(wire.Code_CODE_NOT_LEADER, notLeaderMessage))
			case err != nil:
				respond(wire.NewErrorResponse(wire.Code_CODE_UNAVAILABLE, "list the partitions of the archive: %v", err))
			case archivedCount > topology.CountPartitions(c.machine.catalog.Topology):
				respond(wire.NewErrorResponse(wire.Code_CODE_INVALID_REQUEST,
					"the archive has partition %d, which the control group does not know; restore the cluster from a backup to continue it", archivedCount-1))
			default:
				c.proposeAddition(list, respond)
			}
		})
	})
}

func (c *Control) proposeAddition(list *wire.SpareList, respond func(*wire.Response)) {
	if refusal := c.checkSpareRequest(); refusal != nil {
		respond(refusal)
		return
	}
	p := c.placement
	if p.isProposing {
		c.config.Loop.PostAfter(additionRetryDelay, func() { c.proposeAddition(list, respond) })
		return
	}
	next, entry := c.machine.catalog.Topology.CloneVT(), &controlpb.Entry{}
	for index, spare := range list.GetSpares() {
		isNew, err := validateSpare(next, spare)
		if err != nil {
			respond(wire.NewErrorResponse(wire.Code_CODE_INVALID_REQUEST, "spares[%d]: %v", index, err))
			return
		}
		if isNew {
			sparesAddedStep.Record()
			topology.AddFoundingPartition(next, spare.Target)
			entry.AddedMemberships = append(entry.AddedMemberships, spare.Membership)
		}
	}
	// A repeat is logged too, which confirms that this node still leads.
	entry.Change = &controlpb.Entry_Topology{Topology: wire.Marshal(next)}
	p.isProposing, p.proposedChanges = true, []nodeChange{{&wire.NodeChange{}, respond}}
	c.propose(entry)
}

// validateSpare reports whether spare is the next partition of t. One that t has is valid, whatever its founders are.
func validateSpare(t *wire.Topology, spare *wire.Spare) (isNew bool, _ error) {
	membership, err := audit.ParseMembership(audit.GetNoteText(spare.Membership))
	if err != nil {
		return false, fmt.Errorf("membership is not a signed note, or %w", err)
	}
	isInactive := func(id uint32) bool {
		node := topology.FindNode(t, id)
		return node == nil || node.State != wire.NodeState_NODE_STATE_ACTIVE
	}
	switch id, nextID := int(membership.Partition), topology.CountPartitions(t); {
	case id < nextID:
		return false, nil
	case id > nextID || id >= config.MaxTotalPartitionCount:
		return false, fmt.Errorf("partition is %d, expected the next one, %d, and fewer than %d in all", id, nextID, config.MaxTotalPartitionCount)
	case membership.Parent != audit.Hash{} || membership.HasRepeatedKey():
		return false, errors.New("membership has a parent, or gives two nodes one key")
	case !slices.Equal(topology.EncodeNodeIDs(membership.ListNodes()), slices.Sorted(slices.Values(spare.Target))):
		return false, fmt.Errorf("target is %v, expected the nodes of the membership", spare.Target)
	case len(spare.Target) != len(t.Groups[0].Target) || slices.ContainsFunc(spare.Target, isInactive):
		return false, fmt.Errorf("target is %v, expected %d active nodes", spare.Target, len(t.Groups[0].Target))
	}
	return true, nil
}

// startFoundedSpares is step 3. Any time would be safe, but a founder that misses it counts
// like a lost disk, so the step waits for each one that is not dead.
func (c *Control) startFoundedSpares(next *wire.Topology) {
	for partition, placement := range next.Groups {
		if placement.State != wire.GroupState_GROUP_STATE_FOUNDING {
			continue
		}
		// No leader has reported yet, so Replicas are the founders.
		foundedCount, isAwaited := 0, false
		for _, id := range placement.Replicas {
			if slices.Contains(c.placement.founders[id].FoundedPartitions, uint32(partition)) {
				foundedCount++
			} else if c.getLiveness(id) != topology.Dead {
				isAwaited = true
			}
		}
		if !isAwaited && foundedCount > len(placement.Replicas)/2 {
			spareStartedStep.Record()
			placement.State = wire.GroupState_GROUP_STATE_SPARE
		}
	}
}
