package control

// The leader plans placement from the nodes' reports, and logs each resulting
// topology whole. What it has observed is not replicated: a new leader starts to
// count every node's silence from zero.

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/protocol/control/controlpb"
	"github.com/nivara-health/quorate/internal/protocol/topology"
)

const (
	// ReportInterval is how often each node reports to the leader.
	ReportInterval = 500 * time.Millisecond
	// planInterval is the unit of the timeouts below. They count ticks, so a stall of the leader is not blamed on a node.
	planInterval = 250 * time.Millisecond
	// silentTicks without a report make a node silent, and a group's report obsolete.
	silentTicks = 8
	// minDeadTicks lets all nodes of an outage become silent before the first is dead.
	minDeadTicks = 12
	// maxQueuedTasks is the loop's queue length above which reports are dropped.
	maxQueuedTasks = 8192
)

var (
	zonesRankedStep        = probe.NewStep("control.zones_ranked")
	slowNodeStep           = probe.NewStep("control.slow_node")
	moveStartedStep        = probe.NewStep("control.move_started")
	leaderMovedByLoadStep  = probe.NewStep("control.leader_moved_by_load")
	replicaMovedByLoadStep = probe.NewStep("control.replica_moved_by_load")
)

// GroupReport is one group in a node's report.
type GroupReport struct {
	topology.GroupReport
	ID   group.ID
	Term uint64
	// SettledEpoch and SettledLogIndex name the catalog for which IsSettled holds.
	SettledEpoch, SettledLogIndex uint64
	tick                          int
}

// nodeChange is an operator's request that has not been answered.
type nodeChange struct {
	*wire.NodeChange
	respond func(*wire.Response)
}

// placementState belongs to one term of leadership.
type placementState struct {
	tickCount int
	// The topology has not changed since topologyLogIndex.
	topologyLogIndex uint64
	// reportTicks holds the tick of each node's last report.
	reportTicks   map[uint32]int
	blocksRemoval map[uint32]bool
	founders      map[uint32]FounderReport
	groups        map[group.ID]GroupReport
	loads         topology.Loads
	zones         *topology.ZoneHistory
	// lastOutcome is that of the last round.
	lastOutcome topology.Outcome
	distances   topology.Distances
	delays      topology.Delays
	// isProposing is true while a topology is in flight. Its application answers proposedChanges.
	isProposing                    bool
	queuedChanges, proposedChanges []nodeChange
}

// RecordReport notes that a node runs and leads groups. load may be nil. It is safe for concurrent use.
func (c *Control) RecordReport(from group.NodeID, groups []GroupReport, load *topology.LoadReport, blocksRemoval bool) {
	if c.config.Loop.GetQueueLength() >= maxQueuedTasks {
		return
	}
	c.config.Loop.Post(func() {
		p := c.placement
		if p == nil {
			return
		}
		p.reportTicks[uint32(from)], p.blocksRemoval[uint32(from)] = p.tickCount, blocksRemoval
		if load != nil {
			p.loads.RecordReport(uint32(from), *load)
		}
		for _, report := range groups {
			if known := p.groups[report.ID]; report.Term >= known.Term || p.tickCount-known.tick > silentTicks {
				report.tick = p.tickCount
				p.groups[report.ID] = report
			}
		}
	})
}

func (c *Control) getDeadTicks() int {
	return max(int(cmp.Or(time.Duration(c.config.Cluster.ReplaceAfter), config.DefaultReplaceAfter)/planInterval), minDeadTicks)
}

func (c *Control) getLiveness(id uint32) topology.Liveness {
	p := c.placement
	reportTick, hasReported := p.reportTicks[id]
	switch elapsedTicks := p.tickCount - reportTick; {
	case elapsedTicks > c.getDeadTicks():
		return topology.Dead
	case elapsedTicks > silentTicks || !hasReported:
		return topology.Silent
	default:
		return topology.Alive
	}
}

// RecordRoundTrips takes ownership of a node's round trips by zone, and of its neighbors' delays. It is safe for concurrent use.
func (c *Control) RecordRoundTrips(from group.NodeID, roundTrips map[string]time.Duration, delays map[uint32]time.Duration) {
	if c.config.Loop.GetQueueLength() < maxQueuedTasks {
		c.config.Loop.Post(func() {
			if c.placement != nil {
				c.placement.distances.RecordReport(uint32(from), roundTrips)
				c.placement.delays.RecordReport(uint32(from), delays)
			}
		})
	}
}

// advancePlacement records the first topology, and proposes the operators' changes.
func (c *Control) advancePlacement() {
	if c.placement == nil {
		c.placement = &placementState{reportTicks: map[uint32]int{}, blocksRemoval: map[uint32]bool{}, groups: map[group.ID]GroupReport{}}
		c.placement.topologyLogIndex, c.placement.founders = c.machine.catalog.LogIndex, map[uint32]FounderReport{}
		c.placement.zones = topology.NewZoneHistory(c.getDeadTicks())
		c.schedulePlan(c.placement)
	}
	p, current := c.placement, c.machine.catalog.Topology
	switch {
	case p.isProposing || c.status.HandingOver:
	case current == nil:
		// No replica can have moved yet. A node that was added later does not know the initial placement.
		if len(c.config.Cluster.ControlReplicas) > 0 {
			c.proposeTopology(topology.ConvertConfig(c.config.Cluster))
		}
	case len(p.queuedChanges) > 0:
		next := current.CloneVT()
		for _, change := range p.queuedChanges {
			if c.handleRepeatedChange(change) {
				continue
			}
			switch err := topology.ApplyChange(next, change.NodeChange); {
			case err == nil:
				p.proposedChanges = append(p.proposedChanges, change)
			case errors.Is(err, topology.ErrUnknownNode):
				change.respond(wire.NewErrorResponse(wire.Code_CODE_NOT_FOUND, "%v", err))
			default:
				change.respond(wire.NewErrorResponse(wire.Code_CODE_INVALID_REQUEST, "%v", err))
			}
		}
		if version.UnstartedNodes.AppliesAt(c.getProtocolVersion()) {
			topology.MarkAddedNodes(current, next)
		}
		// A change without effect is logged too, which confirms that this node still leads.
		if p.queuedChanges = nil; len(p.proposedChanges) > 0 {
			c.proposeTopology(next)
		}
	}
}

func (c *Control) schedulePlan(p *placementState) {
	c.config.Loop.PostAfter(planInterval, func() {
		if c.placement != p {
			return
		}
		c.schedulePlan(p)
		if p.tickCount++; p.tickCount > silentTicks && !p.isProposing && !c.status.HandingOver && c.machine.catalog.Topology != nil {
			c.planMoves(p)
		}
	})
}

func (c *Control) planMoves(p *placementState) {
	next := c.machine.catalog.Topology.CloneVT()
	observation := topology.Observation{
		GetLiveness: c.getLiveness, Groups: make([]*topology.GroupReport, len(next.Groups)),
		DisableBalancing: c.config.Cluster.DisableBalancing, Loads: &p.loads, BlocksRemoval: p.blocksRemoval,
		Delays: &p.delays, Zones: p.zones, Distances: &p.distances,
		MayNameActingLeaders: version.ActingLeaders.AppliesAt(c.getProtocolVersion()),
	}
	p.distances.PreferredZone = c.config.Cluster.PreferredZone
	for index := range next.Groups {
		if report, found := p.groups[topology.GetGroupID(index, topology.CountPartitions(next))]; found && p.tickCount-report.tick <= silentTicks {
			report.IsSettled = c.isSettled(report)
			observation.Groups[index] = &report.GroupReport
		}
	}
	for _, node := range next.Nodes {
		_, hasReported := p.reportTicks[node.Id]
		node.IsUnstarted = node.IsUnstarted && !hasReported
	}
	c.startFoundedSpares(next)
	outcome := topology.Plan(next, observation)
	c.logOutages(p.lastOutcome, outcome)
	p.lastOutcome = outcome
	if outcome.AreRanksChanged {
		zonesRankedStep.Record()
		c.config.Logger.Info("leaders move to other zones", "zones", topology.ListLeaderZones(next))
	}
	for _, node := range outcome.PenaltyChanges {
		if id := group.NodeID(node.Id).String(); node.LeaderPenalty == wire.LeaderPenalty_LEADER_PENALTY_NONE {
			c.config.Logger.Info("a node that was slow may lead again", "slow_node", id)
		} else {
			slowNodeStep.Record()
			c.config.Logger.Warn("leaders leave a node that answers slowly", "slow_node", id, "delay", p.delays.GetLatestDelay(node.Id))
		}
	}
	for _, move := range outcome.Moves {
		moveStartedStep.Record()
		if move.Reason == topology.ReasonLoad {
			replicaMovedByLoadStep.Record()
		}
		c.logMove("moving a replica", move)
	}
	for _, move := range outcome.LeaderMoves {
		if move.Reason == topology.ReasonLoad {
			leaderMovedByLoadStep.Record()
		}
		c.logMove("moving a leader", move)
	}
	if !proto.Equal(next, c.machine.catalog.Topology) {
		c.proposeTopology(next)
	}
}

func (c *Control) logOutages(previous, outcome topology.Outcome) {
	logger := c.config.Logger
	if outcome.IsMassOutage && !previous.IsMassOutage {
		logger.Error("too many nodes are silent; no replica is replaced until they return, their zone heals or an operator removes them")
	} else if previous.IsMassOutage && !outcome.IsMassOutage {
		logger.Info("the mass outage has ended")
	}
	for _, zone := range outcome.LostZones {
		if !slices.Contains(previous.LostZones, zone) {
			logger.Error("a zone is lost; its replicas will move unless it returns", "zone", zone)
		}
	}
	for _, zone := range previous.LostZones {
		if !slices.Contains(outcome.LostZones, zone) {
			logger.Info("a zone has returned", "zone", zone)
		}
	}
	if outcome.LacksRoom && !previous.LacksRoom {
		logger.Error("no node has the disk space and the processor time for a replica of a lost zone; add nodes")
	}
}

// isSettled reports whether the leader has confirmed the target of the current topology.
func (c *Control) isSettled(report GroupReport) bool {
	return report.SettledEpoch == c.machine.catalog.Epoch && report.SettledLogIndex >= c.placement.topologyLogIndex
}

func (c *Control) logMove(message string, move topology.Move) {
	id := topology.GetGroupID(move.GroupIndex, topology.CountPartitions(c.machine.catalog.Topology))
	c.config.Logger.Info(message, "group", id,
		"from", group.NodeID(move.From).String(), "to", group.NodeID(move.To).String(), "reason", string(move.Reason))
}

func (c *Control) proposeTopology(next *wire.Topology) {
	c.placement.isProposing = true
	c.propose(&controlpb.Entry{Change: &controlpb.Entry_Topology{Topology: wire.Marshal(next)}, NodeChanges: c.encodeProposedChanges()})
}

// finishTopologyProposal follows the application of a topology. A leader has
// applied all entries of earlier terms, so the topology is its own.
func (c *Control) finishTopologyProposal() {
	if p := c.placement; p != nil {
		for _, change := range p.proposedChanges {
			change.respond(&wire.Response{})
		}
		p.isProposing, p.proposedChanges = false, nil
		p.topologyLogIndex = c.machine.catalog.LogIndex
	}
}

func (c *Control) queueNodeChange(change *wire.NodeChange, respond func(*wire.Response)) {
	if !c.status.Leading {
		respond(wire.NewErrorResponse(wire.Code_CODE_NOT_LEADER, notLeaderMessage))
		return
	}
	if c.machine.catalog.Topology == nil {
		respond(wire.NewErrorResponse(wire.Code_CODE_UNAVAILABLE, "the control group has not recorded the topology yet"))
		return
	}
	if err := c.validateNode(change.Node); err != nil {
		respond(wire.NewErrorResponse(wire.Code_CODE_INVALID_REQUEST, "%v", err))
		return
	}
	c.placement.queuedChanges = append(c.placement.queuedChanges, nodeChange{change, respond})
	c.advancePlacement()
}

func (c *Control) validateNode(node *wire.TopologyNode) error {
	peer := config.Peer{URL: node.GetUrl(), Zone: node.GetZone()}
	switch {
	case node == nil || node.State < wire.NodeState_NODE_STATE_ACTIVE || node.State > wire.NodeState_NODE_STATE_LEAVING:
		return errors.New("node is not set, or its state is not active, draining or leaving")
	case peer.URL == "":
		return nil
	case peer.UsesTLS() != c.config.Cluster.Nodes[0].UsesTLS():
		return errors.New("url has another scheme than the other nodes' URLs")
	default:
		return peer.Validate()
	}
}

func (c *Control) abandonPlacement() {
	if p := c.placement; p != nil {
		for _, change := range p.queuedChanges {
			change.respond(wire.NewErrorResponse(wire.Code_CODE_NOT_LEADER, notLeaderMessage))
		}
		for _, change := range p.proposedChanges {
			change.respond(wire.NewErrorResponse(wire.Code_CODE_OUTCOME_UNKNOWN, "the control group's leader changed"))
		}
	}
	c.placement = nil
}
