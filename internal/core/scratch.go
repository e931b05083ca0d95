package core

import (
	"sync"

	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/feed"
)

// scratch is working memory. Nothing in it is state, and nothing that points into it may outlive one call of a Machine.
type scratch struct {
	workspace        workspace
	planner          planner
	callback         callbackScratch
	localReads       localReads
	share            corepb.Outcome
	buffers          state.Buffers
	changeEncoder    feed.Encoder
	deferredMessages deferredMessageQueue
	// recordsByKey holds the dedup records of the current entry.
	recordsByKey map[dedupKey]*corepb.DedupRecord
}

// scratchPool serves the entries of all Machines. A processor's last scratch
// is likely to be in its cache, whereas that of one partition among many is not.
var scratchPool = sync.Pool{New: func() any { return &scratch{recordsByKey: map[dedupKey]*corepb.DedupRecord{}} }}

// scratchSlot holds a Machine's current scratch. Components refer to the slot, since Apply replaces the scratch.
type scratchSlot struct {
	*scratch
	state.BufferSlot
}

func newScratchSlot() (slot scratchSlot) {
	slot.setScratch(&scratch{})
	return slot
}

func (s *scratchSlot) setScratch(current *scratch) { s.scratch, s.Buffers = current, &current.buffers }

// borrowScratch replaces the Machine's own scratch until returnScratch, which takes the result.
func (s *scratchSlot) borrowScratch() (own *scratch) {
	own = s.scratch
	s.setScratch(scratchPool.Get().(*scratch))
	return own
}

// returnScratch is not deferred: after a panic, the scratch may hold a part of an entry.
func (s *scratchSlot) returnScratch(own *scratch) {
	// The results of a run must not reach another partition, whose replicas would each see different ones.
	s.workspace.resetForRun(nil, &call{}, nil)
	s.planner.resolver.Reset()
	s.ReleaseLargeBuffers()
	scratchPool.Put(s.scratch)
	s.setScratch(own)
}
