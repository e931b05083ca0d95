package node_test

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/process/backup"
	"github.com/nivara-health/quorate/internal/process/backup/backuppb"
	"github.com/nivara-health/quorate/internal/process/backup/export"
	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/verify/knownbug"
)

// faultyBackupStore omits hiddenNames from its listings of the manifests, and fails one read of corruptName.
type faultyBackupStore struct {
	*blobstore.Store
	hiddenNames []string
	corruptName string
}

func (s *faultyBackupStore) List(ctx context.Context, prefix string) ([]string, error) {
	names, err := s.Store.List(ctx, prefix)
	return slices.DeleteFunc(names, func(name string) bool {
		return prefix == export.ManifestPrefix && slices.Contains(s.hiddenNames, name[len(prefix):])
	}), err
}

func (s *faultyBackupStore) Read(ctx context.Context, name string) ([]byte, error) {
	if name == s.corruptName {
		s.corruptName = ""
		return nil, blobstore.ErrDamaged
	}
	return s.Store.Read(ctx, name)
}

// acceptHistory is the backup.HistoryCheck of a cluster without an archive.
func acceptHistory(context.Context, *backup.Manifest, *backup.Manifest) error { return nil }

// pruneLater prunes store as if delay had passed.
func (c *chainTest) pruneLater(store backup.ObjectStore, delay time.Duration) (deletedNames []string, _ error) {
	err := backup.Prune(c.t.Context(), store, backup.PruneOptions{
		CheckHistory: acceptHistory,
		Now:          time.Unix(0, c.GetUnixNanos()).Add(delay), Keep: time.Hour, OnDelete: func(name string) { deletedNames = append(deletedNames, name) },
	})
	return deletedNames, err
}

func TestOneWrongResponseDeletesNoBackup(t *testing.T) {
	c := startChainTest(t)
	full, incremental := c.requireBackup(backup.CreateOptions{}), c.requireBackup(backup.CreateOptions{})
	later := c.requireBackup(backup.CreateOptions{IsFull: true})
	names := []string{full.Name, incremental.Name, later.Name}
	for _, store := range []*faultyBackupStore{{Store: c.store, hiddenNames: names}, {Store: c.store, corruptName: export.ManifestPrefix + incremental.Name}} {
		require.Error(t, backup.Delete(t.Context(), store, full.Name, nil))
	}
	_, err := c.pruneLater(&faultyBackupStore{Store: c.store, hiddenNames: names[:2]}, 48*time.Hour)
	require.ErrorContains(t, err, "the listing lacks")
	require.Equal(t, names, c.listUsable())
}

func TestPruneReadsTheBackupThatReplacesOthers(t *testing.T) {
	c := startChainTest(t)
	first, second := c.requireBackup(backup.CreateOptions{}), c.requireBackup(backup.CreateOptions{IsFull: true})
	damaged := c.requireBackup(backup.CreateOptions{IsFull: true})
	require.NoError(t, c.store.WriteEncoded(t.Context(), export.MakePartName(damaged.Name, 1, 0), []byte("damaged")))
	deletedNames, err := c.pruneLater(c.store, 2*time.Hour)
	require.ErrorIs(t, err, blobstore.ErrDamaged)
	require.Equal(t, []string{first.Name}, deletedNames)
	require.NoError(t, c.loadBackup(second))
}

func TestPruneKeepsARestoredBackupUntilALaterOneReplacesIt(t *testing.T) {
	c := startChainTest(t)
	direct := backup.CreateOptions{Store: c.store}
	restored, discarded, newest := c.requireBackup(direct), c.requireBackup(direct), c.requireBackup(direct)
	c.scheduler.RunFor(time.Second)
	require.NoError(t, backup.RecordRestore(t.Context(), c.store, restored.Name, time.Unix(0, c.GetUnixNanos())))
	deletedNames, err := c.pruneLater(c.store, 2*time.Hour)
	require.NoError(t, err)
	require.Equal(t, []string{discarded.Name}, deletedNames)

	c.scheduler.RunFor(time.Second)
	c.requireBackup(direct)
	deletedNames, err = c.pruneLater(c.store, 2*time.Hour)
	require.NoError(t, err)
	require.Equal(t, []string{newest.Name, restored.Name}, deletedNames)
	records, err := c.store.List(t.Context(), export.RestorePrefix)
	require.NoError(t, err)
	require.Empty(t, records)
}

func TestPruneKeepsABackupThatStillRuns(t *testing.T) {
	c := startChainTest(t)
	c.isWriteOnly = true
	c.beforeStep = func(group.NodeID, *backuppb.ExportRequest) error {
		_, err := c.pruneLater(c.store, 48*time.Hour)
		return err
	}
	c.requireBackup(backup.CreateOptions{})
}

// datedBackupStore reports writeTime for every object.
type datedBackupStore struct {
	*blobstore.Store
	writeTime time.Time
}

func (s datedBackupStore) ReadWriteTime(context.Context, string) (time.Time, error) {
	return s.writeTime, nil
}

func TestIncompleteBackupIsDeletedOnlyOnceItGetsNoParts(t *testing.T) {
	c := startChainTest(t)
	name, pruneTime := "20261231T000000.000Z-0123456789abcdef", time.Unix(0, c.GetUnixNanos()).Add(48*time.Hour)
	require.NoError(t, c.store.Write(t.Context(), export.MakePartName(name, 0, 0), nil))
	c.requireBackup(backup.CreateOptions{Store: c.store})
	require.ErrorContains(t, backup.Delete(t.Context(), c.store, name, acceptHistory), "may still run")
	deletedNames, err := c.pruneLater(datedBackupStore{c.store, pruneTime}, 48*time.Hour)
	require.NoError(t, err)
	require.Empty(t, deletedNames)
	deletedNames, err = c.pruneLater(datedBackupStore{c.store, pruneTime.Add(-2 * time.Hour)}, 48*time.Hour)
	require.NoError(t, err)
	require.Equal(t, []string{name}, deletedNames)
}

func TestDeleteRefusesARestoredBackupUntilALaterOneIsComplete(t *testing.T) {
	c := startChainTest(t)
	direct := backup.CreateOptions{Store: c.store}
	restored, _ := c.requireBackup(direct), c.requireBackup(direct)
	c.scheduler.RunFor(time.Second)
	require.NoError(t, backup.RecordRestore(t.Context(), c.store, restored.Name, time.Unix(0, c.GetUnixNanos())))
	require.ErrorContains(t, backup.Delete(t.Context(), c.store, restored.Name, acceptHistory), "a restored cluster continues")
	c.scheduler.RunFor(time.Second)
	c.requireBackup(direct)
	require.NoError(t, backup.Delete(t.Context(), c.store, restored.Name, acceptHistory))
}

func TestDeleteRefusesTheBackupThatTheNodesContinue(t *testing.T) {
	c := startChainTest(t)
	c.isWriteOnly = true
	first := c.requireBackup(backup.CreateOptions{})
	c.requireBackup(backup.CreateOptions{Store: c.store})
	require.ErrorContains(t, backup.Delete(t.Context(), c.store, first.Name, acceptHistory), "the nodes continue")
	c.requireBackup(backup.CreateOptions{IsFull: true})
	require.NoError(t, backup.Delete(t.Context(), c.store, first.Name, acceptHistory))
}

func TestNodesBeginANewChainIfAPermittedListingFails(t *testing.T) {
	c := startChainTest(t)
	c.requireBackup(backup.CreateOptions{})
	c.listingErr = errors.New("status 500")
	require.Empty(t, c.requireBackup(backup.CreateOptions{}).ParentName)
}

func TestRepeatedBackupAvoidsANodeThatCannotWrite(t *testing.T) {
	c := startChainTest(t)
	for _, failingNode := range []group.NodeID{1, 2, 3} {
		c.beforeStep = func(node group.NodeID, request *backuppb.ExportRequest) error {
			if node == failingNode && (request.Step == backuppb.ExportRequest_STEP_STORE_PART || request.Step == backuppb.ExportRequest_STEP_WRITE_OBJECT) {
				return errors.New("access denied")
			}
			return nil
		}
		options := backup.CreateOptions{FailedNodes: &backup.FailedNodes{}}
		_, _ = c.tryBackup(options) // It succeeds if the node has no part.
		c.requireBackup(options)
	}
}

func TestPruneKeepsTheBackupsOfAnotherCluster(t *testing.T) {
	c := startChainTest(t)
	direct := backup.CreateOptions{Store: c.store}
	foreign, unreadable, replaced := c.requireBackup(direct), c.requireBackup(direct), c.requireBackup(direct)
	c.requireBackup(direct)
	foreign.ClusterConfig = bytes.ReplaceAll(foreign.ClusterConfig, []byte(`"`+foreign.Cluster.ID+`"`), []byte(`"other"`))
	require.NoError(t, c.store.Write(t.Context(), export.ManifestPrefix+foreign.Name, wire.Marshal(foreign.Manifest)))
	otherStore := blobstore.NewWithBackend(nil, func() ([]blobstore.Key, error) { return []blobstore.Key{{2}}, nil })
	content, err := otherStore.Encode(export.ManifestPrefix+unreadable.Name, wire.Marshal(unreadable.Manifest))
	require.NoError(t, err)
	require.NoError(t, c.store.WriteEncoded(t.Context(), export.ManifestPrefix+unreadable.Name, content))
	deletedNames, err := c.pruneLater(c.store, 48*time.Hour)
	require.NoError(t, err)
	require.Equal(t, []string{replaced.Name}, deletedNames)
}

// interleavedBackupStore calls beforeDelete before its first deletion.
type interleavedBackupStore struct {
	*blobstore.Store
	beforeDelete func()
}

func (s *interleavedBackupStore) Delete(ctx context.Context, name string) error {
	if beforeDelete := s.beforeDelete; beforeDelete != nil {
		s.beforeDelete = nil
		beforeDelete()
	}
	return s.Store.Delete(ctx, name)
}

// unwritableBackupStore fails each write under prefix with err.
type unwritableBackupStore struct {
	backup.ObjectStore
	prefix string
	err    error
}

func (s unwritableBackupStore) Write(ctx context.Context, name string, blocks ...[]byte) error {
	if strings.HasPrefix(name, s.prefix) {
		return s.err
	}
	return s.ObjectStore.Write(ctx, name, blocks...)
}

func TestConcurrentDeletionsKeepABackupWithoutAnUndo(t *testing.T) {
	noUndo, denied := unwritableBackupStore{prefix: export.ManifestPrefix, err: context.Canceled}, unwritableBackupStore{err: fs.ErrPermission}
	full, timedOut := unwritableBackupStore{err: syscall.ENOSPC}, unwritableBackupStore{err: blobstore.ErrTimeout}
	for name, test := range map[string]struct{ prune, delete unwritableBackupStore }{
		"killed": {noUndo, noUndo}, "both denied": {denied, denied}, "prune denied": {denied, noUndo}, "full location": {full, full},
		"prune timed out": {timedOut, noUndo},
	} {
		t.Run(name, func(t *testing.T) {
			c := startChainTest(t)
			c.requireBackup(backup.CreateOptions{Store: c.store})
			for _, isPruneInterrupted := range []bool{true, false} {
				later := c.requireBackup(backup.CreateOptions{Store: c.store})
				runInterrupted := func(store backup.ObjectStore) {
					test.prune.ObjectStore = store
					_, _ = c.pruneLater(test.prune, 2*time.Hour)
				}
				runOther := func(store backup.ObjectStore) {
					test.delete.ObjectStore = store
					_ = backup.Delete(t.Context(), test.delete, later.Name, acceptHistory)
				}
				if !isPruneInterrupted {
					runInterrupted, runOther = runOther, runInterrupted
				}
				runInterrupted(&interleavedBackupStore{Store: c.store, beforeDelete: func() { runOther(c.store) }})
				require.NotEmpty(t, c.listUsable())
			}
		})
	}
}

func TestPruneAtAFullLocationKeepsABackupBesideADeletionThatCanWrite(t *testing.T) {
	c := startChainTest(t)
	c.requireBackup(backup.CreateOptions{Store: c.store})
	later := c.requireBackup(backup.CreateOptions{Store: c.store})
	interleaved := &interleavedBackupStore{Store: c.store, beforeDelete: func() { _ = backup.Delete(t.Context(), c.store, later.Name, acceptHistory) }}
	_, _ = c.pruneLater(unwritableBackupStore{ObjectStore: interleaved, err: syscall.ENOSPC}, 2*time.Hour)
	knownbug.ExpectFailure(t, "unmarked_deletion_leaves_no_backup", func() error {
		if len(c.listUsable()) == 0 {
			return errors.New("no backup is left")
		}
		return nil
	})
}

func TestPruneEndsAKilledDeletionEvenAtAFullLocation(t *testing.T) {
	c := startChainTest(t)
	direct := backup.CreateOptions{Store: c.store}
	first, second, marked := c.requireBackup(direct), c.requireBackup(direct), c.requireBackup(direct)
	require.NoError(t, c.store.Write(t.Context(), export.DeletionPrefix+marked.Name+"-KILLED", nil))
	full := unwritableBackupStore{ObjectStore: c.store, err: syscall.ENOSPC}
	for _, expectedNames := range [][]string{{first.Name}, {marked.Name, second.Name}} {
		deletedNames, err := c.pruneLater(full, 2*time.Hour)
		require.NoError(t, err)
		require.Equal(t, expectedNames, deletedNames)
		c.requireBackup(direct)
	}
	markers, err := c.store.List(t.Context(), export.DeletionPrefix)
	require.NoError(t, err)
	require.Empty(t, markers)
}

// markerlessBackupStore lists no markers of deletions, as an earlier release reads none.
type markerlessBackupStore struct{ *blobstore.Store }

func (s markerlessBackupStore) List(ctx context.Context, prefix string) ([]string, error) {
	if strings.HasPrefix(prefix, export.DeletionPrefix) {
		return nil, nil
	}
	return s.Store.List(ctx, prefix)
}

func TestDeletionKeepsABackupThatARestoreUsesMeanwhile(t *testing.T) {
	c := startChainTest(t)
	direct := backup.CreateOptions{Store: c.store}
	for _, usesPrune := range []bool{false, true} {
		restored, _ := c.requireBackup(direct), c.requireBackup(direct)
		c.scheduler.RunFor(time.Second)
		store := &interleavedBackupStore{Store: c.store, beforeDelete: func() {
			require.NoError(t, backup.RecordRestore(t.Context(), c.store, restored.Name, time.Unix(0, c.GetUnixNanos())))
		}}
		var err error
		if usesPrune {
			_, err = c.pruneLater(store, 2*time.Hour)
		} else {
			err = backup.Delete(t.Context(), store, restored.Name, acceptHistory)
		}
		require.ErrorContains(t, err, "a restore has used it meanwhile")
		require.NoError(t, c.loadBackup(restored))
		require.Contains(t, c.listUsable(), restored.Name)
	}
}

func TestConcurrentDeletionsKeepABackup(t *testing.T) {
	for name, isPruneInterrupted := range map[string]bool{"delete ends first": true, "prune ends first": false} {
		t.Run(name, func(t *testing.T) {
			c := startChainTest(t)
			direct := backup.CreateOptions{Store: c.store}
			kept, later := c.requireBackup(direct), c.requireBackup(direct)
			runInterrupted := func(store backup.ObjectStore) error {
				_, err := c.pruneLater(store, 2*time.Hour)
				return err
			}
			runOther := func(store backup.ObjectStore) error {
				return backup.Delete(t.Context(), store, later.Name, acceptHistory)
			}
			if !isPruneInterrupted {
				kept, runInterrupted, runOther = later, runOther, runInterrupted
			}
			err := runInterrupted(&interleavedBackupStore{Store: c.store, beforeDelete: func() { require.NoError(t, runOther(markerlessBackupStore{c.store})) }})
			require.Equal(t, []string{kept.Name}, c.listUsable())
			require.ErrorContains(t, err, "its replacement can no longer be read")
			require.NoError(t, c.loadBackup(kept))
		})
	}
}
