package partition

import (
	"context"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/probe"
)

// maxArchiveReadCount bounds a replica's requests that wait for the archive.
const maxArchiveReadCount = 64

var stepReadArchive = probe.NewStep("partition.read_archive")

// auditReader answers the requests that read the audit tree, whose older leaves it fetches from the archive.
type auditReader struct {
	partition *Partition
	// archiveReadCount counts the fetches in flight.
	archiveReadCount int
	searches         savedSearches
	// lateReads has at most maxArchiveReadCount elements, oldest first.
	lateReads []lateRead
}

// lateRead holds leaves and nodes of machine's tree that arrived after their request had timed out.
type lateRead struct {
	machine  *core.Machine
	archived *audit.Archived
}

func (a *auditReader) storeLateRead(added lateRead) {
	if len(a.lateReads) == maxArchiveReadCount {
		a.lateReads = slices.Delete(a.lateReads, 0, 1)
	}
	a.lateReads = append(a.lateReads, added)
	a.partition.loop.PostAfter(latePageLifetime, func() {
		a.lateReads = slices.DeleteFunc(a.lateReads, func(late lateRead) bool { return late == added })
	})
}

// copyLateReads reports whether it has added to archived.
func (a *auditReader) copyLateReads(archived *audit.Archived) (hasCopied bool) {
	for _, late := range a.lateReads {
		hasCopied = late.machine == a.partition.machine && archived.CopyMissing(late.archived) || hasCopied
	}
	return hasCopied
}

// answerFromTree answers r with the response of readFromTree.
func (a *auditReader) answerFromTree(r *request, archived *audit.Archived, read func() (*wire.Response, error)) {
	a.readFromTree(r, archived, read, func(response *wire.Response) {
		if r.readsCommittedLeaves {
			a.partition.requests.answer(r, response)
		} else {
			a.partition.holdAnswer(r, response)
		}
	})
}

// readFromTree calls done with the response of read, or refuses r. It repeats read until
// the tree has every archived leaf and node that it needs. A nil response asks for another step.
func (a *auditReader) readFromTree(
	r *request, archived *audit.Archived, read func() (*wire.Response, error), done func(*wire.Response),
) {
	p := a.partition
	var response *wire.Response
	var err error
	machine := p.machine
	switch isComplete := machine.GetTree().ReadWithArchived(archived, func() { response, err = read() }); {
	case !isComplete && a.copyLateReads(archived):
		a.readFromTree(r, archived, read, done)
	case !isComplete:
		epochs := machine.GetLineage().ListEpochs()
		a.readArchive(r, func(ctx context.Context) error {
			return p.config.Archive.Client.FetchTree(ctx, p.config.ID, epochs, archived)
		}, func() {
			if r.IsAnswered() {
				a.storeLateRead(lateRead{machine, archived})
			} else {
				a.readFromTree(r, archived, read, done)
			}
		})
	case response == nil && err == nil:
		p.loop.Post(func() {
			if p.machine == machine && !r.IsAnswered() {
				a.readFromTree(r, audit.NewArchived(), read, done)
			}
		})
	case p.checkRead(err):
		done(response)
	}
}

// readArchive runs fetch outside the loop, and then calls done, even if r has timed out, or refuses r.
func (a *auditReader) readArchive(r *request, fetch func(context.Context) error, done func()) {
	p := a.partition
	machine, archive := p.machine, p.config.Archive
	switch {
	case archive == nil:
		p.requests.refuse(r, wire.Code_CODE_UNAVAILABLE, "the leaves have moved to the archive, and node %s has none configured", p.config.NodeID)
		return
	case a.archiveReadCount == maxArchiveReadCount:
		p.requests.refuse(r, wire.Code_CODE_OVERLOADED, "partition %d has %d reads of the archive in flight", p.config.ID, maxArchiveReadCount)
		return
	}
	stepReadArchive.Record()
	a.archiveReadCount++
	archive.RunTask(archiveFetchTimeout, func(ctx context.Context) {
		err := fetch(ctx)
		p.loop.Post(func() {
			switch a.archiveReadCount--; {
			case err != nil:
				p.config.Logger.Error("cannot read the archive", "partition", p.config.ID, "error", err)
				p.requests.refuse(r, wire.Code_CODE_UNAVAILABLE, "the leaves have moved to the archive, which cannot be read; see the log of node %s", p.config.NodeID)
			case p.machine == machine:
				done()
			}
		})
	})
}

// runAtTreeSize calls read with the tree size to use: treeSize or, if that is 0, the current one.
// It calls read again after fetching archived leaves, so read must have no side effect.
func (a *auditReader) runAtTreeSize(r *request, treeSize uint64, read func(treeSize uint64) (*wire.Response, error)) {
	p := a.partition
	currentSize := p.outputs.committed.TreeSize
	if treeSize > currentSize {
		p.requests.refuse(r, wire.Code_CODE_NOT_FOUND, "tree_size is %d, but partition %d has %d leaves", treeSize, p.config.ID, currentSize)
		return
	}
	if treeSize == 0 {
		treeSize = currentSize
	}
	r.readsCommittedLeaves = true
	a.answerFromTree(r, audit.NewArchived(), func() (*wire.Response, error) { return read(treeSize) })
}

// serveRoot waits briefly for tree_size, since a follower applies an entry a moment after the leader.
func (a *auditReader) serveRoot(r *request, operation *wire.RootRequest) {
	p := a.partition
	if r.IsAnswered() {
		return
	}
	if operation.TreeSize > p.outputs.committed.TreeSize && p.loop.GetElapsed()-r.arrival < requestTimeout/2 {
		p.requestCommit(p.outputs.getExecutedIndex())
		p.loop.PostAfter(busyTickInterval, func() { a.serveRoot(r, operation) })
		return
	}
	a.runAtTreeSize(r, operation.TreeSize, func(treeSize uint64) (*wire.Response, error) {
		root, err := p.machine.GetTree().ReadRoot(treeSize)
		return &wire.Response{Detail: &wire.Response_Root{Root: &wire.Root{TreeSize: treeSize, AuditRoot: root}}}, err
	})
}

func (a *auditReader) serveEffectTrace(r *request, operation *wire.TraceEffectsRequest) {
	p := a.partition
	p.runWhenCurrent(r, func() {
		tree := p.machine.GetTree()
		if !a.checkLeafIndex(r, operation.LeafIndex) {
			return
		}
		trace := &wire.EffectTrace{
			Intents: p.machine.GetOutboxes().ListLeafIntents(operation.LeafIndex), TreeSize: tree.GetSize(),
		}
		if !p.checkMachine() {
			return
		}
		a.answerFromTree(r, audit.NewArchived(), func() (*wire.Response, error) {
			isDone, err := tree.AdvanceEffectTrace(operation, trace)
			if err != nil || !isDone && a.mayExtendPage(r) {
				return nil, err
			}
			return &wire.Response{Detail: &wire.Response_EffectTrace{EffectTrace: trace}}, nil
		})
	})
}
