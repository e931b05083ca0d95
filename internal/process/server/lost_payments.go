package server

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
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

// StatementMatcher is the part of a Backend that takes an operator's statement.
type StatementMatcher interface {
	SupplyStatement(gateway string, statement *matching.Statement, done func(error))
}

func convertPaymentHold(hold *wire.PaymentHold) *client.PaymentHold {
	if hold == nil {
		return nil
	}
	return &client.PaymentHold{
		Since:          convertTime(hold.SinceUnixNanos),
		NeedsStatement: hold.NeedsStatement,
		StatementSince: convertTime(
			hold.StatementSinceUnixNanos,
		),
		StatementUntil: convertTime(hold.StatementUntilUnixNanos),
	}
}

func convertLostPayment(payment *wire.LostPayment) client.LostPayment {
	return client.LostPayment{
		Key: payment.Key, Body: payment.Body, HasOtherBody: payment.HasOtherBody,
		State:  strings.ToLower(strings.TrimPrefix(payment.State.String(), "LOST_PAYMENT_STATE_")),
		Detail: payment.Detail, Acknowledged: payment.IsAcknowledged,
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
	{Number: 2, Name: "held_intents", Kind: wire.FieldKind_FIELD_KIND_STRING, Optional: true},
	{Number: 3, Name: "note", Kind: wire.FieldKind_FIELD_KIND_STRING, Optional: true},
}

func (s *Server) postAcknowledgement(w http.ResponseWriter, r *http.Request) (any, *problem) {
	body, failure := readBody(w, r, maxAcknowledgementBytes)
	if failure != nil {
		return nil, failure
	}
	if _, err := schema.EncodeJSON(acknowledgementFields, body); err != nil {
		return nil, newInvalidRequest("%v", err)
	}
	input, document := parameters{request: r}, client.Acknowledgement{}
	switch err := json.Unmarshal(bytes.TrimPrefix(body, []byte("\uFEFF")), &document); {
	case err != nil:
		input.fail("body is not an acknowledgement")
	case len(document.Keys) == 0 || len(document.Keys) > client.MaxAcknowledgedKeyCount:
		input.fail("field keys has %d elements, expected 1 to %d", len(document.Keys), client.MaxAcknowledgedKeyCount)
	case document.HeldIntents != "" && document.HeldIntents != "send" && document.HeldIntents != "decline":
		input.fail("field held_intents: expected send or decline")
	}
	operation := &wire.EffectOperation{
		OperationId: input.getIdempotencyKey(), Action: wire.EffectAction_EFFECT_ACTION_MATCH,
		Gateway: r.PathValue("gateway"), Note: document.Note,
		Matching: &wire.MatchingStep{Step: &wire.MatchingStep_Acknowledge{Acknowledge: &wire.LostPaymentAcknowledgement{
			Keys: document.Keys, Overrides: document.HeldIntents != "", DeclinesHeld: document.HeldIntents == "decline",
		}}},
	}
	if input.failure != nil {
		return nil, input.failure
	}
	describeAction(r, "%d lost payments, held_intents %q", len(document.Keys), document.HeldIntents)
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
	holds, failure := s.listPaymentHolds(r)
	if failure != nil {
		return nil, failure
	}
	matcher, canMatch := s.backend.(StatementMatcher)
	if len(holds) == 0 || !canMatch {
		return nil, newInvalidRequest("no partition holds the payments of this gateway")
	}
	if err := statement.CheckHolds(holds, s.backend.GetUnixNanos()); err != nil {
		return nil, newInvalidRequest("statement: %v", err)
	}
	results := make(chan error, 1)
	matcher.SupplyStatement(r.PathValue("gateway"), statement, func(err error) { results <- err })
	select {
	case err = <-results:
	case <-r.Context().Done():
		err = r.Context().Err()
	}
	if err != nil {
		return nil, newProblem(wire.Code_CODE_OUTCOME_UNKNOWN, "not every held partition has recorded the statement: %v", err)
	}
	return struct{}{}, nil
}

func (s *Server) listPaymentHolds(r *http.Request) (holds []*wire.PaymentHold, _ *problem) {
	for partition := range s.backend.Describe().PartitionCount {
		operation := &wire.Request_PartitionStatus{PartitionStatus: &wire.PartitionStatusRequest{}}
		response, failure := s.execute(
			r.Context(),
			&wire.Request{Group: partition, Operation: operation},
			statusTimeout,
		)
		if failure != nil {
			return nil, failure
		}
		for _, outbox := range response.GetPartitionStatus().GetOutboxes() {
			if outbox.Hold != nil && outbox.Gateway == r.PathValue("gateway") {
				holds = append(holds, outbox.Hold)
			}
		}
	}
	return holds, nil
}
