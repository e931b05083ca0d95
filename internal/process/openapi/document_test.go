package openapi_test

import (
	"encoding/json"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/process/openapi"
)

// clients/typescript/test/openapi.test.ts validates whole documents against a cluster's responses.

func TestDocumentListsOnlyHandlersThatClientsMayCall(t *testing.T) {
	encoded, err := openapi.BuildDocument(&wire.Manifest{Module: "bank", Handlers: []*wire.Handler{
		{Name: "deposit", Kind: wire.HandlerKind_HANDLER_KIND_COMMAND},
		{Name: "get_balance", Kind: wire.HandlerKind_HANDLER_KIND_QUERY},
		{Name: "expire", Kind: wire.HandlerKind_HANDLER_KIND_COMMAND, HiddenFromClients: true},
		{Name: "settle", Kind: wire.HandlerKind_HANDLER_KIND_CALLBACK},
	}}, nil)
	require.NoError(t, err)
	var document struct{ Paths map[string]any }
	require.NoError(t, json.Unmarshal(encoded, &document))
	require.Equal(t, []string{"/v1/commands/bank/deposit", "/v1/queries/bank/get_balance"}, slices.Sorted(maps.Keys(document.Paths)))
}

func TestIntegerBoundsAreExactAndFieldsKeepTheirOrder(t *testing.T) {
	encoded, err := openapi.BuildDocument(&wire.Manifest{Module: "bank", Handlers: []*wire.Handler{{
		Name: "deposit", Kind: wire.HandlerKind_HANDLER_KIND_COMMAND, Request: []*wire.Field{
			{Name: "z", Kind: wire.FieldKind_FIELD_KIND_INT, BitSize: 64},
			{Name: "y", Kind: wire.FieldKind_FIELD_KIND_UINT, BitSize: 64},
			{Name: "x", Kind: wire.FieldKind_FIELD_KIND_UINT, BitSize: 32},
		},
	}}}, nil)
	require.NoError(t, err)
	require.Contains(t, string(encoded), `"z":{"format":"int64","maximum":9223372036854775807,"minimum":-9223372036854775808,"type":"integer"},`+
		`"y":{"format":"uint64","maximum":18446744073709551615,"minimum":0,"type":"integer"},`+
		`"x":{"format":"int64","maximum":4294967295,"minimum":0,"type":"integer"}`)
}
