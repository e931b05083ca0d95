package topology

import (
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

const (
	// The cluster moves at most minMoveLimit replicas at once, or one for every nodesPerMove nodes.
	minMoveLimit = 4
	nodesPerMove = 30
	// maxIncomingCount bounds the replicas that one node receives at once.
	maxIncomingCount = 2
	// An outage of more than minOutageLimit nodes, and of more than one in outageDivisor, suspends replacement.
	minOutageLimit = 2
	outageDivisor  = 5
)

// Liveness is the control leader's opinion of a node.
type Liveness int

// The values are ordered by the time since the node last reported.
const (
	// Alive has reported within the last seconds.
	Alive Liveness = iota
	// Silent has not.
	Silent
	// Dead has been silent for the cluster's replace_after.
	Dead
)

// GroupReport is what a group's leader has reported within the last seconds.
type GroupReport struct {
	Leader uint32
	Voters []uint32
	// CurrentNodes are the voters whose replica is running and current.
	CurrentNodes []uint32
	// CurrentNonVoter is the placement's NonVoter if its replica is running and current, or else 0.
	CurrentNonVoter uint32
	// IsSettled is true if the leader follows the current target, and none of the placement's CancelledNodes can still take a vote.
	IsSettled bool
}

// Observation is the input of Plan.
type Observation struct {
	GetLiveness func(id uint32) Liveness
	// Groups is indexed like Topology.Groups; nil for a group without a leader's report.
	Groups []*GroupReport
	// DisableBalancing permits only the moves of ReasonDead and ReasonDrain.
	DisableBalancing bool
	// MayNameActingLeaders is false below version.ActingLeaders.
	MayNameActingLeaders bool
	// Loads may be nil. Plan records its round there.
	Loads *Loads
	// Zones is nil below version.ZoneHealing. Plan records its round there.
	Zones *ZoneHistory
	// Distances is nil if no zone may be ranked. Plan records its proposals there.
	Distances *Distances
	// Delays may be nil. Plan records its round there.
	Delays *Delays
	// BlocksRemoval marks the nodes that stay leaving while they are alive.
	BlocksRemoval map[uint32]bool
}

// Reason says why a replica or a leadership moves.
type Reason string

// The reasons for a replica, in order of priority, and those for a leadership.
const (
	ReasonDead    Reason = "dead"
	ReasonDrain   Reason = "drain"
	ReasonZone    Reason = "zone"
	ReasonQuorum  Reason = "quorum"
	ReasonBalance Reason = "balance"

	ReasonLatency Reason = "latency"
	ReasonLoad    Reason = "load"
)

// Move replaces one node in a group's target.
type Move struct {
	GroupIndex int
	From, To   uint32
	Reason     Reason
}

// Outcome describes one round of Plan.
type Outcome struct {
	Moves []Move
	// LeaderMoves are the changes of a partition's planned leader.
	LeaderMoves []Move
	// PenaltyChanges are the nodes that have a new LeaderPenalty.
	PenaltyChanges []*wire.TopologyNode
	// AreRanksChanged is true if other zones now have the best rank for leadership.
	AreRanksChanged bool
	// IsMassOutage is true while too many nodes are silent for a dead one to be replaced.
	IsMassOutage bool
	// LostZones are in ascending order.
	LostZones []string
	// LacksRoom is true if a lost zone's replica stays because every permitted destination lacks disk space or processor time.
	LacksRoom bool
}

type planner struct {
	*placer
	Observation
	Outcome
	// isCreating is true for the placement of a new cluster.
	isCreating bool
	// moveCount counts the moves in progress that change voters, and repairCount those of groups with a voter that is not current.
	moveCount, repairCount int
	// nonVoterCopyCount counts the running non-voters that are catching up.
	nonVoterCopyCount int
	incomingCounts    map[uint32]int
	// lostCount of the silent nodes are in a lost zone.
	silentCount, lostCount int
	// minReplicaCounts has the least count among each zone's candidates at the start of the round, and zoneRanks that zone's rank.
	minReplicaCounts map[string]int
	zoneRanks        map[string]uint32
}

// Plan updates t with the observed voters, begins the moves that are due and
// within the limits, balances the preferred leaders and completes removals.
func Plan(t *wire.Topology, observation Observation) Outcome {
	p := &planner{Observation: observation, incomingCounts: map[uint32]int{}}
	if p.Zones != nil {
		p.Zones.recordRound(tallyZones(t, observation))
		p.LostZones = p.Zones.listLostZones()
	}
	p.Delays.recordRound()
	p.placer = &placer{topology: t} // Its counts need the targets that followGroup leaves.
	for index, placement := range t.Groups {
		placement.ActingLeader = 0
		p.followGroup(t, placement, observation.Groups[index])
	}
	p.placer = newPlacer(t, p.isAvailable)
	p.isAvoided = p.Loads.isAvoided
	p.describeZones()
	p.Loads.recordRound(p.listAliveIDs(), len(t.Groups)-1)
	activeCount, healingCount := 0, 0
	for _, node := range t.Nodes {
		hasReplicas := CountReplicas(t, node.Id) > 0
		switch {
		case node.State == wire.NodeState_NODE_STATE_LEAVING && !hasReplicas && (!p.BlocksRemoval[node.Id] || !p.isAlive(node.Id)):
			node.State = wire.NodeState_NODE_STATE_REMOVED
		case isActive(node) && p.isAlive(node.Id):
			activeCount++
		case isActive(node) && hasReplicas:
			activeCount++
			if p.silentCount++; p.Zones.isHealing(node.Zone) {
				healingCount++
			}
			if p.Zones.isLost(node.Zone) {
				p.lostCount++
			}
		}
	}
	outageLimit := max(minOutageLimit, activeCount/outageDivisor)
	p.IsMassOutage = p.silentCount-healingCount > outageLimit
	moveLimit := max(minMoveLimit, activeCount/nodesPerMove)
	p.planMoves(moveLimit)
	if p.DisableBalancing {
		return p.Outcome
	}
	// The round trips and delays that are measured during a mass outage say little about the time after it.
	if p.silentCount-p.lostCount <= outageLimit {
		p.AreRanksChanged = p.Distances.updateRanks(t, p.Zones)
		p.updatePenalties()
		p.orderControlVoters()
		p.describeZones()
	}
	p.relieveSaturatedNodes(p.planLeaders(), moveLimit)
	return p.Outcome
}

// describeZones sets minReplicaCounts and zoneRanks.
func (p *planner) describeZones() {
	p.minReplicaCounts, p.zoneRanks = map[string]int{}, map[string]uint32{}
	for _, node := range p.candidates {
		if count, found := p.minReplicaCounts[node.Zone]; !found || p.getRank(node) < count {
			p.minReplicaCounts[node.Zone] = p.getRank(node)
		}
		p.zoneRanks[node.Zone] = max(p.zoneRanks[node.Zone], node.LeaderRank)
	}
}

func (p *planner) listAliveIDs() (ids []uint32) {
	for _, node := range p.topology.Nodes {
		if p.isAlive(node.Id) {
			ids = append(ids, node.Id)
		}
	}
	return ids
}

func (p *planner) planMoves(moveLimit int) {
	for index := range p.topology.Groups {
		p.assignVotes(index)
	}
	for _, reason := range []Reason{ReasonDead, ReasonDrain, ReasonZone, ReasonQuorum, ReasonBalance} {
		for index := range p.topology.Groups {
			switch {
			case p.moveCount >= moveLimit || !p.canMove(index):
			case reason != ReasonQuorum:
				p.planMove(index, reason)
			case index < len(p.topology.Groups)-1 && p.mayMoveForQuorum(index):
				p.planQuorumMove(index)
			}
		}
	}
	// A missing voter is the greater risk, so its copy does not share the links with that of a non-voter.
	for index := range p.topology.Groups {
		if p.repairCount == 0 && p.nonVoterCopyCount < moveLimit {
			p.planNonVoterMove(index)
		}
	}
}

func (p *planner) isAlive(id uint32) bool { return p.GetLiveness(id) == Alive }

// isAvailable reports whether the node may receive a replica.
func (p *planner) isAvailable(id uint32) bool { return p.isAlive(id) && !p.Zones.isLost(p.getZone(id)) }

func subtractIDs(ids, removed []uint32) []uint32 {
	return slices.DeleteFunc(slices.Clone(ids), func(id uint32) bool { return slices.Contains(removed, id) })
}

// followGroup records the group's voters, cancels a move whose destination has
// become unusable, and counts the moves in progress.
func (p *planner) followGroup(t *wire.Topology, placement *wire.GroupPlacement, report *GroupReport) {
	if report == nil {
		return
	}
	if !hasSameIDs(report.Voters, placement.Replicas) {
		placement.Replicas = orderLike(report.Voters, placement.Target)
	}
	if report.IsSettled {
		placement.CancelledNodes = nil
	}
	placement.CancelledNodes = subtractIDs(placement.CancelledNodes, append([]uint32{placement.NonVoter}, placement.Replicas...))
	incoming := subtractIDs(ListTargetVoters(placement), placement.Replicas)
	if slices.ContainsFunc(incoming, func(id uint32) bool { return !isActive(FindNode(t, id)) || !p.isAvailable(id) }) {
		// The report may be old, and the leader goes on with the move until it has the new target.
		placement.CancelledNodes = append(subtractIDs(placement.CancelledNodes, incoming), incoming...)
		previous, others := placement.Target, subtractIDs(placement.Target, placement.Replicas)
		placement.Target, placement.NonVoter = orderLike(placement.Replicas, previous), 0
		if len(placement.Target) < len(previous) {
			setNonVoter(placement, others[len(others)-1])
		}
		return
	}
	for _, id := range incoming {
		p.countMove(id, report)
	}
	if id := placement.NonVoter; id != 0 && report.CurrentNonVoter != id && p.isAvailable(id) {
		p.nonVoterCopyCount++
		p.incomingCounts[id]++
	}
}

func (p *planner) countMove(to uint32, report *GroupReport) {
	p.moveCount++
	p.incomingCounts[to]++
	if len(report.CurrentNodes) < len(report.Voters) {
		p.repairCount++
	}
}

func hasSameIDs(a, b []uint32) bool { return len(a) == len(b) && len(subtractIDs(a, b)) == 0 }

// orderLike returns ids with those that are in order first, in that order.
func orderLike(ids, order []uint32) []uint32 {
	return append(subtractIDs(order, subtractIDs(order, ids)), subtractIDs(ids, order)...)
}

// canMove reports whether the group has a leader with a current majority, and no move in progress.
func (p *planner) canMove(index int) bool {
	placement, report := p.topology.Groups[index], p.Groups[index]
	return report != nil && len(report.CurrentNodes) > len(report.Voters)/2 && hasSameIDs(ListTargetVoters(placement), placement.Replicas)
}

// mayMoveOptionally reports whether the group may begin a move that nothing forces.
func (p *planner) mayMoveOptionally(index int) bool {
	return !p.DisableBalancing && p.silentCount == 0 && len(p.Groups[index].CurrentNodes) >= len(p.topology.Groups[index].Target)
}

// planMove moves the first voter of the group for which reason holds and a destination exists.
func (p *planner) planMove(index int, reason Reason) {
	placement, report := p.topology.Groups[index], p.Groups[index]
	target := placement.Target
	isOptional := reason == ReasonZone || reason == ReasonBalance
	if isOptional && !p.mayMoveOptionally(index) {
		return
	}
	// The preferred leader is considered last.
	for _, from := range slices.Backward(ListTargetVoters(placement)) {
		if !p.isDue(from, target, report, reason) {
			continue
		}
		to, excess := p.chooseRankedDestination(index, from, reason)
		isNonVoter := false
		if to == nil && !isOptional {
			to, isNonVoter = p.chooseCrowdedDestination(index, from, reason)
		}
		if to == nil && isNonVoter && reason == ReasonDead && p.Zones.isHealing(p.getZone(from)) {
			setNonVoter(placement, from) // With its vote, a cold start would need every other machine with its data.
			return
		}
		// A busy destination is awaited, because a worse one would have to be corrected later.
		if to == nil || p.incomingCounts[to.Id] >= maxIncomingCount || isOptional && !p.isImprovement(target, from, to.Id, excess, reason) {
			continue
		}
		if isNonVoter {
			setNonVoter(placement, from) // It gives up its vote first, and then moves as the non-voter.
			return
		}
		p.beginMove(Move{GroupIndex: index, From: from, To: to.Id, Reason: reason})
		return
	}
}

// chooseDestination is chooseNode for the replica on from. If that is in a lost zone, the destination must stay within maxShare.
func (p *planner) chooseDestination(
	index int, from uint32, maxShare float64, isPermitted func(*wire.TopologyNode) bool,
) (chosen *wire.TopologyNode, excess int) {
	target, mayHost, lacksRoom := p.topology.Groups[index].Target, acceptAnyDestination, false
	if p.Zones.isLost(p.getZone(from)) {
		mayHost = p.mayHostReplica(index, maxShare)
	}
	chosen, excess = p.chooseNode(subtractIDs(target, []uint32{from}), len(target), func(node *wire.TopologyNode) bool {
		if node.Id == from || !isPermitted(node) {
			return false
		}
		hasRoom := mayHost(node)
		lacksRoom = lacksRoom || !hasRoom
		return hasRoom
	})
	p.LacksRoom = p.LacksRoom || chosen == nil && lacksRoom
	return chosen, excess
}

// chooseCrowdedDestination is for a voter that no node may replace. The replica can go anywhere without its vote.
// It takes its vote along only if an operator drains it, and has left the cluster too few zones for anything else.
func (p *planner) chooseCrowdedDestination(index int, from uint32, reason Reason) (chosen *wire.TopologyNode, isNonVoter bool) {
	placement := p.topology.Groups[index]
	voterCount := len(ListTargetVoters(placement))
	isNonVoter = placement.NonVoter == 0 && p.mayHaveNonVoter(placement) &&
		// A vote that could stay in a third zone is not given up for a drain.
		(reason == ReasonDead || !p.canSpreadVoters(voterCount) && p.canSpreadVoters(voterCount-1))
	if isNonVoter || reason == ReasonDrain && !p.canSpreadVoters(voterCount) {
		chosen, _ = p.chooseDestination(index, from, maxHealingShare, acceptAnyDestination)
	}
	return chosen, isNonVoter
}

func (p *planner) beginMove(move Move) {
	placement := p.topology.Groups[move.GroupIndex]
	p.countReplica(move.From, placement.Target, -1)
	placement.Target[slices.Index(placement.Target, move.From)] = move.To
	p.countReplica(move.To, placement.Target, 1)
	if placement.NonVoter == move.From {
		placement.NonVoter = move.To
		p.nonVoterCopyCount++
		p.incomingCounts[move.To]++
	} else {
		p.countMove(move.To, p.Groups[move.GroupIndex])
	}
	p.Moves = append(p.Moves, move)
}

func (p *planner) isDue(id uint32, target []uint32, report *GroupReport, reason Reason) bool {
	switch reason {
	case ReasonDead:
		// A zone of several nodes is awaited for longer than one node. A node that only the control leader cannot hear keeps its replicas.
		zone := p.getZone(id)
		isDead := p.Zones.isHealing(zone) || p.GetLiveness(id) == Dead && (p.zoneSizes[zone] == 1 || p.Zones.getFaultyRounds(zone) == 0)
		return !p.IsMassOutage && isDead && !slices.Contains(report.CurrentNodes, id)
	case ReasonDrain:
		return !isActive(FindNode(p.topology, id))
	case ReasonZone:
		return p.getZoneExcess(target, id) > 0
	default:
		node := FindNode(p.topology, id)
		for zone, minCount := range p.minReplicaCounts {
			if p.replicaCounts[id] > minCount+1 && (p.zoneRanks[zone] <= node.GetLeaderRank() || p.countByZone(target)[zone] == 0) {
				return true
			}
		}
		return false
	}
}

// getZoneExcess returns the number of replicas by which the zone of id exceeds the limit in target.
func (p *planner) getZoneExcess(target []uint32, id uint32) int {
	return p.countByZone(target)[p.getZone(id)] - p.getZoneLimit(len(target))
}

// isImprovement reports whether a move that nothing forces serves its reason. excess is that of the destination's zone.
func (p *planner) isImprovement(target []uint32, from, to uint32, excess int, reason Reason) bool {
	if reason == ReasonZone {
		return p.getZoneExcess(target, from) > excess
	}
	return excess == 0 && p.replicaCounts[from] > p.replicaCounts[to]+1 && !p.isAvoided(to)
}
