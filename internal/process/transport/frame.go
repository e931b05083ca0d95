package transport

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/network"
)

// A frame is a header and a payload. The header's fields are little-endian:
//
//	version (1) | kind (1) | group (2) | payload length (4) | CRC-32C (4)
//
// The checksum covers the preceding fields and the payload.
const (
	frameVersion     = 1
	frameHeaderBytes = 12
	checksumOffset   = 8
)

// kindPing marks a frame that only elicits an acknowledgement.
const kindPing network.Kind = 0

var (
	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)
	errInvalidFrame = errors.New("invalid frame")
)

func computeChecksum(header, payload []byte) uint32 {
	return crc32.Update(crc32.Checksum(header[:checksumOffset], castagnoliTable), castagnoliTable, payload)
}

// writeFrame leaves errors to the writer's Flush.
func writeFrame(writer *bufio.Writer, message network.Message) {
	header := append(writer.AvailableBuffer(), frameVersion, byte(message.Kind))
	header = binary.LittleEndian.AppendUint16(header, uint16(message.Group))
	header = binary.LittleEndian.AppendUint32(header, uint32(len(message.Payload)))
	header = binary.LittleEndian.AppendUint32(header, computeChecksum(header, message.Payload))
	_, _ = writer.Write(header)
	_, _ = writer.Write(message.Payload)
}

// frameReader decodes frames. Each payload is a new allocation that the receiver may keep.
type frameReader struct {
	reader io.Reader
	header [frameHeaderBytes]byte
}

func (r *frameReader) readFrame() (network.Message, error) {
	header := r.header[:]
	if _, err := io.ReadFull(r.reader, header); err != nil {
		return network.Message{}, err
	}
	if header[0] != frameVersion {
		return network.Message{}, fmt.Errorf("%w: version is %d, expected %d", errInvalidFrame, header[0], frameVersion)
	}
	length := binary.LittleEndian.Uint32(header[4:])
	if length > network.MaxPayloadBytes {
		return network.Message{}, fmt.Errorf("%w: payload has %d bytes, limit %d", errInvalidFrame, length, network.MaxPayloadBytes)
	}
	payload := make([]byte, length)
	if _, err := io.ReadFull(r.reader, payload); err != nil {
		return network.Message{}, err
	}
	if computeChecksum(header, payload) != binary.LittleEndian.Uint32(header[checksumOffset:]) {
		return network.Message{}, fmt.Errorf("%w: checksum mismatch", errInvalidFrame)
	}
	return network.Message{Kind: network.Kind(header[1]), Group: group.ID(binary.LittleEndian.Uint16(header[2:])), Payload: payload}, nil
}

// hasWholeFrame reports whether the next frame can be read without blocking.
func hasWholeFrame(reader *bufio.Reader) bool {
	if reader.Buffered() < frameHeaderBytes {
		return false
	}
	header, _ := reader.Peek(frameHeaderBytes) // The bytes are buffered.
	return uint64(reader.Buffered()-frameHeaderBytes) >= uint64(binary.LittleEndian.Uint32(header[4:]))
}
