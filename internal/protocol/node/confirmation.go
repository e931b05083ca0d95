package node

// A cached catalog may accept a request. That it lacks something is final only once the
// control group's leader, confirmed by a majority after the request arrived, has no newer one.

import (
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/protocol/node/nodepb"
)

// maxConfirmationFetchCount bounds the refreshes that bring the catalog up to the leader's.
const maxConfirmationFetchCount = 6

// confirmationQueue belongs to the gossiper's loop. Its waiters share the next round.
type confirmationQueue struct {
	waiters   []func(isConfirmed bool)
	isRunning bool
}

// ConfirmCatalog calls done with true once GetCatalog includes every change that had
// succeeded before the call, or with false if that cannot be established. done must not block.
func (n *Node) ConfirmCatalog(done func(isConfirmed bool)) {
	if !n.catalogs.admitWaiter() {
		done(false)
		return
	}
	n.gossiper.loop.Post(func() {
		n.confirmations.waiters = append(n.confirmations.waiters, done)
		n.beginConfirmation()
	})
}

func (n *Node) beginConfirmation() {
	waiters := n.confirmations.waiters
	if n.confirmations.isRunning || len(waiters) == 0 {
		return
	}
	n.confirmations = confirmationQueue{isRunning: true}
	finish := func(isConfirmed bool) {
		n.catalogs.waiterCount.Add(-int64(len(waiters)))
		for _, done := range waiters {
			done(isConfirmed)
		}
		n.confirmations.isRunning = false
		n.beginConfirmation()
	}
	status := &wire.AdministrationRequest{Operation: &wire.AdministrationRequest_GetStatus{GetStatus: true}}
	n.Handle(&wire.Request{Operation: &wire.Request_Administration{Administration: status}}, func(response *wire.Response) {
		if response.Code != wire.Code_CODE_OK {
			n.gossiper.loop.Post(func() { finish(false) })
			return
		}
		// A leader of an earlier release names no position, so one refresh has to suffice.
		n.fetchCatalog(&nodepb.CatalogPosition{Epoch: response.CatalogEpoch, LogIndex: response.CatalogLogIndex}, 0, finish)
	})
}

// fetchCatalog refreshes the catalog until it has reached position, and calls done on the gossiper's loop.
func (n *Node) fetchCatalog(position *nodepb.CatalogPosition, fetchCount int, done func(isReached bool)) {
	n.gossiper.loop.Post(func() {
		isReached := !isLater(position, n.catalogs.getPosition()) && (position.LogIndex > 0 || fetchCount > 0)
		if isReached || fetchCount == maxConfirmationFetchCount {
			done(isReached)
		} else {
			n.catalogs.refresh(func() { n.fetchCatalog(position, fetchCount+1, done) })
		}
	})
}
