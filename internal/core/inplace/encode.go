package inplace

// These functions write the bytes that the generated code would, without the wrappers that it needs to be given.

import (
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/protofield"
)

func appendHeader(buffer []byte, tag uint64, length int) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(buffer, tag), uint64(length))
}

// appendMessage appends a field with message, whose SizeVT is byteCount.
func appendMessage(buffer []byte, tag uint64, message wire.Message, byteCount int) []byte {
	buffer = appendHeader(buffer, tag, byteCount)
	buffer = slices.Grow(buffer, byteCount)[:len(buffer)+byteCount]
	_, _ = message.MarshalToSizedBufferVT(buffer) // Generated marshalling has no failure mode. It fills the end of buffer.
	return buffer
}

func appendReferenceVersion(buffer []byte, referenceVersion uint64) []byte {
	if referenceVersion == 0 {
		return buffer
	}
	return binary.AppendUvarint(binary.AppendUvarint(buffer, 82*number+varintType), referenceVersion)
}

// AppendPrepare appends a ChannelMessage. It ends with attempt, whose SizeVT is byteCount.
func AppendPrepare(buffer []byte, referenceVersion uint64, attempt *corepb.Attempt, byteCount int) []byte {
	return appendMessage(appendReferenceVersion(buffer, referenceVersion), prepareTag, attempt, byteCount)
}

// AppendOutcome appends a ChannelMessage with outcome.
func AppendOutcome(buffer []byte, referenceVersion uint64, outcome *corepb.Outcome) []byte {
	return appendMessage(appendReferenceVersion(buffer, referenceVersion), outcomeTag, outcome, outcome.SizeVT())
}

// AppendDecidingEntry appends a ChannelMessage whose outcome has only entry. A decoder merges a
// repeated message field, so after a message with an outcome, this sets that outcome's deciding entry.
func AppendDecidingEntry(buffer []byte, entry *corepb.DecidingEntry) []byte {
	byteCount := entry.SizeVT()
	buffer = appendHeader(buffer, outcomeTag, protowire.SizeVarint(decidingEntryTag)+protowire.SizeBytes(byteCount))
	return appendMessage(buffer, decidingEntryTag, entry, byteCount)
}

// AppendStoredMessage appends a StoredMessage. Neither hash nor message may be empty.
func AppendStoredMessage(buffer, hash, message []byte, senderModule string) []byte {
	buffer = append(appendHeader(buffer, 1*number+bytesType, len(hash)), hash...)
	buffer = append(appendHeader(buffer, 2*number+bytesType, len(message)), message...)
	if senderModule != "" {
		buffer = append(appendHeader(buffer, 90*number+bytesType, len(senderModule)), senderModule...)
	}
	return buffer
}

// EncodeHold returns a Hold with entities, and with a generated encoding of an Attempt without its fetched reads.
func EncodeHold(encodedAttempt []byte, entities []string) []byte {
	// The elements of a repeated field are adjacent.
	before, after := encodedAttempt, encodedAttempt[:0]
	for offset := 0; offset < len(encodedAttempt); {
		tag, _, end := protofield.Read(encodedAttempt, offset)
		if end < 0 || tag > fetchedTag {
			break
		}
		if tag == fetchedTag {
			before, after = before[:min(offset, len(before))], encodedAttempt[end:]
		}
		offset = end
	}
	attemptBytes := len(before) + len(after)
	byteCount := 1 + protowire.SizeBytes(attemptBytes)
	for _, entity := range entities {
		byteCount += 1 + protowire.SizeBytes(len(entity))
	}
	record := append(append(appendHeader(make([]byte, 0, byteCount), 1*number+bytesType, attemptBytes), before...), after...)
	for _, entity := range entities {
		record = append(appendHeader(record, 2*number+bytesType, len(entity)), entity...)
	}
	return record
}
