// Package audit maintains a partition's RFC 6962 Merkle tree, and makes and
// verifies its inclusion proofs.
package audit

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
)

// Hash is a SHA-256 digest.
type Hash = [sha256.Size]byte

// LeafKind says what a leaf records. The values are part of the leaf format.
type LeafKind uint8

const (
	// KindCommand is a command on its home partition. Receipts name these leaves.
	KindCommand LeafKind = 1
	// KindDecision is a cross-partition command on the partition that ran its handler.
	KindDecision LeafKind = 2
	// KindParticipant is a cross-partition command on any other partition.
	KindParticipant LeafKind = 3
	// KindEffectResult is a gateway's answer, with the run of its callback.
	KindEffectResult LeafKind = 4
	// KindActivation is the activation of a module version.
	KindActivation LeafKind = 5
	// KindOperation is an operator's action.
	KindOperation LeafKind = 6
	// KindEpoch is the beginning of an epoch.
	KindEpoch LeafKind = 7
)

const leafVersion = 1

// Leaf is one record of the tree. It holds only salted digests of patient data.
type Leaf struct {
	Kind      LeafKind
	Partition uint16
	Epoch     uint64
	LogIndex  uint64
	UnixNanos int64
	CommandID [16]byte
	CodeHash  Hash
	Salt      [16]byte
	// RequestDigest and ResultDigest are salted with Salt, so whoever has the
	// request and the result can confirm them.
	RequestDigest Hash
	ResultDigest  Hash
	// ChangeDigest binds the seed, the writes and the intents. The seed is not
	// disclosed, so only a replay can confirm it.
	ChangeDigest Hash
	// Decision is the decider's leaf, or zero if the handler ran in this one.
	Decision LeafReference
}

// LeafReference names a leaf of another partition.
type LeafReference struct {
	Partition uint16
	LeafIndex uint64
	LeafHash  Hash
}

// Sizes of an encoded leaf without and with its Decision.
const (
	shortLeafBytes = 188
	longLeafBytes  = shortLeafBytes + 42
)

// Append appends the version byte and the fields in order, big-endian. A zero Decision is omitted.
func (l *Leaf) Append(buffer []byte) []byte {
	buffer = append(buffer, leafVersion, byte(l.Kind))
	buffer = binary.BigEndian.AppendUint16(buffer, l.Partition)
	buffer = binary.BigEndian.AppendUint64(buffer, l.Epoch)
	buffer = binary.BigEndian.AppendUint64(buffer, l.LogIndex)
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(l.UnixNanos))
	for _, field := range [][]byte{l.CommandID[:], l.CodeHash[:], l.Salt[:], l.RequestDigest[:], l.ResultDigest[:], l.ChangeDigest[:]} {
		buffer = append(buffer, field...)
	}
	if l.Decision == (LeafReference{}) {
		return buffer
	}
	buffer = binary.BigEndian.AppendUint16(buffer, l.Decision.Partition)
	buffer = binary.BigEndian.AppendUint64(buffer, l.Decision.LeafIndex)
	return append(buffer, l.Decision.LeafHash[:]...)
}

// ParseLeaf reverses Leaf.Append.
func ParseLeaf(encoded []byte) (*Leaf, error) {
	if len(encoded) != shortLeafBytes && len(encoded) != longLeafBytes {
		return nil, fmt.Errorf("leaf has %d bytes, expected %d or %d", len(encoded), shortLeafBytes, longLeafBytes)
	}
	if encoded[0] != leafVersion {
		return nil, fmt.Errorf("leaf has version %d, expected %d", encoded[0], leafVersion)
	}
	fields := make([]byte, longLeafBytes-1)
	copy(fields, encoded[1:])
	leaf := &Leaf{}
	_, err := binary.Decode(fields, binary.BigEndian, leaf)
	if err == nil && len(encoded) == longLeafBytes && leaf.Decision == (LeafReference{}) {
		return nil, fmt.Errorf("leaf has %d bytes and a zero decision, expected %d bytes", longLeafBytes, shortLeafBytes)
	}
	return leaf, err
}

// Digester hashes sequences of length-prefixed fields. It reuses one buffer.
type Digester struct {
	buffer []byte
}

// AddBytes adds one field.
func (d *Digester) AddBytes(field []byte) *Digester {
	d.buffer = append(binary.BigEndian.AppendUint32(d.buffer, uint32(len(field))), field...)
	return d
}

// AddString adds one field.
func (d *Digester) AddString(field string) *Digester {
	d.buffer = append(binary.BigEndian.AppendUint32(d.buffer, uint32(len(field))), field...)
	return d
}

// AddUint64 adds one field of 8 bytes, big-endian.
func (d *Digester) AddUint64(field uint64) *Digester {
	d.buffer = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(d.buffer, 8), field)
	return d
}

// Sum returns the digest of the fields added since the last Sum.
func (d *Digester) Sum() Hash {
	sum := sha256.Sum256(d.buffer)
	d.buffer = d.buffer[:0]
	return sum
}
