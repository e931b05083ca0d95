package topology

// A node that no handover can relieve, because it is weak or leads a hot partition, gives up follower replicas to other
// nodes of its zone. Each costs a snapshot, so this waits until the saturation has lasted, and a night does not undo it.

import (
	"cmp"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/protocol/topology/leaders"
)

const (
	// A node that has given up a replica is the last choice for another for avoidedRoundCount rounds, which are two days.
	avoidedRoundCount = 2 * 24 * 3600 * 4
	// minReplicaUtilization is what a replica must cost its node to be worth a copy.
	minReplicaUtilization = 0.005
)

// saturation is the part of Loads for one node.
type saturation struct{ roundCount, avoidedUntilRound int }

// isAvoided accepts a nil l.
func (l *Loads) isAvoided(id uint32) bool {
	return l != nil && l.roundCount < l.saturations[id].avoidedUntilRound
}

// relieveSaturatedNodes moves at most one replica of each node. utilizations are those of the planned leaders and replicas. A node
// begins once it has been saturated for as long as a zone's loss takes, and ends once it is within maxOptionalShare.
func (p *planner) relieveSaturatedNodes(utilizations map[uint32]float64, moveLimit int) {
	if p.Loads == nil || p.Zones == nil {
		return
	}
	saturations := map[uint32]saturation{}
	for _, node := range p.topology.Nodes {
		state := p.Loads.saturations[node.Id]
		if utilization := utilizations[node.Id]; utilization > leaders.SaturatedUtilization {
			state.roundCount++
		} else if utilization <= maxOptionalShare || state.roundCount < p.Zones.lossRounds {
			state.roundCount = 0
		}
		if state.roundCount >= p.Zones.lossRounds && p.moveCount < moveLimit && p.planLoadMove(node, utilizations) {
			state.avoidedUntilRound = p.Loads.roundCount + avoidedRoundCount
		}
		saturations[node.Id] = state
	}
	p.Loads.saturations = saturations
}

// planLoadMove moves the most costly follower of from for which its zone has room, and reports whether there was one.
func (p *planner) planLoadMove(from *wire.TopologyNode, utilizations map[uint32]float64) bool {
	replicas := slices.Clone(p.Loads.getNode(from.Id).Replicas)
	slices.SortStableFunc(replicas, func(a, b ReplicaLoad) int { return cmp.Compare(b.Work, a.Work) })
	for _, replica := range replicas {
		index := replica.GroupIndex
		cores := p.Loads.getCost(index).follower
		if cores < minReplicaUtilization*p.Loads.getCapacity(from.Id) || !p.canMove(index) || !p.mayMoveOptionally(index) ||
			slices.Index(ListTargetVoters(p.topology.Groups[index]), from.Id) <= 0 {
			continue
		}
		getUtilization := func(id uint32) float64 { return utilizations[id] + cores/p.Loads.getCapacity(id) }
		mayHost := p.mayHostReplica(index, maxOptionalShare)
		destinations := slices.DeleteFunc(slices.Clone(p.candidates), func(node *wire.TopologyNode) bool {
			return node.Zone != from.Zone || slices.Contains(p.topology.Groups[index].Target, node.Id) || p.Loads.isAvoided(node.Id) ||
				p.incomingCounts[node.Id] >= maxIncomingCount || getUtilization(node.Id) > maxOptionalShare || !mayHost(node)
		})
		if len(destinations) > 0 {
			to := slices.MinFunc(destinations, func(a, b *wire.TopologyNode) int { return cmp.Compare(getUtilization(a.Id), getUtilization(b.Id)) })
			utilizations[to.Id] = getUtilization(to.Id)
			p.beginMove(Move{GroupIndex: index, From: from.Id, To: to.Id, Reason: ReasonLoad})
			return true
		}
	}
	return false
}
