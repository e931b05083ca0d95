// Package catalogcache holds the newest catalog that a node has seen, and fetches newer ones from its peers.
package catalogcache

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
	"github.com/nivara-health/quorate/internal/protocol/node/directory"
	"github.com/nivara-health/quorate/internal/protocol/node/nodepb"
	"github.com/nivara-health/quorate/internal/protocol/roundtrip"
)

const (
	// refreshTimeout, after the round trip to the farthest control replica, ends one round of a refresh. A caller waits for at most two rounds.
	refreshTimeout = 250 * time.Millisecond
	// fetchInterval spaces the fetches that heartbeats prompt.
	fetchInterval         = 500 * time.Millisecond
	maxRefreshWaiterCount = 65536
)

var catalogFetchedStep = probe.NewStep("node.catalog_fetched")

// Cache holds the newest catalog that this node has seen, from its own
// control replica, its cache or any peer. It runs on the gossiper's loop.
type Cache struct {
	Loop    loop.Loop
	Network network.Network
	Control *directory.Entry
	Logger  *slog.Logger
	// RoundTrips may be nil.
	RoundTrips *roundtrip.Table
	// Router reaches the leader of the control group.
	Router group.Service
	// Save keeps a catalog across a restart.
	Save func(encoded []byte)
	// OnCatalog precedes the publication of each catalog.
	OnCatalog func(*wire.Catalog)

	// current and waiterCount are safe for concurrent use.
	current     atomic.Pointer[catalog.Catalog]
	waiterCount atomic.Int64

	encoded       []byte
	nextFetchTime time.Duration
	round         *refreshRound
	// nextWaiters arrived after the current round began, so its replies may be too old for them.
	nextWaiters   []func()
	polls         []*catalogPoll
	confirmations confirmationQueue
}

type refreshRound struct {
	tag          uint64
	waiters      []func()
	awaitedNodes []group.NodeID
}

// GetCatalog returns nil if there is none. It is safe for concurrent use.
func (k *Cache) GetCatalog() *catalog.Catalog { return k.current.Load() }

// GetPosition returns nil if there is no catalog.
func (k *Cache) GetPosition() *nodepb.CatalogPosition {
	current := k.current.Load()
	if current == nil {
		return nil
	}
	return &nodepb.CatalogPosition{Epoch: current.GetWireCatalog().Epoch, LogIndex: current.GetWireCatalog().LogIndex}
}

// Adopt makes encoded the current catalog if it is newer, and reports whether it is.
func (k *Cache) Adopt(encoded []byte) bool {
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
		k.Logger.Error("ignoring an invalid catalog", "error", err)
		return false
	}
	k.encoded = encoded
	k.OnCatalog(source)
	k.current.Store(compiled)
	return true
}

// AdoptAndSave is adopt for a catalog that the node has not stored.
func (k *Cache) AdoptAndSave(encoded []byte) bool {
	isAdopted := k.Adopt(encoded)
	if isAdopted && k.Save != nil {
		k.Save(encoded)
	}
	return isAdopted
}

// FetchIfNewer takes the position that a peer has announced.
func (k *Cache) FetchIfNewer(peer group.NodeID, position *nodepb.CatalogPosition) {
	if now := k.Loop.GetElapsed(); nodepb.IsLater(position, k.GetPosition()) && now >= k.nextFetchTime {
		k.nextFetchTime = now + fetchInterval
		k.SendRequest(peer, 0)
	}
}

// SendRequest asks a node for a newer catalog. Only a refresh has a tag other than 0.
func (k *Cache) SendRequest(to group.NodeID, tag uint64) bool {
	request := &nodepb.CatalogRequest{Tag: tag, Known: k.GetPosition()}
	return k.Network.Send(to, network.LaneUrgent, nodepb.EncodeGossip(&nodepb.Gossip{Content: &nodepb.Gossip_CatalogRequest{CatalogRequest: request}}))
}

// HandleRequest answers a peer's SendRequest.
func (k *Cache) HandleRequest(from group.NodeID, request *nodepb.CatalogRequest) {
	reply := &nodepb.CatalogReply{Tag: request.Tag, FromControlLeader: k.Control.Status.Load().Leading, Position: k.GetPosition()}
	lane := network.LaneUrgent
	if nodepb.IsLater(k.GetPosition(), request.Known) {
		reply.Catalog, lane = k.encoded, network.LaneNormal
	}
	k.Network.Send(from, lane, nodepb.EncodeGossip(&nodepb.Gossip{Content: &nodepb.Gossip_CatalogReply{CatalogReply: reply}}))
}

// HandleReply takes the answer to a SendRequest.
func (k *Cache) HandleReply(from group.NodeID, reply *nodepb.CatalogReply) {
	if k.AdoptAndSave(reply.Catalog) {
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

// Refresh is safe for concurrent use. It asks every control replica for a newer
// catalog, and calls done once their leader has replied, or all that can.
func (k *Cache) Refresh(done func()) {
	if !k.admitWaiter() {
		done()
		return
	}
	k.Loop.Post(func() {
		k.nextWaiters = append(k.nextWaiters, done)
		k.beginRound()
	})
}

func (k *Cache) admitWaiter() bool {
	isAdmitted := k.waiterCount.Add(1) <= maxRefreshWaiterCount
	if !isAdmitted {
		k.waiterCount.Add(-1)
	}
	return isAdmitted
}

func (k *Cache) beginRound() {
	if k.round != nil || len(k.nextWaiters) == 0 {
		return
	}
	round := &refreshRound{tag: k.Loop.GetRandom().Uint64() | 1, waiters: k.nextWaiters}
	k.round, k.nextWaiters = round, nil
	for _, id := range k.Control.GetReplicas() {
		if k.SendRequest(id, round.tag) {
			round.awaitedNodes = append(round.awaitedNodes, id)
		}
	}
	timeout := refreshTimeout + k.RoundTrips.GetFarthestRoundTrip(round.awaitedNodes)
	if len(round.awaitedNodes) == 0 {
		timeout = 0
	}
	k.Loop.PostAfter(timeout, func() { k.endRound(round) })
}

func (k *Cache) endRound(round *refreshRound) {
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
