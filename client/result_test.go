package client

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/catalog"
	"github.com/nivara-health/quorate/internal/library/schema/schematest"
)

func newCommittedResult(t *testing.T, value []byte) *Result {
	manifest := schematest.NewManifest()
	manifest.Handlers[0].Result = []*wire.Field{schematest.NewString(1, "cursor"), schematest.NewInt(2, "cents")}
	modules, err := catalog.Compile(schematest.NewCatalog(manifest))
	require.NoError(t, err)
	client := &Client{}
	client.router.topology.Store(&topology{catalog: modules})
	receipt := &wire.Receipt{CodeHash: schematest.GetCodeHash(0), LogIndex: 812}
	return newResult(client, "submit", &wire.Response{Result: value, Receipt: receipt})
}

func TestDecodeKeepsLargeIntegersInUntypedValues(t *testing.T) {
	for cents, expected := range map[int64]any{7: 7.0, 1<<53 + 1: int64(1<<53 + 1), math.MinInt64: int64(math.MinInt64)} {
		var decoded map[string]any
		value := protowire.AppendVarint([]byte("\x0a\x03\uFFFD\x10"), protowire.EncodeZigZag(cents))
		require.NoError(t, newCommittedResult(t, value).Decode(&decoded))
		require.Equal(t, map[string]any{"cursor": "\uFFFD", "cents": expected}, decoded)
	}
}

func TestBinaryStringOfProtocolOneIsAnErrorBesideItsReceipt(t *testing.T) {
	result := newCommittedResult(t, []byte("\x0a\x01\xff"))
	_, err := result.GetJSON()
	require.ErrorContains(t, err, "field cursor: string is not valid UTF-8")
	document, err := result.MarshalJSON()
	require.NoError(t, err)
	require.Contains(t, string(document), `{"result_error":"the handler succeeded`)
	require.Contains(t, string(document), `"log_index":812`)
}
