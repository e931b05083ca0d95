package schema

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/schema/schematest"
)

// newJobManifest has the job "reprice", whose visit has the fields entity_id, request and row.
func newJobManifest(change func(*wire.Manifest)) *wire.Manifest {
	newStruct := func(number uint32, name string) *wire.Field {
		return &wire.Field{Number: number, Name: name, Kind: wire.FieldKind_FIELD_KIND_STRUCT}
	}
	manifest := &wire.Manifest{
		Module:      "billing",
		EntityTypes: []*wire.EntityType{{Name: "account", Tables: []*wire.Table{{Name: "charges"}}}},
		Handlers: []*wire.Handler{{
			Name: "reprice", Kind: wire.HandlerKind_HANDLER_KIND_COMMAND, HiddenFromClients: true,
			Request:  []*wire.Field{newStruct(3, "request"), schematest.NewString(5, "entity_id"), newStruct(7, "row")},
			Entities: []*wire.EntityDeclaration{{EntityType: "account", IdTemplate: "{entity_id}"}},
		}},
		Targets: []*wire.Target{{Module: "billing", Handler: "reprice" + JobControlSuffix}},
		Jobs:    []*wire.JobDeclaration{{Name: "reprice", EntityType: "account", Table: "charges"}},
	}
	change(manifest)
	return manifest
}

func TestDeploymentChecksJobs(t *testing.T) {
	deployed := newJobManifest(func(*wire.Manifest) {})
	catalog := &wire.Catalog{Modules: []*wire.CatalogModule{{
		Name: "billing", ActiveCodeHash: []byte{1}, Versions: []*wire.ModuleVersion{{CodeHash: []byte{1}, Manifest: deployed}},
	}}}
	added := []*wire.Field{schematest.NewString(1, "payee_id")}
	require.NoError(t, CheckCompatibility(catalog, newJobManifest(func(m *wire.Manifest) { m.Handlers[0].Request[2].Fields = added })),
		"the runtime supplies a field of the row")
	for expectedText, change := range map[string]func(*wire.Manifest){
		"request.payee_id: is newly required": func(m *wire.Manifest) { m.Handlers[0].Request[0].Fields = added },
		`"job reprice"`:                       func(m *wire.Manifest) { m.Jobs, m.Targets = nil, nil },
		"has no such command":                 func(m *wire.Manifest) { m.Jobs = nil },
		"declared twice":                      func(m *wire.Manifest) { m.Jobs = append(m.Jobs, m.Jobs[0]) },
		"is not a table":                      func(m *wire.Manifest) { m.Jobs[0].Table = "other" },
		"no valid index":                      func(m *wire.Manifest) { m.Jobs[0].Index = "other" },
		"no hidden command":                   func(m *wire.Manifest) { m.Handlers[0].HiddenFromClients = false },
		"completion handler":                  func(m *wire.Manifest) { m.Jobs[0].CompletionHandler = "other" },
	} {
		require.ErrorContains(t, CheckCompatibility(catalog, newJobManifest(change)), expectedText)
	}
}
