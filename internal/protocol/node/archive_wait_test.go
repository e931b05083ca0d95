package node_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/config"
)

func (a archiveClient) getReadError() error {
	if a.cluster.isUnreadable {
		return errors.New("outage")
	}
	return nil
}

func (archiveClient) FindDiscardingEpoch(context.Context, group.ID, []*corepb.Epoch, *config.Cluster) (uint64, error) {
	return 0, nil
}

func (archiveClient) FindLostTime(context.Context, group.ID, []*corepb.Epoch, *config.Cluster) (int64, error) {
	return 0, nil
}

func TestRestartedReplicaThatWaitsForTheArchiveDeclinesLeadership(t *testing.T) {
	// Without a segment of the epoch, the new process must repeat the comparison. With one, it waits for nothing.
	for _, isReadOnly := range []bool{false, true} {
		c, cluster := &archivedCluster{}, newClusterConfig()
		cluster.IsRestored, cluster.Gateways = true, []config.Gateway{{Name: "bank", RequestTimeout: config.Duration(time.Second), MaxConcurrency: 1}}
		c.startWithArchive(t, cluster)
		c.deployModule()
		c.isFailing = func(group.NodeID) bool { return isReadOnly || c.isUnreadable }
		for _, m := range c.machines[1:] {
			m.killProcess()
			m.archiveLeaseExpiry = 1
			m.startProcess()
		}
		c.scheduler.RunFor(15 * time.Second)
		c.isUnreadable = true
		c.machines[1].killProcess()
		c.machines[1].startProcess()
		c.scheduler.RunFor(30 * time.Second)
		require.Equal(t, isReadOnly, c.machines[3].GetLeader(0) != 1)
		c.machines[1].requireSuccess(c.newCommand())

		c.isUnreadable, c.isFailing = false, nil
		c.waitUntil(func() bool { return c.machines[3].GetLeader(0) == 1 })
	}
}
