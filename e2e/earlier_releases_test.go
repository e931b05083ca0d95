//go:build long

package e2e

// A cluster of a release before the fifth reaches this build with all nodes stopped, or through the fifth release.

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/verify/workload"
)

func TestStoppedClusterOfProtocol1Upgrades(t *testing.T) { verifyStoppedUpgrade(t, firstRelease) }
func TestStoppedClusterOfProtocol2Upgrades(t *testing.T) { verifyStoppedUpgrade(t, secondRelease) }
func TestStoppedClusterOfProtocol3Upgrades(t *testing.T) { verifyStoppedUpgrade(t, thirdRelease) }
func TestStoppedClusterOfProtocol4Upgrades(t *testing.T) { verifyStoppedUpgrade(t, fourthRelease) }

// The replay of the archive fails if this build applies an entry of the release differently.
func verifyStoppedUpgrade(t *testing.T, source release) {
	const burstCount, operationCount = 120, 2000
	released, installedPath, directory := buildRelease(t, source), filepath.Join(t.TempDir(), "quorate"), t.TempDir()
	installBinary(t, released, installedPath)
	cluster, connection := startDevBinary(t, installedPath, directory, "--base-port", strconv.Itoa(reserveBasePort(t)), "--partitions", "4")
	run := setUpWorkload(t, connection, workloadSize{providerCount: 20, memberCount: 200, readShare: 0.1})
	var load *featureLoad
	if source != firstRelease {
		load = startFeatureLoad(t, cluster, connection, released)
		cluster.runClientCommand(t, 0, "feed", "enable")
	}
	sendLoad := func() {
		for index := 0; load != nil && index < burstCount; index++ {
			load.submitBurst(t, connection)
		}
		require.NoError(t, run.SendClosedLoop(t.Context(), 8, newCountdown(operationCount), func(completion workload.Completion) {
			if completion.Err != nil {
				t.Error(completion.Err)
			}
		}))
	}
	sendLoad()

	installBinary(t, executable, installedPath)
	require.Contains(t, cluster.runClientCommand(t, 1, "cluster", "restart").stderr,
		fmt.Sprintf("implements protocol versions %s, but the cluster runs %d", version.Served, source.protocolVersion))
	waitForOutboxes(t, connection, hasNoPendingIntent)
	cluster.stopWithSignal(syscall.SIGTERM)
	cluster, _ = startDevBinary(t, executable, directory)
	if source == firstRelease { // It has no restart markers, so the start is a cold start.
		fixtureCluster{t, directory}.supplyStatement(connection)
		waitUntil(t, func() error { return connection.ReleaseHold(t.Context(), "bank", client.HoldRelease{}) })
		fixtureCluster{t, directory}.endReconciliation(connection)
	}
	waitForOutboxes(t, connection, func(outbox client.Outbox) bool { return outbox.Hold == nil })
	require.Contains(t, cluster.runClientCommand(t, 0, "cluster", "finalize-upgrade").stdout, fmt.Sprintf("from 5 to %d", version.Served.Newest))
	sendLoad()

	report, err := run.Verify(t.Context(), workload.VerifyOptions{CallLogPath: cluster.Gateway.CallLog})
	require.NoError(t, err)
	require.Positive(t, report.AppliedPayoutCount)
	require.Positive(t, report.CrossPartitionClaimCount)
	fixtureCluster{t, directory}.waitForArchive(connection)
	requireNoRebuild(t, directory)
}

// newCountdown returns a function that is true for its first count calls. It is safe for concurrent use.
func newCountdown(count int64) func(int) bool {
	var callCount atomic.Int64
	return func(int) bool { return callCount.Add(1) <= count }
}

func waitForOutboxes(t *testing.T, connection *client.Client, isExpected func(client.Outbox) bool) {
	waitUntil(t, func() error {
		status, err := connection.GetStatus(t.Context())
		if err != nil {
			return err
		}
		for _, partition := range status.Partitions {
			if !partition.Serving || slices.ContainsFunc(partition.Outboxes, func(outbox client.Outbox) bool { return !isExpected(outbox) }) {
				return fmt.Errorf("a partition has the status %+v", partition)
			}
		}
		return nil
	})
}

func TestRollingUpgradeFromTheFourthReleasePassesThroughTheFifth(t *testing.T) {
	fourth, fifth := buildRelease(t, fourthRelease), buildRelease(t, fifthRelease)
	f, receipts := unpackFormatFixture(t, fourthRelease.getFixturePath())
	addresses := listLoopbackAddresses(reserveBasePort(t), 4)
	nodes := f.startNodes(fourth, addresses[:3], "http://"+addresses[3])
	connection := f.connect(addresses[:3], nodes[0])
	getProcess := func(index int) (*client.Process, error) {
		return connection.GetProcess(t.Context(), "http://"+addresses[index])
	}
	replaceNode := func(index int, binaryPath string) {
		nodes[index].stopWithSignal(syscall.SIGTERM)
		nodes[index] = f.startBinary(binaryPath, nodes[index].command.Args[1:]...)
	}
	waitUntilReady := func(index int, expectedVersion uint32) {
		waitUntil(t, func() error {
			process, err := getProcess(index)
			if err != nil || !process.Ready || process.ProtocolVersion != expectedVersion {
				return errors.Join(err, fmt.Errorf("the process is %+v, expected a ready one with protocol %d", process, expectedVersion))
			}
			return nil
		})
	}

	// Neither the fourth release, nor the fifth before its finalization, runs beside this build.
	format := f.readStoreFormat()
	for _, binaryPath := range []string{fourth, fifth} {
		for index := range nodes {
			replaceNode(index, binaryPath)
			waitUntilReady(index, version.Fourth)
		}
		replaceNode(0, executable)
		nodes[0].waitForOutput(t, "upgrade to the fifth release")
		nodes[1].waitForOutput(t, "upgrade to the fifth release")
		f.verifyReceipts(connection, receipts)
		require.Never(t, func() bool {
			process, err := getProcess(0)
			return err == nil && process.Ready
		}, 3*time.Second, 100*time.Millisecond)
		require.Equal(t, format, f.readStoreFormat())
		replaceNode(0, binaryPath)
		waitUntilReady(0, version.Fourth)
	}

	waitUntil(t, func() error { return connection.RaiseProtocolVersion(t.Context(), version.Fifth) })
	for index := range nodes {
		waitUntilReady(index, version.Fifth)
		replaceNode(index, executable)
		waitUntilReady(index, version.Fifth)
	}
	f.verifyReleasedState(connection, receipts)
	f.waitForArchive(connection)
}
