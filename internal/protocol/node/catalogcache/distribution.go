package catalogcache

// Half of the nodes keep their token lease without the control group. A revocation thus binds
// every side of a split only once more than half of the nodes have a catalog with it.

import (
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/protocol/node/nodepb"
	"github.com/nivara-health/quorate/internal/protocol/topology"
)

const (
	catalogPollInterval = 200 * time.Millisecond
	maxCatalogPollCount = 5
)

// catalogPoll belongs to the gossiper's loop.
type catalogPoll struct {
	position     *nodepb.CatalogPosition
	awaitedNodes []group.NodeID
	memberCount  int
	done         func(isOnMajority bool)
}

// ConfirmDistribution calls done with true once more than half of the started members have
// this node's current catalog, or with false after a second. done must not block.
func (k *Cache) ConfirmDistribution(self group.NodeID, getTopology func() *wire.Topology, done func(isOnMajority bool)) {
	k.Loop.Post(func() {
		members := topology.ListStartedMembers(getTopology())
		poll := &catalogPoll{position: k.GetPosition(), memberCount: len(members), done: done}
		for _, member := range members {
			poll.awaitedNodes = append(poll.awaitedNodes, group.NodeID(member.Id))
		}
		k.polls = append(k.polls, poll)
		k.recordPosition(self, poll.position)
		k.continuePoll(poll, maxCatalogPollCount)
	})
}

func (k *Cache) continuePoll(poll *catalogPoll, remainingCount int) {
	switch index := slices.Index(k.polls, poll); {
	case index < 0:
	case remainingCount == 0:
		k.polls = slices.Delete(k.polls, index, index+1)
		poll.done(false)
	default:
		for _, id := range poll.awaitedNodes {
			k.SendRequest(id, 0)
		}
		k.Loop.PostAfter(catalogPollInterval, func() { k.continuePoll(poll, remainingCount-1) })
	}
}

func (k *Cache) recordPosition(from group.NodeID, position *nodepb.CatalogPosition) {
	k.polls = slices.DeleteFunc(k.polls, func(poll *catalogPoll) bool {
		if !nodepb.IsLater(poll.position, position) {
			poll.awaitedNodes = slices.DeleteFunc(poll.awaitedNodes, func(id group.NodeID) bool { return id == from })
		}
		isOnMajority := 2*len(poll.awaitedNodes) < poll.memberCount
		if isOnMajority {
			poll.done(true)
		}
		return isOnMajority
	})
}
