package auditread

import (
	"context"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/auditlog"
	"github.com/nivara-health/quorate/internal/core/dedup"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/process/ledger"
	"github.com/nivara-health/quorate/internal/protocol/partition/request"
)

// ServeDecidedLeaf reads the holds and the tree's size together. A partition of the route holds
// the attempt from before its decision until it appends its leaf, so it has one or the other.
func (a *Reader) ServeDecidedLeaf(r *request.Request, operation *wire.DecidedLeafRequest) {
	if length, expected := len(operation.CommandId), len(audit.Leaf{}.CommandID); length != expected {
		a.Requests.Refuse(r, wire.Code_CODE_INVALID_REQUEST, "command_id has %d bytes, expected %d", length, expected)
		return
	}
	a.RunWhenCurrent(r, func() {
		tree, result := a.GetMachine().GetTree(), &wire.DecidedLeaf{IsPending: a.GetMachine().GetHolds().HasAttempt(operation.CommandId)}
		search := tree.NewDecidedLeafSearch(operation, dedup.GetEarliestRunUnixNanos(operation.CommandId), result)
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
func (a *Reader) mayExtendPage(r *request.Request) bool {
	return a.Loop.GetElapsed()-r.Arrival < request.Timeout/4
}

// ServeEffectKey answers with the idempotency key whose result a leaf records.
func (a *Reader) ServeEffectKey(r *request.Request, operation *wire.EffectKeyRequest) {
	a.RunWhenCurrent(r, func() {
		if !a.checkLeafIndex(r, operation.LeafIndex) {
			return
		}
		var leaf *audit.Leaf
		a.readFromTree(r, audit.NewArchived(), func() (_ *wire.Response, err error) {
			leaf, err = a.GetMachine().GetTree().ReadParsedLeaf(operation.LeafIndex)
			return &wire.Response{}, err
		}, func(*wire.Response) { a.readEffectKey(r, leaf, operation) })
	})
}

func (a *Reader) readEffectKey(r *request.Request, leaf *audit.Leaf, operation *wire.EffectKeyRequest) {
	leafIndex, keyPrefix := operation.LeafIndex, operation.KeyPrefix
	if leaf.Kind == audit.KindEffectResult {
		keyPrefix = audit.ResultID(leaf.CommandID).GetKeyPrefix()
	}
	var key string
	answer := func() {
		response := &wire.Response{Detail: &wire.Response_EffectKey{EffectKey: key}}
		if key == "" {
			response = wire.NewErrorResponse(wire.Code_CODE_NOT_FOUND, "leaf %d records no result from a gateway or an operator", leafIndex)
		}
		a.HoldAnswer(r, response)
	}
	switch local := a.GetMachine().GetLedger(); {
	case len(leaf.ListResults()) == 0:
		answer()
	case len(keyPrefix) != audit.KeyPrefixLength:
		a.HoldAnswer(r, wire.NewErrorResponse(wire.Code_CODE_INVALID_REQUEST,
			"key_prefix is required, because leaf %d has the kind %s", leafIndex, leaf.Kind))
	case leaf.LogIndex > local.GetArchiveState().ArchivedIndex:
		var err error
		if key, err = local.FindResultKey(leaf.LogIndex, keyPrefix); a.CheckRead(err) {
			answer()
		}
	default:
		epochs := a.GetMachine().GetLineage().ListEpochs()
		a.readArchive(r, func(ctx context.Context) error {
			entryData, err := a.Archive.Client.FetchEntry(ctx, a.ID, epochs, ledger.Position{Index: leaf.LogIndex, TreeSize: leafIndex})
			if err == nil {
				key, err = auditlog.FindResultKey(entryData, keyPrefix)
			}
			return err
		}, answer)
	}
}

// checkLeafIndex refuses r unless the leaf at leafIndex is committed.
func (a *Reader) checkLeafIndex(r *request.Request, leafIndex uint64) bool {
	leafCount := a.Committed.TreeSize
	if leafIndex >= leafCount {
		a.Requests.Refuse(r, wire.Code_CODE_NOT_FOUND, "leaf_index is %d, but partition %d has %d leaves", leafIndex, a.ID, leafCount)
	}
	return leafIndex < leafCount
}
