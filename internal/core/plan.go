package core

import (
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/schema"
)

// plannedCommand is what follows from a command and the active module versions alone.
type plannedCommand struct {
	identity requestIdentity
	// call is set unless refusal is.
	call    call
	refusal state.Result
}

// planner is the memory of one Apply. Nothing in it may be kept beyond that.
type planner struct {
	entryDecoder
	resolver schema.Resolver
	commands []plannedCommand
	// keys are slices of KeyBuffer.
	keys      [][]byte
	keyBuffer []byte
}

// planCommands prepares the consecutive commands at the start of items, between which no module version changes.
func (m *Machine) planCommands(p *planner, items []*corepb.Item) []plannedCommand {
	p.resolver.Reset()
	p.commands = p.commands[:0]
	for _, item := range items {
		command := item.GetCommand()
		if command == nil {
			break
		}
		resolved, refusal := m.calls.resolveActiveCall(&p.resolver, command)
		resolved.sessionToken, resolved.mayPrecedePeerFence = item.SessionToken, item.MayPrecedePeerFence
		p.commands = append(p.commands, plannedCommand{m.scratch.identifyCommand(command), resolved, refusal})
	}
	m.prefetchRows(p)
	return p.commands
}

// prefetchRows lets the store overlap the cache misses of the planned commands.
func (m *Machine) prefetchRows(p *planner) {
	p.keys, p.keyBuffer = p.keys[:0], p.keyBuffer[:0]
	addKey := func(extended []byte) { p.keys, p.keyBuffer = append(p.keys, extended[len(p.keyBuffer):]), extended }
	for index := range p.commands {
		planned := &p.commands[index]
		addKey(planned.identity.dedupKey.appendTo(p.keyBuffer))
		for _, access := range planned.call.declared {
			for _, row := range access.Rows {
				addKey(state.AppendRowKey(p.keyBuffer, access.Entity, row.Table, row.Key))
			}
		}
	}
	m.store.PrefetchKeys(p.keys)
}
