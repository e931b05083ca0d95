package audit

// A run is a sequence of leaves, each after its length. A length below extendedLengthMarker
// takes one byte. Any other takes that marker and 2 bytes.

import (
	"encoding/binary"
	"fmt"
	"slices"
)

const (
	extendedLengthMarker = 255
	extendedLengthBytes  = 3
)

// CountRunBytes returns the size of an encoded leaf in a run.
func CountRunBytes(leaf []byte) int {
	if len(leaf) < extendedLengthMarker {
		return 1 + len(leaf)
	}
	return extendedLengthBytes + len(leaf)
}

// appendToRun also returns the encoded leaf, which aliases the extended run.
func appendToRun(run []byte, leaf *Leaf) (extended, encoded []byte) {
	start := len(run) + 1
	run = leaf.Append(append(run, 0))
	length := len(run) - start
	if run[start-1] = byte(min(length, extendedLengthMarker)); length >= extendedLengthMarker {
		run = slices.Insert(run, start, byte(length>>8), byte(length))
	}
	return run, run[len(run)-length:]
}

// readFirstLength returns the offset and the length of the first leaf in a run that is not empty.
func readFirstLength(run []byte) (offset, length int) {
	if run[0] == extendedLengthMarker && len(run) >= extendedLengthBytes {
		return extendedLengthBytes, int(binary.BigEndian.Uint16(run[1:]))
	}
	return 1, int(run[0])
}

// GetRunLogIndex returns the LogIndex of the first leaf in a valid run.
func GetRunLogIndex(run []byte) uint64 {
	offset, _ := readFirstLength(run)
	return GetLogIndex(run[offset:])
}

// SplitRun returns the leaves in run.
func SplitRun(run []byte) ([][]byte, error) {
	leaves := make([][]byte, 0, len(run)/shortLeafBytes)
	for len(run) > 0 {
		offset, length := readFirstLength(run)
		end := offset + length
		if end > len(run) || CountRunBytes(run[offset:end]) != end {
			return nil, fmt.Errorf("leaf has length %d after a prefix of %d bytes, with %d bytes left",
				length, offset, len(run)-offset)
		}
		if err := checkLeafLength(run[offset:end]); err != nil {
			return nil, err
		}
		leaves, run = append(leaves, run[offset:end:end]), run[end:]
	}
	return leaves, nil
}

// ListLeavesOfKind returns the fixed fields of the leaves in run that have kind. It stops at a length that SplitRun refuses.
func ListLeavesOfKind(run []byte, kind LeafKind) (leaves []*Leaf) {
	for len(run) > 0 {
		offset, length := readFirstLength(run)
		if length < shortLeafBytes || offset+length > len(run) {
			break
		}
		if LeafKind(run[offset+1]) == kind {
			leaves = append(leaves, parseFixedFields(run[offset:]))
		}
		run = run[offset+length:]
	}
	return leaves
}
