package schema

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/schema/schematest"
)

func newStoringManifest() *wire.Manifest {
	manifest := schematest.NewManifest()
	address := &wire.Field{Number: 2, Name: "address", Kind: wire.FieldKind_FIELD_KIND_STRUCT}
	address.Fields = []*wire.Field{schematest.NewString(1, "city")}
	manifest.EntityTypes = append(manifest.EntityTypes, &wire.EntityType{
		Name: "account", Timers: []string{"expiry"}, Effects: []string{"payout"},
		Tables: []*wire.Table{{
			Name: "balances", Kind: wire.TableKind_TABLE_KIND_KEYED, Row: []*wire.Field{schematest.NewInt(1, "cents"), address},
		}},
	})
	return manifest
}

func TestDeploymentThatOrphansANameMustDeclareIt(t *testing.T) {
	getRow := func(m *wire.Manifest) []*wire.Field { return m.EntityTypes[2].Tables[0].Row }
	for name, change := range map[string]func(*wire.Manifest){
		"entity account":                      func(m *wire.Manifest) { m.EntityTypes = m.EntityTypes[:2] },
		"table account/balances":              func(m *wire.Manifest) { m.EntityTypes[2].Tables[0].Name = "funds" },
		"field account/balances/cents":        func(m *wire.Manifest) { getRow(m)[0] = schematest.NewInt(3, "amount") },
		"field account/balances/address.city": func(m *wire.Manifest) { getRow(m)[1].Fields = nil },
		"timer account/expiry":                func(m *wire.Manifest) { m.EntityTypes[2].Timers[0] = "deadline" },
		"effect payout":                       func(m *wire.Manifest) { m.Effects[0].Name = "payment" },
		"payload payout/amount_cents":         func(m *wire.Manifest) { m.Effects[0].Payload = nil },
		"gateway payout/bank":                 func(m *wire.Manifest) { m.Effects[0].Gateway = "other_bank" },
		"callback payout/record":              func(m *wire.Manifest) { m.Effects[0].Callback = "" },
	} {
		candidate := newStoringManifest()
		change(candidate)
		// In the second catalog, only a version that is no longer active has the name.
		for _, catalog := range []*wire.Catalog{
			schematest.NewCatalog(newStoringManifest()), schematest.NewCatalog(newStoringManifest(), candidate.CloneVT()),
		} {
			candidate.Dropped = nil
			require.ErrorContains(t, CheckCompatibility(catalog, candidate), `stored under "`+name+`";`)
			candidate.Dropped = []string{name}
			require.NoError(t, CheckCompatibility(catalog, candidate))
		}
		unchanged := newStoringManifest()
		unchanged.Dropped = []string{name}
		_, err := Compile(unchanged)
		require.ErrorContains(t, err, "still declares it")
	}
}

func TestDeploymentMayNotMoveDataUnderTheSameName(t *testing.T) {
	catalog, candidate := schematest.NewCatalog(newStoringManifest()), newStoringManifest()
	candidate.EntityTypes[2].Tables[0].Kind = wire.TableKind_TABLE_KIND_RECORD
	require.ErrorContains(t, CheckCompatibility(catalog, candidate), "changes between a record and a table")

	candidate = newStoringManifest()
	candidate.EntityTypes[0].Effects, candidate.EntityTypes[2].Effects = []string{"payout"}, nil
	require.ErrorContains(t, CheckCompatibility(catalog, candidate), "entity type changes from account to member")
}

func TestRollbackUndoesAnAdditionButNotARename(t *testing.T) {
	first, added, renamed := schematest.NewManifest(), newStoringManifest(), newStoringManifest()
	require.NoError(t, CheckRollback(schematest.NewCatalog(first, added), first))
	require.Equal(t, []string{"entity account"}, ListHiddenNames(added, first))
	released := newStoringManifest()
	released.EntityTypes[2].Timers = nil
	require.Empty(t, ListHiddenNames(added, released), "a manifest of the first release omits its timers")

	renamed.EntityTypes[2].Tables[0].Name, renamed.Dropped = "funds", []string{"table account/balances"}
	require.ErrorContains(t, CheckRollback(schematest.NewCatalog(added, renamed), added),
		`hide the data under "table account/funds" and read stale data under "table account/balances"`)
	require.NoError(t, CheckRollback(schematest.NewCatalog(renamed, added), renamed), "the drop is declared")
}

func TestTwoRollbacksDoNotUndoARename(t *testing.T) {
	original, migrating, renamed := newStoringManifest(), newStoringManifest(), newStoringManifest()
	renamed.EntityTypes[2].Tables[0].Name, renamed.Dropped = "funds", []string{"table account/balances"}
	migrating.EntityTypes[2].Tables = append(migrating.EntityTypes[2].Tables, renamed.EntityTypes[2].Tables[0])
	require.NoError(t, CheckRollback(schematest.NewCatalog(original, migrating), original))

	catalog := schematest.NewCatalog(original, migrating, renamed)
	require.NoError(t, CheckRollback(catalog, migrating))
	catalog.Modules[0].ActiveCodeHash = catalog.Modules[0].Versions[1].CodeHash
	require.ErrorContains(t, CheckRollback(catalog, original), `read stale data under "table account/balances"`)
}
