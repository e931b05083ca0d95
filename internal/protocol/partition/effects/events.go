package effects

// A key does not name its partition, so each gets the event, and only its own logs it. A gateway does not repeat an event after a
// definite answer. So a leader denies that it has the payment only once a majority has confirmed it, and never during a hold.

import (
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/protocol/partition/request"
)

func (d *Driver) hasPayment(operation *wire.EffectOperation) bool {
	return d.GetMachine().GetPayments().FindPayment(operation.Gateway, operation.Key) != nil
}

// refuseEvent reports whether r is an event that it has refused, or will refuse.
func (d *Driver) refuseEvent(r *request.Request) bool {
	switch operation := r.GetEffectOperation(); {
	case operation.GetAction() == wire.EffectAction_EFFECT_ACTION_ESCALATE_EVENT && !d.HasRule(version.EscalatedEvents):
		d.Requests.Refuse(r, wire.Code_CODE_UNAVAILABLE, "no module can take the event, and an operator can only after 'quorate cluster finalize-upgrade'")
	case operation.GetAction() == wire.EffectAction_EFFECT_ACTION_ANNOUNCE && !d.hasPayment(operation):
		d.ConfirmLeadership(func(isConfirmed bool) { d.refuseForeignEvent(r, isConfirmed) })
	default:
		return false
	}
	return true
}

func (d *Driver) refuseForeignEvent(r *request.Request, isLeaderConfirmed bool) {
	operation := r.GetEffectOperation()
	if !isLeaderConfirmed || d.hasPayment(operation) {
		d.Requests.Redirect(r)
		return
	}
	wasDeclined := !operation.AnnouncedOutcome.IsFinished() && d.GetMachine().GetLostHistory().HasOperatorDecline(operation.Key)
	switch {
	case !d.CheckMachine():
	case d.Holds.IsHoldingPayments():
		d.Requests.Refuse(r, wire.Code_CODE_UNAVAILABLE, "payments are held, and matching may find a lost payment with the key")
	case wasDeclined:
		d.Requests.Refuse(r, wire.Code_CODE_TOO_OLD, "an operator has resolved the key as declined")
	default:
		d.Requests.Refuse(r, wire.Code_CODE_NOT_FOUND, "no tracked payment has the key")
	}
}

// MarkRepeatedEvent keeps a manual hold from reporting an escalation that changes nothing. The entry that has opened its review is then
// either kept or reported itself. The repeat is still logged, since it is acknowledged only once that entry is stable.
func (d *Driver) MarkRepeatedEvent(r *request.Request) {
	operation := r.GetEffectOperation()
	if operation.GetAction() == wire.EffectAction_EFFECT_ACTION_ESCALATE_EVENT &&
		d.GetMachine().GetLostHistory().GetEventMarkers(operation.Gateway, operation.Key).IsRepeated(operation.AnnouncedOutcome) {
		r.Request = r.CloneVT()
		r.GetEffectOperation().IsRepeatedEvent = true
	}
}
