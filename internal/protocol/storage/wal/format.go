package wal

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"strconv"
	"strings"

	"github.com/nivara-health/quorate/internal/protocol/storage/disk"
)

const (
	segmentSuffix = ".wal"
	// spareName holds a segment while it is zero-filled or waits to be recycled.
	spareName = "spare.tmp"

	// A segment header is: checksum (4), version (4), sequence (8), salt (8), size (8).
	segmentHeaderBytes = 32
	segmentVersion     = 1

	// A frame header is: salt (8), oldest sequence (8), payload length (4),
	// payload checksum (4), flags (4), header checksum (4).
	frameHeaderBytes = 32
	flagEndsSegment  = 1
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// ComputeChecksum returns the CRC-32C of data.
func ComputeChecksum(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }

type segment struct {
	file     disk.File
	sequence uint64
	// salt is random and begins every frame, so that neither the stale frames
	// of a recycled file nor user data can pass for a frame.
	salt uint64
	// size is the preallocated size. The file grows past it if the next segment is late.
	size uint64
	// start is the position of the file's first byte.
	start uint64
}

func formatSegmentName(sequence uint64) string {
	return fmt.Sprintf("%016x%s", sequence, segmentSuffix)
}

func parseSegmentName(name string) (sequence uint64, isSegment bool) {
	digits, hasSuffix := strings.CutSuffix(name, segmentSuffix)
	sequence, err := strconv.ParseUint(digits, 16, 64)
	return sequence, hasSuffix && err == nil
}

func (s *segment) newCorruptionError(format string, arguments ...any) error {
	return fmt.Errorf("%w: log segment %s: %s", disk.ErrCorrupt, formatSegmentName(s.sequence), fmt.Sprintf(format, arguments...))
}

func (s *segment) encodeHeader() []byte {
	header := make([]byte, segmentHeaderBytes)
	binary.LittleEndian.PutUint32(header[4:], segmentVersion)
	binary.LittleEndian.PutUint64(header[8:], s.sequence)
	binary.LittleEndian.PutUint64(header[16:], s.salt)
	binary.LittleEndian.PutUint64(header[24:], s.size)
	binary.LittleEndian.PutUint32(header, ComputeChecksum(header[4:]))
	return header
}

// decodeHeader sets salt and size from content, the whole file.
func (s *segment) decodeHeader(content []byte) error {
	if len(content) < segmentHeaderBytes {
		return s.newCorruptionError("file has only %d bytes", len(content))
	}
	s.salt = binary.LittleEndian.Uint64(content[16:])
	s.size = binary.LittleEndian.Uint64(content[24:])
	if !bytes.Equal(s.encodeHeader(), content[:segmentHeaderBytes]) {
		return s.newCorruptionError("invalid header")
	}
	if uint64(len(content)) < s.size {
		return s.newCorruptionError("file has %d bytes, expected %d", len(content), s.size)
	}
	return nil
}

// frame is the unit of one write and one sync, so a crash can tear only the last frame.
type frame struct {
	segment *segment
	offset  uint64
	// data is the header followed by the payload.
	data []byte
	// oldestSequence is the first segment that must exist once this frame is durable.
	oldestSequence uint64
	endsSegment    bool
}

func (f *frame) getEnd() uint64 { return f.segment.start + f.offset + uint64(len(f.data)) }

func (f *frame) encodeHeader() {
	payload := f.data[frameHeaderBytes:]
	var flags uint32
	if f.endsSegment {
		flags = flagEndsSegment
	}
	binary.LittleEndian.PutUint64(f.data, f.segment.salt)
	binary.LittleEndian.PutUint64(f.data[8:], f.oldestSequence)
	binary.LittleEndian.PutUint32(f.data[16:], uint32(len(payload)))
	binary.LittleEndian.PutUint32(f.data[20:], ComputeChecksum(payload))
	binary.LittleEndian.PutUint32(f.data[24:], flags)
	binary.LittleEndian.PutUint32(f.data[28:], computeHeaderChecksum(f.data, f.offset))
}

func (f *frame) write() error {
	_, err := f.segment.file.WriteAt(f.data, int64(f.offset))
	return err
}

// computeHeaderChecksum also covers offset, so that a misplaced frame is invalid.
func computeHeaderChecksum(header []byte, offset uint64) uint32 {
	return crc32.Update(uint32(offset), castagnoli, header[:frameHeaderBytes-4])
}

func (s *segment) hasFrameHeader(content []byte, offset uint64) bool {
	header := content[offset:]
	return len(header) >= frameHeaderBytes &&
		binary.LittleEndian.Uint64(header) == s.salt &&
		binary.LittleEndian.Uint32(header[28:]) == computeHeaderChecksum(header, offset)
}

func (s *segment) decodeFrame(content []byte, offset uint64) (decoded frame, isValid bool) {
	if !s.hasFrameHeader(content, offset) {
		return frame{}, false
	}
	data := content[offset:]
	length := frameHeaderBytes + uint64(binary.LittleEndian.Uint32(data[16:]))
	if length > uint64(len(data)) || ComputeChecksum(data[frameHeaderBytes:length]) != binary.LittleEndian.Uint32(data[20:]) {
		return frame{}, false
	}
	return frame{
		segment:        s,
		offset:         offset,
		data:           data[:length],
		oldestSequence: binary.LittleEndian.Uint64(data[8:]),
		endsSegment:    binary.LittleEndian.Uint32(data[24:])&flagEndsSegment != 0,
	}, true
}

// hasFrameAfter reports whether a frame header begins above offset.
func (s *segment) hasFrameAfter(content []byte, offset uint64) bool {
	salt := binary.LittleEndian.AppendUint64(nil, s.salt)
	for offset++; offset < uint64(len(content)); offset++ {
		distance := bytes.Index(content[offset:], salt)
		if distance < 0 {
			break
		}
		offset += uint64(distance)
		if s.hasFrameHeader(content, offset) {
			return true
		}
	}
	return false
}
