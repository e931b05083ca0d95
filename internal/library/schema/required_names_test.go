package schema

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/library/schema/schematest"
	"github.com/nivara-health/quorate/internal/verify/knownbug"
)

const requiredName = "field account/balances/address"

func TestRollbackMustKeepEveryRequiredName(t *testing.T) {
	withoutField, withField, requiring := newStoringManifest(), newStoringManifest(), newStoringManifest()
	table := withoutField.EntityTypes[2].Tables[0]
	table.Row, requiring.Required = table.Row[:1], []string{requiredName}

	// The requirement outlives a rollback of the version that states it.
	catalog := schematest.NewCatalog(withoutField, requiring, withField)
	require.NoError(t, CheckRollback(catalog, withField))
	require.NoError(t, CheckRollback(catalog, requiring))
	require.ErrorContains(t, CheckRollback(catalog, withoutField), `lacks "`+requiredName+`"`)
	require.ErrorContains(t, CheckRollback(catalog, schematest.NewManifest()), `lacks "`+requiredName+`"`)

	withoutField.Dropped = []string{requiredName}
	require.NoError(t, CheckRollback(catalog, withoutField))
	withoutEntity := schematest.NewManifest()
	withoutEntity.Dropped = []string{"entity account"}
	require.NoError(t, CheckRollback(catalog, withoutEntity))
}

func TestRequiredNameMustBeDeclared(t *testing.T) {
	manifest := newStoringManifest()
	manifest.Required = []string{requiredName}
	require.NoError(t, CheckCompatibility(nil, manifest))
	manifest.Required = []string{requiredName + "es"}
	require.ErrorContains(t, CheckCompatibility(nil, manifest), "is listed in Module.Required, but the module does not declare it")
}

// A rollback to this version is allowed, so the bar of a lost deployment should end with it too.
func TestVersionThatDropsTheParentLacksNoRequiredName(t *testing.T) {
	withoutEntity := schematest.NewManifest()
	withoutEntity.Dropped = []string{"entity account"}
	knownbug.ExpectFailure(t, "bar_ignores_dropped_parent", func() error {
		if name := FindMissingName([]string{requiredName}, withoutEntity); name != "" {
			return fmt.Errorf("%q is missing, although its entity type is dropped", name)
		}
		return nil
	})
}
