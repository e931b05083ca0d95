package client_test

import (
	"crypto/sha256"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/access"
	"github.com/nivara-health/quorate/internal/library/catalog"
	"github.com/nivara-health/quorate/internal/process/server/servertest"
)

func TestCompleteRevocationNeedsOnlyOneReachableNode(t *testing.T) {
	cluster := servertest.StartCluster(t, 3)
	cluster.Nodes[1].Kill()
	cluster.Nodes[2].Kill()
	revoked := &wire.Credential{TokenHash: make([]byte, sha256.Size), Name: "leaked", Roles: []string{"read"}, Revoked: true}
	withRevocation, err := catalog.Compile(&wire.Catalog{
		Modules: cluster.Catalog.Load().GetWireCatalog().Modules, Credentials: []*wire.Credential{revoked},
	})
	require.NoError(t, err)
	cluster.Catalog.Store(withRevocation)
	connection, err := client.New(client.Config{URLs: cluster.GetURLs()[:1], Token: servertest.Token, DisableDirectRouting: true})
	require.NoError(t, err)
	defer connection.Close()
	require.NoError(t, connection.RevokeTokenEverywhere(t.Context(), access.GetTokenID(revoked)))
}
