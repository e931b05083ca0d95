package transport

// Two processes with one node ID, as after the cloning of a machine, could vote twice. The one that answers at
// the node's registered address is the node: a peer refuses any other, and tells it why. Each handshake carries
// random process IDs for this. A build that sends none is not checked.

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/nivara-health/quorate/internal/contract/network"
)

// ErrDuplicateNode means that a peer has found another process at this node's registered address.
var ErrDuplicateNode = errors.New("another process with this node's identity answers at its registered URL")

// inboundConnections holds the newest accepted connection of each lane, all from one process.
type inboundConnections struct {
	mutex sync.Mutex
	// processID is empty before the first handshake.
	processID string
	byLane    [network.LaneCount]net.Conn
}

// isOtherProcess reports whether processID contradicts the known one.
func (c *inboundConnections) isOtherProcess(processID string) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return processID != "" && c.processID != "" && processID != c.processID
}

func (c *inboundConnections) isKnownProcess(processID string) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return processID == c.processID
}

// setProcess closes the connections of any other process.
func (c *inboundConnections) setProcess(processID string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.replaceProcess(processID)
}

// replaceProcess requires mutex.
func (c *inboundConnections) replaceProcess(processID string) {
	for lane, connection := range c.byLane {
		if connection != nil && processID != c.processID {
			_ = connection.Close()
			c.byLane[lane] = nil
		}
	}
	c.processID = processID
}

// replaceConnection closes the lane's previous connection, and those of any other process.
func (c *inboundConnections) replaceConnection(lane network.Lane, connection net.Conn, processID string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.replaceProcess(processID)
	if previous := c.byLane[lane]; previous != nil {
		_ = previous.Close()
	}
	c.byLane[lane] = connection
}

// isHeard reports whether the known process is still sending on a connection.
func (c *inboundConnections) isHeard() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.ContainsFunc(c.byLane[:], func(connection net.Conn) bool {
		reader, isSet := connection.(*acknowledgingReader)
		return isSet && reader.hasAcknowledgedWithin(acknowledgementTimeout)
	})
}

// probeProcess returns the ID of the process at source's address. It has the timeout of a dial, so that every peer that is near enough to connect is confirmed.
func (t *Transport) probeProcess(source *peer) (string, error) {
	ctx, cancel := context.WithTimeout(source.ctx, handshakeTimeout)
	defer cancel()
	// The probe never sends its proof, so it replaces none of this node's connections.
	connection, exchange, err := t.beginHandshake(ctx, source, network.LaneUrgent)
	if err != nil {
		return "", err
	}
	_ = connection.Close()
	return exchange.acceptorProcessID, nil
}

// refuseDuplicate reports whether the dialer of connection may be a second process of source. It asks source's address
// once for each restart. Without an answer it refuses the dialer, to which it could not reply anyway. The exception is a
// node whose addresses may be outdated: it must hear its peers to learn the current ones.
func (t *Transport) refuseDuplicate(source *peer, connection net.Conn, processID string) bool {
	isAddressCurrent := t.config.AreAddressesCurrent == nil || t.config.AreAddressesCurrent()
	if processID == "" || source.inbound.isKnownProcess(processID) || !isAddressCurrent && !source.inbound.isOtherProcess(processID) {
		return false
	}
	registeredID, err := t.probeProcess(source)
	switch {
	case err == nil && cmp.Or(registeredID, processID) == processID, err != nil && source.inbound.isKnownProcess(processID):
		return false
	case err != nil && !source.inbound.isHeard():
		if isAddressCurrent {
			t.recordUnconfirmedProcess(source, err)
			sendRefusal(connection, unconfirmedByte)
		}
		return isAddressCurrent
	}
	t.duplicateCount.Add(1)
	if !source.isDuplicateLogged.Swap(true) {
		t.config.Logger.Error("refusing a second process with a peer's identity",
			"peer", source.id.String(), "address", source.address, "refused_address", connection.RemoteAddr().String())
	}
	// Without an answer from the registered address, either process may be the clone, so neither is told to exit.
	if err == nil && isAddressCurrent {
		sendRefusal(connection, duplicateByte)
	}
	return true
}

func sendRefusal(connection net.Conn, refusal byte) {
	_ = connection.SetDeadline(time.Now().Add(handshakeTimeout))
	_, _ = connection.Write([]byte{refusal})
	_, _ = io.Copy(io.Discard, connection) // Closing first would reset the connection and lose refusal.
}

// recordUnconfirmedProcess counts no duplicate, because a restart behind a one-way partition looks the same.
func (t *Transport) recordUnconfirmedProcess(source *peer, err error) {
	if !source.isUnconfirmedLogged.Swap(true) {
		t.config.Logger.Warn("refusing a peer's new process until it answers at its registered URL",
			"peer", source.id.String(), "address", source.address, "error", err)
	}
}
