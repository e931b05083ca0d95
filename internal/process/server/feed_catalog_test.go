package server_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/feed"
	"github.com/nivara-health/quorate/internal/library/schema/schematest"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/process/server/servertest"
)

func TestRowWithAnUnknownFieldNeedsTheCurrentCatalog(t *testing.T) {
	newManifest := func(amounts ...*wire.Field) *wire.Manifest {
		manifest := schematest.NewManifest()
		manifest.EntityTypes[1].Tables[0].Row = []*wire.Field{
			{Number: 1, Name: "year", Kind: wire.FieldKind_FIELD_KIND_STRUCT, Fields: amounts},
		}
		return manifest
	}
	cluster, paid := servertest.StartCluster(t, 1), schematest.NewInt(1, "paid")
	node := cluster.Nodes[0]
	cluster.Deploy(t, newManifest(paid))
	node.Catalog.Store(cluster.Catalog.Load())
	cluster.Deploy(t, newManifest(paid), newManifest(paid, schematest.NewInt(2, "held")))
	node.Host.ProtocolVersion.Store(version.Second)
	node.Intercept(func(_ *wire.Request, respond func(*wire.Response)) {
		respond(&wire.Response{Detail: &wire.Response_Feed{Feed: &wire.FeedResponse{
			Tables: []*wire.ExportedTable{{CodeHash: schematest.GetCodeHash(0)}},
			Rows:   feed.AppendRow(nil, []byte("provider:P\x00ledger\x00"), []byte("\x0a\x02\x10\x06")),
		}}})
	})
	const route = "GET /v1/partitions/0/rows?table=provider/ledger"
	node.IsControlUnreachable.Store(true)
	requireProblem(t, sendRequest(t, node, route, ""), http.StatusServiceUnavailable, "unavailable", "catalog")
	node.IsControlUnreachable.Store(false)
	require.Contains(t, sendRequest(t, node, route, "").text, `"row":{"year":{"paid":0,"held":3}}`)
}
