package state

// This file says who owns each stored key, and what a split of the partition does with it. No contiguous range of
// keys belongs to a set of entities: rows sort by entity type while placement hashes the ID, and most other families
// begin with a time or a sequence. A split therefore visits every key, and asks ClassifyKey.
//
// A new prefix in keys.go needs a family here, or TestEveryKeyPrefixIsClassified fails. Package invariants checks
// after each entry of a test that every stored key has a family, and that its entity is on the partition.

import (
	"bytes"

	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/wire"
)

// Owner is what a piece of state belongs to.
type Owner uint8

// The owners.
const (
	// OwnerEntity is for state that exists only on the partition of one entity.
	OwnerEntity Owner = iota + 1
	// OwnerPartition is for all other state.
	OwnerPartition
)

// SplitAction is what a split does with a piece of its parent's state.
type SplitAction uint8

// The actions of a split.
const (
	// SplitMove sends it to the child of its entity. The parent deletes it when it closes.
	SplitMove SplitAction = iota + 1
	// SplitDerive sends nothing, since each child computes it from what has moved. The parent deletes it when it closes.
	SplitDerive
	// SplitMirror sends it to every child during the copy, with each later write.
	SplitMirror
	// SplitInherit sends its last value to every child, in the message that opens the child.
	SplitInherit
	// SplitKeep leaves it on the parent. Each child has its own.
	SplitKeep
	// SplitDrain is for state of work in progress. The barrier waits until there is none.
	SplitDrain
)

// Classification is the owner of a piece of state, and its part in a split.
type Classification struct {
	Owner   Owner
	AtSplit SplitAction
}

var (
	moved             = Classification{OwnerEntity, SplitMove}
	derivedByEntity   = Classification{OwnerEntity, SplitDerive}
	derivedFromTotals = Classification{OwnerPartition, SplitDerive}
	mirrored          = Classification{OwnerPartition, SplitMirror}
	inherited         = Classification{OwnerPartition, SplitInherit}
	kept              = Classification{OwnerPartition, SplitKeep}
	drained           = Classification{OwnerPartition, SplitDrain}
)

// KeyFamily is a set of keys with one first byte and one Classification.
type KeyFamily struct {
	Classification
	// FindEntity is set exactly if AtSplit is SplitMove. value has no checksum. An error means that value is malformed.
	// Only the parked intent for the review of an unmatched event has no entity. It counts as SplitDrain.
	FindEntity func(key, value []byte) (entity string, _ error)
	// contains is nil if the family has every key of its prefix that no earlier family has.
	contains func(key []byte) bool
}

// ClassifyKey returns the family of a store key, or nil if no release writes such a key.
func ClassifyKey(key []byte) *KeyFamily {
	families := keyFamilies[key[0]]
	for index := range families {
		if family := &families[index]; family.contains == nil || family.contains(key) {
			return family
		}
	}
	return nil
}

// keyFamilies is indexed by the first byte of a key.
var keyFamilies = [256][]KeyFamily{
	// Rows, which include effect keys and timers, and what is derived from them.
	RowPrefix: {{Classification: moved, FindEntity: findRowEntity}},
	IndexEntryPrefix: {
		// The key of the cursors, of which only partition 0's is used.
		{Classification: kept, contains: func(key []byte) bool { return len(key) == 1 }},
		{Classification: derivedByEntity},
	},
	IndexStatePrefix: {{Classification: mirrored}},
	DependentPrefix: {
		// The awaited times of the intents without an entity.
		{Classification: drained, contains: func(key []byte) bool { return len(key) == 2 }},
		{Classification: moved, FindEntity: findAwaitedEntity, contains: hasSecondByte(0)},
		{Classification: moved, FindEntity: findDependentEntity},
	},

	// Dedup. An operator's record has no home.
	DedupPrefix: {
		{Classification: mirrored, contains: func(key []byte) bool { return len(key) == dedupHomeOffset }},
		{Classification: moved, FindEntity: findDedupHome},
	},
	DedupPeriodPrefix: {{Classification: derivedFromTotals}},

	// Intents keep their sequences, so an outbox is inherited with its reservation, and its counts are recomputed.
	OutboxPrefix:      {{Classification: inherited}},
	GatewayConfigsKey: {{Classification: inherited}},
	PendingPrefix:     {{Classification: moved, FindEntity: findIntentEntity}},
	ParkedPrefix:      {{Classification: moved, FindEntity: findIntentEntity}},
	CallbackPrefix:    {{Classification: moved, FindEntity: findRowEntity}},
	ResentPrefix:      {{Classification: derivedByEntity}},
	PaymentPrefix:     {{Classification: moved, FindEntity: findPaymentEntity}},
	DuePaymentPrefix:  {{Classification: derivedByEntity}},

	// Lost history. A mark under an idempotency key names no entity, so any child may need it.
	DeclinedPrefix:   {{Classification: mirrored}},
	IntentMarkPrefix: {{Classification: mirrored}},
	DeliveredPrefix:  {{Classification: mirrored}},
	UnmatchedPrefix:  {{Classification: mirrored}},
	ReplacedPrefix: {
		// The mark of an effect has no entity after its last separator.
		{Classification: mirrored, contains: func(key []byte) bool { return key[len(key)-1] == 0 }},
		{Classification: moved, FindEntity: findReplacedEntity},
	},
	LostPaymentPrefix:  {{Classification: kept}},
	ListingPrefix:      {{Classification: kept}},
	FinishedKeysPrefix: {{Classification: kept}},

	// A closed parent forwards its sends when they are due, and a closed partition 0 still directs the jobs.
	SendPrefix:       {{Classification: kept}},
	SubqueuePrefix:   {{Classification: kept}},
	DiscardPrefix:    {{Classification: mirrored}},
	CallerHoldPrefix: {{Classification: mirrored}},
	JobPrefix:        {{Classification: kept}},

	// Transactions and reference tables.
	HoldPrefix:      {{Classification: drained}},
	WaiterPrefix:    {{Classification: drained}},
	ReferencePrefix: {{Classification: mirrored}},
	PublicationPrefix: {
		{Classification: moved, FindEntity: findReferenceOwner, contains: hasSecondByte(ReferenceSizeSuffix)},
		{Classification: drained},
	},

	// Code, and the partition's own history. metadata_owners.go classifies the fields of MetadataKey.
	ActivePrefix:        {{Classification: mirrored}},
	ManifestPrefix:      {{Classification: mirrored}},
	SignedNotePrefix:    {{Classification: mirrored, contains: hasSecondByte(CodeSuffix)}, {Classification: kept}},
	kv.LedgerPrefix:     {{Classification: mirrored, contains: hasSecondByte(ledgerArtifactPrefix)}, {Classification: kept}},
	FeedStateKey:        {{Classification: inherited}},
	PeerEpochEndsPrefix: {{Classification: inherited}},
	ChannelPrefix:       {{Classification: kept}},
	MessagePrefix:       {{Classification: kept}},
	PositionsKey:        {{Classification: kept}},
	EpochPrefix:         {{Classification: kept}},
	EndedTermPrefix:     {{Classification: kept}},
	MetadataKey:         {{Classification: kept}},
}

const dedupHomeOffset = 1 + CommandIDBytes

func hasSecondByte(expected byte) func(key []byte) bool {
	return func(key []byte) bool { return len(key) > 1 && key[1] == expected }
}

func findRowEntity(key, _ []byte) (string, error)    { return GetRowEntity(key), nil }
func findDedupHome(key, _ []byte) (string, error)    { return string(key[dedupHomeOffset:]), nil }
func findReferenceOwner(_, _ []byte) (string, error) { return ReferenceOwnerEntity, nil }

// findAwaitedEntity takes the record of an entity, or of one of its rows.
func findAwaitedEntity(key, _ []byte) (string, error) {
	entity, _, _ := bytes.Cut(key[2:], []byte{0})
	return string(entity), nil
}

// findDependentEntity skips the module, and the kind, which is 0 or 1.
func findDependentEntity(key, _ []byte) (string, error) {
	return GetRowEntity(key[bytes.IndexAny(key, "\x00\x01")+1:]), nil
}

func findReplacedEntity(key, _ []byte) (string, error) {
	return string(key[bytes.LastIndexByte(key, 0)+1:]), nil
}

func findIntentEntity(_, value []byte) (string, error) {
	intent := &wire.Intent{}
	err := intent.UnmarshalVT(value)
	return intent.Entity, err
}

func findPaymentEntity(_, value []byte) (string, error) {
	payment := &wire.TrackedPayment{}
	err := payment.UnmarshalVT(value)
	return payment.Intent.GetEntity(), err
}
