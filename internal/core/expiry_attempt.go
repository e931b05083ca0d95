package core

// The attempts that delete expired owners with their dependents. They have the routes, holds, waiters and outcomes of
// any other, but no client and no command ID. Package expiry decides what they lock and delete.

import (
	"slices"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/holds"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/audit"
)

// beginExpiryAttempts runs on their home. An attempt that its route refuses leaves its owners to the next pass.
func (co *coordinator) beginExpiryAttempts(attempts []*corepb.Attempt) {
	for _, attempt := range attempts {
		isRestart := attempt.RestartCount > 0
		if co.holds.AdmitAttempt(attempt.Route, isRestart).Code != wire.Code_CODE_OK || co.findOverduePeer(attempt.Route) != nil {
			co.sweeper.KeepOwners(attempt)
			continue
		}
		co.metadata.LastAttemptNumber++
		if attempt.Number = co.metadata.LastAttemptNumber; !isRestart {
			// It thus waits for the lock of a new request, and yields to a request that has lost conflicts for longer.
			attempt.Priority = co.makePriority(attempt, MaxIDAgeNanos)
		}
		co.passExpiryAttempt(attempt, 0, nil)
	}
}

// passExpiryAttempt locks entities, and sends attempt from the partition at routeIndex to the next.
func (co *coordinator) passExpiryAttempt(attempt *corepb.Attempt, routeIndex int, entities []string) {
	attempt.UnixNanos = max(attempt.UnixNanos, state.GetRunTime(co.metadata))
	attempt.ExpiryFloors, attempt.Expiry.HasWaited = co.sweeper.Floors.ListFloors(), false
	byteCount := attempt.SizeVT()
	co.entry.Budget.ChargeBytes(co.entry.Budget.Class, byteCount)
	encoded := co.channels.SendPrepare(group.ID(attempt.Route[routeIndex+1]), attempt, byteCount)
	co.holds.AddHold(encoded, entities, &audit.Hash{})
}

// applyExpiryPrepare is applyPrepare for an attempt of expiry, whose floors have been adopted.
func (co *coordinator) applyExpiryPrepare(attempt *corepb.Attempt, routeIndex int) {
	holders := attempt.Route[:routeIndex]
	switch {
	case co.entry.Budget.IsArchiveBacklogFull || co.findOverduePeer(attempt.Route[routeIndex+1:]) != nil:
		co.distributeOutcome(attempt, holders, &corepb.Outcome{Status: corepb.OutcomeStatus_OUTCOME_STATUS_THROTTLED})
	case co.awaitExpiryLock(attempt):
	case routeIndex < len(attempt.Route)-1:
		co.sweeper.PrepareDeletions(attempt)
		co.passExpiryAttempt(attempt, routeIndex, co.sweeper.ListLocalEntities(attempt.Expiry))
	default:
		outcome, restarts := co.sweeper.DecideDeletions(attempt)
		co.distributeOutcome(attempt, holders, outcome)
		co.beginExpiryAttempts(restarts)
	}
}

// awaitExpiryLock reports whether attempt now waits for a younger attempt's lock. It does so once on each partition:
// of its many entities, another may be locked whenever it resumes.
func (co *coordinator) awaitExpiryLock(attempt *corepb.Attempt) bool {
	if attempt.Expiry.HasWaited {
		return false
	}
	attempt.Expiry.HasWaited = true
	message := &corepb.ChannelMessage{Body: &corepb.ChannelMessage_Prepare{Prepare: attempt}}
	return slices.ContainsFunc(co.sweeper.ListLocalEntities(attempt.Expiry), func(entity string) bool {
		return co.waiters.AddWaiter(message, attempt, entity)
	})
}

// applyExpiryOutcome takes a hold that has been removed. The home has committed its share with the decision.
func (co *coordinator) applyExpiryOutcome(held *holds.Hold, share *corepb.Outcome) {
	switch {
	case group.ID(share.Home) != co.partition:
		co.sweeper.CommitDependents(held.Attempt, share)
	case share.Status == corepb.OutcomeStatus_OUTCOME_STATUS_COMMITTED:
		co.holds.MarkOvertaken(held)
	default:
		co.sweeper.KeepOwners(held.Attempt)
	}
}
