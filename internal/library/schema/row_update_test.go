package schema_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/schema"
)

func TestInvalidUpdateIsRefusedByADeploymentAndIgnoredOnceStaged(t *testing.T) {
	for expected, change := range map[string]func(*wire.Manifest){
		"":                                     func(*wire.Manifest) {},
		`"total.sum" is not a top-level`:       func(m *wire.Manifest) { m.Effects[0].AppliedUpdate.Assignments[0] = "total.sum = 1" },
		`"total.count" is not a top-level`:     func(m *wire.Manifest) { m.EntityTypes[0].Tables[0].Row[0].Repeated = true },
		`entity type owner has no table "any"`: func(m *wire.Manifest) { m.Effects[0].AppliedUpdate.Rows[0].Table = "any" },
		"no entity type or no callback":        func(m *wire.Manifest) { m.Effects[0].Callback = "" },
	} {
		count := &wire.Field{Number: 1, Name: "count", Kind: wire.FieldKind_FIELD_KIND_INT, BitSize: 64}
		manifest := &wire.Manifest{
			Module: "module", Handlers: []*wire.Handler{{Name: "record", Kind: wire.HandlerKind_HANDLER_KIND_CALLBACK}},
			EntityTypes: []*wire.EntityType{{
				Name: "owner", Effects: []string{"pay"}, Tables: []*wire.Table{{Name: "total", Kind: wire.TableKind_TABLE_KIND_RECORD, Row: []*wire.Field{count}}},
			}},
			Effects: []*wire.Effect{{Name: "pay", Gateway: "bank", Callback: "record", AppliedUpdate: &wire.RowUpdate{
				Rows: []*wire.RowDeclaration{{Table: "total"}}, Assignments: []string{"total.count += 1"},
			}}},
		}
		change(manifest)
		module, err := schema.Compile(manifest)
		require.NoError(t, err)
		require.Equal(t, expected == "", module.GetAppliedUpdate("pay") != nil)
		if err = schema.CheckCompatibility(nil, manifest); expected == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, expected)
		}
	}
}
