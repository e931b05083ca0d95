package core

import (
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/modules"
	"github.com/nivara-health/quorate/internal/library/audit"
)

// leafInput is what one audit leaf binds.
type leafInput struct {
	kind        audit.LeafKind
	commandID   []byte
	codeHash    []byte
	requestHash audit.Hash
	seed        audit.Hash
	unixNanos   int64
	// outcome holds the result and the changes; nil if there are none.
	outcome *corepb.Outcome
	// send is set for a sent command. The leaf does not record it.
	send *corepb.Send

	// Only the change feed records these. intent is set for the result of an effect.
	handler, home string
	intent        *wire.Intent
}

func (l *Ledger) appendLeaf(input *leafInput) (uint64, audit.Hash) {
	leaf := audit.Leaf{
		Kind:      input.kind,
		Partition: uint16(l.partition),
		Epoch:     l.lineage.GetEpoch(),
		LogIndex:  l.entry.Index,
		UnixNanos: input.unixNanos,
	}
	copy(leaf.CommandID[:], input.commandID)
	copy(leaf.CodeHash[:], input.codeHash)
	salt := l.scratch.Digester.AddString("salt").AddBytes(input.seed[:]).Sum()
	copy(leaf.Salt[:], salt[:])

	outcome := input.outcome
	leaf.ReferenceVersion = outcome.GetReferenceVersion()
	leaf.RequestDigest = l.scratch.Digester.DigestRequest(&leaf, &input.requestHash)
	leaf.ResultDigest = l.scratch.Digester.DigestResult(&leaf, outcome.GetResult(), outcome.GetRejection())
	l.scratch.Digester.AddBytes(input.seed[:]).AddUint64(uint64(len(outcome.GetWrites())))
	for _, write := range outcome.GetWrites() {
		l.scratch.Digester.AddBytes(write.Key).AddBytes(write.Value)
	}
	for _, intent := range outcome.GetIntents() {
		l.scratch.Digester.AddString(intent.Key).AddString(intent.Gateway).AddBytes(intent.Payload)
	}
	for _, send := range outcome.GetSends() {
		command := send.Command
		l.scratch.Digester.AddBytes(command.Id).AddString(command.Module).AddString(command.Handler).
			AddBytes(command.Payload)
	}
	leaf.ChangeDigest = l.scratch.Digester.Sum()

	if leafHash := outcome.GetDeciderLeafHash(); len(leafHash) > 0 {
		leaf.Decision = audit.LeafReference{Partition: uint16(outcome.Decider), LeafIndex: outcome.DeciderLeafIndex}
		copy(leaf.Decision.LeafHash[:], leafHash)
	}
	leaf.CalleeCodeHashes = l.scratch.CodeHashes[:0]
	for codeHash := range slices.Chunk(outcome.GetCalleeCodeHashes(), modules.CodeHashBytes) {
		leaf.CalleeCodeHashes = append(leaf.CalleeCodeHashes, audit.Hash(codeHash))
	}
	l.scratch.CodeHashes = leaf.CalleeCodeHashes
	if l.changes.isRecording {
		l.changes.recordLeaf(l.tree.GetSize(), input)
	}
	l.entry.LastLeafCause = input.getCause()
	// The run clock may be ahead of the log time, with which a reconciliation ends.
	l.entry.LastLeafCause.DueUnixNanos = min(l.entry.LastLeafCause.DueUnixNanos, l.metadata.LogUnixNanos)
	return l.tree.Append(&leaf)
}

// recordParentTree precedes the first leaf of an epoch.
func (l *Ledger) recordParentTree() {
	l.metadata.ParentTreeSize, l.metadata.ParentRoot = l.tree.GetSize(), l.tree.GetRoot()
}

// GetOrigin returns the origin of the current epoch's checkpoints.
func (l *Ledger) GetOrigin(authority string) audit.Origin {
	origin := audit.Origin{
		Authority: authority, Partition: l.partition, Epoch: l.lineage.GetEpoch(),
		ParentSize: l.metadata.ParentTreeSize,
	}
	copy(origin.ParentRoot[:], l.metadata.ParentRoot)
	return origin
}
