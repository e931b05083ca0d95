package sim

import (
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/protocol/node"
	"github.com/nivara-health/quorate/internal/verify/gatewaystub"
)

// forcedRecoveryDelay is how long the operator waits for a leader after an uneven rollback.
const forcedRecoveryDelay = 20 * time.Second

const counterIntentResent = "outcome.intent_resent"

// operator performs the administrative procedures: recovery, matching, backup, upgrade and placement.
type operator struct {
	*simulation
	// areEffectsPaused is true from the return of a pause until the first request to resume.
	areEffectsPaused bool
	archivedHistory  archivedHistory
	// mayHaveLostResume is true from a loss of history that includes lastResumeTime until the next resume.
	mayHaveLostResume bool
	lastResumeTime    time.Duration
	// servedRestore has founded the current cluster, or is nil. lastRestoreUnixNanos names the newest marker.
	servedRestore          *preparedRestore
	lastRestoreUnixNanos   int64
	isArchiveDownUntilLoss bool
	// hasSeenManualHold is true once the operator knows that history, and so a resume, may be lost.
	hasSeenManualHold bool
}

// waitForRecovery waits until every replica has caught up and no work is left.
// It reports whether a partition has halted; locks may then remain.
func (o *operator) waitForRecovery() (isHalted bool) {
	forceTime := o.GetElapsed() + forcedRecoveryDelay
	o.waitUntil("every replica to catch up", func() bool {
		if o.mode == ModeUnevenRollback && o.GetElapsed() > forceTime {
			forceTime += 2 * forcedRecoveryDelay
			o.forceRecovery()
		}
		return !slices.ContainsFunc(o.machines, func(m *machine) bool {
			return m.node == nil || slices.ContainsFunc(m.node.ListReplicas(), func(report node.ReplicaReport) bool { return !report.Status.CaughtUp })
		})
	})
	o.waitUntil("the release of all locks and the delivery of all intents", func() bool {
		isIdle := true
		for partition := range o.cluster.PartitionReplicas {
			status := o.getPartitionStatus(partition)
			o.logger.Debug("status", "status", status)
			isHalted = isHalted || o.isHaltFinal(status)
			isIdle = o.isIdle(status) && isIdle
		}
		return isHalted || isIdle && o.areAllReady()
	})
	o.require(!isHalted || o.mode == ModeUnevenRollback, "P4: a partition halted in mode %s", o.mode)
	return isHalted
}

// forceRecovery is the operator's action when most replicas of a group have found that their data diverged.
func (o *operator) forceRecovery() {
	for _, m := range o.machines {
		if m.node == nil {
			continue
		}
		for _, report := range m.node.ListReplicas() {
			if report.Status.Leader == 0 && o.isFirstReplica(m, report.Group) {
				o.require(m.node.ForceRecovery(report.Group) == nil, "node %s refused to recover group %d", m.id, report.Group)
			}
		}
	}
}

// isFirstReplica selects one machine of a group: its first founder or, for an added partition, the first of its target.
func (o *operator) isFirstReplica(m *machine, id group.ID) bool {
	if founders := o.cluster.GetReplicas(id); founders != nil {
		return founders[0] == m.id
	}
	groups := o.findNewestTopology().GetGroups()
	return int(id) < len(groups)-1 && groups[id].Target[0] == uint32(m.id)
}

func (s *simulation) getPartitionStatus(partition int) *wire.PartitionStatus {
	return s.waitForSuccess(&wire.Request{
		Group: uint32(partition), Operation: &wire.Request_PartitionStatus{PartitionStatus: &wire.PartitionStatusRequest{}},
	}).GetPartitionStatus()
}

// isIdle also resolves the intents that need review.
func (o *operator) isIdle(status *wire.PartitionStatus) bool {
	workCount := status.LockCount + status.PendingAttemptCount
	for _, outbox := range status.Outboxes {
		workCount += outbox.PendingCount + outbox.NeedsReviewCount + outbox.CallbackPendingCount + outbox.CallbackFailedCount
		if outbox.Hold != nil {
			workCount++
			o.operateHold(outbox.Hold)
		}
		if outbox.NeedsReviewCount > 0 && status.Serving && outbox.Hold == nil {
			o.resolveIntents(group.ID(status.Partition))
		}
		if outbox.Paused && status.Serving {
			o.require(o.mayHaveLostResume, "P3: partition %d is paused, although no resume was lost", status.Partition)
			o.resumeEffects()
		}
	}
	return status.Serving && workCount == 0
}

// resolveIntents acts as the operator of docs/concepts/effects.md, who consults the gateway's records right after the listing.
func (o *operator) resolveIntents(partition group.ID) {
	list := o.waitForResponse(o.drawMachine(), &wire.Request{
		Group: uint32(partition), Operation: &wire.Request_ListEffects{ListEffects: &wire.ListEffectsRequest{Gateway: gatewayName}},
	})
	for _, intent := range list.GetEffects().GetIntents() {
		if intent.State != wire.IntentState_INTENT_STATE_NEEDS_REVIEW {
			continue
		}
		action := wire.EffectAction_EFFECT_ACTION_RESOLVE_DECLINED
		if selected, isDecided := o.ach.selectResolution(intent); isDecided {
			action = selected
		} else if slices.ContainsFunc(o.gateway.Log.Calls, func(call gatewaystub.Call) bool {
			return call.Key == intent.Key && call.Outcome == gatewaystub.OutcomeApplied
		}) {
			action = wire.EffectAction_EFFECT_ACTION_RESOLVE_APPLIED
		} else if o.hasProcedures && o.drawChance(0.3) {
			action = wire.EffectAction_EFFECT_ACTION_RESEND
			o.counts[counterIntentResent]++
		}
		o.ach.recordResolution(intent, action)
		o.counts[counterIntentResolved]++
		if c := o.workload.findClaim(intent); c != nil {
			c.isResolved = c.isResolved || action != wire.EffectAction_EFFECT_ACTION_RESEND
		}
		o.sendOperation(partition, &wire.EffectOperation{
			OperationId: o.generateID(0), Action: action, Gateway: gatewayName,
			Sequence: intent.Sequence, Key: intent.Key, Revision: intent.Revision,
		})
	}
}

// requireService requires that a new claim of each member succeeds.
func (v *verifier) requireService() {
	for m := range member(memberCount) {
		v.waitUntil("a new claim to succeed", func() bool {
			created, isDone := v.workload.createClaimFor(m, 0), false
			v.workload.sendClaim(created, &client{}, func(*wire.Response) { isDone = true })
			v.runUntil(recoveryTimeout, func() bool { return isDone })
			return created.receipt != nil || v.mode == ModeUnevenRollback && v.operator.waitForRecovery()
		})
	}
}
