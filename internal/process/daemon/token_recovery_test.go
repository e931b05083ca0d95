package daemon

import (
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/server"
)

func TestEveryNodeListsAndRevokesTheTokensOfAllConfigs(t *testing.T) {
	const recoveryToken = "recovery"
	nodes := createNodes(t, 3, func(node *config.Node) {
		if node.ID == 3 {
			node.TokenHash = config.HashToken(recoveryToken)
		}
	})
	lostToken := nodes[0].token
	nodes[2].token = recoveryToken
	startNodes(nodes...)
	admin := nodes[2].newClient(recoveryToken)
	require.Eventually(t, func() bool {
		_, err := admin.RevokeToken(t.Context(), nodes[2].URL, config.HashToken(lostToken)[:16])
		return err == nil
	}, testTimeout, 10*pollInterval)
	for _, node := range nodes {
		node.waitForStatus(http.StatusUnauthorized, lostToken)
		node.waitForStatus(http.StatusOK, recoveryToken)
	}
}

func TestFullActionSpoolKeepsAReserveForAdministrators(t *testing.T) {
	spool := &actionSpool{directory: t.TempDir(), logger: slog.New(slog.DiscardHandler)}
	addFiles := func(prefix string, count int) {
		for index := range count {
			require.NoError(t, os.WriteFile(filepath.Join(spool.directory, fmt.Sprint(prefix, index, actionFileSuffix)), nil, 0o600))
		}
	}
	addFiles("deploy", maxSpooledActionCount)
	require.ErrorContains(t, spool.BeginAction(&wire.OperatorAction{Id: []byte{1}}, server.ActionPriorityDefault), "10000 actions")
	require.NoError(t, spool.BeginAction(&wire.OperatorAction{Id: []byte{2}}, server.ActionPriorityAdmin))
	addFiles("admin", reservedActionCount-1)
	require.ErrorContains(t, spool.BeginAction(&wire.OperatorAction{Id: []byte{3}}, server.ActionPriorityAdmin), "11000 actions")
	require.NoError(t, spool.BeginAction(&wire.OperatorAction{Id: []byte{4}}, server.ActionPriorityRecovery))
}
