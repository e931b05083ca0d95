package protofield

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"pgregory.net/rapid"
)

func TestReadAgreesWithProtowire(t *testing.T) {
	bytes := rapid.OneOf(rapid.Byte(), rapid.ByteRange(0, 0x13), rapid.SampledFrom([]byte{0x80, 0xFF, 0x0A, 0x08}))
	rapid.Check(t, func(t *rapid.T) {
		message := rapid.SliceOfN(bytes, 1, 300).Draw(t, "message")
		for offset := range message {
			number, wireType, length := protowire.ConsumeField(message[offset:])
			tag, value, end := Read(message, offset)
			if length < 0 {
				require.Negative(t, end)
				require.Zero(t, tag)
				continue
			}
			require.Equal(t, []uint64{protowire.EncodeTag(number, wireType), uint64(offset + length)}, []uint64{tag, uint64(end)})
			_, _, tagLength := protowire.ConsumeTag(message[offset:])
			switch encoded := message[offset+tagLength:]; wireType {
			case protowire.VarintType:
				expected, _ := protowire.ConsumeVarint(encoded)
				require.Equal(t, expected, value)
			case protowire.Fixed64Type:
				expected, _ := protowire.ConsumeFixed64(encoded)
				require.Equal(t, expected, value)
			case protowire.BytesType:
				expected, _ := protowire.ConsumeBytes(encoded)
				require.Equal(t, expected, GetBytes(message, value, end))
				require.Equal(t, string(expected), GetString(message, value, end))
			}
		}
	})
}
