package partition

// Only the leader that has executed an entry reports its leaves, at the commit. A leader change can thus lose a span or
// a count, but repeats none, and neither does a replay.

import (
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/protocol/partition/release"
)

// attachTrace returns command, or a copy, with trace. It drops the fields
// that this build does not know: nothing has validated them, and a replica of another build may read them differently.
func attachTrace(command *wire.Command, trace *wire.TraceContext) *wire.Command {
	if command.Trace == trace && len(command.ProtoReflect().GetUnknown()) == 0 {
		return command
	}
	return &wire.Command{
		Id: command.Id, Module: command.Module, Handler: command.Handler, Payload: command.Payload, Home: command.Home,
		FieldPresence: command.FieldPresence, Trace: trace,
	}
}

// copyObservations takes the leaves of an entry whose execution began at startTime.
func (p *Partition) copyObservations(executed *release.Entry, leaves []state.ObservedLeaf, startTime time.Duration) {
	if p.config.ObserveCommit == nil || len(leaves) == 0 {
		return
	}
	executed.StartTime, executed.Commits = startTime, make([]release.Commit, 0, len(leaves))
	for _, leaf := range leaves {
		if ran := p.machine.GetModules().GetVersion(leaf.CodeHash[:]); ran != nil {
			executed.Commits = append(executed.Commits, release.Commit{
				ObservedLeaf: leaf, Partition: p.config.ID, Module: ran.Manifest.Module,
			})
		}
	}
}

func (p *Partition) reportCommits(committed *release.Entry) {
	for index := range committed.Commits {
		commit := &committed.Commits[index]
		commit.Duration = committed.CommitTime - committed.StartTime
		p.config.ObserveCommit(commit)
	}
}
