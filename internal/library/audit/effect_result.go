package audit

import (
	"encoding/base32"
	"encoding/binary"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

// EffectKeyEncoding is the text form of an intent's idempotency key.
var EffectKeyEncoding = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567").WithPadding(base32.NoPadding)

const (
	// The 8 bytes of a key that a leaf holds determine its first keyPrefixLength characters.
	keyPrefixLength = 12
	// maxTracedLeaves bounds the leaves that one trace scans.
	maxTracedLeaves = 32 * scanLeafCount
)

// MakeEffectResultID returns the command ID of the leaf that records intent's outcome: the index of
// the leaf that committed intent (7 bytes), the outcome (1) and the beginning of the key (8).
// An intent leaves the outbox when it completes, so this is the only link from a command to its effects.
func MakeEffectResultID(intent *wire.Intent) (id [16]byte) {
	binary.BigEndian.PutUint64(id[:], intent.LeafIndex<<8|uint64(intent.Outcome))
	var keyBytes [10]byte
	_, _ = EffectKeyEncoding.Decode(keyBytes[:], []byte(intent.Key[:min(len(intent.Key), 16)])) // The key comes from this encoding.
	copy(id[8:], keyBytes[:])
	return id
}

// GetEffectKeyPrefix returns the beginning of the idempotency key in a leaf of KindEffectResult.
func (l *Leaf) GetEffectKeyPrefix() string {
	return EffectKeyEncoding.EncodeToString(l.CommandID[8:])[:keyPrefixLength]
}

// AdvanceEffectTrace adds to trace the results, in the next leaves, of the intents that request's leaf committed.
// It changes nothing if the tree lacks archived leaves for the step (see ReadWithArchived).
func (t *Tree) AdvanceEffectTrace(request *wire.TraceEffectsRequest, trace *wire.EffectTrace) (isDone bool, err error) {
	first := min(max(request.LeafIndex+1, request.FirstLeafIndex), trace.TreeSize)
	begin, last := max(first, trace.NextLeafIndex), min(first+maxTracedLeaves, trace.TreeSize)
	end := min(begin+scanLeafCount, last)
	leaves, err := t.readParsedLeaves(begin, end)
	if err != nil || t.hasUsedPlaceholder {
		return false, err
	}
	for offset, leaf := range leaves {
		if leaf.Kind == KindEffectResult && binary.BigEndian.Uint64(leaf.CommandID[:])>>8 == request.LeafIndex {
			trace.Results = append(trace.Results, &wire.RecordedEffectResult{
				LeafIndex: begin + uint64(offset), UnixNanos: leaf.UnixNanos, Outcome: wire.EffectOutcome(leaf.CommandID[7]),
				KeyPrefix: leaf.GetEffectKeyPrefix(),
			})
		}
	}
	trace.NextLeafIndex = end
	return end == last, nil
}
