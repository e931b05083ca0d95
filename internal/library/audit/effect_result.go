package audit

// An intent leaves the outbox when it completes, so the ID of its result in a leaf is the only link from a command to the
// outcome of its effect. That ID has 8 bytes of the idempotency key, an unsalted hash of business identifiers. In a leaf
// that results share, they are masked with bytes of the intent's own leaf. Otherwise the proof of one result would
// let its holder test guesses of the others' identifiers.

import (
	"encoding/base32"
	"encoding/binary"
	"errors"
	"strings"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

// EffectKeyEncoding is the text form of an intent's idempotency key.
var EffectKeyEncoding = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567").WithPadding(base32.NoPadding)

// DecodeEffectKey reports whether key is in the form of an idempotency key.
func DecodeEffectKey(key string) (hash [20]byte, isValid bool) {
	if len(key) != EffectKeyEncoding.EncodedLen(len(hash)) {
		return hash, false
	}
	byteCount, err := EffectKeyEncoding.Decode(hash[:], []byte(key))
	return hash, err == nil && byteCount == len(hash)
}

const (
	// KeyPrefixLength is how many characters of a key the 8 bytes in a ResultID determine.
	KeyPrefixLength = 12
	// maxTracedLeaves bounds the leaves that one trace scans.
	maxTracedLeaves = 32 * scanLeafCount
)

// ResultID is the index of the leaf that committed an intent (7 bytes), its outcome (1) and the beginning of its key (8).
type ResultID [16]byte

// MakeEffectResultID returns the command ID of a leaf of KindEffectResult.
func MakeEffectResultID(intent *wire.Intent) (id ResultID) {
	binary.BigEndian.PutUint64(id[:], intent.LeafIndex<<8|uint64(intent.Outcome))
	var keyBytes [10]byte
	_, _ = EffectKeyEncoding.Decode(keyBytes[:], []byte(intent.Key[:min(len(intent.Key), 16)])) // The key comes from this encoding.
	copy(id[8:], keyBytes[:])
	return id
}

// ApplyMask masks the key in id, or unmasks it.
func (id ResultID) ApplyMask(keyMask uint64) ResultID {
	binary.BigEndian.PutUint64(id[8:], binary.BigEndian.Uint64(id[8:])^keyMask)
	return id
}

// GetIntentLeafIndex returns the index of the leaf that committed the intent.
func (id ResultID) GetIntentLeafIndex() uint64 { return binary.BigEndian.Uint64(id[:]) >> 8 }

// GetOutcome returns the outcome of the intent.
func (id ResultID) GetOutcome() wire.EffectOutcome { return wire.EffectOutcome(id[7]) }

// GetKeyPrefix returns the beginning of the idempotency key. It requires that id is not masked.
func (id ResultID) GetKeyPrefix() string {
	return EffectKeyEncoding.EncodeToString(id[8:])[:KeyPrefixLength]
}

// GetKeyMask returns the mask for the first intent that l commits. ChangeDigest has a secret key, and no other
// field has these bytes of it. A second intent with the same mask would disclose the difference of the two keys.
func (l *Leaf) GetKeyMask() uint64 { return binary.BigEndian.Uint64(l.ChangeDigest[len(l.Salt):]) }

// ListResults returns the results that l records. Those of KindEffectResults are masked.
func (l *Leaf) ListResults() []ResultID {
	if l.Kind == KindEffectResult {
		return []ResultID{l.CommandID}
	}
	return l.MaskedResults
}

// ConfirmEffectResult returns the outcome that l records for the intent with key. intentLeaf, at intentLeafIndex, has committed it.
func (l *Leaf) ConfirmEffectResult(intentLeaf *Leaf, intentLeafIndex uint64, key string) (wire.EffectOutcome, error) {
	for _, id := range l.ListResults() {
		if l.Kind == KindEffectResults {
			id = id.ApplyMask(intentLeaf.GetKeyMask())
		}
		if l.Partition == intentLeaf.Partition && id.GetIntentLeafIndex() == intentLeafIndex && strings.HasPrefix(key, id.GetKeyPrefix()) {
			return id.GetOutcome(), nil
		}
	}
	return 0, errors.New("the leaf records no result for an intent with that key and that leaf")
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
	results := trace.Results
	for offset, leaf := range leaves {
		for _, id := range leaf.ListResults() {
			if id.GetIntentLeafIndex() != request.LeafIndex {
				continue
			}
			if leaf.Kind == KindEffectResults {
				intentLeaf, err := t.ReadParsedLeaf(request.LeafIndex)
				if intentLeaf == nil {
					return false, err
				}
				id = id.ApplyMask(intentLeaf.GetKeyMask())
			}
			results = append(results, &wire.RecordedEffectResult{
				LeafIndex: begin + uint64(offset), UnixNanos: leaf.UnixNanos, Outcome: id.GetOutcome(), KeyPrefix: id.GetKeyPrefix(),
			})
		}
	}
	trace.Results, trace.NextLeafIndex = results, end
	return end == last, nil
}
