package server_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/feed"
	"github.com/nivara-health/quorate/internal/library/schema/schematest"
	"github.com/nivara-health/quorate/internal/process/server/servertest"
)

const ledgerRowsRoute = "GET /v1/partitions/0/rows?table=provider/ledger"

func newLedgerManifest(amounts ...*wire.Field) *wire.Manifest {
	manifest := schematest.NewManifest()
	manifest.EntityTypes[1].Tables[0].Row = []*wire.Field{
		{Number: 1, Name: "year", Kind: wire.FieldKind_FIELD_KIND_STRUCT, Fields: amounts},
	}
	return manifest
}

// newLedgerPage has one row, whose field 1.2 is 3.
func newLedgerPage() *wire.FeedResponse {
	return &wire.FeedResponse{
		Tables: []*wire.ExportedTable{{CodeHash: schematest.GetCodeHash(0)}},
		Rows:   feed.AppendRow(nil, []byte("provider:P\x00ledger\x00"), []byte("\x0a\x02\x10\x06")),
	}
}

func TestRowWithAnUnknownFieldNeedsTheCurrentCatalog(t *testing.T) {
	cluster, paid := servertest.StartCluster(t, 1), schematest.NewInt(1, "paid")
	node := cluster.Nodes[0]
	cluster.Deploy(t, newLedgerManifest(paid))
	node.Catalog.Store(cluster.Catalog.Load())
	cluster.Deploy(t, newLedgerManifest(paid), newLedgerManifest(paid, schematest.NewInt(2, "held")))
	node.Intercept(func(_ *wire.Request, respond func(*wire.Response)) {
		respond(&wire.Response{Detail: &wire.Response_Feed{Feed: newLedgerPage()}})
	})
	node.IsControlUnreachable.Store(true)
	requireProblem(t, sendRequest(t, node, ledgerRowsRoute, ""), http.StatusServiceUnavailable, "unavailable", "catalog")
	node.IsControlUnreachable.Store(false)
	require.Contains(t, sendRequest(t, node, ledgerRowsRoute, "").text, `"row":{"year":{"paid":0,"held":3}}`)
}

func TestFieldOfADeploymentThatTheControlGroupLostIsNeverOmitted(t *testing.T) {
	paid := schematest.NewInt(1, "paid")
	for expected, stagedHashes := range map[string][][]byte{
		`"row":{"year":{"paid":0,"held":3}}`: {schematest.GetCodeHash(0), schematest.GetCodeHash(1)},
		`"row_base64":"CgIQBg=="`:            {schematest.GetCodeHash(0)},
	} {
		cluster := servertest.StartCluster(t, 1)
		cluster.Deploy(t, newLedgerManifest(paid))
		node := cluster.Nodes[0]
		node.Intercept(func(request *wire.Request, respond func(*wire.Response)) {
			response := newLedgerPage()
			if request.GetFeed().GetListVersions() {
				response = &wire.FeedResponse{CodeHashes: stagedHashes}
			} else if request.GetFeed().GetReadManifest() != nil {
				response = &wire.FeedResponse{Manifest: wire.Marshal(newLedgerManifest(paid, schematest.NewInt(2, "held")))}
			}
			respond(&wire.Response{Detail: &wire.Response_Feed{Feed: response}})
		})
		require.Contains(t, sendRequest(t, node, ledgerRowsRoute, "").text, expected)
	}
}
