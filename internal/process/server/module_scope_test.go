package server_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/access"
	"github.com/nivara-health/quorate/internal/library/schema/schematest"
	"github.com/nivara-health/quorate/internal/process/server/servertest"
)

func TestScopedTokenAddsNoSendOrCallToAnotherModule(t *testing.T) {
	sender, caller := schematest.NewManifest(), schematest.NewManifest()
	sender.Targets = []*wire.Target{{Module: "payouts", Handler: "pay"}}
	caller.Imports = []*wire.Import{{Module: "payouts", Handler: "pay"}}
	for _, dependent := range []*wire.Manifest{sender, caller} {
		for route, body := range map[string][]byte{
			"POST /v1/modules": execution.CompressArtifact(&wire.Artifact{Manifest: wire.Marshal(dependent)}),
			fmt.Sprintf("POST /v1/modules/claims/versions/%x/activate", schematest.GetCodeHash(0)): nil,
		} {
			cluster := servertest.StartCluster(t, 1)
			deployWithScope := func(modules ...string) reply {
				return sendWithToken(t, cluster.Nodes[0], addToken(cluster.Nodes[0], access.RoleDeploy, modules...), route, string(body))
			}
			cluster.Deploy(t, dependent, schematest.NewManifest())
			requireProblem(t, deployWithScope("claims"), http.StatusForbidden, "forbidden", "payouts/pay")
			require.Equal(t, http.StatusOK, deployWithScope("claims", "payouts").status)
			cluster.Deploy(t, dependent)
			require.Equal(t, http.StatusOK, deployWithScope("claims").status)
		}
	}
}

func TestScopedTokenAddsNoEffect(t *testing.T) {
	newManifest := func(effects ...*wire.Effect) *wire.Manifest {
		manifest := schematest.NewManifest()
		manifest.Effects = effects
		return manifest
	}
	paying := newManifest(&wire.Effect{Name: "payout", Gateway: "bank"})
	for route, body := range map[string][]byte{
		"POST /v1/modules": execution.CompressArtifact(&wire.Artifact{Manifest: wire.Marshal(paying)}),
		fmt.Sprintf("POST /v1/modules/claims/versions/%x/activate", schematest.GetCodeHash(0)): nil,
	} {
		cluster := servertest.StartCluster(t, 1)
		deployWithScope := func(modules ...string) reply {
			return sendWithToken(t, cluster.Nodes[0], addToken(cluster.Nodes[0], access.RoleDeploy, modules...), route, string(body))
		}
		for _, active := range []*wire.Manifest{newManifest(), newManifest(&wire.Effect{Name: "payout", Gateway: "mail"})} {
			cluster.Deploy(t, paying, active)
			requireProblem(t, deployWithScope("claims"), http.StatusForbidden, "forbidden", "emits payout to gateway bank")
			require.Equal(t, http.StatusOK, deployWithScope().status)
		}
		cluster.Deploy(t, paying)
		require.Equal(t, http.StatusOK, deployWithScope("claims").status)
	}
}
