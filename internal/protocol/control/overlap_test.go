package control_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/wire"
)

func TestSendIsCheckedAgainstAPendingDeployment(t *testing.T) {
	sender := execution.CompressArtifact(&wire.Artifact{Wasm: []byte("1"), Manifest: wire.Marshal(&wire.Manifest{
		Module: "sender", EntityTypes: []*wire.EntityType{{Name: "order"}}, Targets: []*wire.Target{{Module: "counter", Handler: "absent"}},
		Handlers: []*wire.Handler{{
			Name: "send", Kind: wire.HandlerKind_HANDLER_KIND_COMMAND, Entities: []*wire.EntityDeclaration{{EntityType: "order", IdTemplate: "home"}},
		}},
	})})
	for _, artifacts := range [][2][]byte{{sender, firstVersion}, {firstVersion, sender}} {
		f := newFixture(t)
		f.partitions[0].isDown = true
		require.Equal(t, wire.Code_CODE_OK, f.deploy(1, artifacts[0]).Code)
		require.Contains(t, f.deploy(2, artifacts[1]).Message, "the receiver has no such command")
	}
}
