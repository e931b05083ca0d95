package schema_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/internal/library/schema/schematest"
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

func TestDeploymentRefusesARoleWithoutANamespace(t *testing.T) {
	manifest := schematest.NewManifest()
	manifest.Handlers[0].TenantField = "member_id"
	manifest.Handlers[0].RequiredRoles = []string{"approver"}
	require.ErrorContains(t, schema.CheckCompatibility(nil, manifest), "NAMESPACE:NAME")
}
