package server_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/access"
	"github.com/nivara-health/quorate/internal/library/schema/schematest"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/process/server/servertest"
)

// The backend accepts every deployment, like a control leader of a release that ignores the feature.
func TestNodeRefusesAFeatureOfALaterProtocol(t *testing.T) {
	manifest := schematest.NewManifest()
	manifest.Indexes = []*wire.TableIndex{{Name: "by_id"}}
	node := servertest.StartCluster(t, 1).Nodes[0]
	deploy := func() reply {
		artifact := execution.CompressArtifact(&wire.Artifact{Manifest: wire.Marshal(manifest)})
		return sendWithToken(t, node, addToken(node, access.RoleDeploy), "POST /v1/modules", string(artifact))
	}
	requireProblem(t, deploy(), http.StatusBadRequest, "invalid_request", "finalize-upgrade")
	node.Host.ProtocolVersion.Store(version.Fourth)
	require.Equal(t, http.StatusOK, deploy().status)
}
