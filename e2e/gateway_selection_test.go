//go:build long

package e2e

import (
	"encoding/json"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/config"
)

func TestCommandsCoverEveryGatewayOrAskForOne(t *testing.T) {
	n := startNightlyTestWithConfig(t, func(node *config.Node) {
		bank := node.Cluster.Gateways[len(node.Cluster.Gateways)-1]
		node.Cluster.Gateways = []config.Gateway{bank, bank}
		node.Cluster.Gateways[0].Name = "ach"
	})
	requirePaused := func(expected ...string) {
		t.Helper()
		status, err := n.old.Client.GetStatus(t.Context())
		require.NoError(t, err)
		var paused []string
		for _, outbox := range status.Partitions[1].Outboxes {
			if outbox.Paused {
				paused = append(paused, outbox.Gateway)
			}
		}
		require.Equal(t, expected, paused)
	}
	n.run(0, "effects", "pause")
	requirePaused("ach", "bank")
	n.runTransfer("2027-01-01")
	require.Contains(t, n.run(0, "effects", "list", "--pending").stdout, " bank ")
	require.NotContains(t, n.run(0, "effects", "list", "--pending", "--gateway", "ach").stdout, " bank ")
	intents, err := n.old.Client.ListEffects(t.Context(), client.EffectFilter{Partition: 1, Pending: true})
	require.NoError(t, err)
	require.Len(t, intents, 1)
	require.Regexp(t, "(?s)Gateway ach: .*Gateway bank: ", n.run(0, "effects", "lost").stderr)

	require.Contains(t, n.run(2, "effects", "resume").stderr, "expected one of ach, bank")
	operation := client.EffectOperation{Partition: 1, Action: client.EffectResume, ID: n.old.Client.NewCommandID()}
	require.ErrorContains(t, n.old.Client.OperateEffects(t.Context(), operation), "field gateway is missing")
	n.run(0, "effects", "resume", "--gateway", "bank")
	requirePaused("ach")
	n.requirePaid(8000)

	n.run(0, "effects", "resume", "--gateway", "ach")
	operation.Action = client.EffectPause
	require.NoError(t, n.old.Client.OperateEffects(t.Context(), operation))
	requirePaused("ach", "bank")
	n.run(0, "effects", "resume", "--gateway", "bank")
	require.NoError(t, n.old.Client.OperateEffects(t.Context(), operation))
	requirePaused("ach") // A retry runs nothing again.
}

func TestResentPayoutIsResolvedOnlyWithItsCurrentRevision(t *testing.T) {
	t.Parallel()
	f := startBankFixture(t, func(*config.Gateway) {})
	runEffects := func(expectedExitCode int, arguments ...string) commandResult {
		return runCommand(t, expectedExitCode, append(append([]string{"effects"}, arguments...), "--cluster", f.cluster.GetClusterFilePath())...)
	}
	readReview := func() (intent client.Intent) {
		f.waitForOutbox(hasNoPendingIntent)
		require.NoError(t, json.Unmarshal([]byte(runEffects(0, "list", "--json").stdout), &intent))
		return intent
	}
	f.submitPayout("refused", fixedAnswer{status: http.StatusBadRequest})
	first := readReview()
	require.Equal(t, []string{"request_refused"}, first.Reasons)
	runEffects(0, "resolve", first.Key, "resend")
	second := readReview()

	require.Contains(t, runEffects(2, "resolve", first.Key, "declined").stderr, "--revision is missing")
	require.Contains(t, runEffects(1, "resolve", first.Key, "declined", "--revision", first.Revision).stderr, "not the intent's current one")
	runEffects(0, "resolve", first.Key, "declined", "--revision", second.Revision)
	require.Contains(t, runEffects(1, "resolve", first.Key, "declined").stderr, "any earlier decision on it is final")
}
