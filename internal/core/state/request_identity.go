package state

import (
	"encoding/binary"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/audit"
)

// RequestIdentity is what dedup knows of a request.
type RequestIdentity struct {
	ID          []byte
	DedupKey    DedupKey
	RequestHash audit.Hash
}

// DedupKey names a request's record.
type DedupKey struct {
	ID   [CommandIDBytes]byte
	Home string
}

// MakeDedupKey accepts an id of any length, but only the key of a valid one may be looked up.
func MakeDedupKey(id []byte, home string) DedupKey {
	key := DedupKey{Home: home}
	copy(key.ID[:], id)
	return key
}

// IDFilter is a Bloom filter of command IDs. It spares a new ID the search among the few that are in memory.
type IDFilter [16]uint64

func getFilterBit(id *[CommandIDBytes]byte) (wordIndex, mask uint64) {
	hash := (binary.LittleEndian.Uint64(id[:]) ^ binary.LittleEndian.Uint64(id[8:])) * 0x9E3779B97F4A7C15
	return hash >> 60, 1 << (hash >> 54 & 63)
}

// AddID adds id to the filter.
func (f *IDFilter) AddID(id *[CommandIDBytes]byte) {
	wordIndex, mask := getFilterBit(id)
	f[wordIndex] |= mask
}

// MayContain is false only if id has not been added.
func (f *IDFilter) MayContain(id *[CommandIDBytes]byte) bool {
	wordIndex, mask := getFilterBit(id)
	return f[wordIndex]&mask != 0
}

// BuildDedupKey returns the store key of a record.
func (s *Buffers) BuildDedupKey(key *DedupKey) []byte {
	s.KeyBuffer = append(append(append(s.KeyBuffer[:0], DedupPrefix), key.ID[:]...), key.Home...)
	return s.KeyBuffer
}

// IdentifyCommand returns an identity that aliases command.
func (s *Buffers) IdentifyCommand(command *wire.Command) RequestIdentity {
	requestHash := s.Digester.HashCommand(command.Module, command.Handler, command.Payload)
	return RequestIdentity{command.Id, MakeDedupKey(command.Id, command.Home), requestHash}
}
