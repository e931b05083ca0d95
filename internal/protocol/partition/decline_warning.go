package partition

// A decline does not state which review reason the operator has seen, and matching can add one to an intent that was
// listed earlier. Each leader therefore answers the first decline of such an intent with that reason.

import (
	"strings"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

type declineWarning struct{ key, reason string }

// refuseUnwarnedDecline reports whether it has refused r.
func (l *leader) refuseUnwarnedDecline(r *request) bool {
	operation := r.GetEffectOperation()
	if operation.GetAction() != wire.EffectAction_EFFECT_ACTION_RESOLVE_DECLINED {
		return false
	}
	outboxes := l.machine.GetOutboxes()
	reason := outboxes.FindDeclineWarning(outboxes.FindIntent(operation.Gateway, operation.Sequence, operation.Key))
	if !l.checkMachine() {
		return true
	}
	warning := declineWarning{strings.Clone(operation.Key), reason}
	// A retry of the refused operation shows that the refusal was lost.
	if refusedID, isWarned := l.refusedDeclineIDs[warning]; reason == "" || isWarned && refusedID != string(operation.OperationId) {
		return false
	}
	if l.refusedDeclineIDs == nil {
		l.refusedDeclineIDs = map[declineWarning]string{}
	}
	l.refusedDeclineIDs[warning] = string(operation.OperationId)
	l.requests.refuse(r, wire.Code_CODE_INVALID_REQUEST,
		"matching has added a review reason to the intent, so only a second decline is accepted: %s", reason)
	return true
}
