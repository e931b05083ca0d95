package issuer

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/rsa"
	"encoding/json"
	"io"
	"log"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/library/config"
)

func generateKeys(t *testing.T) map[jose.SignatureAlgorithm]crypto.Signer {
	rsaKey, err := rsa.GenerateKey(rand.Reader, 2048)
	require.NoError(t, err)
	_, ed25519Key, err := ed25519.GenerateKey(rand.Reader)
	require.NoError(t, err)
	return map[jose.SignatureAlgorithm]crypto.Signer{jose.RS256: rsaKey, jose.PS256: rsaKey, jose.EdDSA: ed25519Key}
}

func TestHTTPSIssuerWithRSAAndEd25519Keys(t *testing.T) {
	t.Parallel()
	listedKeys, otherKeys := generateKeys(t), generateKeys(t)
	var set jose.JSONWebKeySet
	for algorithm, key := range listedKeys {
		set.Keys = append(set.Keys, jose.JSONWebKey{Key: key.Public(), KeyID: string(algorithm)})
	}
	// One document serves as the discovery document and as the set of keys.
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_ = json.NewEncoder(w).Encode(map[string]any{"issuer": "https://" + r.Host, "jwks_uri": "https://" + r.Host + "/keys", "keys": set.Keys})
	}))
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.StartTLS()
	defer server.Close()
	options := Options{OIDC: config.OIDC{Issuer: server.URL, Audience: "quorate"}, GetTime: time.Now, Logger: slog.New(slog.DiscardHandler)}
	require.ErrorContains(t, NewVerifier(options).RefreshKeys(t.Context()), "certificate")

	verifier := NewVerifier(options)
	verifier.httpClient.Transport = server.Client().Transport
	require.NoError(t, verifier.RefreshKeys(t.Context()))
	claims, err := json.Marshal(map[string]any{
		"iss": server.URL, "aud": "quorate", "sub": "user", "exp": time.Now().AddDate(1, 0, 0).Unix(), "tenant": "r05/P1", "roles": "submit",
	})
	require.NoError(t, err)
	verifySignedBy := func(algorithm jose.SignatureAlgorithm, key crypto.Signer) error {
		signer, err := jose.NewSigner(jose.SigningKey{Algorithm: algorithm, Key: jose.JSONWebKey{Key: key, KeyID: string(algorithm)}}, nil)
		require.NoError(t, err)
		signed, err := signer.Sign(claims)
		require.NoError(t, err)
		token, err := signed.CompactSerialize()
		require.NoError(t, err)
		_, err = verifier.VerifyToken(t.Context(), token)
		return err
	}
	for algorithm, key := range listedKeys {
		require.NoError(t, verifySignedBy(algorithm, key), algorithm)
		require.ErrorContains(t, verifySignedBy(algorithm, otherKeys[algorithm]), "no current key", algorithm)
	}
}
