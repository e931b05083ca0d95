package schema

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/schema/schematest"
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

// A rollback to this version is allowed, so it also closes a lost deployment.
func TestVersionThatDropsTheParentLacksNoRequiredName(t *testing.T) {
	withoutEntity := schematest.NewManifest()
	withoutEntity.Dropped = []string{"entity account"}
	require.Empty(t, FindMissingName([]string{requiredName}, withoutEntity))
	require.Equal(t, "table account.old/rows", FindMissingName([]string{"table account.old/rows"}, withoutEntity))
}

func TestParentNameReversesTheListOfStoredNames(t *testing.T) {
	manifest := newStoringManifest()
	nested := []*wire.Field{{Name: "outer", Fields: []*wire.Field{{Name: "inner"}}}}
	manifest.Effects = append(manifest.Effects, &wire.Effect{Name: "pay.v2", Gateway: "bank.eu", Callback: "paid", Payload: nested})
	manifest.EntityTypes = append(manifest.EntityTypes, &wire.EntityType{Name: "a.b", Timers: []string{"c.d"}, Tables: []*wire.Table{{Name: "e.f", Row: nested}}})
	var verifyChildren func(parent storedName)
	verifyChildren = func(parent storedName) {
		for _, child := range parent.children {
			require.Equal(t, parent.text, getParentName(child.text), child.text)
			verifyChildren(child)
		}
	}
	verifyChildren(storedName{children: listStoredNames(manifest)})
	require.Equal(t, "reference prices", getParentName("field prices/cents"))
}
