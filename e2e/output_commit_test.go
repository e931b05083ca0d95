//go:build long

package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

// outputCommitTest has partition 0 on n1 to n3, and partition 1 and the control group on n3 to n5.
// Each claim is a transaction of both partitions, and partition 1 pays it. Each node has its own mount of the archive.
type outputCommitTest struct {
	*lineageTest
	mountDirectory string
	nodes          []*localcluster.Node
}

// startOutputCommitTest returns once n1 leads partition 0, and one claim is paid.
func startOutputCommitTest(t *testing.T) *outputCommitTest {
	o := &outputCommitTest{mountDirectory: t.TempDir()}
	o.lineageTest = startLineageTest(t, localcluster.Options{NodeCount: 5, PartitionCount: 2, ReplicaCount: 3, ConfigureNode: func(node *config.Node) {
		mountPath := filepath.Join(o.mountDirectory, node.ID.String())
		require.NoError(t, os.Symlink(node.Archive.URL, mountPath))
		node.Archive.URL, node.Cluster.DisableBalancing = mountPath, true
		node.Cluster.PartitionReplicas, node.Cluster.ControlReplicas = [][]group.NodeID{{1, 2, 3}, {4, 5, 3}}, []group.NodeID{5, 4, 3}
	}})
	o.nodes = o.old.Nodes
	o.enrollEntities()
	o.submitClaim("first")
	o.waitForPayouts(1)
	o.waitForStatus(o.old.Client, 0, func(status client.PartitionStatus) bool {
		return status.Leader == "n1" && len(status.CurrentReplicas) == 3
	})
	return o
}

func (o *outputCommitTest) unmountArchive(nodes ...*localcluster.Node) {
	for _, node := range nodes {
		require.NoError(o, os.Remove(filepath.Join(o.mountDirectory, node.Name)))
	}
}

func (o *outputCommitTest) mountArchive(nodes ...*localcluster.Node) {
	for _, node := range nodes {
		require.NoError(o, os.Symlink(o.mountPath, filepath.Join(o.mountDirectory, node.Name)))
	}
}

func (o *outputCommitTest) waitForPayouts(expected int) {
	waitUntil(o.T, func() error {
		if _, appliedCount := o.countGatewayCalls(); appliedCount != expected {
			return fmt.Errorf("the gateway has applied %d payouts, expected %d", appliedCount, expected)
		}
		return nil
	})
}

// requireOnlyFirstPayout returns once the status names the expected partitions as awaited.
func (o *outputCommitTest) requireOnlyFirstPayout(expected ...int) {
	waitUntil(o.T, func() error {
		status, err := o.old.Client.GetStatus(o.Context())
		if err == nil && !slices.Equal(status.AwaitedPartitions, expected) {
			err = fmt.Errorf("the awaited partitions are %v, expected %v", status.AwaitedPartitions, expected)
		}
		return err
	})
	_, appliedCount := o.countGatewayCalls()
	require.Equal(o, 1, appliedCount)
}

func TestPayoutsContinueAfterTheDeathOfALeaderWithUnarchivedEntries(t *testing.T) {
	o := startOutputCommitTest(t)
	o.unmountArchive(o.nodes[0], o.nodes[3])
	o.submitClaim("before")
	localcluster.KillNodes(o.nodes[0], o.nodes[3])
	o.waitForPayouts(2)
	o.submitClaim("after")
	o.waitForPayouts(3)
}

func TestLeaderWithoutTheArchiveHandsOverUntilItHasItAgain(t *testing.T) {
	o := startOutputCommitTest(t)
	o.unmountArchive(o.nodes[0])
	o.submitClaim("second")
	o.waitForPayouts(2)
	o.mountArchive(o.nodes[0])
	o.waitForStatus(o.old.Client, 0, func(status client.PartitionStatus) bool { return status.Leader == "n1" })
}

func TestArchiveOutageStopsPayoutsButNotReceipts(t *testing.T) {
	o := startOutputCommitTest(t)
	o.unmountArchive(o.nodes...)
	o.submitClaim("second")
	o.requireOnlyFirstPayout(0, 1)
	o.submitClaim("third")
	require.Contains(t, runCommand(t, 0, "status", "--cluster", o.old.GetClusterFilePath()).stdout, "Effects wait for partitions [0 1]")
	metrics := sendHTTP(t, http.MethodGet, o.nodes[3].URL+"/metrics", "", "Authorization", "Bearer "+o.old.GetClusterFile().Token)
	require.Regexp(t, `quorate_archive_frontier_lag_seconds\{group="1"\} [1-9]`, string(metrics.body))
	o.mountArchive(o.nodes...)
	o.waitForPayouts(3)
}

// requireSurvivorArchives leaves only survivor of the replicas of partition 0 running. killedLast has released a claim with it.
func (o *outputCommitTest) requireSurvivorArchives(killedFirst, killedLast, survivor *localcluster.Node) {
	killedFirst.Kill()
	o.unmountArchive(killedLast, survivor)
	o.submitClaim("dependent")
	killedLast.Kill()
	o.requireOnlyFirstPayout(0)
	require.Contains(o, runCommand(o.T, 1, "status", "--cluster", o.old.GetClusterFilePath()).stdout, "Effects wait for partition 0,")
	o.mountArchive(survivor)
	o.waitForPayouts(2)

	submitAccepted(o.T, o.old.Client, "claims", "enroll_member", `{"member_id": "r01/M", "deductible_cents": 0,
		"coinsurance_percent": 0, "out_of_pocket_max_cents": 0, "coverage_start": "2027-01-01", "coverage_end": "2027-12-31"}`)
	submitAccepted(o.T, o.old.Client, "claims", "submit_claim", `{"claim_id": "local", "member_id": "r01/M", "provider_id": "r01/P",
		"service_date": "2027-01-01", "lines": [{"procedure_code": "TEST", "billed_cents": 100}]}`)
	o.waitForPayouts(3)
}

func TestDeposedLeaderWithoutAMajorityArchivesForOtherPartitions(t *testing.T) {
	o := startOutputCommitTest(t)
	o.requireSurvivorArchives(o.nodes[2], o.nodes[1], o.nodes[0])
}

func TestFollowerWithoutAMajorityArchivesForOtherPartitions(t *testing.T) {
	o := startOutputCommitTest(t)
	o.requireSurvivorArchives(o.nodes[2], o.nodes[0], o.nodes[1])
}
