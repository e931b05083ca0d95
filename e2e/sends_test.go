//go:build long

package e2e

import (
	"errors"
	"fmt"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/blobstore/blobtest"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

func sumSendQueues(t *testing.T, clusterClient *client.Client) (sum client.SendQueue) {
	status, err := clusterClient.GetStatus(t.Context())
	require.NoError(t, err)
	for _, partition := range status.Partitions {
		sum.QueuedCount += partition.Sends.QueuedCount
		sum.BlockedCount += partition.Sends.BlockedCount
		sum.DiscardedCount += partition.Sends.DiscardedCount
		sum.ExecutedCount += partition.Sends.ExecutedCount
	}
	return sum
}

func waitForSendQueues(t *testing.T, clusterClient *client.Client, expected client.SendQueue) {
	t.Helper()
	waitUntil(t, func() error {
		if sum := sumSendQueues(t, clusterClient); sum != expected {
			return fmt.Errorf("the send queues sum to %+v, expected %+v", sum, expected)
		}
		return nil
	})
}

func TestSendsAndTimersSurviveARestoreAndReplay(t *testing.T) {
	location := blobtest.NewDirectory(t)
	b := &backupTest{T: t, location: location, store: blobtest.Open(t, location)}
	b.old = startLocalCluster(t, localcluster.Options{NodeCount: 3, PartitionCount: 2, ModuleDirectory: "../examples/transfers",
		ConfigureNode: func(node *config.Node) { node.Archive.BlobStore = location }})
	old, clusterFlag := b.old.Client, "--cluster="+b.old.GetClusterFilePath()
	placeHold := func(holdID string, duration time.Duration) {
		submitAccepted(t, old, "transfers", "place_hold",
			fmt.Sprintf(`{"account_id": "r00/A", "hold_id": %q, "amount_cents": 10, "duration_ms": %d}`, holdID, duration.Milliseconds()))
	}

	// The receiver is not deployed, so each send is blocked. The first is discarded.
	submitAccepted(t, old, "transfers", "open_account", `{"account_id": "r00/X", "amount_cents": 7}`)
	waitForSendQueues(t, old, client.SendQueue{QueuedCount: 1, BlockedCount: 1})
	require.Contains(t, runCommand(t, 1, "sends", "discard", "statements", "record_entries", clusterFlag).stderr, "statements/record_entries")
	runCommand(t, 0, "sends", "discard", "statements", "record_entry", clusterFlag)
	waitForSendQueues(t, old, client.SendQueue{DiscardedCount: 1})
	// The repeat must drop none of the later sends.
	require.Contains(t, runCommand(t, 1, "sends", "discard", "statements", "record_entry", clusterFlag).stderr,
		"no failed or blocked send to statements/record_entry is listed")

	// The backup has two blocked sends and two timers. The archive adds two sends, a cancellation and a timer that has fired.
	const holdDuration = 15 * time.Second
	submitAccepted(t, old, "transfers", "open_account", `{"account_id": "r00/A", "amount_cents": 1000}`)
	submitAccepted(t, old, "transfers", "open_account", `{"account_id": "r01/B", "amount_cents": 1}`)
	placeHold("pending", holdDuration)
	placeHold("released", holdDuration)
	b.runBackupCommand(0, "create", clusterFlag, "--new-key")
	submitAccepted(t, old, "transfers", "release_hold", `{"account_id": "r00/A", "hold_id": "released"}`)
	placeHold("fired", time.Millisecond)
	submitAccepted(t, old, "transfers", "transfer", `{"account_id": "r00/A", "transfer_id": "T", "payments": [{"payee_id": "r01/B", "amount_cents": 300}]}`)
	waitForSendQueues(t, old, client.SendQueue{QueuedCount: 6, BlockedCount: 4, DiscardedCount: 1, ExecutedCount: 1})
	b.waitUntilArchived()
	b.old.KillAll()

	directory := filepath.Join(t.TempDir(), "restored")
	b.runRestore(0, directory, "--dev-gateway-dir", filepath.Join(b.old.Directory, "gateway"), "--nodes", "3", "--base-port", strconv.Itoa(reserveBasePort(t)))
	restored := startDevCluster(t, directory)
	restored.runClientCommand(t, 0, "module", "deploy", "../examples/transfers/statements")
	restoredClient, err := client.New(restored.GetConfig())
	require.NoError(t, err)
	defer restoredClient.Close()
	waitForSendQueues(t, restoredClient, client.SendQueue{DiscardedCount: 1, ExecutedCount: 6})
	for holdID, expected := range map[string]string{"pending": "expired", "released": "released", "fired": "expired"} {
		require.Contains(t, restored.runClientCommand(t, 0, "query", "transfers", "get_hold", `{"account_id": "r00/A", "hold_id": "`+holdID+`"}`).stdout, expected)
	}
	require.Regexp(t, `"held_cents": ?0`, restored.runClientCommand(t, 0, "query", "transfers", "get_account", `{"account_id": "r00/A"}`).stdout)
	require.Regexp(t, `"entry_count": ?4\b`, restored.runClientCommand(t, 0, "query", "statements", "get_totals", `{}`).stdout)

	// The replay crosses the restore, and ends at each leader's root, which the release of the payment hold moves.
	waitUntil(t, func() error {
		status, err := restoredClient.GetStatus(t.Context())
		require.NoError(t, err)
		output := restored.runClientCommand(t, 0, "audit", "replay").stdout
		for _, partition := range status.Partitions {
			if !strings.Contains(output, partition.AuditRoot.String()) {
				return errors.New("the replay does not end with the leaders' roots: " + output)
			}
		}
		return nil
	})
}
