package httpgateway_test

import (
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/protocol/executor/httpgateway"
)

func TestBlockedCredentialFileTimesOutAndDelaysNoOtherGateway(t *testing.T) {
	tokenPath := filepath.Join(t.TempDir(), "token")
	require.NoError(t, os.WriteFile(tokenPath, []byte("old"), 0o600))
	gateways := []config.Gateway{{Name: "blocked", URL: "http://127.0.0.1", BearerTokenFile: tokenPath}, {Name: "other", URL: "http://127.0.0.1"}}
	client := httpgateway.New()
	require.NoError(t, client.AddGateways(gateways, slog.New(slog.DiscardHandler)))
	t.Cleanup(client.Close)
	oldScope := client.GetScope(&gateways[0])

	require.NoError(t, syscall.Mkfifo(tokenPath+".fifo", 0o600))
	require.NoError(t, os.Rename(tokenPath+".fifo", tokenPath))
	finishedNames := make(chan string, len(gateways))
	client.ReloadCredentials(&gateways[0], func() { finishedNames <- "blocked" })
	writer, err := os.OpenFile(tokenPath, os.O_WRONLY, 0) // It returns once the read has begun.
	require.NoError(t, err)
	t.Cleanup(func() { _ = writer.Close() })
	client.ReloadCredentials(&gateways[1], func() { finishedNames <- "other" })

	for _, expectedName := range []string{"other", "blocked"} {
		select {
		case name := <-finishedNames:
			require.Equal(t, expectedName, name)
		case <-time.After(20 * time.Second):
			require.FailNow(t, "the reload has not finished", "gateway %s", expectedName)
		}
	}
	require.Equal(t, oldScope, client.GetScope(&gateways[0]))
}
