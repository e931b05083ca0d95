package state

import (
	"fmt"

	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/sdk/limits"
)

// Store encodes and decodes the records in a partition's store, and holds the first fault of the host.
type Store struct {
	// Store is checksums, except for a worker, where it is an overlay.
	kv.Store
	Checksums ChecksumStore
	// Fault makes the Machine unusable.
	Fault error
	// BeforeRowWrite is nil unless the partition has an index. It precedes each ApplyWrite, and keeps no argument.
	BeforeRowWrite func(key, value []byte)
	History        RowHistory
	// InvalidateMark also precedes each ApplyWrite. It is nil except in a Machine.
	InvalidateMark func(write *corepb.Row)

	buffers *BufferSlot
}

// Init makes s a view of store with checksums.
func (s *Store) Init(store kv.Store, buffers *BufferSlot) {
	*s = Store{Store: &s.Checksums, Checksums: ChecksumStore{Store: store, buffers: buffers}, buffers: buffers}
}

// NewWorkerStore returns a Store over overlay, whose values have had their checksums removed.
func NewWorkerStore(overlay kv.Store, buffers *BufferSlot) Store {
	return Store{Store: overlay, buffers: buffers}
}

// Err returns the first error of the store, a corrupt read that no digest covers, or the first fault.
func (s *Store) Err() error {
	if err := s.Store.Err(); err != nil {
		return err
	}
	if s.Checksums.CorruptCount != s.Checksums.DigestedCount {
		return ErrCorruptValue
	}
	return s.Fault
}

// RecordFault keeps the first fault.
func (s *Store) RecordFault(err error) {
	if s.Fault == nil {
		s.Fault = err
	}
}

type decodable interface {
	UnmarshalVT(encoded []byte) error
}

// DecodeRecord records a fault unless value, which was read under key, decodes into record.
func (s *Store) DecodeRecord(key, value []byte, record decodable) {
	s.CheckDecoded(key, record, record.UnmarshalVT(s.Checksums.verifyEmptyRecord(key, value)))
}

// CheckDecoded records err, if it is not nil, as a fault in decoding record.
func (s *Store) CheckDecoded(key []byte, record any, err error) {
	if err != nil {
		s.RecordFault(fmt.Errorf("decode %T under key prefix %q: %w", record, key[0], err))
	}
}

// ReadRecord decodes the value of key into record, and reports whether key exists.
func (s *Store) ReadRecord(key []byte, record decodable) bool {
	value := s.Get(key)
	if value != nil {
		s.DecodeRecord(key, value, record)
	}
	return value != nil
}

// ReadAliasedRecord is ReadRecord for a short-lived record, whose fields may alias the stored value.
func (s *Store) ReadAliasedRecord(key []byte, record interface{ UnmarshalVTUnsafe(encoded []byte) error }) bool {
	value := s.Get(key)
	s.CheckDecoded(key, record, record.UnmarshalVTUnsafe(s.Checksums.verifyEmptyRecord(key, value)))
	return value != nil
}

// WriteRecord stores the encoding of record under key.
func (s *Store) WriteRecord(key []byte, record wire.Message) {
	s.buffers.ValueBuffer = wire.MarshalInto(ResetBuffer(s.buffers.ValueBuffer), record)
	s.Set(key, s.buffers.ValueBuffer)
}

// ApplyWrite stores a row, or deletes it if its value is empty. It is the only way to change the row of a module's table.
func (s *Store) ApplyWrite(write *corepb.Row) {
	if s.InvalidateMark != nil {
		s.InvalidateMark(write)
	}
	if s.BeforeRowWrite != nil {
		s.BeforeRowWrite(write.Key, write.Value)
	}
	if s.History.IsRecording() {
		s.History.recordWrite(s.Checksums.Store, write.Key)
	}
	if len(write.Value) == 0 {
		s.Delete(write.Key)
	} else {
		s.Set(write.Key, write.Value)
	}
}

// ReadAll decodes every value under prefix, in key order.
func ReadAll[T any, P interface {
	*T
	decodable
}](s *Store, prefix byte) []P {
	var records []P
	s.Scan([]byte{prefix}, []byte{prefix + 1}, func(key, value []byte) bool {
		record := P(new(T))
		s.DecodeRecord(key, value, record)
		records = append(records, record)
		return true
	})
	return records
}

// ReadRange returns the local rows that a range read selects. It stops
// early once it has passed the handler's limit on bytes read.
func (s *Store) ReadRange(read *corepb.Read) []*corepb.Row {
	var rows []*corepb.Row
	byteCount := 0
	s.Scan(read.Key, read.End, func(key, value []byte) bool {
		rows = append(rows, &corepb.Row{Key: append([]byte(nil), key...), Value: append([]byte(nil), value...)})
		byteCount += len(key) + len(value)
		return len(rows) < int(read.Limit) && byteCount <= limits.MaxReadBytes
	})
	return rows
}
