package audit

// A leaf of version 2 is the fixed fields, followed by sections in ascending order of their tags. A section is its
// tag, the length of its body in 2 bytes, and the body. A leaf has one encoding: no section is empty, and a leaf
// with no section but its decision has version 1.

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

const (
	sectionedLeafVersion  = 2
	sectionHeaderBytes    = 3
	referenceVersionBytes = 8
)

// The tags of sections.
const (
	decisionTag  = 1
	calleesTag   = 2
	referenceTag = 3
	resultsTag   = 4
	callerTag    = 5
)

func (l *Leaf) needsSections() bool {
	return len(l.CalleeCodeHashes) > 0 || l.ReferenceVersion != 0 || len(l.MaskedResults) > 0 || len(l.Caller) > 0
}

func appendSectionHeader(buffer []byte, tag byte, bodyBytes int) []byte {
	return binary.BigEndian.AppendUint16(append(buffer, tag), uint16(bodyBytes))
}

func (l *Leaf) appendSections(buffer []byte) []byte {
	if l.Decision != (LeafReference{}) {
		buffer = l.Decision.appendFields(appendSectionHeader(buffer, decisionTag, decisionBytes))
	}
	if len(l.CalleeCodeHashes) > 0 {
		buffer = appendSectionHeader(buffer, calleesTag, len(l.CalleeCodeHashes)*len(Hash{}))
		for index := range l.CalleeCodeHashes {
			buffer = append(buffer, l.CalleeCodeHashes[index][:]...)
		}
	}
	if l.ReferenceVersion != 0 {
		buffer = appendSectionHeader(buffer, referenceTag, referenceVersionBytes)
		buffer = binary.BigEndian.AppendUint64(buffer, l.ReferenceVersion)
	}
	if len(l.MaskedResults) > 0 {
		buffer = appendSectionHeader(buffer, resultsTag, len(l.MaskedResults)*len(ResultID{}))
		for index := range l.MaskedResults {
			buffer = append(buffer, l.MaskedResults[index][:]...)
		}
	}
	if len(l.Caller) > 0 {
		buffer = append(appendSectionHeader(buffer, callerTag, len(l.Caller)), l.Caller...)
	}
	return buffer
}

// parseSections takes the whole of a leaf whose fixed fields are in l.
func (l *Leaf) parseSections(encoded []byte) error {
	for remaining := encoded[shortLeafBytes:]; len(remaining) > 0; {
		end := sectionHeaderBytes
		if len(remaining) >= end {
			end += int(binary.BigEndian.Uint16(remaining[1:]))
		}
		if len(remaining) < end {
			return fmt.Errorf("leaf section %d has %d bytes, expected %d", remaining[0], len(remaining), end)
		}
		if err := l.parseSection(remaining[0], remaining[sectionHeaderBytes:end]); err != nil {
			return err
		}
		remaining = remaining[end:]
	}
	if !bytes.Equal(l.Append(make([]byte, 0, len(encoded))), encoded) {
		return errors.New("leaf sections are missing, empty, repeated or out of order")
	}
	return nil
}

func (l *Leaf) parseSection(tag byte, body []byte) error {
	switch {
	case tag == decisionTag && len(body) == decisionBytes:
		l.Decision = parseLeafReference(body)
	case tag == calleesTag && len(body)%len(Hash{}) == 0:
		for codeHash := range slices.Chunk(body, len(Hash{})) {
			l.CalleeCodeHashes = append(l.CalleeCodeHashes, Hash(codeHash))
		}
	case tag == referenceTag && len(body) == referenceVersionBytes:
		l.ReferenceVersion = binary.BigEndian.Uint64(body)
	case tag == resultsTag && len(body)%len(ResultID{}) == 0 && l.Kind == KindEffectResults:
		for id := range slices.Chunk(body, len(ResultID{})) {
			l.MaskedResults = append(l.MaskedResults, ResultID(id))
		}
	case tag == callerTag:
		l.Caller = bytes.Clone(body)
		return l.Caller.Validate()
	default:
		return fmt.Errorf("leaf section %d of %d bytes is unknown or has the wrong length", tag, len(body))
	}
	return nil
}
