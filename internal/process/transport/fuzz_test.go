package transport

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/network"
)

func FuzzReadFrame(f *testing.F) {
	f.Add(encodeFrame(network.Message{Kind: network.KindPartition, Group: 3, Payload: []byte("payload")}))
	f.Fuzz(func(t *testing.T, stream []byte) {
		if message, err := (&frameReader{reader: bytes.NewReader(stream)}).readFrame(); err == nil {
			require.True(t, bytes.HasPrefix(stream, encodeFrame(message)))
		}
	})
}
