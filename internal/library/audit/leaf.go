// Package audit maintains a partition's RFC 6962 Merkle tree, and makes and
// verifies its inclusion proofs.
package audit

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

// Hash is a SHA-256 digest.
type Hash = [sha256.Size]byte

// LeafKind says what a leaf records. The values are part of the leaf format.
type LeafKind uint8

const (
	// KindCommand is the one leaf of a command that its receipt names: on the partition that ran its handler or,
	// below protocol 4, on its home.
	KindCommand LeafKind = 1
	// KindDecision is a cross-partition command on the partition that ran its handler, if another leaf has KindCommand.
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
	// KindEffectResults is several answers of a gateway, with callbacks that only wrote rows. From protocol 4.
	KindEffectResults LeafKind = 8
	// KindExpiry is the deletion of rows and effect keys that have expired. From protocol 4.
	KindExpiry LeafKind = 9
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
	// CalleeCodeHashes names the other modules that ran, in the order of their first calls.
	CalleeCodeHashes []Hash
	// ReferenceVersion is the version of the reference tables that the run has read or created.
	// It is 0 if the run accessed none, or if no command had changed one.
	ReferenceVersion uint64
	// MaskedResults is set for KindEffectResults, whose CommandID, RequestDigest and ResultDigest are zero.
	MaskedResults []ResultID
	// Caller is set from protocol 4, if a client has caused the run. A participant's leaf binds it through its Decision.
	Caller wire.Caller
}

// LeafReference names a leaf of another partition.
type LeafReference struct {
	Partition uint16
	LeafIndex uint64
	LeafHash  Hash
}

// Sizes of an encoded leaf of version 1, without and with its Decision.
const (
	shortLeafBytes = 188
	decisionBytes  = 42
	longLeafBytes  = shortLeafBytes + decisionBytes
)

// Append appends the version byte and the fields in order, big-endian. A zero Decision is omitted.
func (l *Leaf) Append(buffer []byte) []byte {
	start := len(buffer)
	buffer = append(buffer, leafVersion, byte(l.Kind))
	buffer = binary.BigEndian.AppendUint16(buffer, l.Partition)
	buffer = binary.BigEndian.AppendUint64(buffer, l.Epoch)
	buffer = binary.BigEndian.AppendUint64(buffer, l.LogIndex)
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(l.UnixNanos))
	for _, field := range [][]byte{l.CommandID[:], l.CodeHash[:], l.Salt[:], l.RequestDigest[:], l.ResultDigest[:], l.ChangeDigest[:]} {
		buffer = append(buffer, field...)
	}
	switch {
	case l.needsSections():
		buffer[start] = sectionedLeafVersion
		return l.appendSections(buffer)
	case l.Decision != LeafReference{}:
		return l.Decision.appendFields(buffer)
	}
	return buffer
}

func (r *LeafReference) appendFields(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint16(buffer, r.Partition)
	return append(binary.BigEndian.AppendUint64(buffer, r.LeafIndex), r.LeafHash[:]...)
}

func parseLeafReference(encoded []byte) LeafReference {
	return LeafReference{binary.BigEndian.Uint16(encoded), binary.BigEndian.Uint64(encoded[2:]), Hash(encoded[10:])}
}

func checkLeafLength(encoded []byte) error {
	length := len(encoded)
	if length == shortLeafBytes || length == longLeafBytes || length > shortLeafBytes && encoded[0] != leafVersion {
		return nil
	}
	return fmt.Errorf("leaf has %d bytes, expected %d or %d", length, shortLeafBytes, longLeafBytes)
}

// ParseLeaf reverses Leaf.Append.
func ParseLeaf(encoded []byte) (*Leaf, error) {
	if err := checkLeafLength(encoded); err != nil {
		return nil, err
	}
	leaf := parseFixedFields(encoded)
	switch {
	case encoded[0] == sectionedLeafVersion:
		if err := leaf.parseSections(encoded); err != nil {
			return nil, err
		}
	case encoded[0] != leafVersion:
		return nil, fmt.Errorf("leaf has version %d, expected %d or %d", encoded[0], leafVersion, sectionedLeafVersion)
	case len(encoded) == longLeafBytes:
		if leaf.Decision = parseLeafReference(encoded[shortLeafBytes:]); leaf.Decision == (LeafReference{}) {
			return nil, fmt.Errorf("leaf has %d bytes and a zero decision, expected %d bytes", longLeafBytes, shortLeafBytes)
		}
	}
	return leaf, nil
}

func parseFixedFields(encoded []byte) *Leaf {
	order := binary.BigEndian
	return &Leaf{
		Kind: LeafKind(encoded[1]), Partition: order.Uint16(encoded[2:]), Epoch: order.Uint64(encoded[4:]),
		LogIndex: order.Uint64(encoded[12:]), UnixNanos: int64(order.Uint64(encoded[20:])),
		CommandID: [16]byte(encoded[28:]), CodeHash: Hash(encoded[44:]), Salt: [16]byte(encoded[76:]),
		RequestDigest: Hash(encoded[92:]), ResultDigest: Hash(encoded[124:]), ChangeDigest: Hash(encoded[156:]),
	}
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

// GetSize returns the size of the fields added since the last Sum.
func (d *Digester) GetSize() int { return len(d.buffer) }

// Sum returns the digest of the fields added since the last Sum.
func (d *Digester) Sum() Hash {
	sum := sha256.Sum256(d.buffer)
	const maxReusedBytes = 256 << 10
	if d.buffer = d.buffer[:0]; cap(d.buffer) > maxReusedBytes {
		d.buffer = nil
	}
	return sum
}
