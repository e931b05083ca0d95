// Package auditread serves proofs, roots, receipts and effect traces from the audit tree of a partition.
package auditread

import (
	"context"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/protocol/partition/checkpoint"
	"github.com/nivara-health/quorate/internal/protocol/partition/request"
	"github.com/nivara-health/quorate/internal/protocol/partition/view"
)

// maxArchiveReadCount bounds a replica's requests that wait for the archive.
const maxArchiveReadCount = 64

var stepReadArchive = probe.NewStep("partition.read_archive")

// Config holds the dependencies of a Reader.
type Config struct {
	*view.Replica
	// HoldAnswer answers a request once the last executed entry may leave.
	HoldAnswer func(*request.Request, *wire.Response)
	// HoldCheckedAnswer also waits until a majority has confirmed the reads.
	HoldCheckedAnswer func(*request.Request, *wire.Response, *corepb.ReadSet)
	// DispatchRequest serves a request from its beginning.
	DispatchRequest func(*request.Request)
	// RequestCommit makes the leader send this follower the entry at index and its commit.
	RequestCommit func(index uint64)
	// FindCheckpoint returns a signed checkpoint of at least treeSize leaves, if the replica has one.
	FindCheckpoint func(treeSize uint64) (checkpoint.Signed, bool)
	// RequestSignature makes the leader collect a new checkpoint.
	RequestSignature func()
}

// Reader answers the requests that read the audit tree, whose older leaves it fetches from the archive.
type Reader struct {
	Config
	// proofWaiters is empty unless the replica leads.
	proofWaiters []proofWaiter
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

func (a *Reader) storeLateRead(added lateRead) {
	if len(a.lateReads) == maxArchiveReadCount {
		a.lateReads = slices.Delete(a.lateReads, 0, 1)
	}
	a.lateReads = append(a.lateReads, added)
	a.Loop.PostAfter(view.LateResultLifetime, func() {
		a.lateReads = slices.DeleteFunc(a.lateReads, func(late lateRead) bool { return late == added })
	})
}

// copyLateReads reports whether it has added to archived.
func (a *Reader) copyLateReads(archived *audit.Archived) (hasCopied bool) {
	for _, late := range a.lateReads {
		hasCopied = late.machine == a.GetMachine() && archived.CopyMissing(late.archived) || hasCopied
	}
	return hasCopied
}

// answerFromTree answers r with the response of readFromTree.
func (a *Reader) answerFromTree(r *request.Request, archived *audit.Archived, read func() (*wire.Response, error)) {
	a.readFromTree(r, archived, read, func(response *wire.Response) {
		if r.ReadsCommittedLeaves {
			a.Requests.Answer(r, response)
		} else {
			a.HoldAnswer(r, response)
		}
	})
}

// readFromTree calls done with the response of read, or refuses r. It repeats read until
// the tree has every archived leaf and node that it needs. A nil response asks for another step.
func (a *Reader) readFromTree(
	r *request.Request, archived *audit.Archived, read func() (*wire.Response, error), done func(*wire.Response),
) {
	var response *wire.Response
	var err error
	machine := a.GetMachine()
	switch isComplete := machine.GetTree().ReadWithArchived(archived, func() { response, err = read() }); {
	case !isComplete && a.copyLateReads(archived):
		a.readFromTree(r, archived, read, done)
	case !isComplete:
		epochs := machine.GetLineage().ListEpochs()
		a.readArchive(r, func(ctx context.Context) error {
			return a.Archive.Client.FetchTree(ctx, a.ID, epochs, archived)
		}, func() {
			if r.IsAnswered() {
				a.storeLateRead(lateRead{machine, archived})
			} else {
				a.readFromTree(r, archived, read, done)
			}
		})
	case response == nil && err == nil:
		a.Loop.Post(func() {
			if a.GetMachine() == machine && !r.IsAnswered() {
				a.readFromTree(r, audit.NewArchived(), read, done)
			}
		})
	case a.CheckRead(err):
		done(response)
	}
}

// readArchive runs fetch outside the loop, and then calls done, even if r has timed out, or refuses r.
func (a *Reader) readArchive(r *request.Request, fetch func(context.Context) error, done func()) {
	machine, archive := a.GetMachine(), a.Archive
	switch {
	case archive == nil:
		a.Requests.Refuse(r, wire.Code_CODE_UNAVAILABLE, "the leaves have moved to the archive, and node %s has none configured", a.NodeID)
		return
	case a.archiveReadCount == maxArchiveReadCount:
		a.Requests.Refuse(r, wire.Code_CODE_OVERLOADED, "partition %d has %d reads of the archive in flight", a.ID, maxArchiveReadCount)
		return
	}
	stepReadArchive.Record()
	a.archiveReadCount++
	archive.RunTask(view.ArchiveFetchTimeout, func(ctx context.Context) {
		err := fetch(ctx)
		a.Loop.Post(func() {
			switch a.archiveReadCount--; {
			case err != nil:
				a.Logger.Error("cannot read the archive", "partition", a.ID, "error", err)
				a.Requests.Refuse(r, wire.Code_CODE_UNAVAILABLE, "the leaves have moved to the archive, which cannot be read; see the log of node %s", a.NodeID)
			case a.GetMachine() == machine:
				done()
			}
		})
	})
}

// runAtTreeSize calls read with the tree size to use: treeSize or, if that is 0, the current one.
// It calls read again after fetching archived leaves, so read must have no side effect.
func (a *Reader) runAtTreeSize(r *request.Request, treeSize uint64, read func(treeSize uint64) (*wire.Response, error)) {
	currentSize := a.Committed.TreeSize
	if treeSize > currentSize {
		a.Requests.Refuse(r, wire.Code_CODE_NOT_FOUND, "tree_size is %d, but partition %d has %d leaves", treeSize, a.ID, currentSize)
		return
	}
	if treeSize == 0 {
		treeSize = currentSize
	}
	r.ReadsCommittedLeaves = true
	a.answerFromTree(r, audit.NewArchived(), func() (*wire.Response, error) { return read(treeSize) })
}

// ServeRoot waits briefly for tree_size, since a follower applies an entry a moment after the leader.
func (a *Reader) ServeRoot(r *request.Request, operation *wire.RootRequest) {
	if r.IsAnswered() {
		return
	}
	if operation.TreeSize > a.Committed.TreeSize && a.Loop.GetElapsed()-r.Arrival < request.Timeout/2 {
		a.RequestCommit(a.GetExecutedIndex())
		a.Loop.PostAfter(view.BusyTickInterval, func() { a.ServeRoot(r, operation) })
		return
	}
	a.runAtTreeSize(r, operation.TreeSize, func(treeSize uint64) (*wire.Response, error) {
		root, err := a.GetMachine().GetTree().ReadRoot(treeSize)
		return &wire.Response{Detail: &wire.Response_Root{Root: &wire.Root{TreeSize: treeSize, AuditRoot: root}}}, err
	})
}

// ServeEffectTrace answers with the intents of a leaf and their results.
func (a *Reader) ServeEffectTrace(r *request.Request, operation *wire.TraceEffectsRequest) {
	a.RunWhenCurrent(r, func() {
		tree := a.GetMachine().GetTree()
		if !a.checkLeafIndex(r, operation.LeafIndex) {
			return
		}
		trace := &wire.EffectTrace{
			Intents: a.GetMachine().GetOutboxes().ListLeafIntents(operation.LeafIndex), TreeSize: tree.GetSize(),
		}
		if !a.CheckMachine() {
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
