package partition

import (
	"context"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/process/ledger"
)

// serveDecidedLeaf reads the holds and the tree's size together. A partition of the route holds
// the attempt from before its decision until it appends its leaf, so it has one or the other.
func (a *auditReader) serveDecidedLeaf(r *request, operation *wire.DecidedLeafRequest) {
	p := a.partition
	if length, expected := len(operation.CommandId), len(audit.Leaf{}.CommandID); length != expected {
		p.requests.refuse(r, wire.Code_CODE_INVALID_REQUEST, "command_id has %d bytes, expected %d", length, expected)
		return
	}
	p.runWhenCurrent(r, func() {
		tree, result := p.machine.GetTree(), &wire.DecidedLeaf{IsPending: p.machine.GetHolds().HasAttempt(operation.CommandId)}
		search := tree.NewDecidedLeafSearch(operation, core.GetEarliestRunUnixNanos(operation.CommandId), result)
		a.answerFromTree(r, audit.NewArchived(), func() (*wire.Response, error) {
			isDone, err := tree.AdvanceDecidedLeafSearch(search)
			if err != nil || !isDone && (result.NextLeafIndex == 0 || a.mayExtendPage(r)) {
				return nil, err
			}
			return &wire.Response{Detail: &wire.Response_DecidedLeaf{DecidedLeaf: result}}, nil
		})
	})
}

// mayExtendPage lets a slow archive shorten a page, which would otherwise time out on every retry.
func (a *auditReader) mayExtendPage(r *request) bool {
	return a.partition.loop.GetElapsed()-r.arrival < requestTimeout/4
}

func (a *auditReader) serveEffectKey(r *request, operation *wire.EffectKeyRequest) {
	p := a.partition
	p.runWhenCurrent(r, func() {
		if !a.checkLeafIndex(r, operation.LeafIndex) {
			return
		}
		var leaf *audit.Leaf
		a.readFromTree(r, audit.NewArchived(), func() (_ *wire.Response, err error) {
			leaf, err = p.machine.GetTree().ReadParsedLeaf(operation.LeafIndex)
			return &wire.Response{}, err
		}, func(*wire.Response) { a.readEffectKey(r, leaf, operation.LeafIndex) })
	})
}

func (a *auditReader) readEffectKey(r *request, leaf *audit.Leaf, leafIndex uint64) {
	p := a.partition
	var key string
	answer := func() {
		response := &wire.Response{Detail: &wire.Response_EffectKey{EffectKey: key}}
		if key == "" {
			response = wire.NewErrorResponse(wire.Code_CODE_NOT_FOUND, "leaf %d records no result from a gateway or an operator", leafIndex)
		}
		p.holdAnswer(r, response)
	}
	switch local := p.machine.GetLedger(); {
	case leaf.Kind != audit.KindEffectResult:
		answer()
	case leaf.LogIndex > local.GetArchiveState().ArchivedIndex:
		var err error
		if key, err = local.FindResultKey(leaf); p.checkRead(err) {
			answer()
		}
	default:
		epochs := p.machine.GetLineage().ListEpochs()
		a.readArchive(r, func(ctx context.Context) error {
			entryData, err := p.config.Archive.Client.FetchEntry(ctx, p.config.ID, epochs, ledger.Position{Index: leaf.LogIndex, TreeSize: leafIndex})
			if err == nil {
				key, err = core.FindResultKey(entryData, leaf)
			}
			return err
		}, answer)
	}
}

// checkLeafIndex refuses r unless the leaf at leafIndex is committed.
func (a *auditReader) checkLeafIndex(r *request, leafIndex uint64) bool {
	p := a.partition
	leafCount := p.outputs.committed.TreeSize
	if leafIndex >= leafCount {
		p.requests.refuse(r, wire.Code_CODE_NOT_FOUND, "leaf_index is %d, but partition %d has %d leaves", leafIndex, p.config.ID, leafCount)
	}
	return leafIndex < leafCount
}
