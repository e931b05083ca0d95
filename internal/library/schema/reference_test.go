package schema

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/schema/schematest"
)

func newReferenceManifest() (*wire.Manifest, *wire.EntityType) {
	manifest, fees := schematest.NewManifest(), &wire.EntityType{Name: "fees", Tables: []*wire.Table{{
		Name: ReferenceTableName, Kind: wire.TableKind_TABLE_KIND_REFERENCE, Row: []*wire.Field{schematest.NewInt(1, "cents")},
	}}}
	manifest.EntityTypes = append(manifest.EntityTypes, fees)
	return manifest, fees
}

func TestNamesOfAReferenceTableArePermanent(t *testing.T) {
	deployed, _ := newReferenceManifest()
	for name, change := range map[string]func(*wire.EntityType){
		"reference fees":   func(fees *wire.EntityType) { fees.Name = "prices" },
		"field fees/cents": func(fees *wire.EntityType) { fees.Tables[0].Row = nil },
	} {
		candidate, fees := newReferenceManifest()
		change(fees)
		require.ErrorContains(t, CheckCompatibility(schematest.NewCatalog(deployed), candidate), `under "`+name+`";`)
		candidate.Dropped = []string{name}
		require.NoError(t, CheckCompatibility(schematest.NewCatalog(deployed), candidate))
	}
}

func TestReferenceTableMustBeTheOnlyDeclaration(t *testing.T) {
	manifest, _ := newReferenceManifest()
	handler := manifest.Handlers[0]
	handler.Entities = append(handler.Entities, &wire.EntityDeclaration{EntityType: "fees", IdTemplate: ReferenceEntityID})
	_, err := Compile(manifest)
	require.ErrorContains(t, err, "must declare it alone")
}
