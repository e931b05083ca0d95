package transport

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/loop/systemloop"
	"github.com/nivara-health/quorate/internal/contract/network"
	"github.com/nivara-health/quorate/internal/verify/portrange/porttest"
)

const (
	testTimeout  = 20 * time.Second
	pollInterval = 2 * time.Millisecond
)

type testNode struct {
	*Transport
	server      *http.Server
	listener    net.Listener
	address     string
	messages    chan network.Message
	disconnects chan group.NodeID
	// blockBulk, if not nil, blocks the reader of the bulk lane until it is closed.
	blockBulk chan struct{}
}

// kindBulk marks the messages that tests send on the bulk lane.
const kindBulk = network.KindPartition

func (n *testNode) Receive(_ group.NodeID, message network.Message) {
	if message.Kind == kindBulk && n.blockBulk != nil {
		<-n.blockBulk
		return
	}
	n.messages <- message
}

func (n *testNode) NotifyDisconnect(peer group.NodeID) { n.disconnects <- peer }

func (n *testNode) stop() {
	_ = n.server.Close()
	_ = n.listener.Close() // Serve may not have begun yet.
	n.Close()
}

func newConfig(id group.NodeID, peerAddress string) Config {
	return Config{
		Runtime:   systemloop.New(),
		ClusterID: "cluster", NodeID: id, Secret: []byte("secret"),
		Addresses: map[group.NodeID]string{3 - id: peerAddress}, Logger: slog.New(slog.DiscardHandler),
	}
}

func openListener(t testing.TB, address string) net.Listener {
	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	return listener
}

func startNode(t testing.TB, listener net.Listener, config Config) *testNode {
	node := &testNode{
		Transport: New(config), listener: listener, address: listener.Addr().String(),
		messages: make(chan network.Message, 1<<16), disconnects: make(chan group.NodeID, 16),
	}
	node.SetReceiver(node)
	node.server = &http.Server{Handler: node.Transport}
	go func() { _ = node.server.Serve(listener) }()
	t.Cleanup(node.stop)
	return node
}

// startPair starts nodes 1 and 2; configure edits the config of node 1. Their ports are reserved, so that a test can restart them.
func startPair(t testing.TB, configure func(*Config)) (first, second *testNode) {
	addresses := porttest.ReserveAddresses(t, 2)
	firstListener, secondListener := openListener(t, addresses[0]), openListener(t, addresses[1])
	config := newConfig(1, secondListener.Addr().String())
	if configure != nil {
		configure(&config)
	}
	return startNode(t, firstListener, config), startNode(t, secondListener, newConfig(2, firstListener.Addr().String()))
}

func receiveValue[T any](t testing.TB, values chan T) T {
	t.Helper()
	select {
	case value := <-values:
		return value
	case <-time.After(testTimeout):
		panic("no value before the timeout")
	}
}

func newMessage(payload string) network.Message {
	return network.Message{Kind: network.KindReplica, Group: group.ControlID, Payload: []byte(payload)}
}

func TestDeliversInOrderWithoutDuplicates(t *testing.T) {
	first, second := startPair(t, nil)
	var expected []network.Message
	for index := range 2000 {
		message := network.Message{Kind: network.KindRequest, Group: group.ID(index), Payload: bytes.Repeat([]byte{byte(index)}, index*7)}
		require.True(t, first.Send(2, network.LaneNormal, message))
		expected = append(expected, message)
	}
	for _, message := range expected {
		require.Equal(t, message, receiveValue(t, second.messages))
	}
	require.Empty(t, second.messages)

	require.True(t, first.Send(1, network.LaneNormal, newMessage("to self")))
	require.Equal(t, newMessage("to self"), receiveValue(t, first.messages))
	require.False(t, first.Send(9, network.LaneNormal, newMessage("to an unknown node")))
}

func TestEnforcesPayloadLimit(t *testing.T) {
	first, second := startPair(t, nil)
	payload := make([]byte, network.MaxPayloadBytes+1)
	require.False(t, first.Send(2, network.LaneUrgent, network.Message{Kind: network.KindReplica, Payload: payload}))
	require.True(t, first.Send(2, network.LaneUrgent, network.Message{Kind: network.KindReplica, Payload: payload[1:]}))
	require.Len(t, receiveValue(t, second.messages).Payload, network.MaxPayloadBytes)
}

func TestReportsDisconnectAndReachesRestartedPeer(t *testing.T) {
	first, second := startPair(t, nil)
	first.Send(2, network.LaneUrgent, newMessage("before"))
	receiveValue(t, second.messages)

	second.stop()
	require.Equal(t, group.NodeID(2), receiveValue(t, first.disconnects))
	require.False(t, first.Send(2, network.LaneUrgent, newMessage("refused")))

	restarted := startNode(t, openListener(t, second.address), newConfig(2, first.address))
	restarted.Send(1, network.LaneNormal, newMessage("request"))
	receiveValue(t, first.messages)
	require.Eventually(t, func() bool { return first.Send(2, network.LaneUrgent, newMessage("after")) }, testTimeout, pollInterval)
	require.Equal(t, newMessage("after"), receiveValue(t, restarted.messages))
	require.Empty(t, first.disconnects)
}

func TestStuckLaneIsBoundedAndRedialledAndBlocksNoOther(t *testing.T) {
	t.Parallel()
	var dialCount atomic.Int32
	first, second := startPair(t, func(config *Config) {
		config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			dialCount.Add(1)
			return (&net.Dialer{}).DialContext(ctx, "tcp", address)
		}
	})
	second.blockBulk = make(chan struct{})
	defer close(second.blockBulk)

	message := network.Message{Kind: kindBulk, Payload: make([]byte, 1<<20)}
	for acceptedCount := 0; first.Send(2, network.LaneBulk, message); acceptedCount++ {
		require.Less(t, acceptedCount, 200)
	}
	require.True(t, first.Send(2, network.LaneUrgent, newMessage("heartbeat")))
	require.Equal(t, newMessage("heartbeat"), receiveValue(t, second.messages))
	require.Eventually(t, func() bool { return dialCount.Load() >= 3 }, testTimeout, pollInterval)
	require.Empty(t, first.disconnects)
}

func TestRefusesWrongIdentity(t *testing.T) {
	for expectedError, configure := range map[string]func(*Config){
		"different cluster_secret":    func(config *Config) { config.Secret = []byte("other") },
		"different cluster":           func(config *Config) { config.ClusterID = "other" },
		"different cluster.placement": func(config *Config) { config.PlacementDigest = "other" },
		"not a peer's node ID":        func(config *Config) { config.NodeID = 7 },
		"this node is n2":             func(config *Config) { config.Addresses = map[group.NodeID]string{5: config.Addresses[2]} },
	} {
		t.Run(expectedError, func(t *testing.T) {
			first, _ := startPair(t, configure)
			for _, peer := range first.getPeers() {
				_, err := first.dialPeer(peer, network.LaneUrgent)
				require.ErrorIs(t, err, errHandshakeRefused)
				require.ErrorContains(t, err, expectedError)
			}
		})
	}
}

func TestUnavailablePeerIsNoAuthenticationFailure(t *testing.T) {
	waiting := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, "a first start waits", http.StatusServiceUnavailable)
	}))
	defer waiting.Close()
	node := startNode(t, openListener(t, "127.0.0.1:0"), newConfig(1, waiting.Listener.Addr().String()))
	_, err := node.dialPeer(node.getPeers()[2], network.LaneUrgent)
	require.ErrorContains(t, err, "a first start waits")
	require.False(t, isAuthenticationFailure(err))
}

func TestIgnoresFramesAfterWrongDialerProof(t *testing.T) {
	_, second := startPair(t, nil)
	request, err := http.NewRequest(http.MethodGet, "http://"+second.address+Path+"?cluster=cluster&from=1&to=2&lane=0&versions=5-6&nonce=n", nil)
	require.NoError(t, err)
	request.Header = http.Header{"Connection": {"Upgrade"}, "Upgrade": {upgradeProtocol}}
	connection, err := net.Dial("tcp", second.address)
	require.NoError(t, err)
	defer connection.Close()
	require.NoError(t, request.Write(connection))
	response, err := http.ReadResponse(bufio.NewReader(connection), request)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusSwitchingProtocols, response.StatusCode)

	_, err = connection.Write(append(make([]byte, 32), encodeFrame(newMessage("unauthenticated"))...))
	require.NoError(t, err)
	_, err = connection.Read(make([]byte, 1))
	require.Error(t, err)
	require.Empty(t, second.messages)
}

func encodeFrame(message network.Message) []byte {
	var buffer bytes.Buffer
	writer := bufio.NewWriter(&buffer)
	writeFrame(writer, message)
	_ = writer.Flush()
	return buffer.Bytes()
}

func TestDetectsEveryBitFlipInFrame(t *testing.T) {
	frame := encodeFrame(newMessage("payload"))
	for bitIndex := range 8 * len(frame) {
		damaged := bytes.Clone(frame)
		damaged[bitIndex/8] ^= 1 << (bitIndex % 8)
		_, err := (&frameReader{reader: bytes.NewReader(damaged)}).readFrame()
		require.Error(t, err, "bit %d", bitIndex)
	}
	binary.LittleEndian.PutUint32(frame[4:], network.MaxPayloadBytes+1)
	_, err := (&frameReader{reader: bytes.NewReader(frame)}).readFrame()
	require.ErrorIs(t, err, errInvalidFrame)
}

func BenchmarkSend(b *testing.B) {
	for name, windowSize := range map[string]int{"window=1": 1, "window=256": 256} {
		b.Run(name, func(b *testing.B) {
			first, second := startPair(b, nil)
			message := network.Message{Kind: network.KindReplica, Payload: make([]byte, 256)}
			for range windowSize - 1 {
				first.Send(2, network.LaneNormal, message)
			}
			for b.Loop() {
				first.Send(2, network.LaneNormal, message)
				<-second.messages
			}
			statistics := first.GetStatistics()
			b.ReportMetric(float64(statistics.SentMessageCount)/float64(statistics.FlushCount), "messages/flush")
		})
	}
}
