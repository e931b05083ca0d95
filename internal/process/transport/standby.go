package transport

// A standby connection has finished its handshake and carried no message. It sends no pings, and its failure is
// neither logged nor reported, so that a node can keep one to every peer. Only TCP's keepalive tests it.

import (
	"context"
	"errors"
	"net"
	"os"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/network"
)

var _ network.StandbyOpener = (*Transport)(nil)

// OpenStandby implements network.StandbyOpener. The peer dials back when it accepts the connection.
func (t *Transport) OpenStandby(id group.NodeID) {
	if destination := t.getPeers()[id]; destination != nil {
		destination.senders[network.LaneNormal].openStandby()
	}
}

func (s *sender) openStandby() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isStarted {
		s.startGoroutine()
	} else if !s.isInUse {
		s.wakeGoroutine()
	}
}

func (s *sender) checkInUse() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.isInUse
}

// waitForDialRequest makes the next connection a standby, unless a Send precedes its handshake.
func (s *sender) waitForDialRequest() {
	s.mutex.Lock()
	s.isInUse = len(s.queue) > 0
	s.mutex.Unlock()
	select {
	case <-s.wake:
	case <-s.peer.ctx.Done():
	}
}

// waitUntilInUse returns false, and closes connection, if that ends before the first Send.
func (s *sender) waitUntilInUse(connection net.Conn) (isOpen bool) {
	if s.checkInUse() {
		return true
	}
	defer context.AfterFunc(s.peer.ctx, func() { _ = connection.Close() })()
	readErrors := make(chan error, 1)
	go func() {
		// The acceptor writes nothing before the first frame, except to refuse a duplicate.
		_, err := connection.Read(make([]byte, 1))
		readErrors <- err
	}()
	for {
		select {
		case <-s.wake:
			if s.checkInUse() {
				_ = connection.SetReadDeadline(time.Now())
			}
		case err := <-readErrors:
			if isOpen = errors.Is(err, os.ErrDeadlineExceeded); !isOpen {
				_ = connection.Close()
			}
			return isOpen
		}
	}
}
