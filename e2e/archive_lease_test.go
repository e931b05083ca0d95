//go:build long

package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/successor"
	"github.com/nivara-health/quorate/internal/verify/gatewaystub"
	"github.com/nivara-health/quorate/internal/verify/knownbug"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

func (l *lineageTest) countGatewayCalls() (callCount, appliedCount int) {
	require.NoError(l, gatewaystub.ReadCallLog(l.old.GetClusterFile().Gateway.CallLog, func(call *gatewaystub.Call) error {
		if callCount++; call.Outcome == gatewaystub.OutcomeApplied {
			appliedCount++
		}
		return nil
	}))
	return callCount, appliedCount
}

func (l *lineageTest) setGatewayDown(isDown bool) {
	require.NoError(l, gatewaystub.UpdateSettings(l.Context(), l.old.GetClusterFile().Gateway.URL, map[string]any{"down": isDown}))
}

// queuePayout leaves the gateway down, and the original with one pending intent that is stable, so that only the lease can stop it.
func (l *lineageTest) queuePayout() {
	l.enrollEntities()
	l.setGatewayDown(true)
	l.submitClaim("queued")
	l.waitForStatus(l.old.Client, 1, func(status client.PartitionStatus) bool {
		return len(status.Outboxes) > 0 && strings.HasPrefix(status.Outboxes[0].LastError, "send") ||
			strings.Contains(fmt.Sprint(status.Outboxes), "look-up: ")
	})
}

func (l *lineageTest) requireNoPayout() {
	earlierCallCount, _ := l.countGatewayCalls()
	l.setGatewayDown(false)
	time.Sleep(3 * time.Second) // The circuit breaker makes a trial every 2 s.
	callCount, appliedCount := l.countGatewayCalls()
	require.Equal(l, earlierCallCount, callCount)
	require.Zero(l, appliedCount)
	l.waitForStatus(l.old.Client, 1, func(status client.PartitionStatus) bool {
		return strings.Contains(fmt.Sprint(status.Outboxes), "without the archive lease")
	})
}

func TestOriginalWithoutItsArchivePaysNothingAfterTheMatchedPeriod(t *testing.T) {
	t.Parallel()
	for _, isPaused := range []bool{false, true} {
		t.Run(fmt.Sprint("paused=", isPaused), func(t *testing.T) {
			l := startLineageTest(t, localcluster.Options{NodeCount: 1, PartitionCount: 2, ConfigureNode: func(node *config.Node) {
				gateway := &node.Cluster.Gateways[0]
				gateway.ListURL, gateway.RequestTimeout = "", config.Duration(time.Second) // The hold then lasts.
			}})
			original := l.old.Nodes[0]
			l.queuePayout()
			l.waitUntilArchived()
			l.createBackup(l.old.GetClusterFilePath())
			require.NoError(t, errors.Join(os.Remove(l.mountPath), os.Mkdir(l.mountPath, 0o700)))
			l.waitForLastSegments(original.Process, l.old.Client)
			restored := l.restoreToNode("--old-node-url", "http://"+reserveAddress(t)) // The original is unreachable.
			if isPaused {
				require.NoError(t, original.Pause())
			}
			require.NoError(t, restored.Start())
			l.waitForStatus(restored.client, 1, func(status client.PartitionStatus) bool {
				return len(status.Outboxes) > 0 && status.Outboxes[0].Hold != nil && status.Outboxes[0].Hold.StatementUntil.Before(time.Now())
			})
			require.NoError(t, original.Resume())
			l.requireNoPayout()
			knownbug.ExpectLimit(t, "K1", func() error {
				result, err := l.old.Client.Submit(t.Context(), l.buildRegistration(l.old.Client, 0))
				if err == nil {
					return fmt.Errorf("the original issued the receipt %+v beside its successor", result.Receipt)
				}
				return nil
			})
			require.NoError(t, errors.Join(os.Remove(l.mountPath), os.Symlink(l.location.URL, l.mountPath)))
			waitForLogLine(t, original.Process, successor.ErrSuperseded.Error())
		})
	}
}

func waitForArchiveLease(t *testing.T, cluster *localcluster.Cluster, expectedValue int) {
	for _, node := range cluster.Nodes {
		waitUntil(t, func() error {
			token, expected := cluster.GetClusterFile().Token, fmt.Sprint("\nquorate_archive_lease_held ", expectedValue)
			response := sendHTTP(t, http.MethodGet, node.URL+"/metrics", "", "Authorization", "Bearer "+token)
			if !strings.Contains(string(response.body), expected) {
				return fmt.Errorf("the metrics of %s lack %q", node.Name, expected)
			}
			return nil
		})
	}
}

func TestOneNodeWithTheArchiveRenewsTheLeaseOfAll(t *testing.T) {
	otherMountPath := filepath.Join(t.TempDir(), "other-mount")
	l := startLineageTest(t, localcluster.Options{NodeCount: 3, PartitionCount: 2, ConfigureNode: func(node *config.Node) {
		if node.ID == 3 {
			require.NoError(t, os.Symlink(node.Archive.URL, otherMountPath))
			node.Archive.URL = otherMountPath
		}
	}})
	l.queuePayout()
	require.NoError(t, os.Remove(l.mountPath))
	waitForArchiveLease(t, l.old, 0)
	l.submitClaim("later")
	l.requireNoPayout()

	require.NoError(t, errors.Join(os.Remove(otherMountPath), os.Symlink(l.location.URL, otherMountPath)))
	waitForArchiveLease(t, l.old, 1)
	waitUntil(t, func() error {
		if _, appliedCount := l.countGatewayCalls(); appliedCount != 2 {
			return fmt.Errorf("the gateway has applied %d payouts, expected 2", appliedCount)
		}
		return nil
	})
}
