package transport

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/network"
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

func TestBlockedTLSAlertDoesNotBlockInlineWrite(t *testing.T) {
	dialed, accepted := net.Pipe()
	defer accepted.Close()
	socket := newSpillingConnection(dialed)
	secured := tls.Client(socket, &tls.Config{ServerName: "peer"})
	s := newSender(&Transport{}, nil, network.LaneNormal)
	s.setConnection(bufio.NewWriter(secured), socket)
	readResult := make(chan error, 1)
	go func() {
		_, err := secured.Read(make([]byte, 1))
		readResult <- err
	}()

	// An oversized record answers the ClientHello, so the reading goroutine writes an alert.
	_, err := accepted.Read(make([]byte, bufferBytes))
	require.NoError(t, err)
	_, err = accepted.Write([]byte{22, 3, 3, 0xff, 0xff})
	require.NoError(t, err)
	const alertRecordType, alertRecordBytes = 21, 7
	alert := make([]byte, alertRecordBytes)
	_, err = io.ReadFull(accepted, alert[:1]) // The alert's write blocks until the other bytes are read.
	require.NoError(t, err)
	require.EqualValues(t, alertRecordType, alert[0])

	s.writeInline()
	require.Len(t, s.wake, 1, "the inline write did not leave the queue to the goroutine")
	_, err = io.ReadFull(accepted, alert[1:])
	require.NoError(t, err)
	require.Error(t, <-readResult)
}
