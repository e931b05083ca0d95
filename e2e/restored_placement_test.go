package e2e

import (
	"context"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/config"
)

func TestRestoredNodeRefusesAPlacementThatWasEditedBeforeItsFirstStart(t *testing.T) {
	t.Parallel()
	runForEachRelease(t, func(t *testing.T, source release) {
		f, _ := unpackFormatFixture(t, source.getFixturePath())
		configPath := f.restoreBackup("--node-url", "http://"+listLoopbackAddresses(reserveBasePort(t), 1)[0]).getPath("n1.json")
		node, err := config.ReadNode(configPath)
		require.NoError(t, err)
		node.Cluster.Placement.NamedGroups, node.UseHugePages = map[string]group.ID{"edited": 1}, false
		require.NoError(t, config.WriteJSONFile(configPath, node))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		output, _ := exec.CommandContext(ctx, executable, "node", "--config", configPath).CombinedOutput()
		require.Contains(t, string(output), "cluster.placement differs")
	})
}
