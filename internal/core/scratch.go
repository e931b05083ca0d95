package core

import (
	"sync"

	"github.com/nivara-health/quorate/internal/core/inplace"
	"github.com/nivara-health/quorate/internal/library/audit"

	"github.com/nivara-health/quorate/internal/core/auditlog"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/runner"
	"github.com/nivara-health/quorate/internal/core/state"
)

// scratch is working memory. Nothing in it is state, and nothing that points into it may outlive one call of a Machine.
type scratch struct {
	buffers   state.Buffers
	planner   planner
	workspace runner.Workspace
	callback  callbackScratch
	leaves    auditlog.Scratch

	// The remaining fields each serve one step of a transaction at a time.
	messageDecoder             inplace.MessageDecoder
	attempt                    corepb.Attempt
	route                      [4]uint32
	priority                   [28]byte
	preparedCall, finishedCall runner.Call
	share                      corepb.Outcome
	deciderLeafHash            audit.Hash
	decidingEntry              corepb.DecidingEntry
}

// resetAttempt returns an empty attempt, which the next call overwrites.
func (s *scratch) resetAttempt() *corepb.Attempt {
	s.attempt = corepb.Attempt{}
	return &s.attempt
}

// maxPooledEntryBytes is the size of an entry above which its scratch is not reused.
const maxPooledEntryBytes = 1 << 20

// scratchPool serves the entries of all Machines. A processor's last scratch
// is likely to be in its cache, whereas that of one partition among many is not.
var scratchPool = sync.Pool{New: func() any { return &scratch{} }}

// scratchSlot holds a Machine's current scratch. Components refer to the slot, since Apply replaces the scratch.
type scratchSlot struct {
	*scratch
	state.BufferSlot
	runner *runner.Runner
	ledger *auditlog.Ledger
}

func (s *scratchSlot) setScratch(current *scratch) {
	s.scratch, s.Buffers = current, &current.buffers
	s.runner.SetWorkspace(&current.workspace)
	s.ledger.SetScratch(&current.leaves)
}

// borrowScratch replaces the Machine's own scratch until returnScratch, which takes the result.
func (s *scratchSlot) borrowScratch() (own *scratch) {
	own = s.scratch
	s.setScratch(scratchPool.Get().(*scratch))
	return own
}

// returnScratch is not deferred: after a panic, the scratch may hold a part of an entry.
// entryBytes is the size of the entry and its outputs. Stale pointers of a scratch keep those in memory while its next entry waits.
func (s *scratchSlot) returnScratch(own *scratch, entryBytes int) {
	// The results of a run must not reach another partition, whose replicas would each see different ones.
	s.workspace.Reset()
	s.planner.resolver.Reset()
	s.ReleaseLargeBuffers()
	if entryBytes <= maxPooledEntryBytes {
		scratchPool.Put(s.scratch)
	}
	s.setScratch(own)
}
