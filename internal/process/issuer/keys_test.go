package issuer_test

import (
	"log/slog"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/process/issuer"
)

func TestUnusedMembersDoNotInvalidateAKey(t *testing.T) {
	f := newFixture(t)
	f.EditPublishedKeys(func(members map[string]any) {
		members["x5c"], members["x5t"], members["x"] = []string{"AAAA"}, "AAAA=", members["x"].(string)+"="
	})
	f.advanceTime(issuer.RefreshInterval)
	require.NoError(t, f.verifier.RefreshKeys(t.Context()))
	f.requireValid(f.IssueToken("P1", nil))

	f.EditPublishedKeys(func(members map[string]any) { members["crv"] = "P-1" })
	f.advanceTime(issuer.RefreshInterval)
	require.ErrorContains(t, f.verifier.RefreshKeys(t.Context()), "keys[0]")
	require.True(t, f.verifier.HasFetchFailed())
}

func TestStoredKeysServeOnlyWhileTheIssuerIsUnreachable(t *testing.T) {
	f := newFixture(t)
	options := issuer.Options{OIDC: f.GetConfig(), GetTime: f.getTime, Logger: slog.New(slog.DiscardHandler), KeyFile: filepath.Join(t.TempDir(), "keys")}
	verifyAfterRestart := func(encoded string, isDown bool) error {
		f.IsDown.Store(isDown)
		f.verifier = issuer.NewVerifier(options)
		require.Equal(t, isDown, f.verifier.RefreshKeys(t.Context()) != nil)
		_, err := f.verifyToken(encoded)
		return err
	}
	oldEncoded := f.IssueToken("P1", nil)
	require.NoError(t, verifyAfterRestart(oldEncoded, false))
	require.NoError(t, verifyAfterRestart(oldEncoded, true))

	f.AddKey()
	f.WithdrawOldKeys()
	require.Error(t, verifyAfterRestart(oldEncoded, false))
	require.Error(t, verifyAfterRestart(oldEncoded, true))
	newEncoded := f.IssueToken("P1", nil)
	require.NoError(t, verifyAfterRestart(newEncoded, true))
	f.advanceTime(issuer.MaxKeyAge)
	require.ErrorIs(t, verifyAfterRestart(newEncoded, true), issuer.ErrKeysUnavailable)
}
