package client

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/contract/wire/protocol"
	"github.com/nivara-health/quorate/internal/library/delay"
)

const (
	monitorInterval = 100 * time.Millisecond
	// silenceTimeout ends a stream that has received no byte. It is counted in
	// monitor ticks, so that a pause of this process does not count against a node.
	silenceTimeout = 4 * protocol.HeartbeatInterval
	// attemptTimeout ends an attempt on a node that is running but does not answer it.
	attemptTimeout = 5 * time.Second
	reconnectDelay = 100 * time.Millisecond
)

var errSilent = errors.New("no data received for " + silenceTimeout.String())

// batchStream has the methods of connect.BidiStreamForClient that a node uses.
type batchStream interface {
	Send(*wire.RequestBatch) error
	Receive() (*wire.ResponseBatch, error)
	CloseResponse() error
	CloseRequest() error
}

// node is the stream to one node. A call's attempt is in queue, then in sent;
// whoever removes it from sent, or fails it from queue, ends that attempt.
type node struct {
	client *Client
	url    string
	// wakeup tells the sender that queue is not empty, or that the token has changed.
	wakeup    chan struct{}
	pacer     *protocol.BatchPacer
	tickPacer *tickPacer
	startOnce sync.Once
	isStarted atomic.Bool
	// zone is nil until the node has been described.
	zone atomic.Pointer[string]
	// failure is set, under mutex, from the end of a stream until the next one is established.
	failure atomic.Pointer[Error]
	// misconfigurationTime is nil unless the last attempt to reach the node has failed for a misconfiguration.
	misconfigurationTime atomic.Pointer[time.Time]
	// isDescribed is true if url is a node's own, which its peers use too, so that no HTTP proxy is in between.
	isDescribed atomic.Bool
	// silentTicks counts monitor ticks since the last byte was received.
	silentTicks atomic.Int32
	// standby is nil unless a connection waits for the next stream. isOpeningStandby covers its whole lifetime.
	standby          atomic.Pointer[standbyConnection]
	isOpeningStandby atomic.Bool

	mutex sync.Mutex
	queue []*call
	sent  map[uint64]*call
	// abandoned holds, by tag, the attempts that have left sent without an answer.
	abandoned map[uint64]abandonedAttempt
	lastTag   uint64
	// maxAnsweredTagAtExpiry is maxAnsweredTag at the last expireAttempts.
	maxAnsweredTag, maxAnsweredTagAtExpiry uint64
	// hadAttemptsAtTick is true if sent was not empty at the last monitor tick.
	hadAttemptsAtTick bool
	// abort ends the current stream; nil if there is none.
	abort context.CancelCauseFunc
}

func (n *node) isDown() bool { return n.failure.Load() != nil }

func (n *node) startStream() {
	n.startOnce.Do(func() {
		if n.isStarted.Store(true); !n.client.startGoroutine(n.run) {
			n.failAttempts(ErrClosed, nil)
		}
	})
}

func (n *node) enqueue(pending *call) {
	n.startStream()
	n.mutex.Lock()
	failure := n.failure.Load()
	if failure == nil {
		n.queue = append(n.queue, pending)
		n.tickPacer.recordQueued(pending, len(n.queue))
		n.pacer.RecordCounts(len(n.queue), len(n.sent))
	}
	n.mutex.Unlock()
	if failure != nil {
		pending.failAttempt(failure)
		return
	}
	n.wakeSender()
}

func (n *node) wakeSender() {
	select {
	case n.wakeup <- struct{}{}:
	default:
	}
}

// run keeps a stream open until the client is closed.
func (n *node) run() {
	for {
		token := n.client.token.Load()
		n.failAttempts(n.runStream(token), token)
		if !delay.SleepFor(n.client.lifetime, reconnectDelay) {
			return
		}
	}
}

// runStream uses a connection of its own, and returns once its goroutines have ended.
func (n *node) runStream(token *string) error {
	ctx, abort := context.WithCancelCause(n.client.lifetime)
	defer abort(nil)
	n.silentTicks.Store(0)
	n.mutex.Lock()
	n.abort = abort
	n.mutex.Unlock()

	stream, err := n.openStream(ctx)
	if err != nil {
		abort(err)
		return context.Cause(ctx)
	}
	// Nothing is sent before the node's first batch, so an attempt on a dead node is known not to have run.
	var sender sync.WaitGroup
	if err = n.receiveBatch(stream); err == nil {
		n.failure.Store(nil)
		n.recordConnection(nil)
		sender.Go(func() { n.sendBatches(ctx, stream, token, abort) })
	}
	for err == nil {
		err = n.receiveBatch(stream)
	}
	abort(err)
	_ = stream.CloseResponse()
	sender.Wait()
	_ = stream.CloseRequest()
	return context.Cause(ctx)
}

func (n *node) openStream(ctx context.Context) (batchStream, error) {
	if n.isDescribed.Load() {
		if stream, err := n.openDuplexStream(ctx); !errors.Is(err, errDuplexRefused) {
			return stream, err
		}
	}
	stream := newServiceClient(&http.Client{Transport: envelopeTransport{n.newTransport(ctx)}}, n.url).Stream(ctx)
	n.client.authorize(stream.RequestHeader())
	// A nil message sends the headers. Receive reports any failure.
	_ = stream.Send(nil)
	return stream, nil
}

// monitoredConnection reports progress, so that a large batch on a slow link is not mistaken for silence.
type monitoredConnection struct {
	net.Conn
	silentTicks *atomic.Int32
}

func (m monitoredConnection) Read(buffer []byte) (int, error) {
	count, err := m.Conn.Read(buffer)
	if count > 0 {
		m.silentTicks.Store(0)
	}
	return count, err
}

// newTransport returns an HTTP/2 transport whose connections are closed when streamContext ends.
func (n *node) newTransport(streamContext context.Context) *http.Transport {
	transport := &http.Transport{Protocols: &http.Protocols{}, DisableCompression: true, TLSClientConfig: n.client.tlsConfig.Clone()}
	transport.Protocols.SetHTTP2(true)
	transport.Protocols.SetUnencryptedHTTP2(true)
	transport.DialContext = func(_ context.Context, _, address string) (net.Conn, error) {
		return n.dial(streamContext, address)
	}
	return transport
}

// dial returns a connection that is closed when streamContext ends.
func (n *node) dial(streamContext context.Context, address string) (net.Conn, error) {
	connection, err := n.client.dialAddress(streamContext, "tcp", address)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(streamContext, func() { _ = connection.Close() })
	return monitoredConnection{connection, &n.silentTicks}, nil
}

// sendBatches takes the client's token from before the stream was opened.
func (n *node) sendBatches(ctx context.Context, stream batchStream, sentToken *string, abort context.CancelCauseFunc) {
	batch := &wire.RequestBatch{}
	for ctx.Err() == nil {
		batch.Requests, batch.RenewedToken = n.takeRequests(batch.Requests[:0]), ""
		if token := n.client.token.Load(); token != sentToken {
			sentToken, batch.RenewedToken = token, *token
		}
		if len(batch.Requests) == 0 && batch.RenewedToken == "" {
			select {
			case <-n.wakeup:
			case <-ctx.Done():
			}
			continue
		}
		batch.SendMicros = n.tickPacer.getSendMicros()
		if err := stream.Send(batch); err != nil {
			// After io.EOF the receiver still reads the remaining responses, and the reason.
			if !errors.Is(err, io.EOF) {
				abort(err)
			}
			return
		}
		clear(batch.Requests)
		if sendTime := time.Now(); !n.tickPacer.waitForTick(ctx) {
			n.pacer.WaitForBatch(ctx, sendTime)
		}
	}
}

// takeRequests moves one batch of attempts from queue to sent.
func (n *node) takeRequests(requests []*wire.Request) []*wire.Request {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	takenCount, byteCount, now := 0, 0, time.Now()
	for ; takenCount < len(n.queue) && byteCount < protocol.TargetBatchBytes; takenCount++ {
		if request := n.queue[takenCount].markSent(); request != nil {
			n.queue[takenCount].deliveryTime = now
			n.lastTag++
			request.Tag = n.lastTag
			n.sent[request.Tag] = n.queue[takenCount]
			requests, byteCount = append(requests, request), byteCount+request.SizeVT()
		}
	}
	n.queue = slices.Delete(n.queue, 0, takenCount)
	n.tickPacer.setUrgent(len(n.queue) > 0)
	n.pacer.RecordCounts(len(n.queue), len(n.sent))
	return requests
}

func (n *node) receiveBatch(stream batchStream) error {
	batch, err := stream.Receive()
	if err != nil {
		return err
	}
	n.client.clock.addSample(n, batch.ServerUnixNanos)
	n.tickPacer.recordTick(batch)
	defer n.client.handleLeaderNotices(batch.LeaderNotices)
	if batch.AreNodesChanged && !n.client.config.DisableDirectRouting {
		n.client.startRefresh()
	}
	protocol.RestoreSessionTokens(batch.Responses)
	calls := make([]*call, len(batch.Responses))
	n.mutex.Lock()
	for index, response := range batch.Responses {
		calls[index] = n.sent[response.Tag]
		delete(n.sent, response.Tag)
		n.maxAnsweredTag = max(n.maxAnsweredTag, response.Tag)
	}
	n.pacer.RecordCounts(len(n.queue), len(n.sent))
	n.mutex.Unlock()
	for index, answered := range calls {
		if answered != nil {
			answered.handleResponse(batch.Responses[index])
		} else {
			n.handleLateResponse(batch.Responses[index])
		}
	}
	return nil
}

// failAttempts marks the node down and ends every attempt on it. openingToken is the client's token from before the stream was opened.
func (n *node) failAttempts(cause error, openingToken *string) {
	failure := convertTransportError(n, cause)
	n.mutex.Lock()
	if openingToken != n.client.token.Load() {
		failure = n.replaceTokenRefusal(failure)
	}
	n.failure.Store(failure)
	queued, sent, abandoned := n.queue, n.sent, n.abandoned
	n.queue, n.sent, n.abandoned, n.abort = nil, map[uint64]*call{}, map[uint64]abandonedAttempt{}, nil
	n.mutex.Unlock()
	for _, attempt := range abandoned {
		attempt.call.endAbandonedAttempt(isStreamDrained(cause))
	}
	for _, pending := range queued {
		pending.failAttempt(failure)
	}
	if !isStreamDrained(cause) {
		failure = &Error{Code: CodeOutcomeUnknown, Message: failure.Message}
	}
	for _, pending := range sent {
		pending.failAttempt(failure)
	}
}

func isStreamDrained(cause error) bool {
	ending, found := errors.AsType[*connect.Error](cause)
	return found && connect.IsWireError(ending) && ending.Message() == protocol.StreamDrainedMessage
}

func (n *node) checkSilence() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.abort != nil && n.silentTicks.Add(1) > int32(silenceTimeout/monitorInterval) {
		n.abort(errSilent)
	}
}

func (n *node) takeUnsentCalls(partition int) (taken []*call) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.queue = slices.DeleteFunc(n.queue, func(pending *call) bool {
		if pending.partition == partition {
			taken = append(taken, pending)
		}
		return pending.partition == partition
	})
	return taken
}
