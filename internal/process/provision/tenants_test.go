package provision

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/library/config"
)

func parseTenantSettings(settings string) (ClusterOptions, error) {
	return parseSpecification([]byte(`{"nodes": [{"url": "http://127.0.0.1:7100"}], "partitions": 1, "replicas": 1, "dedup_retention": "1h", ` + settings + `}`))
}

func TestRestoreKeepsTheTenantLimitAndTheIssuerOnlyOnRequest(t *testing.T) {
	options, err := parseTenantSettings(`"oidc": {"issuer": "https://id.example.com", "audience": "quorate"}, "tenant_requests_per_second": 50`)
	require.NoError(t, err)
	original, err := buildCluster(&options)
	require.NoError(t, err)
	options.Original, options.OIDC, options.TenantRequestsPerSecond = original, config.OIDC{}, 0
	restored, err := buildCluster(&options)
	require.NoError(t, err)
	require.Zero(t, restored.OIDC)
	require.Equal(t, 50, restored.GetTenantRequestsPerSecond())

	options.KeepsOriginalOIDC = true
	restored, err = buildCluster(&options)
	require.NoError(t, err)
	require.Equal(t, config.OIDC{Issuer: "https://id.example.com", Audience: "quorate"}, restored.OIDC)
}

func TestInvalidSettingsForTenantsAreRefused(t *testing.T) {
	for settings, expected := range map[string]string{
		`"oidc": {}`: "oidc is zero or empty",
		`"oidc": {"issuer": "http://id.example.com", "audience": "quorate"}`: "oidc.issuer is not an https URL",
		`"oidc": {"issuer": "https://id.example.com"}`:                       "oidc.audience is empty",
		`"oidc": {"audience": "quorate"}`:                                    "oidc.issuer is not",
		`"tenant_requests_per_second": 0`:                                    "tenant_requests_per_second is zero",
		`"tenant_requests_per_second": -1`:                                   "tenant_requests_per_second is -1",
	} {
		_, err := parseTenantSettings(settings)
		require.ErrorContains(t, err, expected)
	}
}
