package server

// A gateway has no token: the signature of each event authenticates it. The body must be read before that is
// known, so those reads have a limit of their own, and can crowd out neither clients' requests nor signed events.

import (
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/google/uuid"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/webhook"
	"github.com/nivara-health/quorate/internal/process/connlimit"
	"github.com/nivara-health/quorate/internal/protocol/executor"
)

const (
	gatewayEventsRoute = "POST /v1/gateways/{gateway}/events"
	// maxEventCount bounds the unfinished signed events of a node, and separately the bodies that it reads.
	maxEventCount    = 256
	eventReadTimeout = 5 * time.Second
)

// Webhooks has the secrets of the gateways. It is safe for concurrent use.
type Webhooks interface {
	// FindWebhook returns no secrets unless a gateway with name has some.
	FindWebhook(name string) (*config.Gateway, webhook.Secrets)
}

// eventReceiver serves gatewayEventsRoute.
type eventReceiver struct {
	server    *Server
	webhooks  Webhooks
	readers   eventReaders
	semaphore chan struct{}
}

func (e *eventReceiver) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if failure := e.receiveEvent(w, r); failure != nil {
		failure.write(w)
		return
	}
	w.WriteHeader(http.StatusNoContent)
}

func (e *eventReceiver) receiveEvent(w http.ResponseWriter, r *http.Request) *problem {
	controller := http.NewResponseController(w)
	_ = controller.SetReadDeadline(time.Now().Add(eventReadTimeout)) // Only test recorders lack deadlines.
	removeReader := e.readers.addReader(func() { _ = controller.SetReadDeadline(time.Now()) })
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, webhook.MaxBodyBytes))
	removeReader()
	if tooLarge := (*http.MaxBytesError)(nil); errors.As(err, &tooLarge) {
		return newProblem(wire.Code_CODE_TOO_LARGE, "body has more than %d bytes", webhook.MaxBodyBytes)
	} else if err != nil {
		return newProblem(wire.Code_CODE_UNAVAILABLE, "body is truncated, or did not arrive within %v and before %d later ones", eventReadTimeout, maxEventCount)
	}
	_ = controller.SetReadDeadline(time.Time{})
	// An unknown gateway gets the answer of a wrong signature.
	gateway, secrets := e.webhooks.FindWebhook(r.PathValue("gateway"))
	if err := secrets.VerifyEvent(r.Header, body, time.Now()); err != nil {
		return newProblem(wire.Code_CODE_UNAUTHENTICATED, "%v", err)
	}
	connlimit.MarkAuthenticated(r.Context(), connlimit.RoleClient)
	select {
	case e.semaphore <- struct{}{}:
		defer func() { <-e.semaphore }()
	default:
		return newProblem(wire.Code_CODE_OVERLOADED, "node %v has %d unfinished events", e.server.nodeID, maxEventCount)
	}
	key, announced, err := executor.ParseEvent(gateway, body)
	if err != nil {
		return newInvalidRequest("%v", err)
	}
	if _, isValid := audit.DecodeEffectKey(key); !isValid {
		return newProblem(wire.Code_CODE_NOT_FOUND, "field idempotency_key is not in the form of this cluster's keys")
	}
	id := uuid.Must(uuid.NewV7()) // Only a leader below protocol 4 reads it, before it refuses the operation.
	operation := &wire.EffectOperation{
		OperationId: id[:], Action: wire.EffectAction_EFFECT_ACTION_ANNOUNCE, Gateway: gateway.Name, Key: key, AnnouncedOutcome: announced,
	}
	switch partition, failure := e.commitEvent(r.Context(), operation); {
	case failure == nil:
		return nil
	// An acceptance or a settlement without a tracked payment only repeats the answer to its send.
	case failure.code == wire.Code_CODE_TOO_OLD || failure.code == wire.Code_CODE_NOT_FOUND && announced.IsFinished():
		return e.escalateEvent(r.Context(), partition, operation.CloneVT())
	case failure.code == wire.Code_CODE_NOT_FOUND:
		e.server.logger.Warn("refused a gateway's event", "gateway", gateway.Name, "key", key, "status", announced.FormatName(), "reason", failure.detail)
		fallthrough
	default:
		return failure
	}
}

// escalateEvent gives an operator an event that no module can take, or asks the gateway to repeat it.
func (e *eventReceiver) escalateEvent(ctx context.Context, partition uint32, operation *wire.EffectOperation) *problem {
	operation.Action = wire.EffectAction_EFFECT_ACTION_ESCALATE_EVENT
	request := &wire.Request{Group: partition, Operation: &wire.Request_EffectOperation{EffectOperation: operation}}
	_, failure := e.server.execute(ctx, request, requestTimeout)
	e.server.logger.Warn("no module can take a gateway's event", "gateway", operation.Gateway, "key", operation.Key,
		"status", operation.AnnouncedOutcome.FormatName(), "needs_review", failure == nil)
	return failure
}

// commitEvent returns as soon as the payment's partition has answered, so that another one's outage delays nothing.
// partition is the one that has answered wire.Code_CODE_TOO_OLD, and otherwise 0.
func (e *eventReceiver) commitEvent(ctx context.Context, operation *wire.EffectOperation) (partition uint32, failure *problem) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	type partitionResponse struct {
		*wire.Response
		partition uint32
	}
	backend := e.server.backend
	responses := make(chan partitionResponse, backend.Describe().PartitionCount)
	for partition := range uint32(cap(responses)) {
		request := &wire.Request{Group: partition, Operation: &wire.Request_EffectOperation{EffectOperation: operation}}
		backend.Handle(request, func(response *wire.Response) { responses <- partitionResponse{response, partition} })
	}
	for range cap(responses) {
		select {
		case <-ctx.Done():
			return 0, newProblem(wire.Code_CODE_OUTCOME_UNKNOWN, "no response within %v", requestTimeout)
		case response := <-responses:
			switch {
			case response.Code == wire.Code_CODE_OK:
				return 0, nil
			case response.Code == wire.Code_CODE_TOO_OLD:
				return response.partition, newProblem(response.Code, "%s", response.Message)
			case failure == nil || failure.code == wire.Code_CODE_NOT_FOUND || response.Code == wire.Code_CODE_OUTCOME_UNKNOWN:
				failure = newProblem(response.Code, "%s", response.Message)
			}
		}
	}
	return 0, failure
}
