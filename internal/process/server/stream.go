package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/contract/wire/protocol"
	"github.com/nivara-health/quorate/internal/library/delay"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/internal/library/session"
	"github.com/nivara-health/quorate/internal/library/tracecontext"
	"github.com/nivara-health/quorate/internal/process/fairshare"
	"github.com/nivara-health/quorate/internal/process/tenantlimit"
)

const (
	maxStreams = 4096
	// Past either of these two, a stream refuses requests as overloaded.
	maxStreamRequests     = 32768
	maxStreamRequestBytes = 64 << 20
	// Past maxQueuedResponseBytes a stream drops results, and answers that the request may be retried.
	maxQueuedResponseBytes = 64 << 20
	// Past maxQueuedResponses a stream reads no requests until its client reads responses.
	maxQueuedResponses = 2 * maxStreamRequests
	// A stream refuses requests as soon as its token is invalid. It ends invalidTokenTimeout later, so that those in flight get that refusal.
	invalidTokenTimeout = 5 * time.Second
)

type batchStream = connect.BidiStream[wire.RequestBatch, wire.ResponseBatch]

// streamService implements wireconnect.QuorateServiceHandler.
type streamService struct{ *Server }

func (s streamService) Describe(ctx context.Context, request *connect.Request[wire.DescribeRequest]) (*connect.Response[wire.ClusterDescription], error) {
	isUnconfirmed := request.Header().Get(protocol.HeaderRefreshCatalog) != "" && confirmCatalog(ctx, s.backend) != nil
	description := s.backend.Describe()
	description.IsCatalogUnconfirmed = isUnconfirmed
	description.Catalog = removeCredentials(description.Catalog)
	return connect.NewResponse(description), nil
}

func (s streamService) Stream(ctx context.Context, batches *batchStream) error {
	holder := getPrincipal(ctx)
	slot := s.streamSlots.ReserveSlot(holder.shareholder, maxStreams)
	if slot != nil {
		defer slot.Close(1)
	}
	if slot == nil || s.lifetime.Err() != nil {
		return connect.NewError(connect.CodeUnavailable,
			fmt.Errorf("node %v is stopping or has too many streams, in all (limit is %d) or of this caller", s.nodeID, maxStreams))
	}
	current := &stream{
		server: s.Server, batches: batches, remoteHost: getRemoteHost(batches.Peer().Addr),
		wakeup: make(chan struct{}, 1), pacer: protocol.NewBatchPacer(),
		account: s.streamMemory.OpenAccount(holder.shareholder), memoryLimit: getStreamMemoryLimit(holder.shareholder),
	}
	defer current.account.Close(0)
	current.drained.L = &current.mutex
	current.holder.Store(holder)
	ctx.Value(meteredBodyKey{}).(*meteredBody).chargeBytes = current.chargeBatch
	defer context.AfterFunc(s.lifetime, func() { current.stop(errStopping) })()
	defer current.discardResponses()
	// Returning closes the request's body, which ends the receiver.
	go func() { current.stop(current.receiveBatches(ctx)) }()
	return current.sendBatches(ctx)
}

// errStopping is sent once requestCount is 0. The server is closed by then, so admitRequest refuses the rest.
var errStopping = connect.NewError(connect.CodeUnavailable, errors.New(protocol.StreamDrainedMessage))

// stream is one client's stream, with a receiving and a sending goroutine.
type stream struct {
	server     *Server
	batches    *batchStream
	remoteHost string
	// holder changes with a renewal of the token, but keeps its tenant and its quota.
	holder atomic.Pointer[principal]
	// account and memoryLimit are those of the first holder.
	account     *fairshare.Account
	memoryLimit int64
	// wakeup tells the sender that queue or stopReason has changed.
	wakeup chan struct{}
	pacer  *protocol.BatchPacer
	// sentLeaders is the last table whose notices the sender has sent.
	sentLeaders *wire.LeaderTable
	// sentTopology is the topology at the last batch.
	sentTopology *wire.Topology
	// tickSendMicros is that of the next wire.ResponseBatch.
	tickSendMicros atomic.Uint64

	mutex sync.Mutex
	// drained is signalled when queue is emptied.
	drained     sync.Cond
	queue       []*wire.Response
	queuedBytes int
	// requestCount and requestBytes cover the requests that the backend has not answered.
	requestCount int
	requestBytes int
	// batchBytes and sendingBytes are held by the receiver and the sender. chargedBytes is part of account.
	batchBytes, sendingBytes, chargedBytes int
	// stopReason is set once the stream should end after its last response.
	stopReason error
	// isClosed is set once no further response is sent.
	isClosed bool
}

func (s *stream) receiveBatches(ctx context.Context) error {
	defer s.releaseBatch()
	var readDelay time.Duration
	for ; ; s.releaseBatch() {
		batch, err := s.batches.Receive()
		if err == nil {
			err = s.chargeBatch(len(batch.Requests) * decodedRequestBytes)
		}
		if err == nil && batch.RenewedToken != "" {
			err = s.renewToken(ctx, batch.RenewedToken)
		}
		if err != nil {
			return err
		}
		holder, hasLease := s.holder.Load(), s.server.backend.HasTokenLease()
		credential := holder.credential
		if !s.server.authorizer.isStillValid(holder) {
			credential = nil
		}
		for _, request := range batch.Requests {
			request.Caller, request.Trace = holder.caller, tracecontext.Sanitize(request.Trace)
			readDelay += s.handleRequest(holder, credential, hasLease, request)
		}
		if batch.SendMicros != 0 {
			s.tickSendMicros.Store(batch.SendMicros + uint64(s.server.backend.GetTickDelay().Microseconds()))
		}
		if readDelay >= minReadDelay {
			delay.SleepFor(ctx, readDelay)
			readDelay = 0
		}
	}
}

// renewToken returns the reason to end the stream unless token can replace its token.
func (s *stream) renewToken(ctx context.Context, token string) error {
	previous := s.holder.Load()
	if s.server.authorizer.tenants.admitRequest(previous.quota, len(token)) != nil {
		delay.SleepFor(ctx, tenantRefusalDelay)
	}
	renewed, failure := s.server.authorizer.authenticateToken(ctx, token)
	switch {
	case failure != nil && failure.code == wire.Code_CODE_UNAUTHENTICATED:
		return connect.NewError(connect.CodeUnauthenticated, errors.New(failure.detail))
	case failure != nil:
		return connect.NewError(connect.CodeUnavailable, errors.New(failure.detail))
	case renewed.tenant != previous.tenant:
		return connect.NewError(connect.CodeUnavailable, errors.New("the renewed token has another tenant, and needs a new stream"))
	}
	renewed.quota = previous.quota
	s.holder.Store(renewed)
	return nil
}

// handleRequest takes a nil credential once the token is no longer valid.
// It returns the time for which the request delays the stream's later ones.
func (s *stream) handleRequest(holder *principal, credential *wire.Credential, hasLease bool, request *wire.Request) time.Duration {
	tag, size, query, quota := request.Tag, request.SizeVT(), request.GetQuery(), holder.quota
	respond := func(response *wire.Response) {
		if response.IndexReadCount > 0 && quota != nil {
			quota.ChargeRequests(int(response.IndexReadCount), s.server.authorizer.tenants.getElapsed())
		}
		if query != nil && response.Code == wire.Code_CODE_OK {
			s.answerQuery(holder, query, tag, size, response)
		} else {
			s.queueResponse(tag, size, query == nil, response)
		}
	}
	quotaRefusal := s.server.authorizer.tenants.admitRequest(quota, size)
	refusal := cmp.Or(s.admitRequest(size), validateRequest(request),
		s.server.authorizer.authorizeStreamRequest(credential, hasLease, request), quotaRefusal)
	if refusal != nil {
		respond(refusal)
	} else {
		s.submitRequest(request, respond)
	}
	if quotaRefusal == nil {
		return 0
	}
	return time.Duration(1+size/tenantlimit.BytesPerRequest) * streamRefusalInterval
}

func (s *stream) submitRequest(request *wire.Request, respond func(*wire.Response)) {
	codeHash := request.EncodingCodeHash
	request.EncodingCodeHash = nil
	backend := s.server.backend
	if len(codeHash) == 0 || backend.GetCatalog().GetVersion(codeHash) != nil {
		backend.Handle(request, respond)
		return
	}
	backend.RefreshCatalog(func() {
		if backend.GetCatalog().GetVersion(codeHash) != nil {
			backend.Handle(request, respond)
		} else {
			respond(s.refuseEncoding(codeHash))
		}
	})
}

// refuseEncoding is not final, since this node's catalog may be the stale one.
func (s *stream) refuseEncoding(codeHash []byte) *wire.Response {
	refusal := wire.NewErrorResponse(wire.Code_CODE_UNAVAILABLE,
		"the request was encoded for module version %.32x, which node %v does not know; send it again", codeHash, s.server.nodeID)
	refusal.IsEncodingUnknown = true
	return refusal
}

// admitRequest counts the request even if it refuses it; queueResponse reverses that.
func (s *stream) admitRequest(size int) *wire.Response {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.queue) >= maxQueuedResponses {
		s.drained.Wait()
	}
	s.requestCount++
	s.requestBytes += size
	switch {
	case s.isClosed || s.server.lifetime.Err() != nil:
		return wire.NewErrorResponse(wire.Code_CODE_UNAVAILABLE, "node %v is stopping", s.server.nodeID)
	case s.requestCount > maxStreamRequests || s.requestBytes > maxStreamRequestBytes || s.queuedBytes > maxQueuedResponseBytes:
		return &wire.Response{Code: wire.Code_CODE_OVERLOADED, Message: "the stream has too many unfinished requests"}
	case s.exceedsShare():
		return &wire.Response{Code: wire.Code_CODE_OVERLOADED, Message: "the node's streams have too many unfinished requests, in all or of this caller"}
	}
	return nil
}

// validateRequest allows only commands and queries: the other operations are internal, or have HTTP routes.
func validateRequest(request *wire.Request) *wire.Response {
	command, query := request.GetCommand(), request.GetQuery()
	switch {
	case command == nil && query == nil:
		return wire.NewErrorResponse(wire.Code_CODE_FORBIDDEN, "a stream accepts only commands and queries")
	case command != nil && !protocol.IsUUIDv7(command.Id):
		return wire.NewErrorResponse(wire.Code_CODE_INVALID_REQUEST, "command ID is not a UUIDv7")
	case len(command.GetPayload())+len(query.GetPayload()) > schema.MaxPayloadBytes:
		return wire.NewErrorResponse(wire.Code_CODE_TOO_LARGE, "payload has more than %d bytes", schema.MaxPayloadBytes)
	case len(request.SessionToken) > session.MaxTokenBytes:
		return wire.NewErrorResponse(wire.Code_CODE_INVALID_REQUEST, "session token has more than %d bytes", session.MaxTokenBytes)
	}
	return nil
}

// queueResponse runs on the backend's loops, so it never blocks on the client.
func (s *stream) queueResponse(tag uint64, requestSize int, isCommand bool, response *wire.Response) {
	s.mutex.Lock()
	s.requestCount--
	s.requestBytes -= requestSize
	if (s.exceedsShare() || s.queuedBytes > maxQueuedResponseBytes) && response.Code == wire.Code_CODE_OK {
		response = &wire.Response{Code: wire.Code_CODE_OVERLOADED, Message: "the stream has too many unread responses"}
		if isCommand {
			response.Code = wire.Code_CODE_OUTCOME_UNKNOWN
		}
	}
	response.Tag, response.Code = tag, getPublicCode(response.Code)
	if response.Receipt != nil {
		response.CodeHash = nil // Clients take the receipt's.
	}
	if !s.isClosed {
		s.queue = append(s.queue, response)
		s.queuedBytes += estimateSize(response)
	}
	s.pacer.RecordCounts(len(s.queue), s.requestCount)
	isFirst := len(s.queue) == 1
	s.mutex.Unlock()
	if isFirst {
		s.wakeSender()
	}
}

func estimateSize(response *wire.Response) int {
	const fixedBytes = 160
	return fixedBytes + len(response.Result) + len(response.SessionToken) + len(response.Message) + len(response.Rejection.GetMessage())
}

func (s *stream) wakeSender() {
	select {
	case s.wakeup <- struct{}{}:
	default:
	}
}

func (s *stream) stop(reason error) {
	s.mutex.Lock()
	s.stopReason = cmp.Or(s.stopReason, reason)
	s.mutex.Unlock()
	s.wakeSender()
}

func (s *stream) discardResponses() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed, s.queue = true, nil
	s.updateCharge()
	s.drained.Broadcast()
}

// takeResponses exchanges the queue for spare. It returns the reason to stop once nothing is left to answer.
func (s *stream) takeResponses(spare []*wire.Response) (responses []*wire.Response, stopReason error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	clear(spare)
	responses, s.queue, s.sendingBytes, s.queuedBytes = s.queue, spare[:0], s.queuedBytes, 0
	s.updateCharge()
	s.drained.Broadcast()
	s.pacer.RecordCounts(0, s.requestCount)
	if s.requestCount == 0 {
		stopReason = s.stopReason
	}
	return responses, stopReason
}

// sendBatches sends whatever is waiting. It sends a batch at once and at
// every heartbeat, even an empty one, so that a client can detect silence.
func (s *stream) sendBatches(ctx context.Context) error {
	heartbeat := time.NewTicker(protocol.HeartbeatInterval)
	defer heartbeat.Stop()
	var responses []*wire.Response
	lastValidTime := time.Now()
	for isHeartbeat := true; ; {
		var stopReason error
		if responses, stopReason = s.takeResponses(responses); isHeartbeat || len(responses) > 0 {
			if err := s.sendResponses(responses); err != nil {
				return err
			}
		}
		if errors.Is(stopReason, io.EOF) {
			return nil
		} else if stopReason != nil {
			return stopReason
		}
		if len(responses) > 0 {
			s.pacer.WaitForBatch(ctx, time.Now())
		}
		select {
		case <-s.wakeup:
			isHeartbeat = false
		case <-s.sentLeaders.Replaced:
			isHeartbeat = true
		case <-heartbeat.C:
			isHeartbeat = true
			if s.server.authorizer.isStillValid(s.holder.Load()) {
				lastValidTime = time.Now()
			} else if time.Since(lastValidTime) > invalidTokenTimeout {
				s.stop(connect.NewError(connect.CodeUnauthenticated, errors.New("the token has expired or been revoked")))
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// detectNodeChange reports whether the nodes' URLs differ from those at its last call.
func (s *stream) detectNodeChange() bool {
	previous := s.sentTopology
	if current := s.server.backend.GetCatalog(); current != nil {
		s.sentTopology = current.GetWireCatalog().GetTopology()
	}
	return previous != nil && previous != s.sentTopology &&
		!slices.EqualFunc(previous.Nodes, s.sentTopology.GetNodes(), func(a, b *wire.TopologyNode) bool { return a.Url == b.Url })
}

func (s *stream) sendResponses(responses []*wire.Response) error {
	// The commands of one log entry have one session token; sorting makes them adjacent.
	slices.SortFunc(responses, func(a, b *wire.Response) int {
		return cmp.Or(cmp.Compare(a.Receipt.GetPartition(), b.Receipt.GetPartition()), cmp.Compare(a.Receipt.GetLogIndex(), b.Receipt.GetLogIndex()))
	})
	for {
		count := 0
		for size := 0; count < len(responses) && size < protocol.TargetBatchBytes; count++ {
			size += estimateSize(responses[count])
		}
		batch := &wire.ResponseBatch{Responses: responses[:count], ServerUnixNanos: s.server.backend.GetUnixNanos()}
		if batch.TickSendMicros = s.tickSendMicros.Load(); batch.TickSendMicros != 0 {
			batch.TickIntervalMicros = uint32(s.server.backend.GetTickInterval().Microseconds())
		}
		leaders := s.server.backend.GetLeaderTable()
		batch.LeaderNotices, s.sentLeaders = leaders.ListChanges(s.sentLeaders), leaders
		batch.AreNodesChanged = s.detectNodeChange()
		protocol.ElideSessionTokens(batch.Responses)
		if err := s.batches.Send(batch); err != nil || count == len(responses) {
			return err
		}
		responses = responses[count:]
	}
}
