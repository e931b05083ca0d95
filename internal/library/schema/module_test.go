package schema

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/schema/schematest"
)

func TestCompileIndexesDeclarations(t *testing.T) {
	module, err := Compile(schematest.NewManifest())
	require.NoError(t, err)
	require.Equal(t, 1, module.GetHandler("get").Index)
	require.Nil(t, module.GetHandler("absent"))
	require.Equal(t, "bank", module.GetEffect("payout").Gateway)
	require.Contains(t, module.GetTables("member"), "totals")
	require.NotContains(t, module.GetTables("provider"), "totals")
}

func TestCompileRefusesInvalidManifests(t *testing.T) {
	setHome := func(text string) func(*wire.Manifest) {
		return func(m *wire.Manifest) { m.Handlers[0].Entities[0].IdTemplate = text }
	}
	for expected, change := range map[string]func(*wire.Manifest){
		"module: name must match":               func(m *wire.Manifest) { m.Module = "a/b" },
		"at most 64 bytes":                      func(m *wire.Manifest) { m.Handlers[0].Name = strings.Repeat("a", 65) },
		`entity type "a:b"`:                     func(m *wire.Manifest) { m.EntityTypes[0].Name = "a:b" },
		`handler "submit": name is declared`:    func(m *wire.Manifest) { m.Handlers[1].Name = "submit" },
		"kind 0 is unknown":                     func(m *wire.Manifest) { m.Handlers[0].Kind = 0 },
		"declares 0 entities":                   func(m *wire.Manifest) { m.Handlers[0].Entities = nil },
		"entity type is not declared":           func(m *wire.Manifest) { m.Handlers[0].Entities[0].EntityType = "plan" },
		`table "ledger" is not declared`:        func(m *wire.Manifest) { m.Handlers[0].Entities[0].Rows[0].Table = "ledger" },
		"field member_id: repeats":              func(m *wire.Manifest) { m.Handlers[0].Request[1].Number = 1 },
		"field claim_id: number is 0":           func(m *wire.Manifest) { m.Handlers[0].Request[0].Number = 0 },
		"field lines.billed_cents: bit size":    func(m *wire.Manifest) { m.Handlers[0].Result[4].Fields[1].BitSize = 7 },
		`"get" is not a callback`:               func(m *wire.Manifest) { m.Effects[0].Callback = "get" },
		`"member_id" is not a required string`:  func(m *wire.Manifest) { m.Handlers[0].Request[1].Optional = true },
		`"lines.procedure_code" is not a requi`: setHome("{lines.procedure_code}"),
		"unbalanced braces":                     setHome("{member_id"),
		"prefix length":                         setHome("{member_id:0}"),
		"ID template is empty":                  setHome(""),
		"nested deeper than 16": func(m *wire.Manifest) {
			for range MaxDepth {
				m.Effects[0].Payload = []*wire.Field{{Number: 1, Name: "a", Kind: wire.FieldKind_FIELD_KIND_STRUCT, Fields: m.Effects[0].Payload}}
			}
		},
	} {
		manifest := schematest.NewManifest()
		change(manifest)
		_, err := Compile(manifest)
		require.ErrorContains(t, err, expected)
	}
}

func TestCheckCompatibility(t *testing.T) {
	catalog := schematest.NewCatalog(schematest.NewManifest())
	appendRequestField := func(m *wire.Manifest, field *wire.Field) {
		m.Handlers[0].Request = append(m.Handlers[0].Request, field)
	}
	for expected, change := range map[string]func(*wire.Manifest){
		"home changes from member:{member_id}":         func(m *wire.Manifest) { m.Handlers[0].Entities[0].IdTemplate = "{claim_id}" },
		"handler get: kind changes":                    func(m *wire.Manifest) { m.Handlers[1].Kind = wire.HandlerKind_HANDLER_KIND_COMMAND },
		"field note: is newly required":                func(m *wire.Manifest) { appendRequestField(m, schematest.NewString(6, "note")) },
		"field lines.billed_cents: type changes":       func(m *wire.Manifest) { m.Handlers[0].Request[4].Fields[1].BitSize = 32 },
		"field claim_id: number changes from 1 to 9":   func(m *wire.Manifest) { m.Handlers[0].Request[0].Number = 9 },
		"field owed: reuses number 1 of field paid_ce": func(m *wire.Manifest) { m.EntityTypes[0].Tables[0].Row[0].Name = "owed" },
		"payload: field amount_cents: type changes":    func(m *wire.Manifest) { m.Effects[0].Payload[0].Repeated = true },
		`stored under "effect payout"`:                 func(m *wire.Manifest) { m.Effects = nil },
		`stored under "callback payout/record"`:        func(m *wire.Manifest) { m.Effects[0].Callback = "" },
		"entity type member belongs to that module":    func(m *wire.Manifest) { m.Module = "other" },
		"effect payout belongs to that module": func(m *wire.Manifest) {
			m.Module, m.EntityTypes, m.Handlers = "other", nil, m.Handlers[2:]
		},
	} {
		candidate := schematest.NewManifest()
		change(candidate)
		require.ErrorContains(t, CheckCompatibility(catalog, candidate), expected)
	}

	second := schematest.NewManifest()
	appendRequestField(second, schematest.NewOptional(schematest.NewString(6, "note")))
	second.EntityTypes[0].Tables[0].Row = []*wire.Field{schematest.NewString(2, "label")}
	second.Handlers = append(second.Handlers[:1], second.Handlers[2])
	second.Dropped = []string{"field member/totals/paid_cents"}
	require.NoError(t, CheckCompatibility(catalog, second))
	catalog = schematest.NewCatalog(schematest.NewManifest(), second)
	reverted := schematest.NewManifest()
	reverted.Dropped = []string{"field member/totals/label"}
	require.NoError(t, CheckCompatibility(catalog, reverted))

	third := second.CloneVT()
	third.Dropped = nil
	third.EntityTypes[0].Tables[0].Row = []*wire.Field{schematest.NewString(1, "paid_cents")}
	require.ErrorContains(t, CheckCompatibility(catalog, third), "type changes from int64 to string", "only the first version had the field")
}

func FuzzCompile(f *testing.F) {
	f.Add(wire.Marshal(schematest.NewManifest()))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		manifest := &wire.Manifest{}
		if manifest.UnmarshalVT(encoded) != nil {
			return
		}
		if module, err := Compile(manifest); err == nil {
			require.NoError(t, CheckCompatibility(schematest.NewCatalog(manifest), manifest))
			for _, handler := range manifest.Handlers {
				_, _ = module.GetHandler(handler.Name).Resolve(nil)
			}
		}
	})
}
