package config_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/library/config"
)

func TestLoggedURLsGetACredentialOnlyFromTheSameOrigin(t *testing.T) {
	for _, rawURL := range []string{"https://secret:secret@bank/a?to=a@b", "HTTPS://secret@bank", "https://secret:%73@secret@bank?a"} {
		gateways := []config.Gateway{
			{Name: "bank", URL: rawURL, BulkURL: rawURL, LookupURL: rawURL, ListURL: rawURL, ScopeURLs: [3]string{rawURL, rawURL, rawURL}},
			{Name: "other", URL: "https://bank/a@b"},
		}
		encoded := config.EncodeGateways(gateways)
		require.NotContains(t, string(encoded), "secret")
		decoded, err := config.DecodeGateways(encoded, gateways, nil)
		require.NoError(t, err)
		require.Equal(t, gateways, decoded)

		for _, original := range []config.Gateway{
			{Name: "other", URL: rawURL}, {Name: "bank", URL: "https://secret@other"}, {Name: "bank", URL: "https://bank"},
		} {
			decoded, err = config.DecodeGateways(encoded, []config.Gateway{original}, nil)
			require.NoError(t, err)
			require.Contains(t, decoded[0].URL, config.OmittedUserInfo)
		}
	}
}

func TestLoggedURLsGetTheirPathAndQueryFromTheBackup(t *testing.T) {
	original := config.Gateway{Name: "bank", URL: "https://bank/secret/%70ay?key=secret", ListURL: "https://bank?secret"}
	gateways := []config.Gateway{original, {Name: "added", URL: "https://other/secret/%70ay?key=secret", ListURL: "https://other"}}
	encoded := config.EncodeGateways(gateways)
	require.NotContains(t, string(encoded), "secret")
	decoded, err := config.DecodeGateways(encoded, gateways[:1], nil)
	require.NoError(t, err)
	require.Equal(t, gateways, decoded)

	original.URL += "2"
	decoded, err = config.DecodeGateways(encoded, []config.Gateway{original}, nil)
	require.NoError(t, err)
	require.Contains(t, decoded[0].URL, "https://bank"+config.OmittedTargetPrefix)

	plain, err := json.Marshal(gateways)
	require.NoError(t, err)
	decoded, err = config.DecodeGateways(plain, nil, nil)
	require.NoError(t, err)
	require.Equal(t, gateways, decoded, "protocol 4 has logged the targets in plain text")
}

func TestSealedPathAndQueryNeedTheArchiveKey(t *testing.T) {
	expected := config.Gateway{Name: "bank", URL: "https://bank/secret?key=secret", ListURL: "https://bank?secret"}
	encodeSealed := func() []byte {
		sealed := expected
		sealed.SealTargets([32]byte{1})
		require.NotContains(t, sealed.SealedTargets, "secret")
		return config.EncodeGateways([]config.Gateway{sealed})
	}
	require.Equal(t, encodeSealed(), encodeSealed())
	require.NotContains(t, string(encodeSealed()), "secret")
	decoded, err := config.DecodeGateways(encodeSealed(), nil, [][32]byte{{2}, {1}})
	require.NoError(t, err)
	require.Equal(t, []config.Gateway{expected}, decoded)
	decoded, err = config.DecodeGateways(encodeSealed(), nil, [][32]byte{{2}})
	require.NoError(t, err)
	require.Contains(t, decoded[0].URL, config.OmittedTargetPrefix)
}
