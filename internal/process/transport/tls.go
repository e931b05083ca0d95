package transport

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"

	"github.com/nivara-health/quorate/internal/contract/group"
)

// Certificates authenticates peers with mutual TLS.
type Certificates interface {
	NewPeerConfig(id group.NodeID) *tls.Config
	VerifyPeer(state *tls.ConnectionState, id group.NodeID) error
}

// abortingConnection closes without TLS's close_notify, whose write can block
// for 5 s on a stalled peer. Frames have lengths, so truncation is detected anyway.
type abortingConnection struct{ *tls.Conn }

func (c abortingConnection) Close() error { return c.NetConn().Close() }

func disableCloseNotify(connection net.Conn) net.Conn {
	if secured, usesTLS := connection.(*tls.Conn); usesTLS {
		return abortingConnection{secured}
	}
	return connection
}

// secureConnection returns connection, under TLS if that is configured. The first write performs the TLS handshake.
func (t *Transport) secureConnection(connection net.Conn, id group.NodeID) net.Conn {
	if t.config.Certificates == nil {
		return connection
	}
	return abortingConnection{tls.Client(connection, t.config.Certificates.NewPeerConfig(id))}
}

func (t *Transport) verifyDialer(state *tls.ConnectionState, id group.NodeID) error {
	if t.config.Certificates == nil {
		return nil
	}
	if err := t.config.Certificates.VerifyPeer(state, id); err != nil {
		return fmt.Errorf("the dialer's certificate is refused: %w", err)
	}
	return nil
}

// isAuthenticationFailure distinguishes an error of configuration from an unreachable peer.
func isAuthenticationFailure(err error) bool {
	_, isUnverified := errors.AsType[*tls.CertificateVerificationError](err)
	return isUnverified || errors.Is(err, errHandshakeRefused)
}
