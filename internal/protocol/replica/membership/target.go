package membership

import (
	"slices"

	"github.com/nivara-health/quorate/internal/contract/group"
)

// VoteRules says how the machines of a target vote. The zero value gives each a vote, in one zone.
type VoteRules struct {
	// NonVoter is a machine of the target that stays a learner, or 0.
	NonVoter group.NodeID
	// GetZone returns "" for a machine that it does not know.
	GetZone func(group.NodeID) string
}

func (p *Planner) getZone(node group.NodeID) string {
	if p.GetZone == nil {
		return ""
	}
	return p.GetZone(node)
}

func (p *Planner) isTargetVoter(node group.NodeID) bool {
	return node != p.NonVoter && slices.Contains(p.Target, node)
}

// hasRoomInZone reports whether voters have no more machines in zone than the target gives a vote there. A machine of an
// unknown zone counts in each. Every target spreads its votes, so this keeps the voters spread even if they are several targets behind.
func (p *Planner) hasRoomInZone(voters []uint64, zone string) bool {
	room := 0
	for _, node := range p.Target {
		if p.isTargetVoter(node) && p.getZone(node) == zone {
			room++
		}
	}
	for _, voter := range voters {
		if voterZone := p.getZone(GetNodeID(voter)); voterZone == zone || voterZone == "" {
			room--
		}
	}
	return room >= 0
}

// countCurrent returns how many of voters are current.
func (p *Planner) countCurrent(voters []uint64) (count int) {
	for _, voter := range voters {
		if slices.Contains(p.CurrentNodes, GetNodeID(voter)) {
			count++
		}
	}
	return count
}
