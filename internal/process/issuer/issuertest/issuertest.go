// Package issuertest runs an OpenID Connect issuer on loopback.
package issuertest

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/json"
	"maps"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/library/config"
)

// Audience is that of every token, unless a test replaces the claim.
const Audience = "quorate"

// Issuer serves a discovery document and its keys. It is safe for concurrent use.
type Issuer struct {
	URL string
	// IsDown makes every request fail with status 503.
	IsDown atomic.Bool
	// FetchCount counts the requests for the discovery document.
	FetchCount atomic.Int64

	t     testing.TB
	mutex sync.Mutex
	// keys are published. The last one signs.
	keys    []jose.JSONWebKey
	editKey func(members map[string]any)
}

// Start returns an issuer with one key, which stops when the test ends.
func Start(t testing.TB) *Issuer {
	issuer := &Issuer{t: t}
	issuer.AddKey()
	server := httptest.NewUnstartedServer(http.HandlerFunc(issuer.serveDocument))
	issuer.URL = "http://" + server.Listener.Addr().String()
	server.Start()
	t.Cleanup(server.Close)
	return issuer
}

// GetConfig returns the settings with which a node accepts the issuer's tokens.
func (i *Issuer) GetConfig() config.OIDC { return config.OIDC{Issuer: i.URL, Audience: Audience} }

func (i *Issuer) serveDocument(w http.ResponseWriter, r *http.Request) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	keys := make([]map[string]any, len(i.keys))
	for index, key := range i.keys {
		encoded, _ := key.Public().MarshalJSON()
		_ = json.Unmarshal(encoded, &keys[index])
		if i.editKey != nil {
			i.editKey(keys[index])
		}
	}
	var document any = map[string]any{"keys": keys}
	if r.URL.Path == "/.well-known/openid-configuration" {
		i.FetchCount.Add(1)
		document = map[string]string{"issuer": i.URL, "jwks_uri": i.URL + "/keys"}
	}
	if i.IsDown.Load() {
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	_ = json.NewEncoder(w).Encode(document)
}

// AddKey publishes a key that signs the following tokens.
func (i *Issuer) AddKey() {
	private, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(i.t, err)
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.keys = append(i.keys, jose.JSONWebKey{Key: private, KeyID: rand.Text(), Algorithm: string(jose.ES256), Use: "sig"})
}

// EditPublishedKeys applies editKey to the JSON of each key that the issuer serves.
func (i *Issuer) EditPublishedKeys(editKey func(members map[string]any)) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.editKey = editKey
}

// WithdrawOldKeys leaves only the newest key.
func (i *Issuer) WithdrawOldKeys() {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.keys = i.keys[len(i.keys)-1:]
}

// IssueToken returns a token of the subject "user" with the roles submit, read, audit and feed, which is valid
// for a year. overrides replace claims, and a nil value removes one.
func (i *Issuer) IssueToken(tenant string, overrides map[string]any) string {
	claims := map[string]any{
		"iss": i.URL, "aud": Audience, "sub": "user", "exp": time.Now().AddDate(1, 0, 0).Unix(),
		"tenant": tenant, "roles": []string{"submit", "read", "audit", "feed"},
	}
	maps.Copy(claims, overrides)
	maps.DeleteFunc(claims, func(_ string, value any) bool { return value == nil })
	payload, err := json.Marshal(claims)
	require.NoError(i.t, err)
	return i.SignPayload(payload)
}

// SignPayload returns a token with exactly that payload.
func (i *Issuer) SignPayload(payload []byte) string {
	i.mutex.Lock()
	key := i.keys[len(i.keys)-1]
	i.mutex.Unlock()
	signer, err := jose.NewSigner(jose.SigningKey{Algorithm: jose.ES256, Key: key}, nil)
	require.NoError(i.t, err)
	signed, err := signer.Sign(payload)
	require.NoError(i.t, err)
	token, err := signed.CompactSerialize()
	require.NoError(i.t, err)
	return token
}
