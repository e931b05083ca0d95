package node_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"gocloud.dev/blob/memblob"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/process/backup"
	"github.com/nivara-health/quorate/internal/process/backup/backuppb"
	"github.com/nivara-health/quorate/internal/process/blobstore"
)

// backupSource implements backup.Source. Its calls run the simulation.
type backupSource struct {
	*testCluster
	// changeResponse, if set, may modify each response.
	changeResponse func(*backuppb.ExportResponse)
}

func (s backupSource) GetUnixNanos() int64 { return s.scheduler.GetUnixNanos() }

func (s backupSource) Sleep(_ context.Context, duration time.Duration) { s.scheduler.RunFor(duration) }

func (s backupSource) Export(_ context.Context, node *wire.NodeDescription, request *backuppb.ExportRequest) (response *backuppb.ExportResponse, _ error) {
	s.machines[max(node.GetId(), 1)].Export(request, func(received *backuppb.ExportResponse) { response = received.CloneVT() })
	if s.waitUntil(func() bool { return response != nil }); s.changeResponse != nil {
		s.changeResponse(response)
	}
	return response, nil
}

func (s backupSource) createBackup() error {
	store := blobstore.New(memblob.OpenBucket(nil), func() ([]blobstore.Key, error) { return []blobstore.Key{{1}}, nil })
	defer store.Close()
	_, err := backup.Create(s.t.Context(), backup.CreateOptions{Source: s, Store: store, ExportID: s.scheduler.GetRandom().Uint64()})
	return err
}

func TestBackupOfACorruptRowFailsAndRebuildsItsReplica(t *testing.T) {
	corruptKey := []byte("raccount:unread\x00rows\x00")
	// These are the nodes from which a backup reads each group.
	for id, exportingNode := range map[group.ID]group.NodeID{0: 3, group.ControlID: 1} {
		source := backupSource{testCluster: startDeployedCluster(t, 1)}
		state := source.machines[exportingNode].store.OpenOfflineState(id)
		state.Set(corruptKey, []byte{1})
		state.FinishEntry(state.GetApplied())
		require.ErrorContains(t, source.createBackup(), "no majority has confirmed")
		source.scheduler.RunFor(5 * time.Second)
		require.Nil(t, state.Get(corruptKey))
		require.NoError(t, source.createBackup())
	}
}

func TestBackupFailsIfARowChangesAfterTheComparison(t *testing.T) {
	source := backupSource{startDeployedCluster(t, 1), func(response *backuppb.ExportResponse) {
		if chunk := response.Block.GetStateChunk(); len(chunk) > 0 {
			chunk[len(chunk)-1] ^= 1
		}
	}}
	require.ErrorContains(t, source.createBackup(), "expected the majority's")
}
