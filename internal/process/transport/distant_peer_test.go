package transport

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/network"
)

// distantListener delays each connection by the three round trips of TCP, TLS and HTTP.
type distantListener struct {
	net.Listener
	roundTrip time.Duration
}

func (l distantListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	time.Sleep(3 * l.roundTrip)
	return connection, err
}

// The acceptor sends nothing, so only its probe can confirm the dialer's process.
func TestNewProcessOfADistantPeerIsAccepted(t *testing.T) {
	t.Parallel()
	listener := distantListener{openListener(t, "127.0.0.1:0"), 300 * time.Millisecond}
	acceptor := startNode(t, openListener(t, "127.0.0.1:0"), newConfig(2, listener.Addr().String()))
	dialer := startNode(t, listener, newConfig(1, acceptor.address))
	require.True(t, dialer.Send(2, network.LaneUrgent, newMessage("from a distant region")))
	isRefused := acceptor.getPeers()[1].isUnconfirmedLogged.Load
	require.Eventually(t, func() bool { return len(acceptor.messages) > 0 || isRefused() }, time.Minute, time.Millisecond)
	require.False(t, isRefused(), "the probe of a peer at a round trip of 300 ms has timed out")
}
