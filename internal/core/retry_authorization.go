package core

// A retry gets its first answer only if its caller may submit that request: under the active version, or under the one that
// ran it. The second case keeps a retry working after a rollback to a version that declares no tenant. A record thus
// needs no copy of its caller. IDs stay shared between tenants: separate ones would run a command twice if an
// unrestricted token retried it for a tenant.

import (
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/dedup"
	"github.com/nivara-health/quorate/internal/core/state"
)

// answerRefusedCommand takes a command that the active version refuses. What it answers
// to a caller that may not submit the request does not depend on whether the ID has been used.
func (co *coordinator) answerRefusedCommand(planned *plannedCommand, command *wire.Command, caller wire.Caller) state.Result {
	earlier, isAnswered := co.dedup.FindEarlierResult(planned.identity)
	isRestricted := caller.HasTenant() || planned.refusal.Code == wire.Code_CODE_FORBIDDEN
	switch {
	case !isAnswered:
		return *planned.refusal
	case earlier.Code == wire.Code_CODE_OK:
		if len(caller) == 0 && !isRestricted || co.wasAuthorized(planned, &earlier, command, caller) {
			return earlier
		}
	case earlier.Code != wire.Code_CODE_ID_CONFLICT || !isRestricted:
		return earlier
	}
	if co.dedup.IsBeforeFence(command.Id) {
		return dedup.RefuseBeforeFence()
	}
	return *planned.refusal
}

// wasAuthorized reports whether caller could have submitted command to the version of its record or its pending attempt.
func (co *coordinator) wasAuthorized(planned *plannedCommand, earlier *state.Result, command *wire.Command, caller wire.Caller) bool {
	codeHash := earlier.Record.GetReceipt().GetCodeHash()
	if earlier.Record == nil {
		codeHash = co.holds.FindHomeHold(&planned.identity.DedupKey).Attempt.CodeHash
	}
	version := co.modules.GetVersion(codeHash)
	if version == nil || version.GetHandler(command.Handler) == nil {
		// A restore can keep a record without its version.
		return !caller.HasTenant() && planned.refusal.Code != wire.Code_CODE_FORBIDDEN
	}
	return version.GetHandler(command.Handler).AuthorizeClient(caller, command.Payload) == nil
}
