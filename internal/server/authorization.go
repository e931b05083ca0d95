package server

import (
	"context"
	"crypto/sha256"
	"net/http"
	"strings"
	"time"

	"github.com/nivara-health/quorate/internal/access"
	"github.com/nivara-health/quorate/internal/connlimit"
	"github.com/nivara-health/quorate/internal/execution"
	"github.com/nivara-health/quorate/internal/wire"
)

type credentialKey struct{}

// getCredential returns the credential with which authenticate admitted a request.
func getCredential(ctx context.Context) *wire.Credential {
	return ctx.Value(credentialKey{}).(*wire.Credential)
}

// mergeCatalogCredentials brings the registry up to date with the node's catalog.
func (s *Server) mergeCatalogCredentials() {
	if current := s.backend.GetCatalog(); current != s.mergedCatalog.Load() && current != nil {
		s.credentials.Merge(current.GetCredentials())
		s.mergedCatalog.Store(current)
	}
}

// findValidCredential returns nil for an unknown, expired or revoked token.
func (s *Server) findValidCredential(tokenHash []byte) *wire.Credential {
	s.mergeCatalogCredentials()
	if credential := s.credentials.Find(tokenHash); credential != nil && access.IsValidAt(credential, time.Now().UnixNano()) {
		return credential
	}
	return nil
}

// authenticate passes to next only the requests with a valid bearer token.
func (s *Server) authenticate(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
		hash, hasToken := sha256.Sum256([]byte(token)), strings.EqualFold(scheme, "Bearer") && token != ""
		credential := s.findValidCredential(hash[:])
		if hasToken && s.credentials.Find(hash[:]) == nil {
			// The token may be newer than this node's catalog.
			s.refreshCatalog(r.Context())
			credential = s.findValidCredential(hash[:])
		}
		switch {
		case hasToken && credential != nil:
			connlimit.MarkAuthenticated(r.Context(), connlimit.RoleClient)
			next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), credentialKey{}, credential)))
		case hasToken && !s.credentials.IsLoaded():
			s.newCredentialsNotLoaded().write(w)
		case hasToken && s.credentials.Find(hash[:]) == nil && !s.backend.HasTokenLease():
			s.newLeaseExpired().write(w)
		default:
			s.unauthenticatedCount.Add(1)
			w.Header().Set("WWW-Authenticate", "Bearer")
			newProblem(wire.Code_CODE_UNAUTHENTICATED, "header Authorization must hold a bearer token that is known, and not expired or revoked").write(w)
		}
	})
}

func (s *Server) newCredentialsNotLoaded() *problem {
	return newProblem(wire.Code_CODE_UNAVAILABLE, "node %v has not yet learned the cluster's tokens", s.nodeID)
}

func (s *Server) newLeaseExpired() *problem {
	return newProblem(wire.Code_CODE_UNAVAILABLE, "node %v reaches too few nodes to know which tokens are valid", s.nodeID)
}

// authorize checks the role, and the module if the path has one.
func (s *Server) authorize(r *http.Request, role access.Role, allowsScopedToken bool) *problem {
	credential := getCredential(r.Context())
	switch {
	case role == access.RoleAny:
		return nil
	case !access.HasRole(credential, role):
		return s.refuseToken(credential, "does not have role "+string(role))
	case access.IsScoped(credential) && !allowsScopedToken:
		return s.refuseToken(credential, "is limited to some modules, and this request covers all")
	case role != access.RoleMonitor && !s.credentials.IsLoaded():
		// The initial token may have been revoked before this node was added.
		return s.newCredentialsNotLoaded()
	case role != access.RoleMonitor && !s.backend.HasTokenLease() && r.Method+" "+r.Pattern != forceRecoveryRoute:
		// A forced recovery may be what brings the control group back.
		return s.newLeaseExpired()
	case r.PathValue("module") != "":
		return s.authorizeModule(credential, r.PathValue("module"))
	}
	return nil
}

func (s *Server) authorizeModule(credential *wire.Credential, module string) *problem {
	if access.HasModule(credential, module) {
		return nil
	}
	return s.refuseToken(credential, "is limited to modules "+strings.Join(credential.Modules, ", "))
}

func (s *Server) refuseToken(credential *wire.Credential, reason string) *problem {
	s.forbiddenCount.Add(1)
	return newProblem(wire.Code_CODE_FORBIDDEN, "token %s (%s) %s", access.GetTokenID(credential), credential.Name, reason)
}

// authorizeStreamRequest checks a command or query. credential is nil once the stream's token is no longer valid.
func (s *Server) authorizeStreamRequest(credential *wire.Credential, hasLease bool, request *wire.Request) *wire.Response {
	role, module := access.RoleRead, request.GetQuery().GetModule()
	if command := request.GetCommand(); command != nil {
		role, module = access.RoleSubmit, command.Module
	}
	var failure *problem
	switch {
	case credential == nil:
		s.unauthenticatedCount.Add(1)
		failure = newProblem(wire.Code_CODE_UNAUTHENTICATED, "the token has expired or been revoked")
	case !access.HasRole(credential, role):
		failure = s.refuseToken(credential, "does not have role "+string(role))
	case !s.credentials.IsLoaded():
		failure = s.newCredentialsNotLoaded()
	case !hasLease:
		failure = s.newLeaseExpired()
	default:
		if failure = s.authorizeModule(credential, module); failure == nil {
			return nil
		}
	}
	return &wire.Response{Code: failure.code, Message: failure.detail}
}

// authorizeArtifact checks the module that a deployment's manifest names.
func (s *Server) authorizeArtifact(ctx context.Context, compressedArtifact []byte) *problem {
	credential := getCredential(ctx)
	if !access.IsScoped(credential) {
		return nil
	}
	manifest := &wire.Manifest{}
	artifact, err := execution.DecompressArtifact(compressedArtifact)
	if err == nil {
		err = manifest.UnmarshalVT(artifact.Manifest)
	}
	if err != nil {
		return newInvalidRequest("%v", err)
	}
	return s.authorizeModule(credential, manifest.Module)
}

// authorizeCodeHash checks the module of a leaf. A leaf without code belongs to no module.
func (s *Server) authorizeCodeHash(ctx context.Context, codeHash []byte) *problem {
	credential := getCredential(ctx)
	if !access.IsScoped(credential) {
		return nil
	}
	version := s.backend.GetCatalog().GetVersion(codeHash)
	if version == nil {
		version = s.refreshCatalog(ctx).GetVersion(codeHash)
	}
	if version == nil {
		return s.authorizeModule(credential, "")
	}
	return s.authorizeModule(credential, version.Manifest.Module)
}

// GetRefusalCounts returns how many requests were refused for their token, and how many for its roles or modules.
func (s *Server) GetRefusalCounts() (unauthenticatedCount, forbiddenCount uint64) {
	return s.unauthenticatedCount.Load(), s.forbiddenCount.Load()
}
