package state

import (
	"bytes"
	"encoding/binary"

	"github.com/nivara-health/quorate/internal/library/schema"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/kv"
)

// The first byte of each key, followed by: the rest of the key -> the value.
// Integers are big-endian, and 0 is a NUL separator. key_owners.go must classify each prefix.
const (
	DeclinedPrefix      = 'D'                    // idempotency key that an operator has resolved as declined -> RowFormat
	DependentPrefix     = 'E'                    // module, kind, row key -> see package expiry; 0, entity or row key -> AwaitedTimes
	FinishedKeysPrefix  = 'F'                    // log time, log index -> RowFormat, the wire.FinishedKey of each intent that the entry has finished
	GatewayConfigsKey   = 'G'                    // -> log time, Entry.gateway_configs
	CallerHoldPrefix    = 'H'                    // wire.FormatCallerKey -> RowFormat, end of the held origins or 0, time of the last revocation
	IndexStatePrefix    = 'I'                    // index ID -> IndexState
	IndexEntryPrefix    = 'J'                    // index ID, index key, entity ID, 0, row key -> RowFormat
	ListingPrefix       = 'K'                    // gateway, 0, index -> wire.ListingSegment
	IntentMarkPrefix    = 'M'                    // gateway, 0, IntentMark.key -> IntentMark
	DedupPeriodPrefix   = 'N'                    // millisecond after which no record of a period is stamped -> varint count of its dedup records
	JobPrefix           = 'O'                    // see package jobs
	PeerEpochEndsPrefix = 'P'                    // peer -> ChannelBatch.epoch_ends
	PaymentPrefix       = 'Q'                    // gateway, 0, idempotency key -> TrackedPayment
	DuePaymentPrefix    = 'R'                    // gateway, 0, epoch count, due time, idempotency key -> RowFormat
	EndedTermPrefix     = 'T'                    // epoch ID, term -> EndedTerm
	LostPaymentPrefix   = 'U'                    // gateway, 0, idempotency key -> LostPayment
	DeliveredPrefix     = 'V'                    // gateway, 0, idempotency key -> RowFormat, result of the lost-payment handler
	ReplacedPrefix      = 'W'                    // gateway, 0, effect or nothing, 0, entity or nothing -> RowFormat, last sequence that a lost payment may have replaced, and without an entity the start of the loss
	ResentPrefix        = 'X'                    // emitting leaf index, key of a resent intent -> that key
	UnmatchedPrefix     = 'Y'                    // gateway, 0, idempotency key, 0, status of an event that has had its review -> RowFormat
	ActivePrefix        = 'a'                    // module -> ActivateModule
	ChannelPrefix       = 'c'                    // peer -> Channel
	DedupPrefix         = kv.DedupPrefix         // command ID, home entity -> DedupRecord
	EpochPrefix         = 'e'                    // epoch ID -> Epoch
	ManifestPrefix      = 'f'                    // code hash -> Manifest
	FeedStateKey        = 'g'                    // -> FeedState
	HoldPrefix          = 'h'                    // home partition, attempt number -> Hold
	PendingPrefix       = kv.PendingIntentPrefix // gateway, 0, sequence -> pending Intent
	ParkedPrefix        = 'j'                    // gateway, 0, sequence -> Intent in any other state
	SignedNotePrefix    = 'k'                    // a suffix from the list below
	MetadataKey         = 'm'                    // -> Metadata
	OutboxPrefix        = 'o'                    // gateway -> OutboxState
	PositionsKey        = 'p'                    // -> session vector
	MessagePrefix       = 'q'                    // peer, sequence -> StoredMessage
	RowPrefix           = kv.RowPrefix           // entity, 0, table, 0, row key -> RowFormat, row
	SendPrefix          = 's'                    // due time, command ID -> Send
	DiscardPrefix       = 't'                    // module, '/', handler and optionally '/', command ID -> log time of the discard
	SubqueuePrefix      = 'u'                    // 1 for a retry or else 0, receiver, 0, sender, 0, generation, due time, command ID -> Send
	WaiterPrefix        = 'v'                    // home partition, attempt number -> Waiter
	CallbackPrefix      = 'w'                    // entity, 0, key of a parked intent -> that key
	ReferencePrefix     = 'x'                    // reference table, 0, row key -> RowFormat, row
	PublicationPrefix   = 'y'                    // see package reference
)

// The second byte of keys under kv.LedgerPrefix, besides the audit tree's.
const (
	ledgerArtifactPrefix = 'a'                   // code hash -> compressed Artifact
	LedgerChangePrefix   = kv.LedgerChangePrefix // index after the block's last leaf -> block of the change feed
	ledgerEntryPrefix    = kv.LedgerEntryPrefix  // log index, suffix -> Entry or Epoch
	LedgerItemsSuffix    = 'i'
	LedgerEpochSuffix    = 'e'
)

// RowFormat begins every stored row, so that an empty row has a value.
const RowFormat = 1

// EffectKeyTable holds the effect keys that an entity has emitted. No module can name it.
const EffectKeyTable = ""

// MakeLockKey returns the key of a row that never exists. Reading it locks entity.
func MakeLockKey(entity string) []byte { return kv.AppendRowKey(nil, entity, EffectKeyTable, "") }

// GetRowEntity returns the entity in a row's key.
func GetRowEntity(key []byte) string { return string(key[1:bytes.IndexByte(key, 0)]) }

// MakeLedgerKey returns the key of the ledger entry at a log index.
func MakeLedgerKey(index uint64, suffix byte) []byte {
	return appendLedgerKey(make([]byte, 0, 11), index, suffix)
}

func appendLedgerKey(buffer []byte, index uint64, suffix byte) []byte {
	return append(binary.BigEndian.AppendUint64(append(buffer, kv.LedgerPrefix, ledgerEntryPrefix), index), suffix)
}

// MakeArtifactKey returns the key of a module version's code.
func MakeArtifactKey(codeHash []byte) []byte {
	return append([]byte{kv.LedgerPrefix, ledgerArtifactPrefix}, codeHash...)
}

// BuildKey returns a key that is valid until the next use of KeyBuffer, as do the other methods that build one.
func (s *Buffers) BuildKey(prefix byte, suffix string) []byte {
	s.KeyBuffer = append(append(s.KeyBuffer[:0], prefix), suffix...)
	return s.KeyBuffer
}

// BuildLedgerKey is MakeLedgerKey.
func (s *Buffers) BuildLedgerKey(index uint64, suffix byte) []byte {
	s.KeyBuffer = appendLedgerKey(s.KeyBuffer[:0], index, suffix)
	return s.KeyBuffer
}

// BuildChannelKey returns the key of the channel with peer.
func (s *Buffers) BuildChannelKey(peer group.ID) []byte {
	s.KeyBuffer = binary.BigEndian.AppendUint16(s.BuildKey(ChannelPrefix, ""), uint16(peer))
	return s.KeyBuffer
}

// BuildSequenceKey returns the key of a channel message, a hold or a waiter.
func (s *Buffers) BuildSequenceKey(prefix byte, partition group.ID, sequence uint64) []byte {
	key := binary.BigEndian.AppendUint16(s.BuildKey(prefix, ""), uint16(partition))
	s.KeyBuffer = binary.BigEndian.AppendUint64(key, sequence)
	return s.KeyBuffer
}

// MakeIntentKey returns the key of a pending or a parked intent.
func MakeIntentKey(prefix byte, gateway string, sequence uint64) []byte {
	return AppendIntentKey(make([]byte, 0, 10+len(gateway)), prefix, gateway, sequence)
}

// AppendIntentKey appends the result of MakeIntentKey.
func AppendIntentKey(buffer []byte, prefix byte, gateway string, sequence uint64) []byte {
	return binary.BigEndian.AppendUint64(append(append(append(buffer, prefix), gateway...), 0), sequence)
}

// The second byte of keys under SignedNotePrefix.
const (
	CheckpointSuffix = 'c' // -> the newest SignedNote that is a checkpoint
	FullScrubSuffix  = 'f' // -> FullScrub
	MembershipSuffix = 'm' // count of earlier memberships -> signed membership
	ScrubSuffix      = 's' // -> ScrubProgress
	CodeSuffix       = 'x' // code hash -> CodeDescription
)

// GetRowTable returns the table in a row's key.
func GetRowTable(key []byte) []byte {
	_, rest, _ := bytes.Cut(key, []byte{0})
	table, _, _ := bytes.Cut(rest, []byte{0})
	return table
}

// ReferenceSizeSuffix follows PublicationPrefix in the keys of the sizes of the reference tables.
const ReferenceSizeSuffix = 't'

// ReferenceOwnerEntity is on the owner of the reference tables, and is locked during a publication. No module can name its type.
const ReferenceOwnerEntity = "reference tables:" + schema.ReferenceEntityID

// AppendReferenceKey appends the key of a row in this partition's copy of table.
func AppendReferenceKey(buffer, table, key []byte) []byte {
	return append(append(append(append(buffer, ReferencePrefix), table...), 0), key...)
}
