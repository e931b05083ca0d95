package sim

// A procedure is an operator's command, sent during a backlog or while a leader is paused. Other faults overlap with it.

import (
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/audit/audittest"
	"github.com/nivara-health/quorate/internal/protocol/executor"
	"github.com/nivara-health/quorate/internal/verify/transferload"
)

const (
	// From firstProcedureSeed on, procedureShare of the faults are procedures.
	firstProcedureSeed = 3_000_000
	procedureShare     = 0.15

	procedureSendsDiscard = "sends_discard"

	procedureBacklogCount = 12
	// reviewMargin is how much longer than the request timeout an inherited intent stays pending before its review.
	reviewMargin = 3 * time.Second
)

func isProcedureSeed(seed uint64) bool { return seed >= firstProcedureSeed }

var procedures = []fault{
	{"effects_pause", (*nemesis).pauseEffectsDuringLeaderPause},
	{"effects_resolve", (*nemesis).resolveDuringLeaderPause},
	{"feed_disable", (*nemesis).disableFeed},
	{procedureSendsDiscard, (*nemesis).discardFailedSends},
	{"signing_key_rotation", (*nemesis).rotateSigningKeys},
	{"majority_loss_with_unarchived_tail", (*nemesis).killMajorityWithUnarchivedTail},
}

func listProcedureCounterNames() []string {
	names := []string{
		counterUpgradeDuringFault, counterUpgradeOmitted, counterStoppedUpgrade, counterIntentResent, counterSendDiscarded, counterDecisionRestored,
		counterClaimResubmitted, counterReconciliationEnded, counterSecondRestore, counterOriginalReturned,
		counterCutProbed, counterSendRestorable, counterOutputBeyondCut,
		counterRestoreUntil, counterRestoreDuringWrite, counterStaleRestore, counterRacingRestore,
	}
	for _, procedure := range procedures {
		names = append(names, faultCounterPrefix+procedure.name)
	}
	return names
}

// mayHalt reports whether a partition may never serve again.
func (n *nemesis) mayHalt() bool { return n.mode == ModeUnevenRollback && n.rollback.restoreTime != 0 }

// drawMachine avoids a paused machine during a procedure, whose backlog would otherwise outlast the gateway's keys.
func (o *operator) drawMachine() *machine {
	running := slices.DeleteFunc(slices.Clone(o.machines), func(m *machine) bool { return m.isPaused })
	if len(running) == 0 {
		running = o.machines
	}
	return drawElement(o.random, running...)
}

func wrapOperation(partition group.ID, operation *wire.EffectOperation) *wire.Request {
	return &wire.Request{Group: uint32(partition), Operation: &wire.Request_EffectOperation{EffectOperation: operation}}
}

// applyOperation repeats operation until it has committed, or has found nothing to act on.
func (o *operator) applyOperation(partition group.ID, operation *wire.EffectOperation) {
	operation.OperationId = o.generateID(0)
	o.waitUntil(operation.Action.String(), func() bool {
		response := o.sendOperation(partition, operation)
		o.logger.Info("operation", "action", operation.Action, "group", partition, "code", response.Code, "message", response.Message)
		if response.Code == wire.Code_CODE_TOO_OLD {
			operation.OperationId = o.generateID(0)
		}
		return response.Code == wire.Code_CODE_OK || response.Code == wire.Code_CODE_NOT_FOUND || o.isCommittedInFinalOutage(response)
	})
}

func (o *operator) applyToAllPartitions(operation *wire.EffectOperation) {
	for partition := range group.ID(o.cluster.Placement.GetPartitionCount()) {
		o.applyOperation(partition, operation)
	}
}

// pauseEffects returns when `quorate effects pause` would.
func (o *operator) pauseEffects() {
	o.applyToAllPartitions(&wire.EffectOperation{Action: wire.EffectAction_EFFECT_ACTION_PAUSE, Gateway: gatewayName})
	o.runFor(executor.SendLeaseDuration)
	o.areEffectsPaused = true
}

func (o *operator) resumeEffects() {
	o.areEffectsPaused = false
	o.applyToAllPartitions(&wire.EffectOperation{Action: wire.EffectAction_EFFECT_ACTION_RESUME, Gateway: gatewayName})
	o.mayHaveLostResume, o.lastResumeTime = false, o.GetElapsed()
}

// runDuringLeaderPause calls action while a leader with pending intents is paused. The gateway
// fails every send until action returns. The leader then runs for a second before it hears of its successor.
func (n *nemesis) runDuringLeaderPause(action func(partition group.ID)) bool {
	partition, leader := n.findFamilyLeader(0)
	if leader == nil || n.mayHalt() {
		return false
	}
	n.forcedSendStatus = http.StatusServiceUnavailable
	for range procedureBacklogCount {
		n.workload.sendClaim(n.workload.createClaimFor(0, 0), &client{}, ignoreResponse)
	}
	n.runFor(n.drawDuration(300 * time.Millisecond))
	// Other faults can leave no quorum without this leader, so its pause has a limit.
	repair, isResumed := n.isolateMachines([]*machine{leader}), false
	resume := func() {
		if !isResumed {
			isResumed = true
			leader.resumeProcess()
			n.Schedule(time.Second, repair)
		}
	}
	leader.pauseProcess()
	n.Schedule(3*maxFaultDuration, resume)
	n.waitForSuccessor(partition, leader)
	action(partition)
	n.forcedSendStatus = 0
	resume()
	n.runFor(time.Second)
	return true
}

func (n *nemesis) pauseEffectsDuringLeaderPause(*machine) bool {
	isPaused := n.runDuringLeaderPause(func(group.ID) { n.operator.pauseEffects() })
	if isPaused {
		n.operator.resumeEffects()
	}
	return isPaused
}

// resolveDuringLeaderPause omits the executions that can lose the resolution under protocol 1, which has no payment hold.
func (n *nemesis) resolveDuringLeaderPause(*machine) bool {
	return n.runDuringLeaderPause(func(partition group.ID) {
		n.forcedSendStatus = http.StatusUnprocessableEntity
		n.runFor(time.Second + time.Duration(n.cluster.Gateways[0].RequestTimeout) + reviewMargin)
		n.operator.resolveIntents(partition)
	})
}

// disableFeed also disables a feed that was never enabled, and restarts m, which must open that state.
func (n *nemesis) disableFeed(m *machine) bool {
	// A rollback that discards the operation rightly makes the earlier cursors valid again.
	if len(n.feedConsumers) > 0 && n.mode != ModeMinority {
		return false
	}
	return n.runDuringLeaderPause(func(partition group.ID) {
		disable := func() {
			n.operator.applyOperation(partition, &wire.EffectOperation{Action: wire.EffectAction_EFFECT_ACTION_DISABLE_FEED})
		}
		if len(n.feedConsumers) > 0 {
			n.feedConsumers[partition].runDisabling(disable)
		} else {
			disable()
		}
	}) && n.killAndKeepMarker(m)
}

// discardFailedSends deploys a receiver that fails every send. While a leader
// is paused, it discards that backlog, and rolls back to a correct version.
func (n *nemesis) discardFailedSends(*machine) bool {
	if !n.permitsFaultyReceiver() || n.mayHalt() {
		return false
	}
	correct := n.module.examples[transferload.StatementsModule]
	codeHash := n.operator.applyDeployment(n.createDeploymentOf(correct).GetDeploy())
	n.operator.applyDeployment(n.createDeploymentOf(createFaultyReceiver(correct)).GetDeploy())
	n.runFor(n.drawDuration(2 * time.Second))
	return n.runDuringLeaderPause(func(group.ID) {
		n.operator.applyToAllPartitions(&wire.EffectOperation{
			Action: wire.EffectAction_EFFECT_ACTION_DISCARD_SENDS, Key: transferload.StatementsModule + "/record_entry",
		})
		n.operator.applyDeployment(&wire.DeployRequest{OperationId: n.generateID(0), CodeHash: codeHash})
	})
}

func (o *operator) applyDeployment(deployment *wire.DeployRequest) (codeHash []byte) {
	return o.waitForSuccess(&wire.Request{Operation: &wire.Request_Deploy{Deploy: deployment}}).CodeHash
}

// rotateSigningKeys restarts every node with a new key, in turn or all at once.
func (n *nemesis) rotateSigningKeys(*machine) bool {
	maxInterval := drawElement(n.random, 0, time.Second)
	for _, m := range n.machines {
		m.addSigningKey()
		n.killAndKeepMarker(m)
		n.runFor(n.drawDuration(maxInterval))
	}
	return true
}

func (m *machine) addSigningKey() {
	m.signers = slices.Insert(m.signers, 0, audittest.DeriveSigner(m.id.String(), fmt.Sprint(m.simulation.random.Uint64())))
}
