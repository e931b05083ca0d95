package server

import (
	"context"
	"crypto/sha256"
	"errors"
	"net/http"
	"strings"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/access"
	"github.com/nivara-health/quorate/internal/process/connlimit"
	"github.com/nivara-health/quorate/internal/process/fairshare"
	"github.com/nivara-health/quorate/internal/process/issuer"
	"github.com/nivara-health/quorate/internal/process/tenantlimit"
)

// principal is the holder of a token that was valid when it was authenticated. It is immutable once a handler has it.
type principal struct {
	credential *wire.Credential
	caller     wire.Caller
	// tenant is empty, and quota nil, unless the token has a tenant.
	tenant string
	quota  *tenantlimit.Quota
	// shareholder has the share of each budget that the holder's requests use.
	shareholder fairshare.Caller
	// issued is nil for one of the cluster's own tokens.
	issued *issuer.Token
}

func newPrincipal(credential *wire.Credential, issued *issuer.Token) *principal {
	holder := &principal{credential: credential, caller: access.MakeCaller(credential), tenant: access.GetTenant(credential), issued: issued}
	switch {
	case holder.tenant != "":
		holder.shareholder = fairshare.Caller{Class: fairshare.ClassTenant, Name: holder.tenant}
	case access.HasRole(credential, access.RoleAdmin):
		holder.shareholder = fairshare.Caller{Class: fairshare.ClassOperator}
	default:
		holder.shareholder = fairshare.Caller{Class: fairshare.ClassService, Name: string(credential.TokenHash)}
	}
	return holder
}

type principalKey struct{}

// getPrincipal returns the principal with which authenticateRequests admitted a request.
func getPrincipal(ctx context.Context) *principal { return ctx.Value(principalKey{}).(*principal) }

func getCredential(ctx context.Context) *wire.Credential { return getPrincipal(ctx).credential }

// mergeCatalogCredentials brings the registry up to date with the node's catalog.
func (a *authorizer) mergeCatalogCredentials() {
	if current := a.backend.GetCatalog(); current != a.mergedCatalog.Load() && current != nil {
		a.credentials.Merge(current.GetCredentials())
		a.mergedCatalog.Store(current)
	}
}

// findValidCredential returns nil for an unknown, expired or revoked token.
func (a *authorizer) findValidCredential(tokenHash []byte) *wire.Credential {
	a.mergeCatalogCredentials()
	credential := a.credentials.Find(tokenHash)
	if credential != nil && access.IsValidAt(credential, time.Now().UnixNano()) {
		return credential
	}
	return nil
}

// isStillValid reports whether the token of holder has neither expired nor been revoked. It does not block.
func (a *authorizer) isStillValid(holder *principal) bool {
	if holder.issued != nil {
		return holder.issued.IsValidAt(time.Now())
	}
	return a.findValidCredential(holder.credential.TokenHash) != nil
}

// getBearerToken returns "" if r has none.
func getBearerToken(r *http.Request) string {
	if scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
		return strings.TrimLeft(token, " ") // RFC 9110 allows several spaces.
	}
	return ""
}

// authenticateRequests passes to next only the requests with a valid bearer token, and within its tenant's limits.
func (a *authorizer) authenticateRequests(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		holder, failure := a.authenticateToken(r.Context(), getBearerToken(r))
		if failure != nil {
			if failure.code == wire.Code_CODE_UNAUTHENTICATED {
				w.Header().Set("WWW-Authenticate", "Bearer")
			}
			failure.write(w)
			return
		}
		// A delayed refusal must not hold the budget for unauthenticated headers, which all callers need.
		connlimit.MarkClient(r.Context(), holder.shareholder)
		if holder.tenant != "" {
			if holder.quota, failure = a.tenants.openQuota(holder.tenant, countHeaderBytes(r)); failure != nil {
				a.tenants.writeRefusal(w, r, holder, failure)
				return
			}
			defer holder.quota.Close()
		}
		next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), principalKey{}, holder)))
	})
}

// authenticateToken returns a principal without a quota.
func (a *authorizer) authenticateToken(ctx context.Context, token string) (*principal, *problem) {
	hash, hasToken := sha256.Sum256([]byte(token)), token != ""
	credential := a.findValidCredential(hash[:])
	var confirmationFailure *problem
	if hasToken && a.credentials.Find(hash[:]) == nil {
		if a.issuer != nil && issuer.IsJWT(token) {
			return a.authenticateIssuedToken(ctx, token)
		}
		// The token may be newer than this node's catalog.
		refreshCatalog(ctx, a.backend)
		if a.findValidCredential(hash[:]) == nil && a.backend.HasTokenLease() {
			confirmationFailure = confirmCatalog(ctx, a.backend)
		}
		credential = a.findValidCredential(hash[:])
	}
	switch {
	case hasToken && credential != nil:
		return newPrincipal(credential, nil), nil
	case hasToken && !a.credentials.IsLoaded():
		return nil, a.newCredentialsNotLoaded()
	case hasToken && a.credentials.Find(hash[:]) == nil && !a.backend.HasTokenLease():
		return nil, a.newLeaseExpired()
	case confirmationFailure != nil:
		return nil, confirmationFailure
	}
	a.unauthenticatedCount.Add(1)
	return nil, newProblem(wire.Code_CODE_UNAUTHENTICATED, "header Authorization must hold a bearer token that is known, and not expired or revoked")
}

func (a *authorizer) authenticateIssuedToken(ctx context.Context, token string) (*principal, *problem) {
	issued, err := a.issuer.VerifyToken(ctx, token)
	if errors.Is(err, issuer.ErrKeysUnavailable) {
		return nil, newProblem(wire.Code_CODE_UNAVAILABLE, "node %v: %v", a.nodeID, err)
	} else if err != nil {
		a.unauthenticatedCount.Add(1)
		return nil, newProblem(wire.Code_CODE_UNAUTHENTICATED, "the OIDC token is invalid: %v", err)
	}
	return newPrincipal(issued.Credential, issued), nil
}

// HasIssuerFetchFailed reports whether the last fetch of the OIDC issuer's keys has failed.
func (s *Server) HasIssuerFetchFailed() bool {
	return s.authorizer.issuer != nil && s.authorizer.issuer.HasFetchFailed()
}
