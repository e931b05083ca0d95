package server

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/schema"
)

const (
	deployTimeout           = 5*time.Minute + requestTimeout
	maxEffectListLimit      = 1000
	maxEffectOperationBytes = 4 << 10
)

func (s *Server) getModules(_ http.ResponseWriter, r *http.Request) (any, *problem) {
	if failure := confirmCatalog(r.Context(), s.backend); failure != nil {
		return nil, failure
	}
	modules := s.backend.GetCatalog()
	if modules == nil || modules.GetWireCatalog() == nil {
		return nil, newProblem(wire.Code_CODE_UNAVAILABLE, "the module catalog is not loaded yet")
	}
	return map[string]any{"modules": convertSlice(modules.GetWireCatalog().Modules, func(module *wire.CatalogModule) client.Module {
		return client.Module{Name: module.Name, ActiveCodeHash: convertHash(module.ActiveCodeHash), Versions: convertSlice(module.Versions, convertVersion)}
	})}, nil
}

func convertVersion(source *wire.ModuleVersion) client.ModuleVersion {
	version := client.ModuleVersion{
		CodeHash: convertHash(source.CodeHash), DeployedAt: convertTime(source.DeployedUnixNanos),
		Commands: []string{}, Queries: []string{},
	}
	for _, effect := range source.Manifest.Effects {
		if !slices.Contains(version.Gateways, effect.Gateway) {
			version.Gateways = append(version.Gateways, effect.Gateway)
		}
	}
	for _, handler := range source.Manifest.Handlers {
		switch handler.Kind {
		case wire.HandlerKind_HANDLER_KIND_COMMAND:
			version.Commands = append(version.Commands, handler.Name)
		case wire.HandlerKind_HANDLER_KIND_QUERY:
			version.Queries = append(version.Queries, handler.Name)
		}
	}
	return version
}

func (s *Server) postModule(w http.ResponseWriter, r *http.Request) (any, *problem) {
	artifact, failure := readBody(w, r, execution.MaxCompressedArtifactBytes)
	if failure != nil {
		return nil, failure
	}
	input := parameters{request: r}
	deploy := &wire.DeployRequest{OperationId: input.getIdempotencyKey(), CompressedArtifact: artifact}
	if input.failure != nil {
		return nil, input.failure
	}
	if failure := s.authorizer.authorizeArtifact(r.Context(), artifact); failure != nil {
		return nil, failure
	}
	describeAction(r, "artifact with SHA-256 %x", sha256.Sum256(artifact))
	return s.runDeployment(r, deploy)
}

func (s *Server) getEffects(_ http.ResponseWriter, r *http.Request) (any, *problem) {
	input := parameters{request: r}
	list := &wire.ListEffectsRequest{
		Gateway:       r.URL.Query().Get("gateway"),
		Pending:       input.getChoice("pending", "false", "true"),
		FirstSequence: input.getNumber("first_sequence", 0, math.MaxInt64),
		Limit:         uint32(input.getNumber("limit", 0, maxEffectListLimit)),
	}
	if len(list.Gateway) > schema.MaxNameBytes {
		input.fail("parameter gateway has %d bytes, limit is %d", len(list.Gateway), schema.MaxNameBytes)
	}
	request := &wire.Request{Operation: &wire.Request_ListEffects{ListEffects: list}}
	response, failure := s.executeOnPartition(&input, request)
	if failure != nil {
		return nil, failure
	}
	document := map[string]any{"intents": convertSlice(response.GetEffects().GetIntents(), func(intent *wire.Intent) client.Intent {
		return convertIntent(int(request.Group), intent)
	})}
	if response.GetEffects().GetAwaitsOutcome() {
		document["awaits_outcome"] = true
	}
	return document, nil
}

func convertIntent(partition int, source *wire.Intent) client.Intent {
	intent := client.Intent{
		Partition: partition, Gateway: source.Gateway, Sequence: source.Sequence, Key: source.Key,
		Effect: source.Effect, Entity: source.Entity, CodeHash: convertHash(source.CodeHash),
		CreatedAt: convertTime(source.CreatedUnixNanos), LeafIndex: source.LeafIndex,
		State:  strings.ToLower(strings.TrimPrefix(source.State.String(), "INTENT_STATE_")),
		Detail: source.Detail, CallbackError: source.CallbackError, Revision: source.Revision, Resent: source.ResendLeafIndex != 0,
		ResendNote: source.ResendNote, IsTracked: source.IsTracked(), PreviousOutcome: source.PreviousOutcome.FormatName(),
		Outcome: source.Outcome.FormatName(),
	}
	for _, reason := range source.ReviewReasons {
		intent.Reasons = append(intent.Reasons, strings.ToLower(strings.TrimPrefix(reason.String(), "REVIEW_REASON_")))
	}
	return intent
}

// effectOperationFields validates a client.EffectOperation as strictly as a command.
var effectOperationFields = []*wire.Field{
	{Number: 1, Name: "action", Kind: wire.FieldKind_FIELD_KIND_STRING},
	{Number: 2, Name: "gateway", Kind: wire.FieldKind_FIELD_KIND_STRING, Optional: true},
	{Number: 3, Name: "sequence", Kind: wire.FieldKind_FIELD_KIND_UINT, BitSize: 64, Optional: true},
	{Number: 4, Name: "key", Kind: wire.FieldKind_FIELD_KIND_STRING, Optional: true},
	{Number: 5, Name: "note", Kind: wire.FieldKind_FIELD_KIND_STRING, Optional: true},
	{Number: 6, Name: "revision", Kind: wire.FieldKind_FIELD_KIND_STRING, Optional: true},
}

func (s *Server) postEffectOperation(w http.ResponseWriter, r *http.Request) (any, *problem) {
	body, failure := readBody(w, r, maxEffectOperationBytes)
	if failure != nil {
		return nil, failure
	}
	var document client.EffectOperation
	if _, err := schema.EncodeJSON(effectOperationFields, body); err != nil {
		return nil, newInvalidRequest("%v", err)
	}
	if err := json.Unmarshal(bytes.TrimPrefix(body, []byte("\uFEFF")), &document); err != nil {
		return nil, newInvalidRequest("body is not an effect operation")
	}
	input := parameters{request: r}
	operation := &wire.EffectOperation{
		OperationId: input.getIdempotencyKey(),
		Action:      wire.EffectAction(wire.EffectAction_value["EFFECT_ACTION_"+strings.ToUpper(string(document.Action))]),
		Gateway:     document.Gateway, Sequence: document.Sequence, Key: document.Key, Note: document.Note, Revision: document.Revision,
	}
	if operation.Action == wire.EffectAction_EFFECT_ACTION_UNSPECIFIED || operation.Action >= wire.EffectAction_EFFECT_ACTION_RECORD {
		input.fail("field action: expected pause, resume, end_reconciliation, resolve_applied, resolve_declined, resolve_accepted, resend or retry_callback")
	}
	partition, gateways := input.getPartition(s.backend), s.selectGateways(&input, operation)
	describeAction(r, "%s, gateway %s, sequence %d", operation.Action, strings.Join(gateways, " and "), operation.Sequence)
	if input.failure != nil {
		return nil, input.failure
	}
	response, failure := s.operateGateways(r.Context(), partition, gateways, operation)
	if failure != nil {
		return nil, failure
	}
	return formatResponse(w, response, []byte("{}")), nil
}

func (s *Server) postForceRecovery(_ http.ResponseWriter, r *http.Request) (any, *problem) {
	input, id := parameters{request: r}, group.ControlID
	if r.PathValue("partition") != "control" {
		id = group.ID(input.getPartition(s.backend))
	}
	if input.failure != nil {
		return nil, input.failure
	}
	if err := s.backend.ForceRecovery(id); err != nil {
		return nil, newInvalidRequest("%v", err)
	}
	return struct{}{}, nil
}

func (s *Server) postConfirmClock(http.ResponseWriter, *http.Request) (any, *problem) {
	if err := s.backend.ConfirmClock(); err != nil {
		return nil, newInvalidRequest("%v", err)
	}
	return struct{}{}, nil
}
