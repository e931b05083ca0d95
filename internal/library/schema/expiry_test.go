package schema

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

func newExpiringManifest() *wire.Manifest {
	return &wire.Manifest{
		Module:   "billing",
		Handlers: []*wire.Handler{{Name: "expire", Kind: wire.HandlerKind_HANDLER_KIND_CALLBACK}},
		EntityTypes: []*wire.EntityType{{Name: "account", Tables: []*wire.Table{{Name: "invoices", Row: []*wire.Field{
			{Number: 1, Name: "note", Kind: wire.FieldKind_FIELD_KIND_STRING},
			{Number: 2, Name: "time", Kind: wire.FieldKind_FIELD_KIND_INT, BitSize: 64},
		}}}}},
		Expiries:         []*wire.TableExpiry{{EntityType: "account", Table: "invoices", TimeField: "time", Handler: "expire"}},
		ExpiringKeyTypes: []string{"account"},
	}
}

func TestInvalidExpiryIsRefusedButStillCompiles(t *testing.T) {
	for expected, change := range map[string]func(*wire.Manifest){
		"has no such table":            func(m *wire.Manifest) { m.Expiries[0].Table = "other" },
		"is not an expiry handler":     func(m *wire.Manifest) { m.Expiries[0].Handler = "other" },
		"is not a top-level int64":     func(m *wire.Manifest) { m.Expiries[0].TimeField = "note" },
		"declared twice":               func(m *wire.Manifest) { m.Expiries = append(m.Expiries, m.Expiries[0]) },
		"no entity type of the module": func(m *wire.Manifest) { m.ExpiringKeyTypes[0] = "other" },
		"no table has an expiry":       func(m *wire.Manifest) { m.Expiries = nil },
	} {
		manifest := newExpiringManifest()
		change(manifest)
		require.ErrorContains(t, CheckCompatibility(nil, manifest), expected)
		module, err := Compile(manifest)
		require.NoError(t, err)
		require.False(t, module.HasExpiry())
	}
}

func TestNoVersionWithoutExpiryFollowsOneWithIt(t *testing.T) {
	expiring, earlier := newExpiringManifest(), newExpiringManifest()
	earlier.Expiries, earlier.ExpiringKeyTypes = nil, nil
	deployed := &wire.CatalogModule{Name: "billing", Versions: []*wire.ModuleVersion{{Manifest: earlier}}}
	catalog := &wire.Catalog{Modules: []*wire.CatalogModule{deployed}}
	require.NoError(t, CheckCompatibility(catalog, expiring))

	deployed.Versions = append(deployed.Versions, &wire.ModuleVersion{Manifest: expiring})
	require.ErrorContains(t, CheckRollback(catalog, earlier), "without an expiry handler")
	require.ErrorContains(t, CheckCompatibility(catalog, earlier), "without an expiry handler")
	require.NoError(t, CheckRollback(catalog, expiring))
}

func TestRowTimeIsReadFromItsField(t *testing.T) {
	module, err := Compile(newExpiringManifest())
	require.NoError(t, err)
	for row, expected := range map[string]int64{"": 0, "\x0a\x01x": 0, "\x0a\x01x\x10\x54": 42, "\x10\x01": -1, "\x0a\x7f": 0} {
		require.Equal(t, expected, module.FindExpiry("account", "invoices").ReadUnixSeconds([]byte(row)))
	}
}

func TestNoVersionIgnoresTheExpiryOfOneOfItsTables(t *testing.T) {
	addNotes := func(expiries ...*wire.TableExpiry) *wire.Manifest {
		manifest := newExpiringManifest()
		tables := &manifest.EntityTypes[0].Tables
		*tables = append(*tables, &wire.Table{Name: "notes", Row: (*tables)[0].Row})
		manifest.Expiries = append(manifest.Expiries, expiries...)
		return manifest
	}
	hiding, ignoring := newExpiringManifest(), addNotes()
	checking := addNotes(&wire.TableExpiry{EntityType: "account", Table: "notes", Handler: "expire"})
	expiring := addNotes(&wire.TableExpiry{EntityType: "account", Table: "notes", TimeField: "time", Handler: "expire"})
	catalog := &wire.Catalog{Modules: []*wire.CatalogModule{{
		Name: "billing", Versions: []*wire.ModuleVersion{{Manifest: hiding}, {Manifest: ignoring}, {Manifest: checking}, {Manifest: expiring}},
	}}}
	require.ErrorContains(t, CheckRollback(catalog, ignoring), "without an expiry handler for table account/notes")
	require.ErrorContains(t, CheckCompatibility(catalog, ignoring), "without an expiry handler for table account/notes")
	require.ErrorContains(t, CheckRollback(catalog, checking), "ignores time field time of table account/notes")
	require.NoError(t, CheckCompatibility(catalog, checking))
	require.NoError(t, CheckRollback(catalog, hiding))
	require.NoError(t, CheckRollback(catalog, expiring))
}
