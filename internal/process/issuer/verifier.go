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
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/go-jose/go-jose/v4"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/access"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/dialer"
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
	// KeyFile, if set, is the path at which the keys outlast a restart.
	KeyFile string
}

// Verifier checks tokens against the issuer's keys. It is safe for concurrent use.
type Verifier struct {
	options    Options
	httpClient *http.Client
	hasFailed  atomic.Bool
	// loadKeyFileOnce is spent by the first fetch, whatever its result.
	loadKeyFileOnce sync.Once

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
	transport := &http.Transport{DialContext: dialer.DialContext, Proxy: http.ProxyFromEnvironment, DisableKeepAlives: true}
	httpClient := &http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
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
	payload, key, err := v.verifySignature(ctx, encoded)
	if err != nil {
		return nil, err
	}
	credential, err := v.buildCredential(payload)
	if err != nil {
		return nil, err
	}
	credential.TokenHash = hash[:]
	token = &Token{Credential: credential, key: key}
	v.cacheToken(hash, token)
	return token, nil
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

// verifySignature returns the payload of a token, and the key that has signed it. A token that no known key has signed makes the node look for a new one.
func (v *Verifier) verifySignature(ctx context.Context, encoded string) ([]byte, *signingKey, error) {
	signed, err := jose.ParseSignedCompact(encoded, algorithms)
	if err != nil { // It may quote the token.
		return nil, nil, fmt.Errorf("it is malformed, or its algorithm is none of %v", algorithms)
	}
	if payload, key, _ := v.tryKeys(signed); key != nil {
		return payload, key, nil
	}
	ctx, cancel := context.WithTimeout(ctx, fetchWaitTimeout)
	defer cancel()
	last, isNew := v.startFetch()
	fetchErr := last.waitForResult(ctx)
	payload, key, triedCount := v.tryKeys(signed)
	if key != nil {
		return payload, key, nil
	}
	// A fetch that began before this request may precede the issuer's newest key.
	if isKeyKnown := triedCount > 0 && signed.Signatures[0].Header.KeyID != ""; !isKeyKnown && (fetchErr != nil || !isNew) {
		return nil, nil, ErrKeysUnavailable
	}
	return nil, nil, errors.New("no current key of the issuer has signed it")
}

// tryKeys returns a nil signer if no valid key has signed the token.
func (v *Verifier) tryKeys(signed *jose.JSONWebSignature) (payload []byte, signer *signingKey, triedCount int) {
	header := signed.Signatures[0].Header
	for _, key := range v.listKeys(header.KeyID) {
		triedCount++
		if key.Algorithm != "" && key.Algorithm != header.Algorithm {
			continue
		}
		if payload, err := signed.Verify(&key.JSONWebKey); err == nil {
			return payload, key, triedCount
		}
	}
	return nil, nil, triedCount
}
