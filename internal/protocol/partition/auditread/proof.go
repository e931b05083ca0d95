package auditread

import (
	"cmp"
	"slices"
	"strings"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/protocol/partition/checkpoint"
	"github.com/nivara-health/quorate/internal/protocol/partition/request"
	"github.com/nivara-health/quorate/internal/protocol/partition/view"
)

// proofWaiter waits for a checkpoint of at least treeSize leaves.
type proofWaiter struct {
	*request.Request
	treeSize uint64
}

// HasProofWaiters reports whether a request waits for a checkpoint.
func (a *Reader) HasProofWaiters() bool { return len(a.proofWaiters) > 0 }

// DropAnsweredWaiters forgets the requests for proofs that have timed out.
func (a *Reader) DropAnsweredWaiters() {
	a.proofWaiters = slices.DeleteFunc(a.proofWaiters, proofWaiter.IsAnswered)
}

// ServeWaitingProofs follows a new checkpoint, or the end of leadership.
func (a *Reader) ServeWaitingProofs() {
	waiters := a.proofWaiters
	a.proofWaiters = nil
	for _, waiter := range waiters {
		if !a.IsLeading() {
			a.Requests.Redirect(waiter.Request)
		} else if !waiter.IsAnswered() {
			a.proveAtTreeSize(waiter.Request, waiter.treeSize)
		}
	}
}

// ServeProof answers with the inclusion proof of a leaf and a signed checkpoint.
func (a *Reader) ServeProof(r *request.Request, operation *wire.ProofRequest) {
	serve := func() { a.proveAtTreeSize(r, cmp.Or(operation.TreeSize, a.Committed.TreeSize)) }
	if operation.TreeSize != 0 && operation.TreeSize <= a.Committed.TreeSize {
		serve()
	} else {
		a.RunWhenCurrent(r, serve)
	}
}

func (a *Reader) proveAtTreeSize(r *request.Request, treeSize uint64) {
	leafIndex := r.GetProof().LeafIndex
	signed, isSigned := a.FindCheckpoint(treeSize)
	switch {
	case leafIndex >= treeSize:
		a.Requests.Refuse(r, wire.Code_CODE_NOT_FOUND, "leaf_index is %d, but tree_size is %d", leafIndex, treeSize)
	case isSigned || treeSize > a.Committed.TreeSize:
		a.runAtTreeSize(r, treeSize, func(uint64) (*wire.Response, error) { return a.readProof(leafIndex, treeSize, signed) })
	case !a.IsLeading():
		a.Requests.Redirect(r)
	default:
		a.proofWaiters = append(a.proofWaiters, proofWaiter{r, treeSize})
		a.RequestSignature()
	}
}

func (a *Reader) readProof(leafIndex, treeSize uint64, signed checkpoint.Signed) (*wire.Response, error) {
	tree := a.GetMachine().GetTree()
	proof, err := tree.Prove(leafIndex, treeSize)
	if err != nil {
		return nil, err
	}
	proof.Checkpoint, proof.MembershipChain = signed.Note, signed.ListMemberships()
	proof.Code = a.GetMachine().GetModules().ReadCodeDescription(proof.CodeHash)
	if proof.Callees, err = a.GetMachine().GetModules().DescribeCallees(proof.Leaf); err != nil {
		return nil, err
	}
	proof.ConsistencyPath, err = tree.ProveConsistency(treeSize, signed.TreeSize)
	return &wire.Response{Detail: &wire.Response_Proof{Proof: proof}}, err
}

// ServeReceipt looks up a command's receipt without running the command.
func (a *Reader) ServeReceipt(r *request.Request, operation *wire.ReceiptRequest) {
	a.RunWhenCurrent(r, func() {
		if operation.DeciderLeafIndex != 0 {
			a.serveDeciderReceipt(r, operation)
			return
		}
		var result state.Result
		reads := a.GetMachine().RecordReads(func() { result = a.GetMachine().GetDedup().FindReceipt(operation.CommandId, operation.Home) })
		switch {
		case !a.CheckMachine():
		case result.PendingAttempt != 0 && a.Loop.GetElapsed()-r.Arrival < request.Timeout/2:
			// The command may have been acknowledged, and its outcome not be logged yet.
			a.Loop.PostAfter(view.BusyTickInterval, func() { a.DispatchRequest(r) })
		case result.PendingAttempt != 0:
			a.Requests.Refuse(r, wire.Code_CODE_UNAVAILABLE, "the command is part of an undecided transaction")
		// Above the floor, the lack of a record proves that this history has no such command.
		case result.Code == wire.Code_CODE_TOO_OLD && a.GetMachine().GetDedup().IsBelowFloor(operation.CommandId):
			a.searchReceipt(r, searchKey{string(operation.CommandId), strings.Clone(operation.Home)})
		case result.Code != wire.Code_CODE_OK:
			a.HoldCheckedAnswer(r, wire.NewErrorResponse(result.Code, "%s", result.Message), reads)
		default:
			receipt := result.Record.Receipt.CloneVT()
			receipt.CommandId = operation.CommandId
			a.HoldCheckedAnswer(r, &wire.Response{Receipt: receipt}, reads)
		}
	})
}
