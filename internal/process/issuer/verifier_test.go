package issuer_test

import (
	"encoding/base64"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/access"
	"github.com/nivara-health/quorate/internal/process/issuer"
	"github.com/nivara-health/quorate/internal/process/issuer/issuertest"
)

type fixture struct {
	*issuertest.Issuer
	t         *testing.T
	verifier  *issuer.Verifier
	unixNanos atomic.Int64
}

func newFixture(t *testing.T) *fixture {
	t.Parallel()
	f := &fixture{Issuer: issuertest.Start(t), t: t}
	f.unixNanos.Store(time.Now().UnixNano())
	f.verifier = issuer.NewVerifier(issuer.Options{OIDC: f.GetConfig(), GetTime: f.getTime, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, f.verifier.RefreshKeys(t.Context()))
	return f
}

func (f *fixture) getTime() time.Time                 { return time.Unix(0, f.unixNanos.Load()) }
func (f *fixture) advanceTime(duration time.Duration) { f.unixNanos.Add(int64(duration)) }

// verifyToken repeats a verification that has not waited for the fetch which it began.
func (f *fixture) verifyToken(encoded string) (*issuer.Token, error) {
	token, err := f.verifier.VerifyToken(f.t.Context(), encoded)
	if err == issuer.ErrKeysUnavailable { //nolint:errorlint // It is not wrapped.
		_ = f.verifier.RefreshKeys(f.t.Context())
		return f.verifier.VerifyToken(f.t.Context(), encoded)
	}
	return token, err
}

func (f *fixture) requireValid(encoded string) *issuer.Token {
	f.t.Helper()
	token, err := f.verifyToken(encoded)
	require.NoError(f.t, err)
	return token
}

func TestTokenGivesOnlyTheRolesOfATenant(t *testing.T) {
	f := newFixture(t)
	expected := wire.NewCaller("oidc:user", "r05/P1@x", []string{"claims:approver", "submit"})
	for _, roles := range []any{[]any{"submit", "admin", "deploy", 7, "claims:approver", "submit", "read@r05/P2", "other"}, "openid submit admin claims:approver"} {
		token := f.requireValid(f.IssueToken("r05/P1@x", map[string]any{"roles": roles, "aud": []string{"other", issuertest.Audience}, "exp": 1 << 40}))
		require.Equal(t, expected, access.MakeCaller(token.Credential))
		require.True(t, token.IsValidAt(f.getTime()))
		for _, role := range access.Roles {
			require.False(t, access.HasRole(token.Credential, role), "no role covers all tenants")
		}
	}
}

func TestInvalidTokensAreRefused(t *testing.T) {
	f := newFixture(t)
	for expected, overrides := range map[string]map[string]any{
		"claim iss":                     {"iss": f.URL + "/other"},
		"or aud":                        {"aud": "other"},
		"claim nbf":                     {"nbf": time.Now().Add(time.Hour).Unix()},
		"has expired":                   {"exp": time.Now().Add(-time.Hour).Unix()},
		"no claim exp":                  {"exp": nil},
		"claim sub":                     {"sub": nil},
		"has 256 bytes":                 {"sub": strings.Repeat("s", 251)},
		"claim tenant is missing":       {"tenant": nil},
		"is no string":                  {"tenant": []string{"r05/P1"}},
		"has 0 bytes":                   {"tenant": ""},
		"control character":             {"tenant": "r05/P1\x00"},
		"claim roles has 0 roles":       {"roles": []string{"admin"}},
		"bytes, limit is 16384":         {"padding": strings.Repeat("p", issuer.MaxTokenBytes)},
		"standard claim has the wrong ": {"sub": 7},
	} {
		_, err := f.verifyToken(f.IssueToken("r05/P1", overrides))
		require.ErrorContains(t, err, expected)
		require.NotContains(t, err.Error(), "r05")
	}
	own, other := strings.Split(f.IssueToken("r05/P1", nil), "."), strings.Split(f.IssueToken("r05/P2", nil), ".")
	_, err := f.verifyToken(own[0] + "." + other[1] + "." + own[2])
	require.ErrorContains(t, err, "no current key of the issuer has signed it")
	for _, algorithm := range []string{"none", "HS256"} {
		_, err = f.verifyToken(base64.RawURLEncoding.EncodeToString([]byte(`{"alg":"`+algorithm+`"}`)) + "." + own[1] + "." + own[2])
		require.ErrorContains(t, err, "its algorithm")
	}
	require.EqualValues(t, 1, f.FetchCount.Load())
}

func TestVerifiedTokenExpires(t *testing.T) {
	f := newFixture(t)
	encoded := f.IssueToken("r05/P1", map[string]any{"exp": f.getTime().Add(time.Hour).Unix()})
	token := f.requireValid(encoded)
	require.Same(t, token, f.requireValid(encoded), "its signature is checked once")
	f.advanceTime(time.Hour + time.Second)
	require.False(t, token.IsValidAt(f.getTime()))
	_, err := f.verifyToken(encoded)
	require.ErrorContains(t, err, "has expired")
}

func TestKeyRotation(t *testing.T) {
	f := newFixture(t)
	oldEncoded := f.IssueToken("r05/P1", nil)
	oldToken := f.requireValid(oldEncoded)
	f.AddKey()
	newEncoded := f.IssueToken("r05/P1", nil)
	for range 20 {
		_, err := f.verifyToken(newEncoded)
		require.ErrorIs(t, err, issuer.ErrKeysUnavailable, "the client must retry, since the last fetch is recent")
	}
	require.EqualValues(t, 1, f.FetchCount.Load())
	f.advanceTime(issuer.MinFetchInterval)
	newToken := f.requireValid(newEncoded)
	require.True(t, oldToken.IsValidAt(f.getTime()))

	f.WithdrawOldKeys()
	f.advanceTime(issuer.RefreshInterval)
	require.NoError(t, f.verifier.RefreshKeys(t.Context()))
	require.False(t, oldToken.IsValidAt(f.getTime()), "open streams check this")
	require.True(t, newToken.IsValidAt(f.getTime()))
	_, err := f.verifyToken(oldEncoded)
	require.Error(t, err)
}

func TestUnreachableIssuer(t *testing.T) {
	f := newFixture(t)
	f.IsDown.Store(true)
	f.advanceTime(issuer.MaxKeyAge - time.Minute)
	require.ErrorContains(t, f.verifier.RefreshKeys(t.Context()), "status is 503")
	require.True(t, f.verifier.HasFetchFailed())
	encoded := f.IssueToken("r05/P1", nil)
	token := f.requireValid(encoded)

	f.advanceTime(time.Minute)
	require.False(t, token.IsValidAt(f.getTime()))
	_, err := f.verifyToken(encoded)
	require.ErrorIs(t, err, issuer.ErrKeysUnavailable)

	f.IsDown.Store(false)
	f.advanceTime(issuer.MinFetchInterval)
	f.requireValid(encoded)
	require.False(t, f.verifier.HasFetchFailed())
}

func TestDiscoveryMustNameTheConfiguredIssuer(t *testing.T) {
	f := newFixture(t)
	options := issuer.Options{OIDC: f.GetConfig(), GetTime: f.getTime, Logger: slog.New(slog.DiscardHandler)}
	options.Issuer += "/"
	require.ErrorContains(t, issuer.NewVerifier(options).RefreshKeys(t.Context()), "the discovery document names the issuer")
}
