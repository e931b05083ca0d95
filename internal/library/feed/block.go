// Package feed holds the formats of the change feed: the stored blocks of records, cursors, and the JSON that
// consumers receive. It does no I/O. See docs/reference/feed.md.
//
// Every audit leaf has one record, so a gap in the leaf indexes is a gap in the feed.
package feed

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/session"
)

// A block holds consecutive records of one log entry: a header, elements, and the XXH64 of both.
// The header is the version (1 byte), epoch (8), session.PackIndex of the entry (8),
// first leaf index (8) and record count (4).
const (
	blockVersion       = 1
	blockHeaderBytes   = 29
	blockChecksumBytes = 8
)

// An element is a tag and its fields. Numbers are varints, and every other field has a varint length.
const (
	// tagRecord begins a record: kind, time as the difference from the previous record's, command ID, handler, home.
	tagRecord = 1
	// tagCode is an index among the block's code hashes. The first use of an index is followed by the hash.
	tagCode         = 2
	tagResult       = 3  // result
	tagRejection    = 4  // code, message
	tagDecision     = 5  // partition, leaf index
	tagEffectResult = 6  // effect, entity, key, outcome
	tagPut          = 7  // row key, row
	tagDelete       = 8  // row key
	tagEffect       = 9  // effect, entity, key
	tagSend         = 10 // sending module, command ID, module, handler
	tagSetTimer     = 11 // row key, due time, command ID, module, handler
	tagCancelTimer  = 12 // row key
	tagReference    = 13 // version of the reference tables
	tagCaller       = 14 // the caller, or nothing for the block's previous one
)

// ErrDamagedBlock means that a block fails its checksum or does not have the format of this build.
var ErrDamagedBlock = errors.New("a block of the change feed is damaged")

// BlockHeader says that a block has the records of the leaves in [FirstLeafIndex, EndLeafIndex).
type BlockHeader struct {
	Epoch, LogIndex, FirstLeafIndex, EndLeafIndex uint64
	Term                                          uint32
}

// VerifyBlock returns the header of a block whose checksum matches.
func VerifyBlock(block []byte) (BlockHeader, error) {
	end := len(block) - blockChecksumBytes
	if end < blockHeaderBytes || block[0] != blockVersion || xxhash.Sum64(block[:end]) != GetChecksum(block) {
		return BlockHeader{}, ErrDamagedBlock
	}
	return GetHeader(block), nil
}

// GetHeader requires a block that an Encoder has returned or VerifyBlock has accepted.
func GetHeader(block []byte) BlockHeader {
	firstLeafIndex := binary.BigEndian.Uint64(block[17:])
	term, logIndex := session.UnpackIndex(binary.BigEndian.Uint64(block[9:]))
	return BlockHeader{
		Epoch: binary.BigEndian.Uint64(block[1:]), Term: term, LogIndex: logIndex,
		FirstLeafIndex: firstLeafIndex, EndLeafIndex: firstLeafIndex + uint64(binary.BigEndian.Uint32(block[25:])),
	}
}

// GetChecksum has the requirement of GetHeader.
func GetChecksum(block []byte) uint64 {
	return binary.BigEndian.Uint64(block[len(block)-blockChecksumBytes:])
}

// maxReusedBlockBytes bounds the buffer that one block leaves to the next.
const maxReusedBlockBytes = 256 << 10

// Encoder builds one block at a time, and reuses its memory. The methods that add an element add it to the last record.
//
// A row key is the entity, a NUL, the table, a NUL and the key within the table.
type Encoder struct {
	block      []byte
	codeHashes []audit.Hash
	// caller is the last one in block.
	caller      []byte
	unixNanos   int64
	recordCount uint32
}

// GetSize returns the size of the unfinished block, or 0 if there is none.
func (e *Encoder) GetSize() int { return len(e.block) }

// BeginBlock requires that GetSize is 0.
func (e *Encoder) BeginBlock(epoch, packedIndex, firstLeafIndex uint64) {
	e.block = append(e.block, blockVersion)
	for _, number := range [...]uint64{epoch, packedIndex, firstLeafIndex} {
		e.block = binary.BigEndian.AppendUint64(e.block, number)
	}
	e.block = binary.BigEndian.AppendUint32(e.block, 0)
}

// FinishBlock returns a block that is valid until the next BeginBlock.
func (e *Encoder) FinishBlock() []byte {
	binary.BigEndian.PutUint32(e.block[blockHeaderBytes-4:], e.recordCount)
	block := binary.BigEndian.AppendUint64(e.block, xxhash.Sum64(e.block))
	if *e = (Encoder{codeHashes: e.codeHashes[:0]}); cap(block) <= maxReusedBlockBytes {
		e.block = block[:0]
	}
	return block
}

func appendField[T string | []byte](buffer []byte, field T) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(field))), field...)
}

// BeginRecord begins the record of the next leaf. handler and home may be empty.
func (e *Encoder) BeginRecord(kind audit.LeafKind, unixNanos int64, commandID []byte, handler, home string) {
	block := binary.AppendVarint(append(e.block, tagRecord, byte(kind)), unixNanos-e.unixNanos)
	e.block = appendField(appendField(appendField(block, commandID), handler), home)
	e.unixNanos = unixNanos
	e.recordCount++
}

// AddCode adds a version that ran. The first one has the record's handler.
func (e *Encoder) AddCode(codeHash audit.Hash) {
	if index := slices.Index(e.codeHashes, codeHash); index >= 0 {
		e.block = binary.AppendUvarint(append(e.block, tagCode), uint64(index))
		return
	}
	e.block = appendField(binary.AppendUvarint(append(e.block, tagCode), uint64(len(e.codeHashes))), codeHash[:])
	e.codeHashes = append(e.codeHashes, codeHash)
}

// AddReferenceVersion adds the version of the reference tables that the run has read or created.
func (e *Encoder) AddReferenceVersion(version uint64) {
	e.block = binary.AppendUvarint(append(e.block, tagReference), version)
}

// AddCaller adds a caller that is not empty.
func (e *Encoder) AddCaller(caller wire.Caller) {
	if bytes.Equal(caller, e.caller) {
		e.block = append(e.block, tagCaller, 0)
		return
	}
	e.block = appendField(append(e.block, tagCaller), []byte(caller))
	e.caller = e.block[len(e.block)-len(caller):]
}

// AddResult adds the handler's result.
func (e *Encoder) AddResult(result []byte) { e.block = appendField(append(e.block, tagResult), result) }

// AddRejection adds the handler's rejection.
func (e *Encoder) AddRejection(rejection *wire.Rejection) {
	e.block = appendField(appendField(append(e.block, tagRejection), rejection.Code), rejection.Message)
}

// AddDecision adds the leaf in which the handler of a cross-partition command ran.
func (e *Encoder) AddDecision(partition uint32, leafIndex uint64) {
	e.block = binary.AppendUvarint(binary.AppendUvarint(append(e.block, tagDecision), uint64(partition)), leafIndex)
}

func appendIntent(buffer []byte, intent *wire.Intent) []byte {
	return appendField(appendField(appendField(buffer, intent.Effect), intent.Entity), intent.Key)
}

// AddEffectResult adds the intent whose outcome the leaf records.
func (e *Encoder) AddEffectResult(intent *wire.Intent) {
	e.block = binary.AppendUvarint(appendIntent(append(e.block, tagEffectResult), intent), uint64(intent.Outcome))
}

// AddEffect adds an emitted intent.
func (e *Encoder) AddEffect(intent *wire.Intent) {
	e.block = appendIntent(append(e.block, tagEffect), intent)
}

// AddPut adds a written row.
func (e *Encoder) AddPut(rowKey, row []byte) {
	e.block = AppendRow(append(e.block, tagPut), rowKey, row)
}

// AddDelete adds a deleted row.
func (e *Encoder) AddDelete(rowKey []byte) { e.block = appendField(append(e.block, tagDelete), rowKey) }

func appendCommand(buffer []byte, command *wire.Command) []byte {
	return appendField(appendField(appendField(buffer, command.GetId()), command.GetModule()), command.GetHandler())
}

// AddSend adds a command that senderModule, which may be a callee, has sent.
func (e *Encoder) AddSend(senderModule string, command *wire.Command) {
	e.block = appendCommand(appendField(append(e.block, tagSend), senderModule), command)
}

// AddTimer adds a timer that was set.
func (e *Encoder) AddTimer(rowKey []byte, dueUnixNanos int64, command *wire.Command) {
	block := appendField(append(e.block, tagSetTimer), rowKey)
	e.block = appendCommand(binary.AppendVarint(block, dueUnixNanos), command)
}

// AddCancelledTimer adds a timer that was cancelled.
func (e *Encoder) AddCancelledTimer(rowKey []byte) {
	e.block = appendField(append(e.block, tagCancelTimer), rowKey)
}

// AppendRow appends one row of wire.FeedResponse.Rows.
func AppendRow(rows, rowKey, row []byte) []byte { return appendField(appendField(rows, rowKey), row) }
