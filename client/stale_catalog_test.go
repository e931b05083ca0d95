package client_test

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/catalog"
	"github.com/nivara-health/quorate/internal/library/schema/schematest"
	"github.com/nivara-health/quorate/internal/process/server/servertest"
)

// deployAddedCommand deploys a version with the command "added".
func deployAddedCommand(t *testing.T, cluster *servertest.Cluster) client.Command {
	manifest, command := schematest.NewManifest(), sampleCommand
	added := manifest.Handlers[0].CloneVT()
	added.Name, command.Name = "added", "added"
	manifest.Handlers = append(manifest.Handlers, added)
	cluster.Deploy(t, schematest.NewManifest(), manifest)
	return command
}

func TestUnconfirmedCatalogRefusesNoRequestForGood(t *testing.T) {
	cluster := servertest.StartCluster(t, 3)
	connections := make([]*client.Client, 20)
	for index := range connections {
		connections[index] = newClient(t, cluster, client.Config{DisableRetries: index == 0})
	}
	for _, node := range cluster.Nodes {
		node.IsControlUnreachable.Store(true)
	}
	command := deployAddedCommand(t, cluster)
	_, err := connections[0].Submit(t.Context(), command)
	require.Equal(t, client.CodeUnavailable, client.GetCode(err), err)

	cluster.Nodes[2].IsControlUnreachable.Store(false)
	for _, connection := range connections[1:] {
		mustSubmit(t, connection, command)
	}
}

func TestNodeWithAnUnconfirmedCatalogAnswersUnavailable(t *testing.T) {
	cluster := servertest.StartCluster(t, 1)
	id := newClient(t, cluster, client.Config{}).NewCommandID()
	cluster.Nodes[0].IsControlUnreachable.Store(true)
	for route, expected := range map[string]int{
		"POST /v1/commands/claims/submit": http.StatusOK,
		"POST /v1/commands/claims/added":  http.StatusServiceUnavailable,
		"POST /v1/queries/added/get":      http.StatusServiceUnavailable,
		"GET /v1/modules":                 http.StatusServiceUnavailable,
	} {
		method, path, _ := strings.Cut(route, " ")
		request, err := http.NewRequestWithContext(t.Context(), method, cluster.Nodes[0].URL+path, strings.NewReader(schematest.ClaimJSON))
		require.NoError(t, err)
		request.Header = http.Header{"Authorization": {"Bearer " + servertest.Token}, "Idempotency-Key": {id.String()}}
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, expected, response.StatusCode, route)
	}
}

// connectAfterDeployment returns a client and a node that know a second version, and the catalog that lacks it.
func connectAfterDeployment(t *testing.T) (cluster *servertest.Cluster, connection *client.Client, earlier *catalog.Catalog) {
	cluster = servertest.StartCluster(t, 1)
	earlier = cluster.Catalog.Load()
	deployAddedCommand(t, cluster)
	cluster.Nodes[0].Catalog.Store(cluster.Catalog.Load())
	return cluster, newClient(t, cluster, client.Config{}), earlier
}

func TestRequestOfALostVersionIsNotExecuted(t *testing.T) {
	cluster, connection, earlier := connectAfterDeployment(t)
	source := earlier.GetWireCatalog().CloneVT()
	source.Epoch++
	restored, err := catalog.Compile(source)
	require.NoError(t, err)
	cluster.Catalog.Store(restored)
	cluster.Nodes[0].Catalog.Store(restored)

	_, err = connection.Submit(t.Context(), sampleCommand)
	require.Equal(t, client.CodeUnavailable, client.GetCode(err), err)
	require.ErrorContains(t, err, "was encoded for module version")
	require.NotErrorIs(t, err, context.DeadlineExceeded)
	mustSubmit(t, connection, sampleCommand)
}

func TestNodeWithAnEarlierCatalogExecutesARequestOfALaterVersion(t *testing.T) {
	cluster, connection, earlier := connectAfterDeployment(t)
	cluster.Nodes[0].Catalog.Store(earlier)
	mustSubmit(t, connection, sampleCommand)
}

func TestCommandIsRetriedDuringTheFirstDeployment(t *testing.T) {
	cluster := servertest.StartCluster(t, 1)
	source := cluster.Catalog.Load().GetWireCatalog().CloneVT()
	for _, module := range source.Modules {
		module.ActiveCodeHash = nil
	}
	inactive, err := catalog.Compile(source)
	require.NoError(t, err)
	cluster.Catalog.Store(inactive)
	cluster.Nodes[0].Catalog.Store(inactive)

	// Only a call that is retried lasts until its timeout.
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	_, err = newClient(t, cluster, client.Config{}).Submit(ctx, sampleCommand)
	require.Equal(t, client.CodeUnavailable, client.GetCode(err), err)
	require.ErrorIs(t, err, context.DeadlineExceeded)
}
