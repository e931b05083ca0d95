package transport

import (
	"bufio"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/network"
)

// The handshake is an HTTP Upgrade in which each side proves, over both sides'
// nonces, that it knows the cluster secret. The secret is never sent:
//
//	dialer:   GET /v1/peer?cluster=&from=&to=&lane=&nonce=&versions=&process=&running=&first=
//	acceptor: 101 with its nonce, proof, process ID, running time and record of their first handshake
//	dialer:   its proof, then frames
const (
	upgradeProtocol   = "quorate-peer/1"
	nonceHeader       = "Quorate-Nonce"
	proofHeader       = "Quorate-Proof"
	processHeader     = "Quorate-Process"
	runningHeader     = "Quorate-Running-Time"
	firstSampleHeader = "Quorate-First-Sample"
	dialerRole        = "dialer"
	acceptorRole      = "acceptor"
	// maxHandshakeResponseBytes bounds what a dialer reads from an unauthenticated acceptor.
	maxHandshakeResponseBytes = 4 << 10
)

var errHandshakeRefused = errors.New("handshake refused")

// handshake holds everything that a proof covers, the process IDs and the dialer's running times.
type handshake struct {
	clusterID                  string
	from, to                   group.NodeID
	lane                       network.Lane
	dialerNonce, acceptorNonce string

	dialerProcessID, acceptorProcessID   string
	dialerRunningTime, dialerFirstSample string
}

func (h *handshake) computeProof(secret []byte, role string) []byte {
	mac := hmac.New(sha256.New, secret)
	_, _ = fmt.Fprintf(mac, "%s %s %q %d %d %d %q %q",
		upgradeProtocol, role, h.clusterID, h.from, h.to, h.lane, h.dialerNonce, h.acceptorNonce)
	return mac.Sum(nil)
}

// dialPeer returns an authenticated connection on which to send frames.
func (t *Transport) dialPeer(peer *peer, lane network.Lane) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(peer.ctx, handshakeTimeout)
	defer cancel()
	connection, exchange, err := t.beginHandshake(ctx, peer, lane)
	if err != nil {
		return nil, err
	}
	// The send buffer is empty, so this does not block.
	if _, err := connection.Write(exchange.computeProof(t.config.Secret, dialerRole)); err != nil {
		_ = connection.Close()
		return nil, err
	}
	peer.inbound.setProcess(exchange.acceptorProcessID)
	return connection, nil
}

// beginHandshake returns a connection whose acceptor has authenticated, and waits for this node's proof.
func (t *Transport) beginHandshake(ctx context.Context, peer *peer, lane network.Lane) (net.Conn, *handshake, error) {
	connection, err := t.config.Dial(ctx, peer.address)
	if err != nil {
		return nil, nil, err
	}
	connection = t.secureConnection(newSpillingConnection(connection), peer.id)
	cancelInterrupt := context.AfterFunc(ctx, func() { _ = connection.SetDeadline(time.Now()) })
	exchange := &handshake{clusterID: t.config.ClusterID, from: t.config.NodeID, to: peer.id, lane: lane, dialerNonce: rand.Text()}
	err = t.requestUpgrade(connection, peer, exchange)
	if !cancelInterrupt() {
		err = ctx.Err()
	}
	if err != nil {
		_ = connection.Close()
		return nil, nil, err
	}
	return connection, exchange, nil
}

func (t *Transport) requestUpgrade(connection net.Conn, peer *peer, exchange *handshake) error {
	query := url.Values{
		"cluster": {exchange.clusterID}, "nonce": {exchange.dialerNonce}, "versions": {t.getVersions().String()},
		"from": {strconv.Itoa(int(exchange.from))}, "to": {strconv.Itoa(int(exchange.to))},
		"lane": {strconv.Itoa(int(exchange.lane))}, "process": {t.processID}, "placement": {t.config.PlacementDigest},
		"running": {t.absences.readRunningTime().String()}, "first": {t.absences.formatFirstSample(peer.id)},
	}
	request := &http.Request{
		Method: http.MethodGet,
		URL:    &url.URL{Host: peer.address, Path: Path, RawQuery: query.Encode()},
		Header: http.Header{"Connection": {"Upgrade"}, "Upgrade": {upgradeProtocol}},
	}
	if err := request.Write(connection); err != nil {
		return err
	}
	// The acceptor sends nothing more until it has the dialer's proof, so the reader cannot consume later bytes.
	response, err := http.ReadResponse(bufio.NewReader(io.LimitReader(connection, maxHandshakeResponseBytes)), request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusSwitchingProtocols {
		reason, _ := io.ReadAll(response.Body)
		if response.StatusCode == http.StatusServiceUnavailable { // It has not examined the request.
			return fmt.Errorf("the peer is unavailable: %s", strings.TrimSpace(string(reason)))
		}
		return fmt.Errorf("%w with status %d: %s", errHandshakeRefused, response.StatusCode, strings.TrimSpace(string(reason)))
	}
	exchange.acceptorNonce, exchange.acceptorProcessID = response.Header.Get(nonceHeader), response.Header.Get(processHeader)
	proof, _ := hex.DecodeString(response.Header.Get(proofHeader))
	if !hmac.Equal(proof, exchange.computeProof(t.config.Secret, acceptorRole)) {
		return fmt.Errorf("%w: the peer has a different cluster_secret", errHandshakeRefused)
	}
	t.checkAbsence(peer.id, exchange.acceptorProcessID, response.Header.Get(runningHeader), response.Header.Get(firstSampleHeader))
	return nil
}

func (t *Transport) parseUpgradeRequest(request *http.Request) (*handshake, error) {
	query := request.URL.Query()
	from, fromErr := strconv.ParseUint(query.Get("from"), 10, 16)
	lane, laneErr := strconv.ParseUint(query.Get("lane"), 10, 8)
	switch {
	case request.Header.Get("Upgrade") != upgradeProtocol:
		return nil, fmt.Errorf("header Upgrade is not %s", upgradeProtocol)
	case query.Get("cluster") != t.config.ClusterID:
		return nil, errors.New("this node belongs to a different cluster")
	case query.Has("placement") && query.Get("placement") != t.config.PlacementDigest:
		return nil, errors.New("this node's config has a different cluster.placement")
	case query.Get("to") != strconv.Itoa(int(t.config.NodeID)):
		return nil, fmt.Errorf("this node is %s, not the one in parameter to", t.config.NodeID)
	case fromErr != nil || t.getPeers()[group.NodeID(from)] == nil:
		return nil, errors.New("parameter from is not a peer's node ID; the node has been removed, or was not added")
	case laneErr != nil || lane >= network.LaneCount:
		return nil, fmt.Errorf("parameter lane is not below %d", network.LaneCount)
	}
	return &handshake{
		clusterID: t.config.ClusterID, from: group.NodeID(from), to: t.config.NodeID, lane: network.Lane(lane),
		dialerNonce: query.Get("nonce"), acceptorNonce: rand.Text(), dialerProcessID: query.Get("process"),
		dialerRunningTime: query.Get("running"), dialerFirstSample: query.Get("first"),
	}, nil
}

// acceptUpgrade completes the handshake on a hijacked connection.
func (t *Transport) acceptUpgrade(connection net.Conn, exchange *handshake) error {
	if err := connection.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return err
	}
	_, err := fmt.Fprintf(connection, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: %s\r\n"+
		"%s: %s\r\n%s: %s\r\n%s: %s\r\n%s: %s\r\n%s: %x\r\n\r\n",
		upgradeProtocol, processHeader, t.processID, nonceHeader, exchange.acceptorNonce,
		firstSampleHeader, t.absences.formatFirstSample(exchange.from),
		runningHeader, t.absences.readRunningTime(), proofHeader, exchange.computeProof(t.config.Secret, acceptorRole))
	if err != nil {
		return err
	}
	proof := make([]byte, sha256.Size)
	if _, err := io.ReadFull(connection, proof); err != nil {
		return err
	}
	if !hmac.Equal(proof, exchange.computeProof(t.config.Secret, dialerRole)) {
		return errHandshakeRefused
	}
	t.checkAbsence(exchange.from, exchange.dialerProcessID, exchange.dialerRunningTime, exchange.dialerFirstSample)
	return connection.SetDeadline(time.Time{})
}
