package feed

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"iter"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/audit"
)

// Record is what one leaf has committed on its partition. Its byte slices alias the block.
type Record struct {
	Epoch, LogIndex, LeafIndex uint64
	Term                       uint32
	Kind                       audit.LeafKind
	UnixNanos                  int64
	CommandID, Handler, Home   []byte
	// CodeHashes are the versions that ran. The first has Handler.
	CodeHashes [][]byte
	// ReferenceVersion is 0 if the run accessed no reference table.
	ReferenceVersion uint64
	Caller           wire.Caller

	HasResult, IsRejected                   bool
	Result, RejectionCode, RejectionMessage []byte

	HasDecision                        bool
	DeciderPartition, DeciderLeafIndex uint64

	// EffectResult is set if EffectOutcome is.
	EffectResult  Effect
	EffectOutcome wire.EffectOutcome

	Changes []Change
	Effects []Effect
	Sends   []Send
	Timers  []Timer
}

// GetPosition returns the position after r.
func (r *Record) GetPosition() Position {
	return Position{r.Epoch, r.LogIndex, r.LeafIndex + 1, r.Term}
}

// RowKey names a row. Entity is "type:id".
type RowKey struct{ Entity, Table, Key []byte }

// Change is a row after a write.
type Change struct {
	RowKey
	IsDeleted bool
	Row       []byte
}

// Effect names an intent.
type Effect struct{ Name, Entity, Key []byte }

// Send names a command that a handler has sent.
type Send struct {
	CommandID, Module, Handler []byte
	// SenderModule is empty for a timer, whose entity names its module.
	SenderModule []byte
}

// Timer is a timer that was set or cancelled. Its Key is "name:key".
type Timer struct {
	RowKey
	IsCancelled  bool
	DueUnixNanos int64
	Send
}

// fieldReader returns zero values once isDamaged is set.
type fieldReader struct {
	remaining []byte
	isDamaged bool
}

func (r *fieldReader) recordDamage() { r.remaining, r.isDamaged = nil, true }

func (r *fieldReader) readNumber() uint64 {
	number, length := binary.Uvarint(r.remaining)
	if length <= 0 {
		r.recordDamage()
		return 0
	}
	r.remaining = r.remaining[length:]
	return number
}

func (r *fieldReader) readSignedNumber() int64 { return protowire.DecodeZigZag(r.readNumber()) }

func (r *fieldReader) readField() []byte {
	length := r.readNumber()
	if length > uint64(len(r.remaining)) {
		r.recordDamage()
		return nil
	}
	field := r.remaining[:length:length]
	r.remaining = r.remaining[length:]
	return field
}

func (r *fieldReader) readRowKey() RowKey {
	entity, rest, _ := bytes.Cut(r.readField(), []byte{0})
	table, key, isFound := bytes.Cut(rest, []byte{0})
	if !isFound {
		r.recordDamage()
	}
	return RowKey{entity, table, key}
}

func (r *fieldReader) readPut() Change    { return Change{RowKey: r.readRowKey(), Row: r.readField()} }
func (r *fieldReader) readEffect() Effect { return Effect{r.readField(), r.readField(), r.readField()} }

func (r *fieldReader) readSend(senderModule []byte) Send {
	return Send{r.readField(), r.readField(), r.readField(), senderModule}
}

// blockReader decodes the records of one block after another.
type blockReader struct {
	fieldReader
	header     BlockHeader
	codeHashes [][]byte
	caller     wire.Caller
	record     Record
}

func (r *blockReader) openBlock(block []byte) (err error) {
	if r.header, err = VerifyBlock(block); err == nil {
		r.remaining = block[blockHeaderBytes : len(block)-blockChecksumBytes]
		r.codeHashes, r.caller, r.record.UnixNanos = r.codeHashes[:0], nil, 0
	}
	return err
}

// readRecord overwrites r.record, and reports whether it is valid.
func (r *blockReader) readRecord(leafIndex uint64) bool {
	if r.readNumber() != tagRecord {
		return false
	}
	record := &r.record
	*record = Record{
		Epoch: r.header.Epoch, Term: r.header.Term, LogIndex: r.header.LogIndex, LeafIndex: leafIndex,
		Kind: audit.LeafKind(r.readNumber()), UnixNanos: record.UnixNanos + r.readSignedNumber(),
		CommandID: r.readField(), Handler: r.readField(), Home: r.readField(),
		CodeHashes: record.CodeHashes[:0], Changes: record.Changes[:0], Effects: record.Effects[:0],
		Sends: record.Sends[:0], Timers: record.Timers[:0],
	}
	for len(r.remaining) > 0 && r.remaining[0] != tagRecord {
		r.readElement(record)
	}
	return !r.isDamaged
}

func (r *blockReader) readElement(record *Record) {
	switch r.readNumber() {
	case tagCode:
		record.CodeHashes = append(record.CodeHashes, r.readCodeHash())
	case tagReference:
		record.ReferenceVersion = r.readNumber()
	case tagCaller:
		if caller := r.readField(); len(caller) > 0 {
			r.caller = caller
		}
		record.Caller = r.caller
	case tagResult:
		record.HasResult, record.Result = true, r.readField()
	case tagRejection:
		record.IsRejected, record.RejectionCode, record.RejectionMessage = true, r.readField(), r.readField()
	case tagDecision:
		record.HasDecision, record.DeciderPartition, record.DeciderLeafIndex = true, r.readNumber(), r.readNumber()
	case tagEffectResult:
		record.EffectResult, record.EffectOutcome = r.readEffect(), wire.EffectOutcome(r.readNumber())
	case tagPut:
		record.Changes = append(record.Changes, r.readPut())
	case tagDelete:
		record.Changes = append(record.Changes, Change{RowKey: r.readRowKey(), IsDeleted: true})
	case tagEffect:
		record.Effects = append(record.Effects, r.readEffect())
	case tagSend:
		record.Sends = append(record.Sends, r.readSend(r.readField()))
	case tagSetTimer:
		timer := Timer{RowKey: r.readRowKey(), DueUnixNanos: r.readSignedNumber(), Send: r.readSend(nil)}
		record.Timers = append(record.Timers, timer)
	case tagCancelTimer:
		record.Timers = append(record.Timers, Timer{RowKey: r.readRowKey(), IsCancelled: true})
	default:
		r.recordDamage()
	}
}

func (r *blockReader) readCodeHash() []byte {
	index := r.readNumber()
	if index == uint64(len(r.codeHashes)) {
		r.codeHashes = append(r.codeHashes, r.readField())
	}
	if index >= uint64(len(r.codeHashes)) || len(r.codeHashes[index]) != len(audit.Hash{}) {
		r.recordDamage()
		return nil
	}
	return r.codeHashes[index]
}

// DecodeBlocks yields the records of blocks from firstLeafIndex on, and then at most one error.
// A gap is an error. Each Record is valid until the next.
func DecodeBlocks(blocks [][]byte, firstLeafIndex uint64) iter.Seq2[*Record, error] {
	return func(yield func(*Record, error) bool) {
		reader, nextLeafIndex := &blockReader{}, firstLeafIndex
		for _, block := range blocks {
			err := reader.openBlock(block)
			if begin := reader.header.FirstLeafIndex; begin > nextLeafIndex {
				err = fmt.Errorf("a block of the change feed begins at leaf %d, expected %d", begin, nextLeafIndex)
			}
			for index := reader.header.FirstLeafIndex; err == nil && index < reader.header.EndLeafIndex; index++ {
				if !reader.readRecord(index) {
					err = fmt.Errorf("%w at leaf %d", ErrDamagedBlock, index)
				} else if index == nextLeafIndex {
					if nextLeafIndex++; !yield(&reader.record, nil) {
						return
					}
				}
			}
			if err != nil {
				yield(nil, err)
				return
			}
		}
	}
}

// DecodeRows yields the rows that AppendRow has written, and then at most one error.
func DecodeRows(rows []byte) iter.Seq2[Change, error] {
	return func(yield func(Change, error) bool) {
		for reader := (fieldReader{remaining: rows}); len(reader.remaining) > 0; {
			if row := reader.readPut(); reader.isDamaged {
				yield(Change{}, fmt.Errorf("a page of %d bytes of exported rows is malformed", len(rows)))
			} else if !yield(row, nil) {
				return
			}
		}
	}
}
