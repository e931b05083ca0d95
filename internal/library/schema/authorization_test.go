package schema_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/internal/library/schema/schematest"
	"github.com/nivara-health/quorate/internal/library/version"
)

func TestInvalidTenantFieldFailsADeploymentAndAdmitsNoTenant(t *testing.T) {
	for _, field := range []string{"missing", "lines", "member_id.inner", "member_id:3", "."} {
		manifest := schematest.NewManifest()
		manifest.Handlers[0].TenantField = field
		require.ErrorContains(t, schema.CheckCompatibility(nil, manifest), "is not a required string field")
		module, err := schema.Compile(manifest)
		require.NoError(t, err, "an earlier release may have deployed it")
		handler := module.GetHandler(manifest.Handlers[0].Name)
		payload, err := schema.EncodeJSON(handler.Request, []byte(schematest.ClaimJSON))
		require.NoError(t, err)
		require.Error(t, handler.AuthorizeClient(wire.NewCaller("clinic", "r01/M17", nil), payload))
	}
}

func TestOnlyATenantFieldCanBeDeployedBelowProtocol4(t *testing.T) {
	manifest := schematest.NewManifest()
	manifest.Handlers[0].TenantField = "member_id"
	require.NoError(t, schema.CheckProtocolFeatures(manifest, false, version.Third))
	require.ErrorContains(t, schema.CheckProtocolFeatures(manifest, true, version.Third), "protocol version 4")
	manifest.Handlers[0].RequiredRoles = []string{"approver"}
	require.ErrorContains(t, schema.CheckCompatibility(nil, manifest), "NAMESPACE:NAME")
	require.ErrorContains(t, schema.CheckProtocolFeatures(manifest, false, version.Third), "protocol version 4")
	require.NoError(t, schema.CheckProtocolFeatures(manifest, true, version.Fourth))
}
