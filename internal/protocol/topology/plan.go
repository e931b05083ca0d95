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
	// Loads may be nil. Plan records its moves there.
	Loads *LoadHistory
	// BlocksRemoval marks the nodes that stay leaving while they are alive.
	BlocksRemoval map[uint32]bool
}

// Reason says why a replica moves.
type Reason string

// The reasons, in order of priority.
const (
	ReasonDead    Reason = "dead"
	ReasonDrain   Reason = "drain"
	ReasonZone    Reason = "zone"
	ReasonBalance Reason = "balance"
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
	// LeaderMoves are the changes of a preferred leader by load.
	LeaderMoves []Move
	// IsMassOutage is true while too many nodes are silent for a dead one to be replaced.
	IsMassOutage bool
}

type planner struct {
	*placer
	Observation
	Outcome
	moveCount      int
	incomingCounts map[uint32]int
	silentCount    int
	// minReplicaCount is at most the count of any candidate at the start of the round.
	minReplicaCount int
}

// Plan updates t with the observed voters, begins the moves that are due and
// within the limits, balances the preferred leaders and completes removals.
func Plan(t *wire.Topology, observation Observation) Outcome {
	p := &planner{Observation: observation, incomingCounts: map[uint32]int{}}
	for index, placement := range t.Groups {
		p.followGroup(t, placement, observation.Groups[index])
	}
	p.placer = newPlacer(t, p.isAlive)
	p.minReplicaCount = len(t.Groups)
	for _, node := range p.candidates {
		p.minReplicaCount = min(p.minReplicaCount, p.replicaCounts[node.Id])
	}
	activeCount := 0
	for _, node := range t.Nodes {
		hasReplicas := CountReplicas(t, node.Id) > 0
		switch {
		case node.State == wire.NodeState_NODE_STATE_LEAVING && !hasReplicas && (!p.BlocksRemoval[node.Id] || !p.isAlive(node.Id)):
			node.State = wire.NodeState_NODE_STATE_REMOVED
		case isActive(node) && p.isAlive(node.Id):
			activeCount++
		case isActive(node) && hasReplicas:
			activeCount++
			p.silentCount++
		}
	}
	p.IsMassOutage = p.silentCount > max(minOutageLimit, activeCount/outageDivisor)
	moveLimit := max(minMoveLimit, activeCount/nodesPerMove)
	for _, reason := range []Reason{ReasonDead, ReasonDrain, ReasonZone, ReasonBalance} {
		for index := range t.Groups {
			if p.moveCount < moveLimit && p.canMove(index) {
				p.planMove(index, p.Groups[index], reason)
			}
		}
	}
	if !p.IsMassOutage && !p.DisableBalancing {
		// A silent node stays preferred until it is dead, so that a restart moves no other leader.
		p.balanceLeaders(func(id uint32) bool { return isActive(FindNode(t, id)) && p.GetLiveness(id) != Dead })
		if p.Loads != nil {
			p.balanceLoad(moveLimit)
		}
	}
	return p.Outcome
}

func (p *planner) isAlive(id uint32) bool { return p.GetLiveness(id) == Alive }

func subtractIDs(ids, removed []uint32) []uint32 {
	return slices.DeleteFunc(slices.Clone(ids), func(id uint32) bool { return slices.Contains(removed, id) })
}

// followGroup records the group's voters, cancels a move whose destination has
// become unusable, and counts the moves in progress.
func (p *planner) followGroup(t *wire.Topology, placement *wire.GroupPlacement, report *GroupReport) {
	if report == nil {
		return
	}
	if len(subtractIDs(report.Voters, placement.Replicas)) > 0 {
		placement.Replicas = orderLike(report.Voters, placement.Target)
	}
	if report.IsSettled {
		placement.CancelledNodes = nil
	}
	placement.CancelledNodes = subtractIDs(placement.CancelledNodes, placement.Replicas)
	incoming := subtractIDs(placement.Target, placement.Replicas)
	if slices.ContainsFunc(incoming, func(id uint32) bool { return !isActive(FindNode(t, id)) || !p.isAlive(id) }) {
		// The report may be old, and the leader goes on with the move until it has the new target.
		placement.CancelledNodes = append(subtractIDs(placement.CancelledNodes, incoming), incoming...)
		placement.Target = orderLike(placement.Replicas, placement.Target)
		return
	}
	for _, id := range incoming {
		p.moveCount++
		p.incomingCounts[id]++
	}
}

// orderLike returns ids with those that are in order first, in that order.
func orderLike(ids, order []uint32) []uint32 {
	return append(subtractIDs(order, subtractIDs(order, ids)), subtractIDs(ids, order)...)
}

// canMove reports whether the group has a leader with a current majority, and no move in progress.
func (p *planner) canMove(index int) bool {
	placement, report := p.topology.Groups[index], p.Groups[index]
	return report != nil && len(report.CurrentNodes) > len(report.Voters)/2 && len(subtractIDs(placement.Target, placement.Replicas)) == 0
}

// planMove moves the first replica of the group for which reason holds and a destination exists.
func (p *planner) planMove(index int, report *GroupReport, reason Reason) (hasMoved bool) {
	target := p.topology.Groups[index].Target
	isOptional := reason == ReasonZone || reason == ReasonBalance
	if isOptional && (p.DisableBalancing || p.silentCount > 0 || len(report.CurrentNodes) < len(target)) {
		return false
	}
	// The preferred leader is considered last.
	for position, from := range slices.Backward(target) {
		if !p.isDue(from, target, report, reason) {
			continue
		}
		kept := slices.Delete(slices.Clone(target), position, position+1)
		to, excess := p.chooseNode(kept, target, len(target))
		// A busy destination is awaited, because a worse one would have to be corrected later.
		if to == nil || p.incomingCounts[to.Id] >= maxIncomingCount || isOptional && !p.isImprovement(target, from, to.Id, excess, reason) {
			continue
		}
		if reason == ReasonDead {
			restoreCountBalance(p.topology, FindNode(p.topology, from)) // For its return.
		}
		p.beginMove(Move{GroupIndex: index, From: from, To: to.Id, Reason: reason})
		return true
	}
	return false
}

func (p *planner) beginMove(move Move) {
	target := p.topology.Groups[move.GroupIndex].Target
	target[slices.Index(target, move.From)] = move.To
	p.replicaCounts[move.From]--
	p.replicaCounts[move.To]++
	p.incomingCounts[move.To]++
	p.moveCount++
	p.Moves = append(p.Moves, move)
}

func (p *planner) isDue(id uint32, target []uint32, report *GroupReport, reason Reason) bool {
	switch reason {
	case ReasonDead:
		// A node that only the control leader cannot hear keeps its replicas.
		return !p.IsMassOutage && p.GetLiveness(id) == Dead && !slices.Contains(report.CurrentNodes, id)
	case ReasonDrain:
		return !isActive(FindNode(p.topology, id))
	case ReasonZone:
		return p.getZoneExcess(target, id) > 0
	default:
		return p.replicaCounts[id] > p.minReplicaCount+1 && !FindNode(p.topology, id).GetReceivedLoad()
	}
}

// getZoneExcess returns the number of replicas by which the zone of id exceeds the limit in target.
func (p *planner) getZoneExcess(target []uint32, id uint32) int {
	return p.countByZone(target)[FindNode(p.topology, id).GetZone()] - p.getZoneLimit(len(target))
}

// isImprovement reports whether a move that nothing forces serves its reason. excess is that of the destination's zone.
func (p *planner) isImprovement(target []uint32, from, to uint32, excess int, reason Reason) bool {
	if reason == ReasonZone {
		return p.getZoneExcess(target, from) > excess
	}
	return excess == 0 && p.replicaCounts[from] > p.replicaCounts[to]+1 && !isRelieved(FindNode(p.topology, to))
}
