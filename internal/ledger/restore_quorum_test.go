package ledger_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/blobstore/blobtest"
	"github.com/nivara-health/quorate/internal/config"
	"github.com/nivara-health/quorate/internal/group"
	"github.com/nivara-health/quorate/internal/ledger"
)

func TestRestoreBindsItsCutOnceAColdStartQuorumHasStarted(t *testing.T) {
	for replicaCount, quorum := range map[int]int{1: 1, 2: 2, 3: 3, 5: 4} {
		p := newArchivedPartition(t, blobtest.NewDirectory(t))
		successor := buildCluster(config.MakeSuccessorID(cluster.ID, time.Unix(0, p.unixNanos)))
		nodes := []group.NodeID{1, 2, 3, 4, 5}[:replicaCount]
		successor.PartitionReplicas = [][]group.NodeID{nodes}
		require.NoError(t, p.archive.RecordRestore(t.Context(), successor, ledger.Restore{KeptEpochs: [][]ledger.KeptEpoch{{{Epoch: 1, LastLogIndex: 1}}}}))
		for index, node := range nodes {
			require.NoError(t, p.archive.RecordFounded(t.Context(), successor, node))
			restore, err := p.archive.ReadLastRestore(t.Context(), cluster.ID)
			require.NoError(t, err)
			require.Equal(t, index+1 >= quorum, restore.KeptEpochs != nil, "%d of %d replicas", index+1, replicaCount)
		}
	}
}
