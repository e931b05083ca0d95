package server

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"net/http"
	"strings"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/internal/protocol/matching"
)

const (
	maxStatementBytes       = 32 << 20
	maxAcknowledgementBytes = 512 << 10
)

// MatchingBackend is the part of a Backend that takes an operator's statement or release.
type MatchingBackend interface {
	GetMatcher() *matching.Matcher
}

func convertPaymentHold(hold *wire.PaymentHold) *client.PaymentHold {
	if hold == nil {
		return nil
	}
	return &client.PaymentHold{
		Since: convertTime(hold.SinceUnixNanos), NeedsStatement: hold.NeedsStatement,
		StatementSince: convertTime(hold.StatementSinceUnixNanos), StatementUntil: convertTime(hold.StatementUntilUnixNanos),
		Causes: hold.Causes, Stage: client.HoldStage(strings.ToLower(strings.TrimPrefix(hold.Stage.String(), "MANUAL_HOLD_STAGE_"))),
		RefusesCommands: hold.RefusesCommands,
	}
}

func convertLostPayment(payment *wire.LostPayment) client.LostPayment {
	return client.LostPayment{
		Key: payment.Key, Body: payment.Body, HasOtherBody: payment.HasOtherBody,
		State:  strings.ToLower(strings.TrimPrefix(payment.State.String(), "LOST_PAYMENT_STATE_")),
		Detail: payment.Detail, Acknowledged: payment.IsAcknowledged, IsDecision: payment.Kind == wire.LostPaymentKind_LOST_PAYMENT_KIND_DECISION,
	}
}

func (s *Server) getLostPayments(_ http.ResponseWriter, r *http.Request) (any, *problem) {
	return s.fetchLostPayments(r, r.PathValue("gateway"), r.URL.Query().Get("cursor"))
}

func (s *Server) fetchLostPayments(r *http.Request, gateway, encodedCursor string) (*client.LostPaymentPage, *problem) {
	cursor, err := base64.RawURLEncoding.DecodeString(encodedCursor)
	if err != nil {
		return nil, newInvalidRequest("parameter cursor is not the next_cursor of a page")
	}
	list := &wire.ListEffectsRequest{
		Gateway: gateway,
		Scan:    &wire.MatchingScan{Kind: wire.MatchingScanKind_MATCHING_SCAN_KIND_LOST_PAYMENTS, Cursor: cursor},
	}
	request := &wire.Request{Group: matching.RecordPartition, Operation: &wire.Request_ListEffects{ListEffects: list}}
	response, failure := s.execute(r.Context(), request, requestTimeout)
	if failure != nil {
		return nil, failure
	}
	page := response.GetEffects().GetPage()
	converted := &client.LostPaymentPage{
		Payments:   convertSlice(page.GetLostPayments(), convertLostPayment),
		NextCursor: base64.RawURLEncoding.EncodeToString(page.GetNextCursor()),
	}
	for index := range converted.Payments {
		converted.Payments[index].Gateway = gateway
	}
	return converted, nil
}

// acknowledgementFields validates a client.Acknowledgement as strictly as a command.
var acknowledgementFields = []*wire.Field{
	{Number: 1, Name: "keys", Kind: wire.FieldKind_FIELD_KIND_STRING, Repeated: true},
	{Number: 2, Name: "booked", Kind: wire.FieldKind_FIELD_KIND_BOOL, Optional: true},
	{Number: 3, Name: "note", Kind: wire.FieldKind_FIELD_KIND_STRING, Optional: true},
}

// readDocument validates the body against fields, and decodes it into document.
func readDocument(w http.ResponseWriter, r *http.Request, fields []*wire.Field, document any) *problem {
	body, failure := readBody(w, r, maxAcknowledgementBytes)
	if failure != nil {
		return failure
	}
	_, err := schema.EncodeJSON(fields, body)
	if err == nil {
		err = json.Unmarshal(bytes.TrimPrefix(body, []byte("\uFEFF")), document)
	}
	if err != nil {
		return newInvalidRequest("%v", err)
	}
	return nil
}

func (s *Server) postAcknowledgement(w http.ResponseWriter, r *http.Request) (any, *problem) {
	input, document := parameters{request: r}, client.Acknowledgement{}
	if failure := readDocument(w, r, acknowledgementFields, &document); failure != nil {
		return nil, failure
	}
	if len(document.Keys) == 0 || len(document.Keys) > client.MaxAcknowledgedKeyCount {
		input.fail("field keys has %d elements, expected 1 to %d", len(document.Keys), client.MaxAcknowledgedKeyCount)
	}
	operation := &wire.EffectOperation{
		OperationId: input.getIdempotencyKey(), Action: wire.EffectAction_EFFECT_ACTION_MATCH,
		Gateway: r.PathValue("gateway"), Note: document.Note,
		Matching: &wire.MatchingStep{Step: &wire.MatchingStep_Acknowledge{Acknowledge: &wire.LostPaymentAcknowledgement{
			Keys: document.Keys, Overrides: document.Booked,
		}}},
	}
	if input.failure != nil {
		return nil, input.failure
	}
	describeAction(r, "%d lost payments, booked %t", len(document.Keys), document.Booked)
	request := &wire.Request{
		Group:     matching.RecordPartition,
		Operation: &wire.Request_EffectOperation{EffectOperation: operation},
	}
	response, failure := s.execute(r.Context(), request, requestTimeout)
	if failure != nil {
		return nil, failure
	}
	return formatResponse(w, response, []byte("{}")), nil
}

func (s *Server) postStatement(w http.ResponseWriter, r *http.Request) (any, *problem) {
	body, failure := readBody(w, r, maxStatementBytes)
	if failure != nil {
		return nil, failure
	}
	statement, isComplete, err := s.statementUpload.AddPage(r.URL.Query().Get("cursor"), body)
	if err != nil {
		return nil, newInvalidRequest("statement: %v", err)
	}
	if !isComplete {
		describeAction(r, "page of a statement with SHA-256 %x", sha256.Sum256(body))
		return struct{}{}, nil
	}
	describeAction(r, "statement of %d payments with SHA-256 %x", len(statement.Payments), sha256.Sum256(body))
	return s.callMatcher(r, func(matcher *matching.Matcher, gateway string, done func(error)) {
		matcher.SupplyStatement(gateway, statement, done)
	})
}

var releaseFields = []*wire.Field{
	{Number: 1, Name: "original_archive", Kind: wire.FieldKind_FIELD_KIND_BOOL, Optional: true},
	{Number: 2, Name: "note", Kind: wire.FieldKind_FIELD_KIND_STRING, Optional: true},
}

func (s *Server) postRelease(w http.ResponseWriter, r *http.Request) (any, *problem) {
	var document client.HoldRelease
	if failure := readDocument(w, r, releaseFields, &document); failure != nil {
		return nil, failure
	}
	describeAction(r, "original_archive %t, note %.256q", document.OriginalArchive, document.Note)
	if document.OriginalArchive {
		return s.callMatcher(r, (*matching.Matcher).AttestArchive)
	}
	return s.callMatcher(r, (*matching.Matcher).ReleaseManualHold)
}

func (s *Server) callMatcher(r *http.Request, call func(matcher *matching.Matcher, gateway string, done func(error))) (any, *problem) {
	backend, canMatch := s.backend.(MatchingBackend)
	if !canMatch {
		return nil, newInvalidRequest("no partition holds the payments of this gateway")
	}
	results := make(chan error, 1)
	call(backend.GetMatcher(), r.PathValue("gateway"), func(err error) { results <- err })
	var err error
	select {
	case err = <-results:
	case <-r.Context().Done():
		err = r.Context().Err()
	}
	switch _, isRefusal := errors.AsType[matching.RefusalError](err); {
	case err == nil:
		return struct{}{}, nil
	case isRefusal:
		return nil, newInvalidRequest("%v", err)
	case errors.Is(err, matching.ErrBusy):
		return nil, newProblem(wire.Code_CODE_OVERLOADED, "%v", err)
	}
	return nil, newProblem(wire.Code_CODE_OUTCOME_UNKNOWN, "not every held partition has recorded the request: %v", err)
}
