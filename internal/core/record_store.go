package core

import (
	"fmt"

	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
)

// recordStore encodes and decodes the records in a partition's store, and holds the first fault of the host.
type recordStore struct {
	// Store is checksums, except for a worker, where it is an overlayStore.
	kv.Store
	checksums checksumStore
	// fault makes the Machine unusable.
	fault error

	scratch *scratchSlot
}

// Err returns the first error of the store, a corrupt read that no digest covers, or the first fault.
func (s *recordStore) Err() error {
	if err := s.Store.Err(); err != nil {
		return err
	}
	if s.checksums.corruptCount != s.checksums.digestedCount {
		return ErrCorruptValue
	}
	return s.fault
}

func (s *recordStore) recordFault(err error) {
	if s.fault == nil {
		s.fault = err
	}
}

type decodable interface {
	UnmarshalVT(encoded []byte) error
}

func (s *recordStore) decodeRecord(key, value []byte, record decodable) {
	s.checkDecoded(key, record, record.UnmarshalVT(s.checksums.verifyEmptyRecord(key, value)))
}

func (s *recordStore) checkDecoded(key []byte, record any, err error) {
	if err != nil {
		s.recordFault(fmt.Errorf("decode %T under key prefix %q: %w", record, key[0], err))
	}
}

// readRecord decodes the value of key into record, and reports whether key exists.
func (s *recordStore) readRecord(key []byte, record decodable) bool {
	value := s.Get(key)
	if value != nil {
		s.decodeRecord(key, value, record)
	}
	return value != nil
}

// readAliasedRecord is readRecord for a short-lived record, whose fields may alias the stored value.
func (s *recordStore) readAliasedRecord(key []byte, record interface{ UnmarshalVTUnsafe(encoded []byte) error }) bool {
	value := s.Get(key)
	s.checkDecoded(key, record, record.UnmarshalVTUnsafe(s.checksums.verifyEmptyRecord(key, value)))
	return value != nil
}

func (s *recordStore) writeRecord(key []byte, record wire.Message) {
	s.scratch.valueBuffer = wire.MarshalInto(resetBuffer(s.scratch.valueBuffer), record)
	s.Set(key, s.scratch.valueBuffer)
}

func (s *recordStore) applyWrite(write *corepb.Row) {
	if len(write.Value) == 0 {
		s.Delete(write.Key)
	} else {
		s.Set(write.Key, write.Value)
	}
}

// readAll decodes every value under prefix, in key order.
func readAll[T any, P interface {
	*T
	decodable
}](s *recordStore, prefix byte) []P {
	var records []P
	s.Scan([]byte{prefix}, []byte{prefix + 1}, func(key, value []byte) bool {
		record := P(new(T))
		s.decodeRecord(key, value, record)
		records = append(records, record)
		return true
	})
	return records
}

// performRead returns the local rows that read selects. A range read stops
// early once it has passed the handler's limit on bytes read.
func (s *recordStore) performRead(read *corepb.Read) []*corepb.Row {
	if read.Limit == 0 {
		if value := s.Get(read.Key); value != nil {
			return []*corepb.Row{{Value: value}}
		}
		return nil
	}
	var rows []*corepb.Row
	byteCount := 0
	s.Scan(read.Key, read.End, func(key, value []byte) bool {
		rows = append(rows, &corepb.Row{Key: append([]byte(nil), key...), Value: append([]byte(nil), value...)})
		byteCount += len(key) + len(value)
		return len(rows) < int(read.Limit) && byteCount <= maxReadBytes
	})
	return rows
}
