package effects

// A key does not name its partition, so each gets the event, and only its own logs it. A gateway does not repeat an event after a
// definite answer. So a leader denies that it has the payment only once a majority has confirmed it, and never during a hold.

import (
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/protocol/partition/request"
)

// escalationPollInterval is the time between two admissions of an escalation that waits for an earlier one.
const escalationPollInterval = 10 * time.Millisecond

// paymentKey identifies the payment of an event.
type paymentKey struct{ gateway, key string }

func (d *Driver) hasPayment(operation *wire.EffectOperation) bool {
	return d.GetMachine().GetPayments().FindPayment(operation.Gateway, operation.Key) != nil
}

// refuseEvent reports whether r is an event that it has refused, or will refuse.
func (d *Driver) refuseEvent(r *request.Request) bool {
	if operation := r.GetEffectOperation(); operation.GetAction() != wire.EffectAction_EFFECT_ACTION_ANNOUNCE || d.hasPayment(operation) {
		return false
	}
	d.ConfirmLeadership(func(isConfirmed bool) { d.refuseForeignEvent(r, isConfirmed) })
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

// DeferEscalation reports whether r must wait until an earlier escalation of its payment has been applied, since only
// that shows whether r is a repeat. It then calls readmit later.
func (d *Driver) DeferEscalation(r *request.Request, readmit func(*request.Request)) bool {
	operation := r.GetEffectOperation()
	if operation.GetAction() != wire.EffectAction_EFFECT_ACTION_ESCALATE_EVENT {
		return false
	}
	if earlier := d.escalations[paymentKey{operation.Gateway, operation.Key}]; earlier != nil && earlier != r && (earlier.InLog || !earlier.IsAnswered()) {
		d.Loop.PostAfter(escalationPollInterval, func() {
			if !r.IsAnswered() {
				readmit(r)
			}
		})
		return true
	}
	d.escalations[paymentKey{operation.Gateway, operation.Key}] = r
	// A request that is answered before its entry is released never reaches HoldUntilStable.
	d.Loop.PostAfter(2*request.Timeout, func() { d.endEscalation(r) })
	return false
}

// endEscalation takes any request.
func (d *Driver) endEscalation(r *request.Request) {
	if len(d.escalations) == 0 {
		return
	}
	if key := (paymentKey{r.GetEffectOperation().GetGateway(), r.GetEffectOperation().GetKey()}); d.escalations[key] == r {
		delete(d.escalations, key)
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
