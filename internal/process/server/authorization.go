package server

import (
	"context"
	"crypto/hmac"
	"net/http"
	"strings"
	"sync/atomic"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/contract/wire/protocol"
	"github.com/nivara-health/quorate/internal/library/access"
	"github.com/nivara-health/quorate/internal/library/catalog"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/internal/process/issuer"
)

// authorizer checks the token of each request, and counts the refusals. It is safe for concurrent use.
type authorizer struct {
	backend       Backend
	nodeID        group.NodeID
	credentials   *access.Registry
	clusterSecret []byte
	host          Host
	// issuer is nil unless the cluster accepts OIDC tokens.
	issuer  *issuer.Verifier
	tenants tenantAdmission
	// mergedCatalog is the last catalog whose credentials were merged.
	mergedCatalog atomic.Pointer[catalog.Catalog]

	unauthenticatedCount, forbiddenCount atomic.Uint64
}

func (a *authorizer) newCredentialsNotLoaded() *problem {
	return newProblem(wire.Code_CODE_UNAVAILABLE, "node %v has not yet learned the cluster's tokens", a.nodeID)
}

func (a *authorizer) newLeaseExpired() *problem {
	return newProblem(wire.Code_CODE_UNAVAILABLE,
		"node %v reaches too few nodes to know which tokens are valid", a.nodeID)
}

// authorizeRequest checks the role, and the module if the path has one.
func (a *authorizer) authorizeRequest(r *http.Request, role access.Role, allowsScopedToken bool) *problem {
	credential := getCredential(r.Context())
	switch {
	case getPrincipal(r.Context()).tenant != "" && !isOpenToTenants(r):
		return a.refuseToken(credential, "has a tenant, and this request covers all")
	case role == access.RoleAny:
		return nil
	case !access.HasRoleForTenant(credential, role):
		return a.refuseToken(credential, "does not have role "+string(role))
	case access.IsScoped(credential) && !allowsScopedToken:
		return a.refuseToken(credential, "is limited to some modules, and this request covers all")
	case role != access.RoleMonitor && !a.credentials.IsLoaded():
		// The initial token may have been revoked before this node was added.
		return a.newCredentialsNotLoaded()
	case role != access.RoleMonitor && !a.backend.HasTokenLease():
		return a.authorizeWithoutLease(r, credential)
	case r.PathValue("module") != "":
		return a.authorizeModule(credential, r.PathValue("module"))
	}
	return nil
}

// authorizeWithoutLease allows only a forced recovery, which may be what brings the control group back.
// The token may have been revoked, so its holder must also know the cluster's secret.
func (a *authorizer) authorizeWithoutLease(r *http.Request, credential *wire.Credential) *problem {
	failure, proof := a.newLeaseExpired(), protocol.ComputeRecoveryProof(a.clusterSecret, credential.TokenHash)
	if r.Method+" "+r.Pattern != forceRecoveryRoute {
		return failure
	} else if hmac.Equal([]byte(r.Header.Get(protocol.HeaderRecoveryProof)), []byte(proof)) {
		return nil
	}
	failure.detail += ", so a forced recovery also needs its cluster_secret; pass a node's config to 'quorate cluster recover --config'"
	return failure
}

func (a *authorizer) authorizeModule(credential *wire.Credential, module string) *problem {
	if access.HasModule(credential, module) {
		return nil
	}
	return a.refuseToken(credential, "is limited to modules "+strings.Join(credential.Modules, ", "))
}

func (a *authorizer) refuseToken(credential *wire.Credential, reason string) *problem {
	a.forbiddenCount.Add(1)
	return newProblem(wire.Code_CODE_FORBIDDEN,
		"token %s (%s) %s", access.GetTokenID(credential), credential.Name, reason)
}

// authorizeStreamRequest checks a command or query. credential is nil once the stream's token is no longer valid.
func (a *authorizer) authorizeStreamRequest(
	credential *wire.Credential, hasLease bool, request *wire.Request,
) *wire.Response {
	role, module := access.RoleRead, request.GetQuery().GetModule()
	if command := request.GetCommand(); command != nil {
		role, module = access.RoleSubmit, command.Module
	}
	var failure *problem
	switch {
	case credential == nil:
		a.unauthenticatedCount.Add(1)
		failure = newProblem(wire.Code_CODE_UNAUTHENTICATED, "the token has expired or been revoked")
	case !access.HasRoleForTenant(credential, role):
		failure = a.refuseToken(credential, "does not have role "+string(role))
	case !a.credentials.IsLoaded():
		failure = a.newCredentialsNotLoaded()
	case !hasLease:
		failure = a.newLeaseExpired()
	default:
		if failure = a.authorizeModule(credential, module); failure == nil {
			return nil
		}
	}
	return &wire.Response{Code: failure.code, Message: failure.detail}
}

// authorizeArtifact checks the module that a deployment's manifest names.
func (a *authorizer) authorizeArtifact(ctx context.Context, compressedArtifact []byte) *problem {
	credential := getCredential(ctx)
	if !access.IsScoped(credential) {
		return nil
	}
	var manifest *wire.Manifest
	artifact, err := execution.DecompressArtifact(compressedArtifact)
	if err == nil {
		manifest, err = schema.DecodeManifest(artifact.Manifest)
	}
	if err != nil {
		return newInvalidRequest("%v", err)
	}
	return a.authorizeManifest(ctx, manifest)
}

// authorizeCodeHash checks the module of a leaf. A leaf without code belongs to no module.
func (a *authorizer) authorizeCodeHash(ctx context.Context, codeHash []byte) *problem {
	credential := getCredential(ctx)
	if !access.IsScoped(credential) {
		return nil
	}
	version := a.backend.GetCatalog().GetVersion(codeHash)
	if version == nil {
		if failure := confirmCatalog(ctx, a.backend); failure != nil {
			return failure
		}
		version = a.backend.GetCatalog().GetVersion(codeHash)
	}
	if version == nil {
		return a.authorizeModule(credential, "")
	}
	return a.authorizeModule(credential, version.Manifest.Module)
}

// GetRefusalCounts returns how many requests were refused for their token, and how many for its roles or modules.
func (s *Server) GetRefusalCounts() (unauthenticatedCount, forbiddenCount uint64) {
	return s.authorizer.unauthenticatedCount.Load(), s.authorizer.forbiddenCount.Load()
}
