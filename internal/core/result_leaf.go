package core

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

// canShareLeaf takes the leaf of a result whose intent has left the outbox.
func (l *Ledger) canShareLeaf(input *leafInput) bool {
	outcome := input.outcome
	return input.intent.KeyMask != 0 && !l.changes.isRecording && (outcome == nil || hasOnlyWrites(outcome))
}

func hasOnlyWrites(outcome *corepb.Outcome) bool {
	return len(outcome.Intents)+len(outcome.Sends)+len(outcome.CalleeCodeHashes) == 0 && outcome.ReferenceVersion == 0
}

// addToSharedLeaf requires canShareLeaf. No other leaf may be appended before finishSharedLeaf.
func (l *Ledger) addToSharedLeaf(input *leafInput) {
	shared, intent := &l.scratch.callback.shared, input.intent
	if !bytes.Equal(shared.codeHash[:], input.codeHash) {
		l.finishSharedLeaf()
	}
	if len(shared.results) == 0 {
		shared.unixNanos = input.unixNanos
		copy(shared.codeHash[:], input.codeHash)
		l.addLeafKey(&shared.digester)
	}
	shared.results = append(shared.results, audit.MakeEffectResultID(intent).ApplyMask(intent.KeyMask))
	shared.digester.AddString(intent.Key).AddString(intent.Detail).AddBytes(intent.ResponseBody).AddBytes(input.outcome.GetResult())
	addChanges(&shared.digester, input.outcome)
	if shared.digester.GetSize() >= maxSharedDigestBytes {
		l.finishSharedLeaf()
	}
}

// A shared leaf takes no further result once its change digest has maxSharedDigestBytes of fields.
const maxSharedDigestBytes = 128 << 10

// finishSharedLeaf appends the shared leaf, if one is open.
func (l *Ledger) finishSharedLeaf() {
	shared := &l.scratch.callback.shared
	if len(shared.results) == 0 {
		return
	}
	leaf := l.newLeaf(audit.KindEffectResults, shared.unixNanos, shared.codeHash[:])
	leaf.ChangeDigest, leaf.MaskedResults = shared.digester.Sum(), shared.results
	copy(leaf.Salt[:], leaf.ChangeDigest[:])
	l.tree.Append(&leaf)
	shared.results = shared.results[:0]
}
