package transport

import (
	"bytes"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFullSocketBlocksNoInlineWriteAndLosesNoByte(t *testing.T) {
	listener := openListener(t, "127.0.0.1:0")
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()

	// Nothing reads yet, so a blocking write would never return.
	connection, expected := newSpillingConnection(dialed), []byte(nil)
	connection.isNonBlocking = true
	for index := 0; len(connection.spilled) < 2*bufferBytes; index++ {
		data := bytes.Repeat([]byte{byte(index)}, bufferBytes-1)
		_, err := connection.Write(data)
		require.NoError(t, err)
		expected = append(expected, data...)
	}
	require.Less(t, len(connection.spilled), len(expected), "the socket took no byte")
	connection.isNonBlocking = false
	go func() {
		_, _ = connection.Write([]byte("end")) // An error shows as missing bytes.
		_ = connection.Close()
	}()
	received, err := io.ReadAll(accepted)
	require.NoError(t, err)
	require.True(t, bytes.Equal(append(expected, "end"...), received), "received %d bytes", len(received))
}
