// Package issuer verifies the tokens of an OpenID Connect issuer, so that a tenant needs no entry in the cluster's tokens.
//
// Every such token is that of a tenant. One without the claim is refused: a mistake in the issuer's
// mapping of claims must not give a client the data of all tenants.
package issuer

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/go-jose/go-jose/v4"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/access"
	"github.com/nivara-health/quorate/internal/library/config"
)

const (
	// SubjectPrefix keeps a subject from equalling the name of one of the cluster's tokens, which has no colon.
	SubjectPrefix = "oidc:"
	// MaxTokenBytes bounds a token.
	MaxTokenBytes = 16 << 10
	// maxCachedCount bounds the verified tokens in memory, each of about 400 bytes.
	maxCachedCount = 1 << 16
	// fetchWaitTimeout bounds the time for which a request waits for the issuer.
	fetchWaitTimeout = 1500 * time.Millisecond
)

// algorithms omits those with a shared secret, and "none".
var algorithms = []jose.SignatureAlgorithm{
	jose.RS256, jose.RS384, jose.RS512, jose.PS256, jose.PS384, jose.PS512, jose.ES256, jose.ES384, jose.ES512, jose.EdDSA,
}

// ErrKeysUnavailable means that a token may be valid, but that the node lacks its key and cannot ask the issuer now.
var ErrKeysUnavailable = errors.New("the node lacks the token's signing key, and cannot fetch the issuer's keys now")

// Options configure a Verifier.
type Options struct {
	config.OIDC
	GetTime func() time.Time
	Logger  *slog.Logger
}

// Verifier checks tokens against the issuer's keys. It is safe for concurrent use.
type Verifier struct {
	options    Options
	httpClient *http.Client
	hasFailed  atomic.Bool

	mutex      sync.Mutex
	keys       []*signingKey
	lastFetch  *fetch
	isFetching bool
	// verified is indexed by the SHA-256 of a token.
	verified map[[sha256.Size]byte]*Token
}

// NewVerifier returns a Verifier that has no keys yet.
func NewVerifier(options Options) *Verifier {
	options.TenantClaim, options.RolesClaim = cmp.Or(options.TenantClaim, "tenant"), cmp.Or(options.RolesClaim, "roles")
	// A redirect could lead to a URL that config.ValidateIssuerURL refuses.
	httpClient := &http.Client{CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	return &Verifier{options: options, httpClient: httpClient, verified: map[[sha256.Size]byte]*Token{}}
}

// Token is a verified token. It is immutable.
type Token struct {
	// Credential has a tenant.
	Credential *wire.Credential
	key        *signingKey
}

// IsValidAt reports whether neither the token nor its key has expired, and the issuer has not withdrawn the key.
func (t *Token) IsValidAt(now time.Time) bool {
	return access.IsValidAt(t.Credential, now.UnixNano()) && t.key.isValidAt(now)
}

// IsJWT reports whether token has the three parts of a signed JSON Web Token.
func IsJWT(token string) bool { return strings.Count(token, ".") == 2 }

// VerifyToken returns ErrKeysUnavailable, or an error that names the token's fault without quoting it.
func (v *Verifier) VerifyToken(ctx context.Context, encoded string) (*Token, error) {
	if len(encoded) > MaxTokenBytes {
		return nil, fmt.Errorf("it has %d bytes, limit is %d", len(encoded), MaxTokenBytes)
	}
	hash := sha256.Sum256([]byte(encoded))
	v.mutex.Lock()
	token := v.verified[hash]
	v.mutex.Unlock()
	if token != nil && token.IsValidAt(v.options.GetTime()) {
		return token, nil
	}
	signature := &signatureCheck{verifier: v}
	checks := &oidc.Config{ClientID: v.options.Audience, Now: v.options.GetTime}
	for _, algorithm := range algorithms {
		checks.SupportedSigningAlgs = append(checks.SupportedSigningAlgs, string(algorithm))
	}
	claims, err := oidc.NewVerifier(v.options.Issuer, signature, checks).Verify(ctx, encoded)
	if err != nil {
		return nil, describeFailure(err, signature)
	}
	credential, err := v.buildCredential(claims)
	if err != nil {
		return nil, err
	}
	credential.TokenHash = hash[:]
	token = &Token{Credential: credential, key: signature.key}
	v.cacheToken(hash, token)
	return token, nil
}

// describeFailure replaces the library's error, which quotes claims and does not wrap the error of signature.
func describeFailure(err error, signature *signatureCheck) error {
	_, isExpired := errors.AsType[*oidc.TokenExpiredError](err)
	switch {
	case signature.err != nil:
		return signature.err
	case signature.key == nil:
		return fmt.Errorf("it is malformed, or its algorithm is none of %v", algorithms)
	case isExpired:
		return errors.New("it has expired, or has no claim exp")
	}
	return errors.New("its claim iss or aud is not the configured one, its claim nbf is in the future, or a standard claim has the wrong type")
}

func (v *Verifier) cacheToken(hash [sha256.Size]byte, token *Token) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	// A map is iterated from a random position, so this evicts expired tokens as fast as they accumulate.
	visitedCount, now := 0, v.options.GetTime()
	for other, cached := range v.verified {
		if len(v.verified) >= maxCachedCount || !cached.IsValidAt(now) {
			delete(v.verified, other)
		}
		if visitedCount++; visitedCount == 2 {
			break
		}
	}
	v.verified[hash] = token
}

func (v *Verifier) buildCredential(verified *oidc.IDToken) (*wire.Credential, error) {
	var claims map[string]any
	if verified.Claims(&claims) != nil {
		return nil, errors.New("its claims are not a JSON object")
	}
	if err := cmp.Or(access.ValidateCallerField(verified.Subject), access.ValidateCallerField(SubjectPrefix+verified.Subject)); err != nil {
		return nil, fmt.Errorf("its claim sub, with the prefix %q, %w", SubjectPrefix, err)
	}
	tenant, _ := claims[v.options.TenantClaim].(string)
	if err := access.ValidateCallerField(tenant); err != nil {
		return nil, fmt.Errorf("its claim %s is missing, is no string, or %w", v.options.TenantClaim, err)
	}
	roles := listTenantRoles(claims[v.options.RolesClaim])
	if len(roles) == 0 || len(roles) > wire.MaxCallerRoleCount {
		return nil, fmt.Errorf("its claim %s has %d roles that a tenant can have, expected 1 to %d", v.options.RolesClaim, len(roles), wire.MaxCallerRoleCount)
	}
	// UnixNano is undefined after the year 2262.
	expiry := v.options.GetTime().AddDate(100, 0, 0)
	if verified.Expiry.Before(expiry) {
		expiry = verified.Expiry
	}
	return &wire.Credential{Name: SubjectPrefix + verified.Subject, Roles: access.QualifyRoles(roles, tenant), ExpiresUnixNanos: expiry.UnixNano()}, nil
}

// listTenantRoles takes an array, or a string with spaces as in the claim "scope". An issuer also lists the roles of other services.
func listTenantRoles(claim any) []string {
	text, _ := claim.(string)
	roles := strings.Fields(text)
	elements, _ := claim.([]any)
	for _, element := range elements {
		role, _ := element.(string)
		roles = append(roles, role)
	}
	slices.Sort(roles)
	return slices.DeleteFunc(slices.Compact(roles), func(role string) bool { return !access.IsTenantRole(role) })
}

// signatureCheck is the oidc.KeySet of one verification. It records the key that has signed the token, or the error.
type signatureCheck struct {
	verifier *Verifier
	key      *signingKey
	err      error
}

// VerifySignature implements oidc.KeySet. A token that no known key has signed makes the node look for a new one.
func (c *signatureCheck) VerifySignature(ctx context.Context, encoded string) ([]byte, error) {
	signed, err := jose.ParseSignedCompact(encoded, algorithms)
	if err != nil {
		return nil, err
	}
	if payload, _ := c.tryKeys(signed); c.key != nil {
		return payload, nil
	}
	ctx, cancel := context.WithTimeout(ctx, fetchWaitTimeout)
	defer cancel()
	last, isNew := c.verifier.startFetch()
	fetchErr := last.waitForResult(ctx)
	payload, triedCount := c.tryKeys(signed)
	if c.key != nil {
		return payload, nil
	}
	// A fetch that began before this request may precede the issuer's newest key.
	isKeyKnown := triedCount > 0 && signed.Signatures[0].Header.KeyID != ""
	if c.err = errors.New("no current key of the issuer has signed it"); !isKeyKnown && (fetchErr != nil || !isNew) {
		c.err = ErrKeysUnavailable
	}
	return nil, c.err
}

func (c *signatureCheck) tryKeys(signed *jose.JSONWebSignature) (payload []byte, triedCount int) {
	header := signed.Signatures[0].Header
	for _, key := range c.verifier.listKeys(header.KeyID) {
		triedCount++
		if key.Algorithm != "" && key.Algorithm != header.Algorithm {
			continue
		}
		if payload, err := signed.Verify(&key.JSONWebKey); err == nil {
			c.key = key
			return payload, triedCount
		}
	}
	return nil, triedCount
}
