package core

import (
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/inplace"
	"github.com/nivara-health/quorate/internal/core/runner"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/schema"
)

// plannedCommand is what follows from a command and the active module versions alone, beside its call.
type plannedCommand struct {
	identity state.RequestIdentity
	// refusal is nil if the call has been resolved.
	refusal *state.Result
}

// planner is the memory of one Apply. Nothing in it may be kept beyond that.
type planner struct {
	decoder  inplace.EntryDecoder
	resolver schema.Resolver
	// commands and calls have an element for each planned command.
	commands []plannedCommand
	calls    []runner.Call
}

// applyCommands applies the consecutive commands from items[firstIndex] on, between which no module version changes.
// It returns their count. They are planned together, so that the cache misses on their rows overlap.
func (co *coordinator) applyCommands(items []*corepb.Item, firstIndex int) int {
	p := co.planCommands(items[firstIndex:])
	co.store.PrefetchKeys(p.resolver.ListRowKeys())
	co.runner.SpeculateCommands(p.calls, firstIndex)
	co.ledger.RequireArchiving()
	applied := &co.entry.Applied
	for index := range p.commands {
		planned := &p.commands[index]
		co.entry.SeedNumber = state.GetFirstSeedNumber(firstIndex + index)
		// Dedup precedes validation, so that a retry works across a deployment.
		var result state.Result
		var isAnswered bool
		if co.channels.IsHalted() {
			result = state.NewRefusal(wire.Code_CODE_UNAVAILABLE, "%s", co.channels.GetHaltReason())
		} else if planned.refusal != nil {
			result = co.answerRefusedCommand(planned, items[firstIndex+index].GetCommand(), p.calls[index].Caller)
		} else if result, isAnswered = co.dedup.FindEarlierResult(planned.identity); !isAnswered {
			if co.entry.Budget.IsSpent(state.WorkRequests) {
				result = co.refuseOverBudget()
			} else {
				result = co.runCall(&p.calls[index], planned.identity)
			}
		}
		co.chargeReplay(&result)
		applied.Results = append(applied.Results, result)
	}
	return len(p.commands)
}

// planCommands resolves the consecutive commands at the start of items.
func (co *coordinator) planCommands(items []*corepb.Item) *planner {
	p := &co.scratch.planner
	p.resolver.Reset()
	p.commands, p.calls = p.commands[:0], p.calls[:0]
	for index, item := range items {
		command := item.GetCommand()
		if command == nil {
			break
		}
		p.commands, p.calls = append(p.commands, plannedCommand{}), append(p.calls, runner.Call{})
		planned, resolved := &p.commands[index], &p.calls[index]
		planned.identity, planned.refusal = co.scratch.IdentifyCommand(command), co.calls.ResolveActiveCall(resolved, &p.resolver, command)
		if resolved.Caller = co.entry.GetCaller(item); planned.refusal == nil {
			planned.refusal = resolved.AuthorizeClient(co.metadata.Version)
		}
		resolved.SessionToken, resolved.MayPrecedePeerFence, resolved.WaitNanos = item.SessionToken, item.MayPrecedePeerFence, item.WaitNanos
	}
	return p
}
