package auditlog

import (
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/modules"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/version"
)

// LeafInput is what one audit leaf binds.
type LeafInput struct {
	Kind        audit.LeafKind
	CommandID   []byte
	CodeHash    []byte
	RequestHash audit.Hash
	// Seed is ignored from version.KeyedLeaves on.
	Seed      audit.Hash
	UnixNanos int64
	// Outcome holds the result and the changes; nil if there are none.
	Outcome *corepb.Outcome
	// Send is set for a sent command. The leaf does not record it.
	Send *corepb.Send
	// Caller is empty below protocol 4, and if no client has caused the leaf.
	Caller wire.Caller
	// Trace is that of the command, or nil. The leaf does not record it.
	Trace *wire.TraceContext

	// Only the change feed records these. intent is set for the result of an effect.
	Handler, Home string
	Intent        *wire.Intent
}

func (l *Ledger) newLeaf(kind audit.LeafKind, unixNanos int64, codeHash []byte) audit.Leaf {
	leaf := audit.Leaf{Kind: kind, Partition: uint16(l.partition), Epoch: l.lineage.GetEpoch(), LogIndex: l.entry.Index, UnixNanos: unixNanos}
	copy(leaf.CodeHash[:], codeHash)
	return leaf
}

// addLeafKey begins the change digest of the next leaf. The digest is then secret-keyed and unique, so it also serves as the salt.
func (l *Ledger) addLeafKey(digester *audit.Digester) {
	digester.AddBytes(l.entry.Seed).AddUint64(l.tree.GetSize())
}

// addChanges accepts a nil outcome.
func addChanges(digester *audit.Digester, outcome *corepb.Outcome) {
	digester.AddUint64(uint64(len(outcome.GetWrites())))
	for _, write := range outcome.GetWrites() {
		digester.AddBytes(write.Key).AddBytes(write.Value)
	}
	for _, intent := range outcome.GetIntents() {
		digester.AddString(intent.Key).AddString(intent.Gateway).AddBytes(intent.Payload)
	}
	for _, send := range outcome.GetSends() {
		command := send.Command
		digester.AddBytes(command.Id).AddString(command.Module).AddString(command.Handler).AddBytes(command.Payload)
	}
}

// digestChanges sets the change digest and the salt of leaf.
func (l *Ledger) digestChanges(leaf *audit.Leaf, input *LeafInput) {
	digester := &l.buffers.Digester
	if version.KeyedLeaves.AppliesAt(l.metadata.Version) {
		l.addLeafKey(digester)
		addChanges(digester, input.Outcome)
		leaf.ChangeDigest = digester.Sum()
		copy(leaf.Salt[:], leaf.ChangeDigest[:])
		l.entry.UnusedKeyMask = leaf.GetKeyMask()
		return
	}
	salt := digester.AddString("salt").AddBytes(input.Seed[:]).Sum()
	copy(leaf.Salt[:], salt[:])
	addChanges(digester.AddBytes(input.Seed[:]), input.Outcome)
	leaf.ChangeDigest = digester.Sum()
}

// AppendLeaf returns the index and the hash of the new leaf.
func (l *Ledger) AppendLeaf(input *LeafInput) (uint64, audit.Hash) {
	leaf, outcome := l.newLeaf(input.Kind, input.UnixNanos, input.CodeHash), input.Outcome
	copy(leaf.CommandID[:], input.CommandID)
	l.digestChanges(&leaf, input)
	leaf.ReferenceVersion = outcome.GetReferenceVersion()
	leaf.RequestDigest = l.buffers.Digester.DigestRequest(&leaf, &input.RequestHash)
	leaf.ResultDigest = l.buffers.Digester.DigestResult(&leaf, outcome.GetResult(), outcome.GetRejection())
	if leafHash := outcome.GetDeciderLeafHash(); len(leafHash) > 0 {
		leaf.Decision = audit.LeafReference{Partition: uint16(outcome.Decider), LeafIndex: outcome.DeciderLeafIndex}
		copy(leaf.Decision.LeafHash[:], leafHash)
	}
	if input.Kind != audit.KindParticipant {
		leaf.Caller = input.Caller
	}
	leaf.CalleeCodeHashes = l.buffers.CodeHashes[:0]
	for codeHash := range slices.Chunk(outcome.GetCalleeCodeHashes(), modules.CodeHashBytes) {
		leaf.CalleeCodeHashes = append(leaf.CalleeCodeHashes, audit.Hash(codeHash))
	}
	l.buffers.CodeHashes = leaf.CalleeCodeHashes
	if l.changes.IsRecording {
		l.changes.recordLeaf(l.tree.GetSize(), input)
	}
	l.entry.LastLeafCause = input.getCause()
	l.entry.LastLeafCause.Caller, l.entry.LastLeafCause.Trace = input.Caller, l.observeLeaf(input)
	// The run clock may be ahead of the log time, with which a reconciliation ends.
	l.entry.LastLeafCause.DueUnixNanos = min(l.entry.LastLeafCause.DueUnixNanos, l.metadata.LogUnixNanos)
	return l.tree.Append(&leaf)
}

// RecordParentTree precedes the first leaf of an epoch.
func (l *Ledger) RecordParentTree() {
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

func (input *LeafInput) getCause() state.LeafCause {
	switch {
	case input.Intent != nil:
		return state.LeafCause{DueUnixNanos: input.Intent.CreatedUnixNanos, Inherited: input.Intent.CausePeriods}
	case state.IsSent(input.CommandID):
		dueUnixNanos := state.GetIDMillis(input.CommandID) * state.NanosPerMillisecond
		return state.LeafCause{DueUnixNanos: dueUnixNanos, Inherited: input.Send.GetCausePeriods()}
	}
	return state.LeafCause{DueUnixNanos: input.UnixNanos, IsFromClient: true}
}

// ConvertToHash pads or cuts encoded to the size of a hash.
func ConvertToHash(data []byte) (hash audit.Hash) {
	copy(hash[:], data)
	return hash
}
