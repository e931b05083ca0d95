package sim

// After a loss, clients resubmit claims under new IDs and in another order.
// A resubmission has the claim ID, and so the effect key, of its original.

import (
	"slices"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
)

const (
	maxResubmissionCount = 12

	counterClaimResubmitted    = "outcome.claim_resubmitted"
	counterReconciliationEnded = "outcome.reconciliation_ended"
)

// resubmitLostClaims does so during the payment hold, or after it. In the second
// case it ends the reconciliation while the intents of those claims are queued.
func (o *operator) resubmitLostClaims() {
	if !o.hasProcedures || o.nemesis.mayHalt() {
		return
	}
	lost := slices.DeleteFunc(slices.Clone(o.workload.claims), func(c *claim) bool {
		return c.rebateCents == 0 || c.resubmission != nil || !o.workload.isLostByLastRollback(c)
	})
	endsReconciliation := o.drawChance(0.6)
	if endsReconciliation {
		o.releaseHolds()
		o.pauseEffects()
	}
	for _, index := range o.random.Perm(len(lost))[:min(len(lost), maxResubmissionCount)] {
		o.workload.resubmitClaim(lost[index])
	}
	if endsReconciliation {
		o.endReconciliation()
		o.resumeEffects()
	}
}

// isLostByLastRollback omits the claims that the kept history may have decided.
func (w *workload) isLostByLastRollback(c *claim) bool {
	last := w.nemesis.rollback
	return c.receipt != nil && w.mayBeLost(c) && w.findRollback(c).restoreTime == last.restoreTime &&
		(c.startTime > last.lastBackupTime || c.discardTime != 0)
}

// releaseHolds reads every partition in each round, as the command line does: only one may show that a statement is needed.
func (o *operator) releaseHolds() {
	o.waitUntil("the end of the payment hold", func() bool {
		isHeld := false
		for partition := range o.cluster.Placement.GetPartitionCount() {
			for _, outbox := range o.getPartitionStatus(partition).Outboxes {
				if outbox.Hold != nil {
					isHeld = true
					o.operateHold(outbox.Hold)
				}
			}
		}
		return !isHeld
	})
}

// endReconciliation tries once, since protocol 2 refuses it during a backlog.
func (o *operator) endReconciliation() {
	for partition := range group.ID(o.cluster.Placement.GetPartitionCount()) {
		response := o.waitForResponse(drawElement(o.random, o.machines...), wrapOperation(partition, &wire.EffectOperation{
			OperationId: o.generateID(0), Action: wire.EffectAction_EFFECT_ACTION_END_RECONCILIATION, Gateway: gatewayName,
		}))
		o.logger.Info("end the reconciliation", "group", partition, "code", response.Code, "message", response.Message)
		if response.Code == wire.Code_CODE_OK {
			o.counts[counterReconciliationEnded]++
		}
	}
}

// resubmitClaim retries c until it has a receipt. It takes a new ID after too_old.
func (w *workload) resubmitClaim(c *claim) {
	w.waitUntil("the resubmission of a lost claim", func() bool {
		var response *wire.Response
		w.sendClaim(c, &client{}, func(received *wire.Response) { response = received })
		w.runUntil(recoveryTimeout, func() bool { return response != nil })
		if response.Code == wire.Code_CODE_TOO_OLD && c.receipt == nil && c.unrefusedCount > 1 {
			return true // An earlier attempt may have run.
		}
		if response.Code == wire.Code_CODE_TOO_OLD {
			c = w.createResubmission(c)
		}
		return response.Code == wire.Code_CODE_OK
	})
}

func (w *workload) createResubmission(original *claim) *claim {
	c := &claim{
		index: len(w.claims), member: original.member, command: original.command.CloneVT(),
		billedCents: original.billedCents, rebateCents: original.rebateCents, startTime: w.GetElapsed(),
	}
	c.command.Id = w.generateID(0)
	original.resubmission, w.claims = c, append(w.claims, c)
	w.logger.Info("resubmission", "original", original.index, "index", c.index)
	w.counts[counterClaimResubmitted]++
	return c
}

// getLastSubmission returns the only submission of c's claim ID that may be in the final history.
func (c *claim) getLastSubmission() *claim {
	for c.resubmission != nil {
		c = c.resubmission
	}
	return c
}
