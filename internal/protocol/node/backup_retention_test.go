package node_test

import (
	"bytes"
	"context"
	"errors"
	"slices"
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
func acceptHistory(context.Context, *backup.Manifest) error { return nil }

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
		require.Error(t, backup.Delete(t.Context(), store, full.Name))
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

func TestPruneKeepsTheBackupThatTheNodesContinue(t *testing.T) {
	c := startChainTest(t)
	c.isWriteOnly = true
	first, direct := c.requireBackup(backup.CreateOptions{}), c.requireBackup(backup.CreateOptions{Store: c.store})
	deletedNames, err := c.pruneLater(c.store, 2*time.Hour)
	require.NoError(t, err)
	require.Empty(t, deletedNames)

	c.requireBackup(backup.CreateOptions{IsFull: true})
	deletedNames, err = c.pruneLater(c.store, 2*time.Hour)
	require.NoError(t, err)
	require.Equal(t, []string{direct.Name, first.Name}, deletedNames)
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
	backup.ObjectStore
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
	deletedNames, err := c.pruneLater(datedBackupStore{c.store, pruneTime}, 48*time.Hour)
	require.NoError(t, err)
	require.Empty(t, deletedNames)
	deletedNames, err = c.pruneLater(datedBackupStore{c.store, pruneTime.Add(-2 * time.Hour)}, 48*time.Hour)
	require.NoError(t, err)
	require.Equal(t, []string{name}, deletedNames)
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

// interleavedBackupStore calls interleave before the request with requestIndex, among its listings, writes and deletions.
type interleavedBackupStore struct {
	*blobstore.Store
	requestIndex int
	interleave   func()
}

func (s *interleavedBackupStore) countRequest() {
	if s.requestIndex--; s.requestIndex == -1 {
		s.interleave()
	}
}

func (s *interleavedBackupStore) List(ctx context.Context, prefix string) ([]string, error) {
	s.countRequest()
	return s.Store.List(ctx, prefix)
}

func (s *interleavedBackupStore) Write(ctx context.Context, name string, blocks ...[]byte) error {
	s.countRequest()
	return s.Store.Write(ctx, name, blocks...)
}

func (s *interleavedBackupStore) Delete(ctx context.Context, name string) error {
	s.countRequest()
	return s.Store.Delete(ctx, name)
}

// copyObjects returns a function that makes the store what it is now.
func (c *chainTest) copyObjects() (reset func()) {
	ctx, contentByName := c.t.Context(), map[string][]byte{}
	forEachObject := func(visit func(name string) error) {
		names, err := c.store.List(ctx, "")
		require.NoError(c.t, err)
		for _, name := range names {
			require.NoError(c.t, visit(name))
		}
	}
	forEachObject(func(name string) (err error) {
		contentByName[name], _, err = c.store.ReadVerified(ctx, name)
		return err
	})
	return func() {
		forEachObject(func(name string) error { return c.store.Delete(ctx, name) })
		for name, content := range contentByName {
			require.NoError(c.t, c.store.WriteEncoded(ctx, name, content))
		}
	}
}

// interleaveWithPrune runs one prune for each of its requests, with interleave before that request, and then verify.
func (c *chainTest) interleaveWithPrune(interleave, verify func()) {
	reset := c.copyObjects()
	for requestIndex := 0; ; requestIndex++ {
		reset()
		store := &interleavedBackupStore{c.store, requestIndex, interleave}
		if _, _ = c.pruneLater(store, 2*time.Hour); store.requestIndex >= 0 {
			return
		}
		verify()
	}
}

func TestPruneKeepsTheBackupOfEveryRestoreThatHasSeenNoMarker(t *testing.T) {
	c := startChainTest(t)
	c.requireBackup(backup.CreateOptions{})
	restored := c.requireBackup(backup.CreateOptions{})
	c.requireBackup(backup.CreateOptions{IsFull: true})
	c.scheduler.RunFor(time.Second)
	var restoreErr error
	countByOutcome := map[bool]int{}
	c.interleaveWithPrune(func() {
		require.NoError(t, backup.RecordRestore(t.Context(), c.store, restored.Name, time.Unix(0, c.GetUnixNanos())))
		restoreErr = backup.RequireNoDeletion(t.Context(), c.store, restored.Name)
	}, func() {
		if countByOutcome[restoreErr == nil]++; restoreErr == nil {
			require.Contains(t, c.listUsable(), restored.Name)
			require.NoError(t, backup.RequireNoDeletion(t.Context(), c.store, restored.Name))
		}
	})
	require.Len(t, countByOutcome, 2)
}

func TestConcurrentPrunesKeepTheLaterBase(t *testing.T) {
	c := startChainTest(t)
	direct := backup.CreateOptions{Store: c.store}
	c.requireBackup(direct)
	c.requireBackup(direct)
	c.scheduler.RunFor(time.Minute)
	newest := c.requireBackup(direct)
	c.interleaveWithPrune(func() {
		_, err := c.pruneLater(c.store, time.Hour-30*time.Second)
		require.NoError(t, err)
	}, func() { require.Contains(t, c.listUsable(), newest.Name) })
}

// fullBackupStore fails each write.
type fullBackupStore struct{ *blobstore.Store }

func (fullBackupStore) Write(context.Context, string, ...[]byte) error { return syscall.ENOSPC }

func TestPruneThatCannotMarkDeletesNoCompleteBackup(t *testing.T) {
	c := startChainTest(t)
	abandonedName := "20261231T000000.000Z-0123456789abcdef"
	require.NoError(t, c.store.Write(t.Context(), export.MakePartName(abandonedName, 0, 0), nil))
	first, second := c.requireBackup(backup.CreateOptions{Store: c.store}), c.requireBackup(backup.CreateOptions{Store: c.store})
	deletedNames, err := c.pruneLater(datedBackupStore{ObjectStore: fullBackupStore{c.store}}, 48*time.Hour)
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.Equal(t, []string{abandonedName}, deletedNames)
	require.Equal(t, []string{first.Name, second.Name}, c.listUsable())
	require.NoError(t, backup.Delete(t.Context(), fullBackupStore{c.store}, first.Name))
}

// A rekey reads an object, and writes it again after any delay.
func TestManifestThatARekeyWritesAgainIsNoBackup(t *testing.T) {
	c := startChainTest(t)
	ctx, direct := t.Context(), backup.CreateOptions{Store: c.store}
	pruned, kept, deleted := c.requireBackup(direct), c.requireBackup(direct), c.requireBackup(direct)
	require.NoError(t, backup.Delete(ctx, c.store, deleted.Name))
	_, err := c.pruneLater(c.store, 2*time.Hour)
	require.NoError(t, err)
	for _, manifest := range []*backup.Manifest{pruned, deleted} {
		require.NoError(t, c.store.Write(ctx, export.ManifestPrefix+manifest.Name, wire.Marshal(manifest.Manifest)))
	}
	backups, incomplete, err := backup.ListBackups(ctx, c.store)
	require.NoError(t, err)
	require.Len(t, backups, 1)
	require.Equal(t, []string{pruned.Name, deleted.Name}, incomplete)
	newest, err := backup.ReadManifest(ctx, c.store, "")
	require.NoError(t, err)
	require.Equal(t, kept.Name, newest.Name)

	now := time.Unix(0, c.GetUnixNanos())
	for _, test := range []struct {
		delay               time.Duration
		expectedNames       []string
		expectedMarkerCount int
	}{{time.Hour, incomplete, 2}, {time.Hour, nil, 2}, {8 * 24 * time.Hour, nil, 0}} {
		deletedNames, err := c.pruneLater(datedBackupStore{c.store, now}, test.delay)
		require.NoError(t, err)
		require.Equal(t, test.expectedNames, deletedNames)
		markers, err := c.store.List(ctx, export.DeletionPrefix)
		require.NoError(t, err)
		require.Len(t, markers, test.expectedMarkerCount)
	}
}
