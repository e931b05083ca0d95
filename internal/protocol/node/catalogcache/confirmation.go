package catalogcache

// A cached catalog may accept a request. That it lacks something is final only once the
// control group's leader, confirmed by a majority after the request arrived, has no newer one.

import (
	"github.com/nivara-health/quorate/internal/contract/group"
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
func (k *Cache) ConfirmCatalog(done func(isConfirmed bool)) {
	if !k.admitWaiter() {
		done(false)
		return
	}
	k.Loop.Post(func() {
		k.confirmations.waiters = append(k.confirmations.waiters, done)
		k.beginConfirmation()
	})
}

func (k *Cache) beginConfirmation() {
	waiters := k.confirmations.waiters
	if k.confirmations.isRunning || len(waiters) == 0 {
		return
	}
	k.confirmations = confirmationQueue{isRunning: true}
	finish := func(isConfirmed bool) {
		k.waiterCount.Add(-int64(len(waiters)))
		for _, done := range waiters {
			done(isConfirmed)
		}
		k.confirmations.isRunning = false
		k.beginConfirmation()
	}
	status := &wire.AdministrationRequest{Operation: &wire.AdministrationRequest_GetStatus{GetStatus: true}}
	request := &wire.Request{Group: uint32(group.ControlID), Operation: &wire.Request_Administration{Administration: status}}
	k.Router.Handle(request, func(response *wire.Response) {
		if response.Code != wire.Code_CODE_OK {
			k.Loop.Post(func() { finish(false) })
			return
		}
		k.fetchCatalog(&nodepb.CatalogPosition{Epoch: response.CatalogEpoch, LogIndex: response.CatalogLogIndex}, 0, finish)
	})
}

// fetchCatalog refreshes the catalog until it has reached position, and calls done on the gossiper's loop.
func (k *Cache) fetchCatalog(position *nodepb.CatalogPosition, fetchCount int, done func(isReached bool)) {
	k.Loop.Post(func() {
		isReached := !nodepb.IsLater(position, k.GetPosition())
		if isReached || fetchCount == maxConfirmationFetchCount {
			done(isReached)
		} else {
			k.Refresh(func() { k.fetchCatalog(position, fetchCount+1, done) })
		}
	})
}
