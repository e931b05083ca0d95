package server

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/google/uuid"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/access"
	"github.com/nivara-health/quorate/internal/library/version"
)

const maxTokenRequestBytes = 8 << 10

func (s *Server) administer(ctx context.Context, request *wire.AdministrationRequest) (*wire.Response, *problem) {
	return s.execute(ctx, &wire.Request{Group: uint32(group.ControlID), Operation: &wire.Request_Administration{Administration: request}}, requestTimeout)
}

func (s *Server) replicateCredentials(ctx context.Context, updates ...*wire.Credential) *problem {
	set := &wire.CredentialSet{Credentials: updates}
	_, failure := s.administer(ctx, &wire.AdministrationRequest{Operation: &wire.AdministrationRequest_MergeCredentials{MergeCredentials: set}})
	return failure
}

func (s *Server) listCredentials(ctx context.Context) []*wire.Credential {
	refreshCatalog(ctx, s.backend)
	s.authorizer.mergeCatalogCredentials()
	return s.authorizer.credentials.List()
}

func findCredential(credentials []*wire.Credential, tokenID string) (*wire.Credential, *problem) {
	for _, credential := range credentials {
		if access.GetTokenID(credential) == tokenID {
			return credential, nil
		}
	}
	return nil, newProblem(wire.Code_CODE_NOT_FOUND, "no token has that ID; GET /v1/tokens lists them")
}

func convertCredential(credential *wire.Credential) client.Token {
	return client.Token{
		ID: access.GetTokenID(credential), Name: credential.Name, Roles: access.ListRoles(credential), Modules: credential.Modules,
		Tenant:    access.GetTenant(credential),
		CreatedAt: convertTime(credential.CreatedUnixNanos), ExpiresAt: convertTime(credential.ExpiresUnixNanos), Revoked: credential.Revoked,
	}
}

func (s *Server) getTokens(_ http.ResponseWriter, r *http.Request) (any, *problem) {
	tokens := convertSlice(s.listCredentials(r.Context()), convertCredential)
	slices.SortStableFunc(tokens, func(a, b client.Token) int { return a.CreatedAt.Compare(b.CreatedAt) })
	return map[string]any{"tokens": tokens}, nil
}

func (s *Server) postToken(w http.ResponseWriter, r *http.Request) (any, *problem) {
	body, failure := readBody(w, r, maxTokenRequestBytes)
	if failure != nil {
		return nil, failure
	}
	var request client.TokenRequest
	var fields map[string]any
	body = bytes.TrimPrefix(body, []byte("\uFEFF"))
	if err := cmp.Or(json.Unmarshal(body, &request, json.RejectUnknownMembers(true)), json.Unmarshal(body, &fields)); err != nil {
		return nil, newInvalidRequest("body is not a token request: %v", err)
	}
	for name, value := range fields {
		if value == nil { // It would select the default: all modules, or no expiry.
			return nil, newInvalidRequest("field %s is null, expected a value", name)
		}
	}
	if request.Modules != nil && len(request.Modules) == 0 {
		return nil, newInvalidRequest("field modules is empty, expected a module; omit it for all modules")
	}
	if err := validateTokenRequest(&request, fields["tenant"] != nil); err != nil {
		return nil, newInvalidRequest("%v", err)
	}
	updates, failure := buildCredentials(&request, s.listCredentials(r.Context()), time.Now())
	if failure != nil {
		return nil, failure
	}
	created := updates[0]
	describeAction(r, "token %s (%s), roles %v, modules %v, replaces %q", access.GetTokenID(created), created.Name, created.Roles, created.Modules, request.Replaces)
	if failure := s.replicateCredentials(r.Context(), updates...); failure != nil {
		return nil, failure
	}
	if s.authorizer.credentials.Merge(updates); request.Replaces != "" {
		if err := s.archiveCredential(r.Context(), s.authorizer.credentials.Find(updates[1].TokenHash)); err != nil {
			return nil, newProblem(wire.Code_CODE_OUTCOME_UNKNOWN,
				"the rotation has taken effect, but the archive has not recorded it, so a restore may revive the old token: %v", err)
		}
	}
	return convertCredential(s.authorizer.credentials.Find(created.TokenHash)), nil
}

func (s *Server) archiveCredential(ctx context.Context, restricted *wire.Credential) error {
	ctx, cancel := context.WithTimeout(ctx, recordTimeout)
	defer cancel()
	return s.host.ArchiveCredential(ctx, restricted)
}

// validateTokenRequest checks what the qualification of roles would hide.
func validateTokenRequest(request *client.TokenRequest, hasTenant bool) error {
	if err := access.ValidateCallerField(request.Tenant); err != nil && hasTenant {
		return fmt.Errorf("field tenant %w; omit it for all tenants", err)
	}
	for index, role := range request.Roles {
		if err := access.ValidateRole(role); err != nil {
			return fmt.Errorf("roles[%d] %w", index, err)
		}
	}
	return nil
}

// buildCredentials returns the new credential and, for a rotation, the one that it replaces.
func buildCredentials(request *client.TokenRequest, existing []*wire.Credential, now time.Time) ([]*wire.Credential, *problem) {
	created := &wire.Credential{
		TokenHash: request.TokenHash[:], Name: request.Name, Modules: request.Modules, CreatedUnixNanos: now.UnixNano(),
		Roles: access.QualifyRoles(request.Roles, request.Tenant),
	}
	updates := []*wire.Credential{created}
	if !request.ExpiresAt.IsZero() {
		if !request.ExpiresAt.After(now) || request.ExpiresAt.After(now.AddDate(100, 0, 0)) {
			return nil, newInvalidRequest("expires_at is not within the next 100 years")
		}
		created.ExpiresUnixNanos = request.ExpiresAt.UnixNano()
	}
	if request.Replaces != "" {
		replaced, failure := findCredential(existing, request.Replaces)
		if failure != nil {
			return nil, failure
		}
		if request.Name+request.Tenant != "" || len(request.Roles)+len(request.Modules) > 0 || bytes.Equal(replaced.TokenHash, created.TokenHash) {
			return nil, newInvalidRequest("with replaces, token_hash must be new, and name, roles, modules and tenant must be absent")
		}
		created.Name, created.Roles, created.Modules = replaced.Name, replaced.Roles, replaced.Modules
		replaced = access.Clone(replaced)
		replaced.ExpiresUnixNanos = now.Add(time.Duration(request.GraceSeconds) * time.Second).UnixNano()
		updates = append(updates, replaced)
	}
	if request.TokenHash == (client.Hash{}) {
		return nil, newInvalidRequest("token_hash is missing")
	}
	if err := access.Validate(created); err != nil {
		return nil, newInvalidRequest("%v", err)
	}
	earlier, _ := findCredential(existing, access.GetTokenID(created))
	if earlier != nil && (earlier.Name != created.Name || !bytes.Equal(earlier.TokenHash, created.TokenHash) ||
		!slices.Equal(earlier.Roles, created.Roles) || !slices.Equal(earlier.Modules, created.Modules)) {
		return nil, newProblem(wire.Code_CODE_ID_CONFLICT, "token_hash belongs to a token with another name, roles, modules or tenant")
	}
	return updates, nil
}

// postRevocation takes effect on this node before it asks the control group, which may be down.
func (s *Server) postRevocation(_ http.ResponseWriter, r *http.Request) (any, *problem) {
	credentials := s.listCredentials(r.Context())
	credential, failure := findCredential(credentials, r.PathValue("token_id"))
	if failure != nil {
		return nil, failure
	}
	if bytes.Equal(credential.TokenHash, getCredential(r.Context()).TokenHash) {
		// This also keeps the last administrator from being locked out.
		return nil, newInvalidRequest("a token cannot revoke itself; use another token with role %s", access.RoleAdmin)
	}
	keepWork := r.URL.Query().Get("keep_work")
	if keepWork != "" && keepWork != "true" {
		return nil, newInvalidRequest("parameter keep_work is invalid, expected true or none")
	}
	describeAction(r, "token %s (%s)", access.GetTokenID(credential), credential.Name)
	revoked := access.Clone(credential)
	if revoked.Revoked = true; keepWork == "" && version.CallerHolds.AppliesAt(s.host.GetProtocolVersion()) {
		revoked.RevocationUnixNanos = cmp.Or(revoked.RevocationUnixNanos, time.Now().UnixNano())
	}
	s.authorizer.credentials.Merge([]*wire.Credential{revoked})
	if err := s.host.SaveCredentials(); err != nil {
		return nil, newProblem(wire.Code_CODE_OUTCOME_UNKNOWN, "node %v refuses the token, but cannot store that: %v", s.nodeID, err)
	}
	archiveResult := make(chan error, 1)
	go func() { archiveResult <- s.archiveCredential(r.Context(), revoked) }()
	holdResult := make(chan bool, 1)
	go func() { holdResult <- keepWork != "" || s.holdRevokedWork(r.Context(), revoked) }()
	stored := access.Find(s.backend.GetCatalog().GetCredentials(), revoked.TokenHash)
	isReplicated := stored.GetRevoked() && stored.RevocationUnixNanos >= revoked.RevocationUnixNanos || s.replicateCredentials(r.Context(), revoked) == nil
	isOnMajority := isReplicated && s.isRevokedOnMajority(r.Context(), revoked)
	isArchived, isHeld := <-archiveResult == nil, <-holdResult
	return client.Revocation{Replicated: isReplicated, Complete: isOnMajority && isArchived && isHeld, Unarchived: !isArchived}, nil
}

// holdRevokedWork reports whether every partition has, within recordTimeout, the hold that revoked asks for, and a restore would keep it.
// The hold that a leader logs by itself needs the control group, and is archived only with later entries.
func (s *Server) holdRevokedWork(ctx context.Context, revoked *wire.Credential) bool {
	if revoked.RevocationUnixNanos == 0 {
		return true
	}
	id := uuid.Must(uuid.NewV7())
	operation := &wire.EffectOperation{
		OperationId: id[:], Action: wire.EffectAction_EFFECT_ACTION_HOLD_CALLER,
		Key: access.GetCallerKey(revoked), RevocationUnixNanos: revoked.RevocationUnixNanos,
	}
	failures := make([]*problem, s.backend.Describe().PartitionCount)
	var requests sync.WaitGroup
	for partition := range uint32(len(failures)) {
		request := &wire.Request{Group: partition, Operation: &wire.Request_EffectOperation{EffectOperation: operation}}
		requests.Go(func() { _, failures[partition] = s.execute(ctx, request, recordTimeout) })
	}
	requests.Wait()
	return cmp.Or(failures...) == nil
}

func (s *Server) isRevokedOnMajority(ctx context.Context, revoked *wire.Credential) bool {
	if !access.Find(refreshCatalog(ctx, s.backend).GetCredentials(), revoked.TokenHash).GetRevoked() {
		return false
	}
	return waitForConfirmation(ctx, s.backend.ConfirmDistribution)
}

// postCallerAction holds or releases the deferred work of a caller on one partition.
func (s *Server) postCallerAction(action wire.EffectAction) endpoint {
	return func(w http.ResponseWriter, r *http.Request) (any, *problem) {
		input, subject, tenant := parameters{request: r}, r.URL.Query().Get("subject"), r.URL.Query().Get("tenant")
		if err := access.ValidateCallerField(subject); err != nil {
			input.fail("parameter subject %v", err)
		} else if err := access.ValidateCallerField(tenant); err != nil && tenant != "" {
			input.fail("parameter tenant %v", err)
		} else if !version.CallerHolds.AppliesAt(s.host.GetProtocolVersion()) {
			input.fail("the hold of a caller needs 'quorate cluster finalize-upgrade'")
		}
		operation := &wire.EffectOperation{OperationId: input.getIdempotencyKey(), Action: action, Key: wire.FormatCallerKey(subject, tenant)}
		if input.failure != nil {
			return nil, input.failure
		}
		describeAction(r, "caller %q", operation.Key)
		// A leader that learns of one of these revocations after a release must not log it.
		for _, credential := range s.listCredentials(r.Context()) {
			if credential.RevocationUnixNanos > operation.RevocationUnixNanos && access.GetCallerKey(credential) == operation.Key {
				operation.RevocationUnixNanos = credential.RevocationUnixNanos
			}
		}
		response, failure := s.executeOnPartition(&input, &wire.Request{Operation: &wire.Request_EffectOperation{EffectOperation: operation}})
		if failure != nil {
			return nil, failure
		}
		return formatResponse(w, response, []byte("{}")), nil
	}
}

// removeCredentials returns a shallow copy of source for clients, who need no memberships either.
func removeCredentials(source *wire.Catalog) *wire.Catalog {
	if len(source.GetCredentials())+len(source.GetAddedMemberships()) == 0 {
		return source
	}
	copied := &wire.Catalog{}
	source.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		copied.ProtoReflect().Set(field, value)
		return true
	})
	copied.Credentials, copied.AddedMemberships = nil, nil
	return copied
}
