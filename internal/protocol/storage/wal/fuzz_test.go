package wal

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzDecodeSegment(f *testing.F) {
	source := &segment{sequence: 1, salt: 0x0123456789abcdef, size: segmentHeaderBytes}
	first := frame{segment: source, offset: segmentHeaderBytes, data: append(make([]byte, frameHeaderBytes), "records"...), oldestSequence: 1}
	first.encodeHeader()
	f.Add(append(source.encodeHeader(), first.data...))
	f.Fuzz(func(t *testing.T, content []byte) {
		s := &segment{sequence: 1}
		if s.decodeHeader(content) != nil {
			return
		}
		offset := uint64(segmentHeaderBytes)
		for decoded, isValid := s.decodeFrame(content, offset); isValid; decoded, isValid = s.decodeFrame(content, offset) {
			encoded := decoded
			encoded.data = slices.Clone(decoded.data)
			encoded.encodeHeader()
			require.Equal(t, decoded.data, encoded.data)
			offset += uint64(len(decoded.data))
		}
		s.hasFrameAfter(content, offset)
	})
}
