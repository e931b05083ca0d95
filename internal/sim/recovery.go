package sim

import (
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/gatewaystub"
	"github.com/nivara-health/quorate/internal/group"
	"github.com/nivara-health/quorate/internal/node"
	"github.com/nivara-health/quorate/internal/wire"
)

// forcedRecoveryDelay is how long the operator waits for a leader after an uneven rollback.
const forcedRecoveryDelay = 20 * time.Second

// waitForRecovery waits until every replica has caught up and no work is left.
// It reports whether a partition has halted; locks may then remain.
func (s *simulation) waitForRecovery() (isHalted bool) {
	forceTime := s.GetElapsed() + forcedRecoveryDelay
	s.waitUntil("every replica to catch up", func() bool {
		if s.mode == ModeUnevenRollback && s.GetElapsed() > forceTime {
			forceTime += 2 * forcedRecoveryDelay
			s.forceRecovery()
		}
		return !slices.ContainsFunc(s.machines, func(m *machine) bool {
			return m.node == nil || slices.ContainsFunc(m.node.ListReplicas(), func(report node.ReplicaReport) bool { return !report.Status.CaughtUp })
		})
	})
	s.waitUntil("the release of all locks and the delivery of all intents", func() bool {
		isIdle := true
		for partition := range s.cluster.PartitionReplicas {
			status := s.getPartitionStatus(partition)
			s.logger.Debug("status", "status", status)
			isHalted = isHalted || status.HaltReason != ""
			isIdle = s.isIdle(status) && isIdle
		}
		return isHalted || isIdle && s.areAllReady()
	})
	s.require(!isHalted || s.mode == ModeUnevenRollback, "P4: a partition halted in mode %s", s.mode)
	return isHalted
}

// forceRecovery is the operator's action when most replicas of a group have found that their data diverged.
func (s *simulation) forceRecovery() {
	for _, m := range s.machines {
		if m.node == nil {
			continue
		}
		for _, report := range m.node.ListReplicas() {
			if report.Status.Leader == 0 && s.cluster.GetReplicas(report.Group)[0] == m.id {
				s.require(m.node.ForceRecovery(report.Group) == nil, "node %s refused to recover group %d", m.id, report.Group)
			}
		}
	}
}

func (s *simulation) getPartitionStatus(partition int) *wire.PartitionStatus {
	return s.waitForSuccess(&wire.Request{
		Group: uint32(partition), Operation: &wire.Request_PartitionStatus{PartitionStatus: &wire.PartitionStatusRequest{}},
	}).GetPartitionStatus()
}

// isIdle also resolves the intents that need review.
func (s *simulation) isIdle(status *wire.PartitionStatus) bool {
	workCount := status.LockCount + status.PendingAttemptCount
	for _, outbox := range status.Outboxes {
		workCount += outbox.PendingCount + outbox.NeedsReviewCount + outbox.CallbackPendingCount + outbox.CallbackFailedCount
		if outbox.Hold != nil {
			workCount++
			s.operateHold(outbox.Hold)
		}
		if outbox.NeedsReviewCount > 0 && status.Serving {
			s.resolveIntents(group.ID(status.Partition))
		}
	}
	return status.Serving && workCount == 0
}

// resolveIntents acts as the operator of docs/concepts/effects.md, who consults the gateway's records.
func (s *simulation) resolveIntents(partition group.ID) {
	list := s.waitForResponse(drawElement(s, s.machines...), &wire.Request{
		Group: uint32(partition), Operation: &wire.Request_ListEffects{ListEffects: &wire.ListEffectsRequest{Gateway: gatewayName}},
	})
	s.runFor(time.Duration(s.cluster.Gateways[0].RequestTimeout) + maxClockError)
	for _, intent := range list.GetEffects().GetIntents() {
		if intent.State != wire.IntentState_INTENT_STATE_NEEDS_REVIEW {
			continue
		}
		action := wire.EffectAction_EFFECT_ACTION_RESOLVE_DECLINED
		if slices.ContainsFunc(s.gateway.Log.Calls, func(call gatewaystub.Call) bool {
			return call.Key == intent.Key && call.Outcome == gatewaystub.OutcomeApplied
		}) {
			action = wire.EffectAction_EFFECT_ACTION_RESOLVE_APPLIED
		}
		s.counts[counterIntentResolved]++
		s.workload.resolvedKeys = append(s.workload.resolvedKeys, intent.Key)
		s.waitForResponse(drawElement(s, s.machines...), &wire.Request{Group: uint32(partition), Operation: &wire.Request_EffectOperation{
			EffectOperation: &wire.EffectOperation{OperationId: s.generateID(0), Action: action, Gateway: gatewayName, Sequence: intent.Sequence, Key: intent.Key},
		}})
	}
}

// requireService requires that a new claim of each member succeeds. It starts the
// machines in down only if a group cannot commit without them, by lacksSnapshotWitness.
func (s *simulation) requireService(down ...*machine) {
	for m := range member(memberCount) {
		s.waitUntil("a new claim to succeed", func() bool {
			created, isDone := s.createClaimFor(m, 0), false
			s.sendClaim(created, &client{}, func(*wire.Response) { isDone = true })
			s.runUntil(recoveryTimeout, func() bool { return isDone })
			if created.receipt == nil && s.lacksSnapshotWitness() {
				for _, stopped := range down {
					stopped.startProcess()
				}
			}
			return created.receipt != nil || s.mode == ModeUnevenRollback && s.waitForRecovery()
		})
	}
}
