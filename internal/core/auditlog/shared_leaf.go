package auditlog

// From protocol 4, consecutive results of a batch share one leaf if their callbacks have one version and only write rows.
// Any other result keeps a leaf of its own, which its intents, sends and rejection can refer to. So does every result
// while the change feed is enabled, since the feed has one record for each leaf (journal/audit-leaves.md).

import (
	"bytes"

	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/audit"
)

// sharedLeaf is a leaf of audit.KindEffectResults that is being built. It is open unless results is empty.
type sharedLeaf struct {
	codeHash  audit.Hash
	unixNanos int64
	results   []audit.ResultID
	// digester has the fields of the leaf's change digest.
	digester audit.Digester
}

// CanShareLeaf takes the leaf of a result whose intent has left the outbox.
func (l *Ledger) CanShareLeaf(input *LeafInput) bool {
	outcome := input.Outcome
	return input.Intent.KeyMask != 0 && !l.changes.IsRecording && (outcome == nil || hasOnlyWrites(outcome))
}

func hasOnlyWrites(outcome *corepb.Outcome) bool {
	return len(outcome.Intents)+len(outcome.Sends)+len(outcome.CalleeCodeHashes) == 0 && outcome.ReferenceVersion == 0
}

// AddToSharedLeaf requires CanShareLeaf. No other leaf may be appended before FinishSharedLeaf.
func (l *Ledger) AddToSharedLeaf(input *LeafInput) {
	shared, intent := &l.scratch.shared, input.Intent
	if !bytes.Equal(shared.codeHash[:], input.CodeHash) {
		l.FinishSharedLeaf()
	}
	if len(shared.results) == 0 {
		shared.unixNanos = input.UnixNanos
		copy(shared.codeHash[:], input.CodeHash)
		l.addLeafKey(&shared.digester)
	}
	l.observeLeaf(input)
	shared.results = append(shared.results, audit.MakeEffectResultID(intent).ApplyMask(intent.KeyMask))
	shared.digester.AddString(intent.Key).AddString(intent.Detail).AddBytes(intent.ResponseBody).AddBytes(input.Outcome.GetResult())
	addChanges(&shared.digester, input.Outcome)
	if shared.digester.GetSize() >= maxSharedDigestBytes {
		l.FinishSharedLeaf()
	}
}

// A shared leaf takes no further result once its change digest has maxSharedDigestBytes of fields.
const maxSharedDigestBytes = 128 << 10

// FinishSharedLeaf appends the shared leaf, if one is open.
func (l *Ledger) FinishSharedLeaf() {
	shared := &l.scratch.shared
	if len(shared.results) == 0 {
		return
	}
	leaf := l.newLeaf(audit.KindEffectResults, shared.unixNanos, shared.codeHash[:])
	leaf.ChangeDigest, leaf.MaskedResults = shared.digester.Sum(), shared.results
	copy(leaf.Salt[:], leaf.ChangeDigest[:])
	l.tree.Append(&leaf)
	shared.results = shared.results[:0]
}
