package policy

import (
	"strings"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

// OperatorDecision says how the cluster treats one wire.EffectAction. Its zero value is for an action that is no decision about payments.
type OperatorDecision struct {
	// IsStable is true if the action is acknowledged only once no restore can lose it. Exactly those are
	// reported if an operator's restore or cold start discards them nevertheless.
	IsStable bool
	// IsResolution is true if the action ends the review of an intent without a send. After its loss, the key is not sent either.
	IsResolution bool
	// IsPayment is true if it states that the gateway has the intent's payment. Its entry then has the body of that payment.
	IsPayment bool
	// Remedy is what an operator must do after its loss, which keeps the payment hold. It is empty if the loss is harmless.
	Remedy string
}

const (
	paymentRemedy = "no module knows this payment; if it was made, add it to a statement for 'quorate effects match', and otherwise acknowledge this"
	jobRemedy     = "this job continues after the hold; repeat 'quorate jobs pause' or 'cancel' if it must not, and then acknowledge this"
)

// operatorDecisions has every action, which a test checks.
var operatorDecisions = map[wire.EffectAction]OperatorDecision{
	wire.EffectAction_EFFECT_ACTION_PAUSE:            {IsStable: true, Remedy: "repeat 'quorate effects pause', or acknowledge this to let payments resume"},
	wire.EffectAction_EFFECT_ACTION_RESUME:           {IsStable: true},
	wire.EffectAction_EFFECT_ACTION_RESOLVE_APPLIED:  {IsStable: true, IsResolution: true, IsPayment: true, Remedy: paymentRemedy},
	wire.EffectAction_EFFECT_ACTION_RESOLVE_ACCEPTED: {IsStable: true, IsResolution: true, IsPayment: true, Remedy: paymentRemedy},
	wire.EffectAction_EFFECT_ACTION_RESOLVE_DECLINED: {IsStable: true, IsResolution: true},
	// The listing has what a resend has paid.
	wire.EffectAction_EFFECT_ACTION_RESEND: {IsStable: true},
	wire.EffectAction_EFFECT_ACTION_DISCARD_SENDS: {
		IsStable: true, Remedy: "these sends can run again; repeat 'quorate sends discard' for those that must not, and then acknowledge this",
	},
	wire.EffectAction_EFFECT_ACTION_SET_EXPIRY: {
		IsStable: true, Remedy: "lost history has kept this module's rows for longer; repeat 'quorate expiry set' or 'stop', or acknowledge this to let them expire",
	},
	wire.EffectAction_EFFECT_ACTION_PAUSE_JOB:      {IsStable: true, Remedy: jobRemedy},
	wire.EffectAction_EFFECT_ACTION_CANCEL_JOB:     {IsStable: true, Remedy: jobRemedy},
	wire.EffectAction_EFFECT_ACTION_CANCEL_JOB_RUN: {IsStable: true, Remedy: jobRemedy},
	// No backlog or alert shows the payments that a paused job omits.
	wire.EffectAction_EFFECT_ACTION_RESUME_JOB: {
		IsStable: true, Remedy: "this job may be paused again; repeat 'quorate jobs resume' if it must run, and then acknowledge this",
	},
	wire.EffectAction_EFFECT_ACTION_HOLD_CALLER: {
		IsStable: true, Remedy: "this caller's timers, sends and jobs can run again; run 'quorate token hold' if they must not, and then acknowledge this",
	},
	// After its loss, the status and an alert show the held work again.
	wire.EffectAction_EFFECT_ACTION_RELEASE_CALLER: {IsStable: true},
	// No look-up would repeat what this event has stated.
	wire.EffectAction_EFFECT_ACTION_ESCALATE_EVENT: {
		IsStable: true, Remedy: "an event about this key has reached no module; check the gateway's records, " +
			"correct the module's books unless a lost payment has the key, and then acknowledge this",
	},

	// A loss makes every tracked payment due for a look-up.
	wire.EffectAction_EFFECT_ACTION_ANNOUNCE: {},
	// A loss begins another reconciliation and another matching.
	wire.EffectAction_EFFECT_ACTION_END_RECONCILIATION: {},
	wire.EffectAction_EFFECT_ACTION_MATCH:              {},
	// These change no payment.
	wire.EffectAction_EFFECT_ACTION_UNSPECIFIED:    {},
	wire.EffectAction_EFFECT_ACTION_RETRY_CALLBACK: {},
	wire.EffectAction_EFFECT_ACTION_RECORD:         {},
	wire.EffectAction_EFFECT_ACTION_ENABLE_FEED:    {},
	wire.EffectAction_EFFECT_ACTION_DISABLE_FEED:   {},
}

const actionNamePrefix = "EFFECT_ACTION_"

// GetOperatorDecision returns the treatment of action.
func GetOperatorDecision(action wire.EffectAction) OperatorDecision { return operatorDecisions[action] }

// FormatActionName returns the name that users see, such as "resolve_applied".
func FormatActionName(action wire.EffectAction) string {
	return strings.ToLower(strings.TrimPrefix(action.String(), actionNamePrefix))
}

// ParseActionName reverses FormatActionName. Any other name gives wire.EffectAction_EFFECT_ACTION_UNSPECIFIED.
func ParseActionName(name string) wire.EffectAction {
	return wire.EffectAction(wire.EffectAction_value[actionNamePrefix+strings.ToUpper(name)])
}
