package node_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/process/backup"
	"github.com/nivara-health/quorate/internal/process/backup/backuppb"
	"github.com/nivara-health/quorate/internal/process/backup/worker"
)

func TestWorkerContinuesOnlyTheSameRestore(t *testing.T) {
	c := startChainTest(t)
	manifest := wire.Marshal(c.requireBackup(backup.CreateOptions{}).Manifest)
	restorer := worker.New(worker.Config{Store: c.openEmptyStore(), Backups: c.store, Loader: emptyModule{}})
	defer restorer.Close()
	openHistory := func(planID string, lastBackupIndex uint64) error {
		for _, request := range []*backuppb.WorkerRequest{
			{Step: &backuppb.WorkerRequest_Begin{Begin: &backuppb.BeginStep{Manifest: manifest, PlanId: []byte(planID), Groups: []uint32{0}}}},
			{Step: &backuppb.WorkerRequest_Load{Load: &backuppb.LoadStep{}}},
			{Step: &backuppb.WorkerRequest_Open{Open: &backuppb.History{LastBackupIndex: lastBackupIndex}}},
		} {
			if _, err := restorer.RunStep(t.Context(), request); err != nil {
				return err
			}
		}
		return nil
	}
	require.NoError(t, openHistory("first", 7))
	require.ErrorContains(t, openHistory("second", 7), "another cut")
	require.ErrorContains(t, openHistory("first", 6), "another history")
	require.NoError(t, openHistory("first", 7))
}
