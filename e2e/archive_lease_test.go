//go:build long

package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/config"
	"github.com/nivara-health/quorate/internal/daemon"
	"github.com/nivara-health/quorate/internal/gatewaystub"
	"github.com/nivara-health/quorate/internal/localcluster"
)

// assumeCurrent lets a node serve through an archive outage of any length.
func assumeCurrent(node *config.Node) {
	node.Archive.AssumeCurrentUntil = time.Now().Add(24 * time.Hour)
}

func (l *lineageTest) countGatewayCalls() (callCount, appliedCount int) {
	require.NoError(l, gatewaystub.ReadCallLog(l.old.GetClusterFile().Gateway.CallLog, func(call *gatewaystub.Call) error {
		if callCount++; call.Outcome == gatewaystub.OutcomeApplied {
			appliedCount++
		}
		return nil
	}))
	return callCount, appliedCount
}

// queuePayout leaves the original's effects paused, with one pending intent.
func (l *lineageTest) queuePayout() {
	l.enrollEntities()
	runCommand(l.T, 0, "effects", "pause", "--cluster", l.old.GetClusterFilePath())
	l.submitClaim("queued")
}

// submitOnce returns the error of one delivery of a new command to the original.
func (l *lineageTest) submitOnce() error {
	clientConfig := l.old.GetClusterFile().GetConfig()
	clientConfig.DisableRetries = true
	singleClient, err := client.New(clientConfig)
	require.NoError(l, err)
	defer singleClient.Close()
	_, err = singleClient.Submit(l.Context(), l.buildRegistration(singleClient, 0))
	return err
}

func (l *lineageTest) requireNoReceiptAndNoPayout() {
	require.ErrorContains(l, l.submitOnce(), "no node has read the archive recently")
	runCommand(l.T, 0, "effects", "resume", "--cluster", l.old.GetClusterFilePath())
	time.Sleep(2 * time.Second)
	callCount, _ := l.countGatewayCalls()
	require.Zero(l, callCount)
}

func TestRestoreStopsAnOriginalWithoutItsArchive(t *testing.T) {
	t.Parallel()
	for _, isPaused := range []bool{false, true} {
		t.Run(fmt.Sprint("paused=", isPaused), func(t *testing.T) {
			l := startLineageTest(t, localcluster.Options{NodeCount: 1, PartitionCount: 2, ConfigureNode: func(node *config.Node) {
				node.Cluster.Gateways[0].ListURL = "" // The restored cluster then makes no call.
			}})
			original := l.old.Nodes[0]
			l.waitUntilArchived()
			l.createBackup(l.old.GetClusterFilePath())
			restored := l.restoreToNode()
			l.queuePayout()
			if isPaused {
				require.NoError(t, original.Pause())
			}
			require.NoError(t, errors.Join(os.Remove(l.mountPath), os.Mkdir(l.mountPath, 0o700), restored.Start()))
			waitForLogLine(t, restored.Process, servingLogText)
			require.NoError(t, original.Resume())
			l.requireNoReceiptAndNoPayout()
			require.NoError(t, errors.Join(os.Remove(l.mountPath), os.Symlink(l.location.URL, l.mountPath)))
			waitForLogLine(t, original.Process, daemon.ErrSuperseded.Error())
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
	for _, node := range l.old.Nodes {
		waitForReadiness(t, node, http.StatusServiceUnavailable)
	}
	l.requireNoReceiptAndNoPayout()

	require.NoError(t, errors.Join(os.Remove(otherMountPath), os.Symlink(l.location.URL, otherMountPath)))
	for _, node := range l.old.Nodes {
		waitForReadiness(t, node, http.StatusOK)
	}
	l.submitClaim("later")
	waitUntil(t, func() error {
		if _, appliedCount := l.countGatewayCalls(); appliedCount != 2 {
			return fmt.Errorf("the gateway has applied %d payouts, expected 2", appliedCount)
		}
		return nil
	})
}
