// Package transport implements network.Network over TCP.
//
// A connection carries the frames of one lane in one direction, from the node
// that dialled it; the acceptor returns only acknowledgement bytes. A frame is
// written at most once, so messages are never duplicated.
package transport

import (
	"bufio"
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/contract/network"
	"github.com/nivara-health/quorate/internal/library/dialer"
	"github.com/nivara-health/quorate/internal/process/connlimit"
)

// Path is the HTTP path at which a node must serve its Transport.
const Path = "/v1/peer"

const (
	// handshakeTimeout covers the three round trips of TCP, TLS and HTTP. It is below acknowledgementTimeout, since a dialer waits for a probe.
	handshakeTimeout = 2 * time.Second
	redialInterval   = 50 * time.Millisecond
	// A dialer sends a frame at least every pingInterval, and closes a
	// connection on which nothing was acknowledged for acknowledgementTimeout.
	pingInterval            = 500 * time.Millisecond
	acknowledgementInterval = 400 * time.Millisecond
	acknowledgementTimeout  = 3 * time.Second
	// idleTimeout closes a connection without messages, so that a node keeps only those that it uses.
	idleTimeout = time.Minute
	bufferBytes = 64 << 10
)

// Config configures a Transport.
type Config struct {
	ClusterID string
	NodeID    group.NodeID
	Secret    []byte
	// PlacementDigest must equal that of each peer, unless the peer is of an earlier release, which sends none.
	PlacementDigest string
	// Addresses gives the host:port to dial for each peer.
	Addresses map[group.NodeID]string
	// GetRecordedProtocolVersion returns the cluster's version, which a peer's build must implement. It may be nil.
	GetRecordedProtocolVersion func() uint32
	// Certificates is nil without TLS.
	Certificates Certificates
	// Dial opens a connection; nil selects TCP.
	Dial func(ctx context.Context, address string) (net.Conn, error)
	// Runtime runs the short writes, and what each read has posted, without waking another thread.
	Runtime loop.Runtime
	// OnFault, if set, receives ErrDuplicateNode. It must not block.
	OnFault func(err error)
	Logger  *slog.Logger
	// AreAddressesCurrent, unless it is nil, reports whether the addresses are known to be the registered ones.
	AreAddressesCurrent func() bool
	// MaxAbsence is the limit for GetAbsenceCount. With 0, nothing is counted.
	MaxAbsence time.Duration
}

// Statistics counts a Transport's traffic since its creation.
type Statistics struct {
	SentMessageCount, SentBytes, FlushCount, RefusedMessageCount uint64
	// DuplicateCount counts the refused connections of second processes with a peer's identity.
	DuplicateCount uint64
}

// Transport implements network.Network, and http.Handler for Path.
type Transport struct {
	logEarlierPeer sync.Once
	config         Config
	peers          atomic.Pointer[map[group.NodeID]*peer]
	receiver       network.Receiver
	// writeLoops write each lane without blocking. That of network.LaneNormal follows the loops that were ready
	// before it, so that one write carries the messages of a whole pass over them. network.LaneBulk has none.
	writeLoops [network.LaneCount]loop.Loop
	processID  string
	absences   absenceDetector

	ctx    context.Context
	cancel context.CancelFunc
	// closeMutex orders additions to running before Close waits for it.
	closeMutex sync.Mutex
	running    sync.WaitGroup

	sentMessageCount, sentBytes, flushCount, refusedMessageCount, duplicateCount atomic.Uint64
}

type peer struct {
	id      group.NodeID
	address string
	// ctx ends when the peer is removed or the Transport closes.
	ctx     context.Context
	cancel  context.CancelFunc
	senders [network.LaneCount]*sender
	// isReachable suppresses repeated logs and disconnect notifications.
	isReachable         atomic.Bool
	isRefusalLogged     atomic.Bool
	isDuplicateLogged   atomic.Bool
	isUnconfirmedLogged atomic.Bool
	inbound             inboundConnections
	// failedDialTime is when the last dial began, if it has failed. noRouteTime is when the peer last reported the same.
	failedDialTime, noRouteTime atomic.Pointer[time.Time]
}

// New returns a Transport. Call SetReceiver before any other method.
func New(config Config) *Transport {
	if config.Dial == nil {
		config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			return dialer.DialContext(ctx, "tcp", address)
		}
	}
	t := &Transport{config: config, processID: rand.Text()}
	t.writeLoops[network.LaneUrgent], t.writeLoops[network.LaneNormal] = config.Runtime.NewSharedLoop("write"), config.Runtime.NewFlushLoop("write")
	t.ctx, t.cancel = context.WithCancel(context.Background())
	t.absences = newAbsenceDetector()
	t.SetAddresses(config.Addresses)
	t.startGoroutine(func() { t.absences.trackRunningTime(t.ctx) })
	return t
}

// SetReceiver sets the destination of incoming messages.
func (t *Transport) SetReceiver(receiver network.Receiver) { t.receiver = receiver }

// Send implements network.Network.
func (t *Transport) Send(to group.NodeID, lane network.Lane, message network.Message) bool {
	if to == t.config.NodeID {
		t.receiver.Receive(to, message)
		return true
	}
	destination := t.getPeers()[to]
	if destination == nil || len(message.Payload) > network.MaxPayloadBytes || !destination.senders[lane].enqueue(message) {
		t.refusedMessageCount.Add(1)
		return false
	}
	return true
}

// GetStatistics is safe for concurrent use.
func (t *Transport) GetStatistics() Statistics {
	return Statistics{
		t.sentMessageCount.Load(), t.sentBytes.Load(), t.flushCount.Load(), t.refusedMessageCount.Load(), t.duplicateCount.Load(),
	}
}

// Close discards queued messages, closes every connection and waits for their goroutines.
func (t *Transport) Close() {
	t.closeMutex.Lock()
	t.cancel()
	t.closeMutex.Unlock()
	t.running.Wait()
}

// startGoroutine runs task unless the Transport is closed, and reports whether it does.
func (t *Transport) startGoroutine(task func()) bool {
	t.closeMutex.Lock()
	defer t.closeMutex.Unlock()
	if t.ctx.Err() != nil {
		return false
	}
	t.running.Go(task)
	return true
}

// ServeHTTP accepts a peer's connection.
func (t *Transport) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	exchange, err := t.parseUpgradeRequest(request)
	if err == nil {
		err = t.verifyDialer(request.TLS, exchange.from)
	}
	if err == nil {
		err = t.checkDialerVersions(request.URL.Query().Get("versions"))
	}
	if err != nil {
		http.Error(writer, err.Error(), http.StatusForbidden)
		return
	}
	// A dialer sends nothing before the response, so the hijacked buffer is empty.
	connection, _, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		http.Error(writer, "peer connections require HTTP/1.1", http.StatusBadRequest)
		return
	}
	connection = disableCloseNotify(connection)
	if !t.startGoroutine(func() { t.serveConnection(request.Context(), connection, exchange) }) {
		_ = connection.Close()
	}
}

// serveConnection uses only the values of requestContext, which has ended.
func (t *Transport) serveConnection(requestContext context.Context, connection net.Conn, exchange *handshake) {
	defer connection.Close()
	source := t.getPeers()[exchange.from]
	if source == nil {
		return
	}
	defer context.AfterFunc(source.ctx, func() { _ = connection.Close() })()
	if t.acceptUpgrade(connection, exchange) != nil {
		return
	}
	if t.refuseDuplicate(source, connection, exchange.dialerProcessID) {
		return
	}
	connlimit.MarkAuthenticated(requestContext, connlimit.RolePeer)
	reader := &acknowledgingReader{Conn: connection, source: source, acceptTime: time.Now()}
	source.inbound.replaceConnection(exchange.lane, reader, exchange.dialerProcessID)
	for _, sender := range source.senders {
		sender.resumeAccepting()
	}
	if exchange.lane == network.LaneNormal {
		source.senders[network.LaneNormal].openStandby()
	}
	t.receiveFrames(source, exchange.lane, bufio.NewReaderSize(reader, bufferBytes))
}

// receiveFrames returns when reader fails.
func (t *Transport) receiveFrames(source *peer, lane network.Lane, reader *bufio.Reader) {
	frames := frameReader{reader: reader}
	var message network.Message
	var err error
	deliverBuffered := func() {
		for err == nil {
			if message.Kind != kindPing {
				t.receiver.Receive(source.id, message)
			}
			if !hasWholeFrame(reader) {
				return
			}
			message, err = frames.readFrame()
		}
	}
	for err == nil {
		// Heartbeats and votes must not wait for a Raft loop that blocks on its disk.
		if message, err = frames.readFrame(); lane == network.LaneNormal {
			t.config.Runtime.RunInline(deliverBuffered)
		} else {
			deliverBuffered()
		}
	}
	if errors.Is(err, errInvalidFrame) {
		t.config.Logger.Error("closing a peer connection", "peer", source.id.String(), "error", err)
	}
}

// acknowledgingReader acknowledges bytes, not frames, so that a large frame on a slow link is not a timeout.
type acknowledgingReader struct {
	net.Conn
	source     *peer
	acceptTime time.Time
	// lastAcknowledgement is nil before the first bytes, and once the connection has failed.
	lastAcknowledgement atomic.Pointer[time.Time]
}

func (r *acknowledgingReader) Read(buffer []byte) (int, error) {
	count, err := r.Conn.Read(buffer)
	if err != nil {
		r.lastAcknowledgement.Store(nil)
	} else if !r.hasAcknowledgedWithin(acknowledgementInterval) {
		r.lastAcknowledgement.Store(new(time.Now()))
		// A failed write surfaces in a later read, after the bytes that have arrived.
		_, _ = r.Write([]byte{r.source.chooseAcknowledgement(r.acceptTime)})
	}
	return count, err
}

func (r *acknowledgingReader) hasAcknowledgedWithin(duration time.Duration) bool {
	last := r.lastAcknowledgement.Load()
	return last != nil && time.Since(*last) < duration
}
