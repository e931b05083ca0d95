package sim

import (
	"slices"
	"strings"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/version"
)

// sendOperation returns the response to operation, and records the receipt of a decision that a restore must keep.
func (o *operator) sendOperation(partition group.ID, operation *wire.EffectOperation) *wire.Response {
	response := o.waitForResponse(o.drawMachine(), wrapOperation(partition, operation.CloneVT()))
	isDecision := slices.Contains([]wire.EffectAction{
		wire.EffectAction_EFFECT_ACTION_PAUSE, wire.EffectAction_EFFECT_ACTION_RESUME,
		wire.EffectAction_EFFECT_ACTION_RESOLVE_APPLIED, wire.EffectAction_EFFECT_ACTION_RESOLVE_DECLINED, wire.EffectAction_EFFECT_ACTION_RESOLVE_ACCEPTED,
		wire.EffectAction_EFFECT_ACTION_RESEND, wire.EffectAction_EFFECT_ACTION_DISCARD_SENDS,
	}, operation.Action)
	if isDecision && response.Code == wire.Code_CODE_OK && version.StableDecisions.AppliesAt(o.cluster.ProtocolVersion) {
		o.outputs.recordDecision(response.Receipt)
	}
	return response
}

// decideBeforeLoss sometimes lets the cluster be lost at the instant of an acknowledgement.
// It does not always, because a decision has the ledger's tail archived.
func (o *operator) decideBeforeLoss() {
	if o.hasProcedures && o.drawChance(0.25) {
		o.sendRedundantResume(o.drawPartition())
	}
}

func (o *operator) sendRedundantResume(partition group.ID) {
	o.sendOperation(partition, &wire.EffectOperation{
		OperationId: o.generateID(0), Action: wire.EffectAction_EFFECT_ACTION_RESUME, Gateway: gatewayName,
	})
}

// isCommittedInFinalOutage reports whether a decision is in force, and cannot be acknowledged before the cluster is lost.
func (o *operator) isCommittedInFinalOutage(response *wire.Response) bool {
	return o.isArchiveDownUntilLoss && strings.Contains(response.Message, "the archive does not hold that yet")
}
