package client

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEnvelopeReaderJoinsPrefixAndPayloadAndNeverAwaitsTheNextMessage(t *testing.T) {
	var writes []io.Reader
	for _, write := range []string{"\x00\x00\x00\x00\x08", "abcdefgh", "\x00\x00\x00\x00\x00", "\x00\x00\x00\x00\x01", "z"} {
		writes = append(writes, strings.NewReader(write))
	}
	reader, buffer := &envelopeReader{ReadCloser: io.NopCloser(io.MultiReader(writes...))}, make([]byte, 8)
	for _, expected := range []string{"\x00\x00\x00\x00\x08abc", "defgh", "\x00\x00\x00\x00\x00", "\x00\x00\x00\x00\x01z"} {
		byteCount, err := reader.Read(buffer)
		require.NoError(t, err)
		require.Equal(t, expected, string(buffer[:byteCount]))
	}
	_, err := reader.Read(buffer)
	require.Equal(t, io.EOF, err)
}
