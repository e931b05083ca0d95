package core

import (
	"bytes"
	"encoding/binary"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/kv"
)

// The first byte of each key, followed by: the rest of the key -> the value.
// Integers are big-endian, and 0 is a NUL separator.
const (
	declinedPrefix      = 'D'          // idempotency key that an operator has resolved as declined -> rowFormat
	gatewayConfigsKey   = 'G'          // -> log time, Entry.gateway_configs
	intentMarkPrefix    = 'M'          // gateway, 0, IntentMark.key -> IntentMark
	peerEpochEndsPrefix = 'P'          // peer -> ChannelBatch.epoch_ends
	endedTermPrefix     = 'T'          // epoch ID, term -> EndedTerm
	lostPaymentPrefix   = 'U'          // gateway, 0, idempotency key -> LostPayment
	deliveredPrefix     = 'V'          // gateway, 0, idempotency key -> rowFormat, result of the lost-payment handler
	replacedPrefix      = 'W'          // gateway, 0, effect or nothing, 0, entity or nothing -> rowFormat, last sequence that a lost payment may have replaced, and without an entity the start of the loss
	resentPrefix        = 'X'          // emitting leaf index, key of a resent intent -> that key
	activePrefix        = 'a'          // module -> ActivateModule
	channelPrefix       = 'c'          // peer -> Channel
	dedupPrefix         = 'd'          // command ID, home entity -> DedupRecord
	epochPrefix         = 'e'          // epoch ID -> Epoch
	manifestPrefix      = 'f'          // code hash -> Manifest
	feedStateKey        = 'g'          // -> FeedState
	holdPrefix          = 'h'          // home partition, attempt number -> Hold
	pendingPrefix       = 'i'          // gateway, 0, sequence -> pending Intent
	parkedPrefix        = 'j'          // gateway, 0, sequence -> Intent in any other state
	signedNotePrefix    = 'k'          // see signed_notes.go
	metadataKey         = 'm'          // -> Metadata
	outboxPrefix        = 'o'          // gateway -> OutboxState
	positionsKey        = 'p'          // -> session vector
	messagePrefix       = 'q'          // peer, sequence -> StoredMessage
	rowPrefix           = kv.RowPrefix // entity, 0, table, 0, row key -> rowFormat, row
	sendPrefix          = 's'          // due time, command ID -> Send
	discardPrefix       = 't'          // module, '/', handler and optionally '/', command ID -> log time of the discard
	subqueuePrefix      = 'u'          // 1 for a retry or else 0, receiver, 0, sender, 0, generation, due time, command ID -> Send
	waiterPrefix        = 'v'          // home partition, attempt number -> Waiter
	callbackPrefix      = 'w'          // entity, 0, key of a parked intent -> that key
	referencePrefix     = 'x'          // reference table, 0, row key -> rowFormat, row
	publicationPrefix   = 'y'          // see reference.go
)

// The second byte of keys under kv.LedgerPrefix, besides the audit tree's.
const (
	ledgerArtifactPrefix = 'a' // code hash -> compressed Artifact
	ledgerChangePrefix   = 'c' // index after the block's last leaf -> block of the change feed
	ledgerEntryPrefix    = 'e' // log index, suffix -> Entry or Epoch
	ledgerItemsSuffix    = 'i'
	ledgerEpochSuffix    = 'e'
)

// rowFormat begins every stored row, so that an empty row has a value.
const rowFormat = 1

// effectKeyTable holds the effect keys that an entity has emitted. No module can name it.
const effectKeyTable = ""

type text interface{ string | []byte }

func appendRowKey[T text](buffer []byte, entity, table, key T) []byte {
	buffer = append(append(append(buffer, rowPrefix), entity...), 0)
	return append(append(append(buffer, table...), 0), key...)
}

// makeLockKey returns the key of a row that never exists. Reading it locks entity.
func makeLockKey(entity string) []byte { return appendRowKey(nil, entity, effectKeyTable, "") }

// getRowEntity returns the entity in a row's key.
func getRowEntity(key []byte) string { return string(key[1:bytes.IndexByte(key, 0)]) }

func makeLedgerKey(index uint64, suffix byte) []byte {
	key := append(make([]byte, 0, 11), kv.LedgerPrefix, ledgerEntryPrefix)
	return append(binary.BigEndian.AppendUint64(key, index), suffix)
}

func makeArtifactKey(codeHash []byte) []byte {
	return append([]byte{kv.LedgerPrefix, ledgerArtifactPrefix}, codeHash...)
}

// buildKey returns a key that is valid until the next use of keyBuffer, as do the other methods that build one.
func (s *scratch) buildKey(prefix byte, suffix string) []byte {
	s.keyBuffer = append(append(s.keyBuffer[:0], prefix), suffix...)
	return s.keyBuffer
}

func (s *scratch) buildChannelKey(peer group.ID) []byte {
	s.keyBuffer = binary.BigEndian.AppendUint16(s.buildKey(channelPrefix, ""), uint16(peer))
	return s.keyBuffer
}

// buildSequenceKey returns the key of a channel message, a hold or a waiter.
func (s *scratch) buildSequenceKey(prefix byte, partition group.ID, sequence uint64) []byte {
	key := binary.BigEndian.AppendUint16(s.buildKey(prefix, ""), uint16(partition))
	s.keyBuffer = binary.BigEndian.AppendUint64(key, sequence)
	return s.keyBuffer
}

func (s *scratch) buildDedupKey(key dedupKey) []byte {
	s.keyBuffer = key.appendTo(s.keyBuffer[:0])
	return s.keyBuffer
}

func makeIntentKey(prefix byte, gateway string, sequence uint64) []byte {
	return appendIntentKey(make([]byte, 0, 10+len(gateway)), prefix, gateway, sequence)
}
