package transport

// Only a peer can find that a node's registered URL does not work, so it reports that in its acknowledgements.

import (
	"fmt"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
)

// The bytes that an acceptor returns. Earlier builds take those above duplicateByte for acknowledgementByte.
const (
	acknowledgementByte = iota
	// duplicateByte refuses a process, because another one answers at its URL.
	duplicateByte
	// unconfirmedByte refuses a process, because none answers at its URL.
	unconfirmedByte
	// noRouteByte is an acknowledgement from a peer whose dials have failed since it accepted the connection.
	noRouteByte
)

// noRouteLifetime exceeds the interval between a peer's reports, which is at most a dial and a probe.
const noRouteLifetime = 3 * handshakeTimeout

// chooseAcknowledgement returns the byte for a connection that was accepted from p at acceptTime.
func (p *peer) chooseAcknowledgement(acceptTime time.Time) byte {
	if failedDialTime := p.failedDialTime.Load(); failedDialTime != nil && failedDialTime.After(acceptTime) {
		return noRouteByte
	}
	return acknowledgementByte
}

// receiveAcknowledgement reports whether destination has refused the connection.
func (t *Transport) receiveAcknowledgement(destination *peer, value byte) (isRefused bool) {
	switch {
	case value == duplicateByte && t.config.OnFault != nil:
		t.config.OnFault(fmt.Errorf("%w, as %s has found; stop the copy for good", ErrDuplicateNode, destination.id))
	case value == unconfirmedByte || value == noRouteByte:
		if !isRecentReport(destination.noRouteTime.Swap(new(time.Now()))) {
			t.config.Logger.Warn("a peer cannot reach this node's registered URL", "peer", destination.id.String())
		}
	}
	return value == duplicateByte || value == unconfirmedByte
}

func isRecentReport(reportTime *time.Time) bool {
	return reportTime != nil && time.Since(*reportTime) < noRouteLifetime
}

// ListPeersWithoutRoute returns, in ascending order, the peers that have just reported that they cannot reach this node's URL.
func (t *Transport) ListPeersWithoutRoute() (ids []group.NodeID) {
	for id, peer := range t.getPeers() {
		if isRecentReport(peer.noRouteTime.Load()) {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}
