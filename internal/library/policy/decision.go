// Package policy decides whether a pending intent is held, looked up, sent, reviewed or settled.
//
// DecideAction is the only place that permits a send. It is pure, and its input space is finite, so its test checks
// every input. Callers reduce times, sequences and scopes to Facts, and execute the result.
package policy

import "github.com/nivara-health/quorate/internal/contract/wire"

// Gate is the part of Facts that all intents of an outbox share. Its zero value permits no call.
type Gate struct {
	// IsPaused is true from the commit of a pause until a restore can no longer lose the resume.
	IsPaused bool
	// AreSettingsStable is true if a restore cannot lose the record of the scope and the settings of a call.
	AreSettingsStable bool
	// HasLease is true if the clock is trusted, and no other leader or cluster can have acknowledged a decision unseen.
	HasLease bool
}

// IsOpen is false if no intent of the outbox may cause a call.
func (g Gate) IsOpen() bool { return !g.IsPaused && g.AreSettingsStable && g.HasLease }

// EarlierSend is the worst result of the sends of an intent in the kept history.
type EarlierSend uint8

// The values of EarlierSend.
const (
	// SendNone means that no send was transmitted and authenticated.
	SendNone EarlierSend = iota
	// SendRefused means a status that a retrying proxy can also give after an applied copy.
	SendRefused
	// SendUnknown means that a send by any leader may have had an effect.
	SendUnknown
)

// Reconciliation says where lost history may have sent the key of an intent.
type Reconciliation uint8

// The values of Reconciliation.
const (
	ReconcileNone Reconciliation = iota
	ReconcileCurrentScope
	ReconcileOtherScope
)

// Answer is what the gateway has stated about the key since the last send that may have had an effect.
type Answer uint8

// The values of Answer.
const (
	AnswerNone Answer = iota
	// AnswerAbsent means that a look-up in the current scope found nothing, so recently that the gateway still
	// deduplicates any send that has followed it.
	AnswerAbsent
	// AnswerApplied also stands for the acceptance of a tracked payment, after which it is never sent again.
	AnswerApplied
	AnswerDeclined
)

// Facts is everything that bears on the next action for one pending intent.
type Facts struct {
	Gate
	// IsStable is true if a restore cannot lose the intent, and no payment hold covers it.
	IsStable bool
	// HasLookup is true if the gateway has a lookup_url.
	HasLookup bool
	// IsMalformed is true if the payload has no JSON encoding.
	IsMalformed bool
	// LostHistory is what lost history may have done that no look-up shows.
	LostHistory ReasonSet
	EarlierSend EarlierSend
	// WasSentInOtherScope is true unless every EarlierSend had the current scope. It is ignored with SendNone.
	WasSentInOtherScope bool
	Reconciliation      Reconciliation
	// IsAfterStall is true if another leader may have sent the intent while this node stood still.
	IsAfterStall bool
	// IsKeyRetained is true if the gateway still deduplicates the earliest send that any history can have made.
	IsKeyRetained bool
	Answer        Answer
}

// Action is the next step for an intent.
type Action uint8

// The values of Action.
const (
	// Hold leaves the intent pending, without a call.
	Hold Action = iota
	LookUp
	Send
	// Review hands the intent to an operator.
	Review
	// Settle commits the outcome that Facts.Answer states.
	Settle
)

// FindSendBlockers returns the reasons for which the intent may be paid already, although the gateway does not know its key.
func (f Facts) FindSendBlockers() ReasonSet {
	if f.EarlierSend != SendNone && f.WasSentInOtherScope || f.Reconciliation == ReconcileOtherScope {
		return f.LostHistory | NewReasonSet(wire.ReviewReason_REVIEW_REASON_OTHER_KEY_SCOPE)
	}
	return f.LostHistory
}

// DecideAction returns the next action, and its reasons if that is Review.
func DecideAction(facts Facts) (Action, ReasonSet) {
	sendBlockers := facts.FindSendBlockers()
	// The real retention may be below the configured one, so any doubt is worth a look-up.
	isInDoubt := facts.EarlierSend == SendUnknown || facts.Reconciliation != ReconcileNone || facts.IsAfterStall

	switch {
	case facts.Answer == AnswerDeclined && facts.LostHistory != 0:
		// Lost history may have paid by other means, which the module would repeat after a decline.
		return Review, sendBlockers
	case facts.Answer == AnswerApplied || facts.Answer == AnswerDeclined:
		return Settle, 0
	case facts.Answer == AnswerAbsent && sendBlockers != 0:
		return Review, sendBlockers
	case !facts.IsOpen() || !facts.IsStable:
		return Hold, 0
	case facts.IsMalformed:
		return Review, sendBlockers | NewReasonSet(wire.ReviewReason_REVIEW_REASON_MALFORMED_PAYLOAD)
	case facts.Answer == AnswerAbsent:
		return Send, 0
	case facts.HasLookup && (sendBlockers != 0 || isInDoubt || !facts.IsKeyRetained):
		return LookUp, 0
	case sendBlockers != 0:
		return Review, sendBlockers
	case !facts.IsKeyRetained:
		return Review, NewReasonSet(wire.ReviewReason_REVIEW_REASON_KEY_EXPIRED)
	default:
		return Send, 0
	}
}
