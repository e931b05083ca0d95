package node

import (
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/contract/network"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/catalog"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/protocol/node/nodepb"
)

const (
	// refreshTimeout ends one round of a refresh. A caller waits for at most two rounds.
	refreshTimeout = 250 * time.Millisecond
	// fetchInterval spaces the fetches that heartbeats prompt.
	fetchInterval         = 500 * time.Millisecond
	maxRefreshWaiterCount = 65536
)

var catalogFetchedStep = probe.NewStep("node.catalog_fetched")

// catalogKeeper holds the newest catalog that this node has seen, from its own
// control replica, its cache or any peer. It runs on the gossiper's loop.
type catalogKeeper struct {
	loop       loop.Loop
	network    network.Network
	control    *groupEntry
	logger     *slog.Logger
	save       func(encoded []byte)
	onTopology func(*wire.Topology)

	// current and waiterCount are safe for concurrent use.
	current     atomic.Pointer[catalog.Catalog]
	waiterCount atomic.Int64

	encoded       []byte
	nextFetchTime time.Duration
	round         *refreshRound
	// nextWaiters arrived after the current round began, so its replies may be too old for them.
	nextWaiters []func()
	polls       []*catalogPoll
}

type refreshRound struct {
	tag          uint64
	waiters      []func()
	awaitedNodes []group.NodeID
}

// getPosition returns nil if there is no catalog.
func (k *catalogKeeper) getPosition() *nodepb.CatalogPosition {
	current := k.current.Load()
	if current == nil {
		return nil
	}
	return &nodepb.CatalogPosition{Epoch: current.GetWireCatalog().Epoch, LogIndex: current.GetWireCatalog().LogIndex}
}

// isLater orders positions, with nil before all others.
func isLater(a, b *nodepb.CatalogPosition) bool {
	return a != nil && (b == nil || a.Epoch > b.Epoch || a.Epoch == b.Epoch && a.LogIndex > b.LogIndex)
}

// adopt makes encoded the current catalog if it is newer, and reports whether it is.
func (k *catalogKeeper) adopt(encoded []byte) bool {
	source := &wire.Catalog{}
	err := source.UnmarshalVT(encoded)
	if len(encoded) == 0 || err == nil && !k.current.Load().IsNewer(source) {
		return false
	}
	var compiled *catalog.Catalog
	if err == nil {
		compiled, err = catalog.Compile(source)
	}
	if err != nil {
		k.logger.Error("ignoring an invalid catalog", "error", err)
		return false
	}
	k.encoded = encoded
	k.onTopology(source.Topology)
	k.current.Store(compiled)
	return true
}

func (k *catalogKeeper) adoptAndSave(encoded []byte) bool {
	isAdopted := k.adopt(encoded)
	if isAdopted && k.save != nil {
		k.save(encoded)
	}
	return isAdopted
}

func (k *catalogKeeper) fetchIfNewer(peer group.NodeID, position *nodepb.CatalogPosition) {
	if now := k.loop.GetElapsed(); isLater(position, k.getPosition()) && now >= k.nextFetchTime {
		k.nextFetchTime = now + fetchInterval
		k.sendRequest(peer, 0)
	}
}

func (k *catalogKeeper) sendRequest(to group.NodeID, tag uint64) bool {
	request := &nodepb.CatalogRequest{Tag: tag, Known: k.getPosition()}
	return k.network.Send(to, network.LaneUrgent, encodeGossip(&nodepb.Gossip{Content: &nodepb.Gossip_CatalogRequest{CatalogRequest: request}}))
}

func (k *catalogKeeper) handleRequest(from group.NodeID, request *nodepb.CatalogRequest) {
	reply := &nodepb.CatalogReply{Tag: request.Tag, FromControlLeader: k.control.status.Load().Leading, Position: k.getPosition()}
	lane := network.LaneUrgent
	if isLater(k.getPosition(), request.Known) {
		reply.Catalog, lane = k.encoded, network.LaneNormal
	}
	k.network.Send(from, lane, encodeGossip(&nodepb.Gossip{Content: &nodepb.Gossip_CatalogReply{CatalogReply: reply}}))
}

func (k *catalogKeeper) handleReply(from group.NodeID, reply *nodepb.CatalogReply) {
	if k.adoptAndSave(reply.Catalog) {
		catalogFetchedStep.Record()
		k.nextFetchTime = 0
	}
	k.recordPosition(from, reply.Position)
	if k.round == nil || reply.Tag != k.round.tag {
		return
	}
	k.round.awaitedNodes = slices.DeleteFunc(k.round.awaitedNodes, func(id group.NodeID) bool { return id == from })
	if reply.FromControlLeader || len(k.round.awaitedNodes) == 0 {
		k.endRound(k.round)
	}
}

// refresh is safe for concurrent use. It asks every control replica for a newer
// catalog, and calls done once their leader has replied, or all that can.
func (k *catalogKeeper) refresh(done func()) {
	if !k.admitWaiter() {
		done()
		return
	}
	k.loop.Post(func() {
		k.nextWaiters = append(k.nextWaiters, done)
		k.beginRound()
	})
}

func (k *catalogKeeper) admitWaiter() bool {
	isAdmitted := k.waiterCount.Add(1) <= maxRefreshWaiterCount
	if !isAdmitted {
		k.waiterCount.Add(-1)
	}
	return isAdmitted
}

func (k *catalogKeeper) beginRound() {
	if k.round != nil || len(k.nextWaiters) == 0 {
		return
	}
	round := &refreshRound{tag: k.loop.GetRandom().Uint64() | 1, waiters: k.nextWaiters}
	k.round, k.nextWaiters = round, nil
	for _, id := range k.control.getReplicas() {
		if k.sendRequest(id, round.tag) {
			round.awaitedNodes = append(round.awaitedNodes, id)
		}
	}
	timeout := refreshTimeout
	if len(round.awaitedNodes) == 0 {
		timeout = 0
	}
	k.loop.PostAfter(timeout, func() { k.endRound(round) })
}

func (k *catalogKeeper) endRound(round *refreshRound) {
	if k.round != round {
		return
	}
	k.round = nil
	k.waiterCount.Add(-int64(len(round.waiters)))
	for _, done := range round.waiters {
		done()
	}
	round.waiters = nil
	k.beginRound()
}
