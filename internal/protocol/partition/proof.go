package partition

import (
	"cmp"
	"strings"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/protocol/partition/checkpoint"
)

// proofWaiter waits for a checkpoint of at least treeSize leaves.
type proofWaiter struct {
	*request
	treeSize uint64
}

// serveWaitingProofs follows a new checkpoint, or the end of leadership.
func (l *leader) serveWaitingProofs() {
	waiters := l.proofWaiters
	l.proofWaiters = nil
	for _, waiter := range waiters {
		if l.isStopped() {
			l.requests.redirect(waiter.request)
		} else if !waiter.IsAnswered() {
			l.auditReader.proveAtTreeSize(waiter.request, waiter.treeSize)
		}
	}
}

func (a *auditReader) serveProof(r *request, operation *wire.ProofRequest) {
	p := a.partition
	serve := func() { a.proveAtTreeSize(r, cmp.Or(operation.TreeSize, p.outputs.committed.TreeSize)) }
	if operation.TreeSize != 0 && operation.TreeSize <= p.outputs.committed.TreeSize {
		serve()
	} else {
		p.runWhenCurrent(r, serve)
	}
}

func (a *auditReader) proveAtTreeSize(r *request, treeSize uint64) {
	p := a.partition
	leafIndex := r.GetProof().LeafIndex
	signed, isSigned := p.verifier.FindCheckpoint(treeSize)
	switch {
	case leafIndex >= treeSize:
		p.requests.refuse(r, wire.Code_CODE_NOT_FOUND, "leaf_index is %d, but tree_size is %d", leafIndex, treeSize)
	case isSigned || treeSize > p.outputs.committed.TreeSize:
		a.runAtTreeSize(r, treeSize, func(uint64) (*wire.Response, error) { return a.readProof(leafIndex, treeSize, signed) })
	case p.leader == nil:
		p.requests.redirect(r)
	default:
		p.leader.proofWaiters = append(p.leader.proofWaiters, proofWaiter{r, treeSize})
		p.leader.collector.SignIfRequested()
	}
}

func (a *auditReader) readProof(leafIndex, treeSize uint64, signed checkpoint.Signed) (*wire.Response, error) {
	p := a.partition
	tree := p.machine.GetTree()
	proof, err := tree.Prove(leafIndex, treeSize)
	if err != nil {
		return nil, err
	}
	proof.Checkpoint, proof.MembershipChain = signed.Note, signed.ListMemberships()
	proof.Code = p.machine.GetModules().ReadCodeDescription(proof.CodeHash)
	if proof.Callees, err = p.machine.GetModules().DescribeCallees(proof.Leaf); err != nil {
		return nil, err
	}
	proof.ConsistencyPath, err = tree.ProveConsistency(treeSize, signed.TreeSize)
	return &wire.Response{Detail: &wire.Response_Proof{Proof: proof}}, err
}

// serveReceipt looks up a command's receipt without running the command.
func (a *auditReader) serveReceipt(r *request, operation *wire.ReceiptRequest) {
	p := a.partition
	p.runWhenCurrent(r, func() {
		if operation.DeciderLeafIndex != 0 {
			a.serveDeciderReceipt(r, operation)
			return
		}
		var result state.Result
		reads := p.machine.RecordReads(func() { result = p.machine.GetDedup().FindReceipt(operation.CommandId, operation.Home) })
		switch {
		case !p.checkMachine():
		case result.PendingAttempt != 0 && p.loop.GetElapsed()-r.arrival < requestTimeout/2:
			// The command may have been acknowledged, and its outcome not be logged yet.
			p.loop.PostAfter(busyTickInterval, func() { p.dispatchRequest(r) })
		case result.PendingAttempt != 0:
			p.requests.refuse(r, wire.Code_CODE_UNAVAILABLE, "the command is part of an undecided transaction")
		// Above the floor, the lack of a record proves that this history has no such command.
		case result.Code == wire.Code_CODE_TOO_OLD && p.machine.GetDedup().IsBelowFloor(operation.CommandId):
			a.searchReceipt(r, searchKey{string(operation.CommandId), strings.Clone(operation.Home)})
		case result.Code != wire.Code_CODE_OK:
			p.holdCheckedAnswer(r, wire.NewErrorResponse(result.Code, "%s", result.Message), reads)
		default:
			receipt := result.Record.Receipt.CloneVT()
			receipt.CommandId = operation.CommandId
			p.holdCheckedAnswer(r, &wire.Response{Receipt: receipt}, reads)
		}
	})
}
