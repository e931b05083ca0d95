package paymenthold

// Problem: an operator who discards history can discard a deployment with it. The version that is active again may be one
// that the lost version bars by Module.Required, because it would misread the state or pay for the same thing again.
//
// Rule: while a partition has a hold whose cause discards history, it takes no new command. Package matching lists the lost
// decisions of all partitions, waits until no lost deployment and no unreadable history is open, and then admits commands
// for the partition's epoch. Queries, retries of kept commands, deployments, and pending sends and timers still run.
// Below version.CommandGate the admission is not logged, so matching repeats it for each leader. The stage of the hold
// admits nothing, because the fifth release ends a comparison while a lost deployment is open.
//
// Invariant: a partition that may have lost history knows the cause before it proposes a command.
//
//   - A restore writes it into every config.
//   - An accepted loss shows in the comparison with the archive, which precedes all requests. The leader logs it.
//   - A peer's accepted loss arrives with that peer's confirmation, which also precedes all requests after a cold start.
//
// A cold start that has lost nothing so waits for no further read or message. A partition without a cold start has
// lost no deployment, and its gate closes only when matching spreads the hold.
//
// Rejected: each replica searched the archive, and refused only the barred modules. That needed a second record of each
// deployment, and a rule for each way in which one replica's search could be partial. See journal/command-gate.md.

import (
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/protocol/partition/request"
)

// IsGateClosed reads the executed state, so it applies to the commands of the next entry.
func (h *Holds) IsGateClosed() bool {
	losses := h.GetMachine().GetLostHistory()
	if losses.HasAdmittedCommands() || h.admittedEpoch != 0 && h.admittedEpoch == h.GetMachine().GetLineage().GetEpoch() {
		return false
	}
	for _, gateway := range h.listHoldableGateways() {
		loss, isHeld := losses.FindPossibleLoss(gateway.Name)
		if isHeld && slices.ContainsFunc(h.listHoldCauses(loss), func(cause string) bool { return config.HoldCause(cause).DiscardsHistory() }) {
			return true
		}
	}
	return false
}

// AdmitWithoutEntry reports whether it has answered r, an admission that the partition's protocol version cannot log.
func (h *Holds) AdmitWithoutEntry(r *request.Request) bool {
	epochID := r.GetEffectOperation().GetMatching().GetAdmitCommands()
	if epochID != h.GetMachine().GetLineage().GetEpoch() || epochID == 0 || h.HasRule(version.CommandGate) {
		return false
	}
	h.admittedEpoch = epochID
	h.Requests.Answer(r, &wire.Response{})
	return true
}

// RefuseAtGate requires IsGateClosed, and reports whether it has refused r.
func (h *Holds) RefuseAtGate(r *request.Request) bool {
	if r.GetCommand() == nil || h.GetMachine().HasEarlierResult(r.GetCommand()) {
		return false
	}
	h.Requests.Refuse(r, wire.Code_CODE_UNAVAILABLE, "partition %d: history was discarded, so commands wait until the lost decisions "+
		"are listed and no lost deployment is open; see 'quorate effects lost'", h.ID)
	return true
}

// GetUnloggedLossEpoch returns the value of Entry.accepted_loss_epoch.
func (h *Holds) GetUnloggedLossEpoch() uint64 {
	epochID := h.ColdStart.GetAcceptedLossEpoch()
	if epochID == h.GetMachine().GetLostHistory().GetAcceptedLossEpoch() || !h.HasRule(version.CommandGate) {
		return 0
	}
	return epochID
}
