//go:build long

package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/verify/gatewaystub"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

// achTest has a module whose periods are days, so only an event or a new epoch causes a look-up.
type achTest struct{ *nightlyTest }

// waitForStatuses waits until the module has received expected for the transfer.
func (a achTest) waitForStatuses(transferID, expected string) {
	a.Helper()
	waitUntil(a.T, func() error {
		output, err := newCommand(a.T, "query", "ach", "get_history", fmt.Sprintf(`{"transfer_id": %q}`, transferID), "--cluster", a.clusterFilePath).Output()
		var answer struct{ Result struct{ Statuses []string } }
		if err = errors.Join(err, json.Unmarshal(output, &answer)); err == nil && strings.Join(answer.Result.Statuses, " ") != expected {
			err = fmt.Errorf("transfer %s has had the statuses %q, expected %q", transferID, answer.Result.Statuses, expected)
		}
		return err
	})
}

// sendTransfer returns once the transfer is accepted.
func (a achTest) sendTransfer(transferID string) client.Payment {
	a.run(0, "submit", "ach", "send_transfer", fmt.Sprintf(`{"transfer_id": %q}`, transferID))
	a.waitForStatuses(transferID, "pending accepted")
	payments := parseJSONLines[client.Payment](a.T, a.run(0, "effects", "payments", "--status", "accepted", "--json").stdout)
	return payments[slices.IndexFunc(payments, func(payment client.Payment) bool { return payment.Entity == "ach_transfer:"+transferID })]
}

func (a achTest) changeStatus(payment client.Payment, status gatewaystub.Outcome) {
	require.NoError(a, gatewaystub.ChangeStatus(a.Context(), a.old.GetGatewayURL(), payment.Key, status))
}

// waitForEventStatus repeats the event that key is applied at the first node, as a gateway does, until it gets expectedStatus.
func (a achTest) waitForEventStatus(expectedStatus int, secretPath, key string) {
	a.waitForAnswer(expectedStatus, secretPath, key, "applied")
}

func (a achTest) waitForAnswer(expectedStatus int, secretPath, key, announced string) {
	waitUntil(a.T, func() error {
		request, err := gatewaystub.NewWebhookRequest(a.Context(), a.old.Nodes[0].URL+"/v1/gateways/bank/events", secretPath,
			fmt.Appendf(nil, `{"idempotency_key": %q, "status": %q, "bank_reference": 7}`, key, announced))
		require.NoError(a, err)
		response, err := http.DefaultClient.Do(request)
		if err == nil && response.Body.Close() == nil && response.StatusCode != expectedStatus {
			err = fmt.Errorf("the event got status %d, expected %d", response.StatusCode, expectedStatus)
		}
		return err
	})
}

// listProvenOutcomes returns the outcomes of payment in the change feed, and verifies the proof of each.
func (a achTest) listProvenOutcomes(payment client.Payment) (outcomes []string) {
	trustRoot, err := client.LoadTrustRoot(a.old.GetClusterFile().TrustRoot)
	require.NoError(a, err)
	fetchProof := func(leafIndex uint64) *client.Proof {
		proof, err := a.old.Client.GetProof(a.Context(), client.Receipt{Partition: payment.Partition, LeafIndex: leafIndex, TreeSize: leafIndex + 1})
		require.NoError(a, err)
		return proof
	}
	records := a.run(0, "feed", "read", "--cursor-file", filepath.Join(a.TempDir(), "cursors.json")).stdout
	for _, record := range parseJSONLines[client.ChangeRecord](a.T, records) {
		if result := record.EffectResult; result != nil && result.Key == payment.Key {
			outcome, err := trustRoot.VerifyEffectResult(fetchProof(payment.LeafIndex), fetchProof(record.LeafIndex), payment.Key)
			require.NoError(a, err)
			require.Equal(a, result.Outcome, outcome)
			outcomes = append(outcomes, outcome)
		}
	}
	return outcomes
}

func TestTransferIsFollowedThroughEventsAndARestore(t *testing.T) {
	t.Parallel()
	cluster := startLocalCluster(t, localcluster.Options{
		NodeCount: 3, PartitionCount: 2, UseACH: true, ModuleDirectory: "../internal/testmodules/ach",
		Gateway: config.Gateway{RequestTimeout: config.Duration(2 * time.Second)},
	})
	a := achTest{&nightlyTest{
		T: t, old: cluster, directory: cluster.Directory, clusterFilePath: cluster.GetClusterFilePath(), callLogPath: cluster.GetClusterFile().Gateway.CallLog,
	}}
	require.NoError(t, cluster.UpdateGatewaySettings(t.Context(), map[string]any{"duplicate_event_percent": 100}))
	a.run(0, "feed", "enable")
	returned, lost := a.sendTransfer("r00/returned"), a.sendTransfer("r01/lost")
	a.changeStatus(returned, gatewaystub.OutcomeApplied)
	a.waitForStatuses("r00/returned", "pending accepted applied")
	a.changeStatus(returned, gatewaystub.OutcomeReturned)
	a.waitForStatuses("r00/returned", "pending accepted applied returned")
	require.Equal(t, []string{"accepted", "applied", "returned"}, a.listProvenOutcomes(returned))
	require.Contains(t, a.run(0, "effects", "payments", returned.Key).stdout, "returned")

	secretPath, newSecretPath, newSecret := cluster.GetWebhookSecretPath(), filepath.Join(t.TempDir(), "secret"), gatewaystub.GenerateWebhookSecret()
	require.NoError(t, os.WriteFile(newSecretPath, []byte(newSecret), 0o600))
	a.waitForEventStatus(http.StatusUnauthorized, newSecretPath, returned.Key)
	require.NoError(t, config.WriteFileAtomically(secretPath, []byte(newSecret)))
	a.waitForEventStatus(http.StatusNoContent, newSecretPath, returned.Key)
	a.waitForEventStatus(http.StatusNotFound, newSecretPath, strings.Repeat("a", len(returned.Key)))

	// The restore loses an acknowledged event, and the bank sends no other.
	require.NoError(t, cluster.UpdateGatewaySettings(t.Context(), map[string]any{"duplicate_event_percent": 0, "drop_event_percent": 100}))
	a.createBackup()
	a.changeStatus(lost, gatewaystub.OutcomeApplied)
	a.waitForEventStatus(http.StatusNoContent, newSecretPath, lost.Key)
	a.waitForStatuses("r01/lost", "pending accepted applied")
	a.restoreToOwnNodes()
	a.waitForStatuses("r01/lost", "pending accepted")
	waitUntil(t, func() error { return newCommand(t, "effects", "release", "--cluster", a.clusterFilePath).Run() })
	a.waitForStatuses("r01/lost", "pending accepted applied")

	acceptedCount := 0
	require.NoError(t, gatewaystub.ReadCallLog(a.callLogPath, func(call *gatewaystub.Call) error {
		if call.Outcome == gatewaystub.OutcomeAccepted {
			acceptedCount++
		}
		return nil
	}))
	require.Equal(t, 2, acceptedCount)
	log, err := os.ReadFile(cluster.Nodes[0].LogPath)
	require.NoError(t, err)
	require.NotContains(t, string(log), strings.TrimSpace(strings.TrimPrefix(newSecret, "whsec_")))
}

func TestReturnOfAnUnknownKeyNeedsReview(t *testing.T) {
	t.Parallel()
	cluster := startLocalCluster(t, localcluster.Options{NodeCount: 1, PartitionCount: 2, UseACH: true, ModuleDirectory: "../internal/testmodules/ach"})
	a, key := achTest{&nightlyTest{T: t, old: cluster, clusterFilePath: cluster.GetClusterFilePath()}}, strings.Repeat("a", 32)
	a.waitForAnswer(http.StatusNoContent, cluster.GetWebhookSecretPath(), key, "returned")
	intents := parseJSONLines[client.Intent](t, a.run(0, "effects", "list", "--json").stdout)
	require.Len(t, intents, 1)
	require.Equal(t, []string{"unmatched_event"}, intents[0].Reasons)
	require.Contains(t, a.run(1, "effects", "resolve", key, "resend").stderr, "an event without a payment")
	require.Contains(t, a.run(1, "effects", "resolve", key, "declined").stderr, "revision is required")
	a.run(0, "effects", "resolve", key, "declined", "--revision", intents[0].Revision, "--note", "booked with a command")
	a.waitForAnswer(http.StatusNoContent, cluster.GetWebhookSecretPath(), key, "returned")
	require.Empty(t, a.run(0, "effects", "list", "--json").stdout)
}
