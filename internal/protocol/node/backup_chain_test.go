package node_test

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"gocloud.dev/blob/memblob"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/loop/simloop"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/process/backup"
	"github.com/nivara-health/quorate/internal/process/backup/backuppb"
	"github.com/nivara-health/quorate/internal/process/backup/export"
	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/protocol/storage"
	"github.com/nivara-health/quorate/internal/protocol/storage/simdisk"
)

// chainTest is a cluster whose nodes write backups. It implements backup.Source and export.ObjectWriter.
type chainTest struct {
	backupSource
	store *blobstore.Store
	// isWriteOnly denies the nodes a listing. losesParts drops their parts, as a missing mount does.
	isWriteOnly, losesParts bool
	listingErr              error
	// beforeStep, if set, may fail a step.
	beforeStep func(node group.NodeID, request *backuppb.ExportRequest) error
}

func startChainTest(t *testing.T) *chainTest {
	t.Parallel()
	backend, cluster := blobstore.NewBucketBackend(memblob.OpenBucket(nil)), newClusterConfig()
	c := &chainTest{store: blobstore.NewWithBackend(backend, func() ([]blobstore.Key, error) { return []blobstore.Key{{1}}, nil })}
	cluster.ProtocolVersion = version.Supported.Newest
	c.testCluster = &testCluster{t: t, scheduler: simloop.NewScheduler(1), config: cluster}
	c.backups = &export.Location{
		Store: c, Schedule: config.Backup{BlobStore: config.BlobStore{URL: "s3://backups"}},
		RunTask: func(task func(context.Context)) { c.scheduler.Schedule(time.Millisecond, func() { task(t.Context()) }) },
	}
	c.startMachines().deployModule()
	c.submitCommands(100)
	return c
}

func (c *chainTest) Write(ctx context.Context, name string, blocks ...[]byte) error {
	if c.losesParts && strings.HasPrefix(name, export.PartPrefix) {
		return nil
	}
	return c.store.Write(ctx, name, blocks...)
}

func (c *chainTest) List(ctx context.Context, prefix string) ([]string, error) {
	if c.isWriteOnly {
		return nil, blobstore.ErrListingDenied
	} else if c.listingErr != nil {
		return nil, c.listingErr
	}
	return c.store.List(ctx, prefix)
}

func (c *chainTest) Export(ctx context.Context, node *wire.NodeDescription, request *backuppb.ExportRequest) (*backuppb.ExportResponse, error) {
	id := group.NodeID(node.GetId())
	if node == nil {
		id, node = 5, &wire.NodeDescription{Id: 5}
	}
	if c.beforeStep != nil {
		if err := c.beforeStep(id, request); err != nil {
			return nil, err
		}
	}
	if !c.machines[id].isConnected {
		return nil, errors.New("connection refused")
	}
	return c.backupSource.Export(ctx, node, request.CloneVT())
}

func (c *chainTest) submitCommands(count int) {
	for range count {
		c.machines[5].requireSuccess(c.newCommand())
	}
}

func (c *chainTest) tryBackup(options backup.CreateOptions) (*backup.Manifest, error) {
	options.Source, options.ExportID = c, c.scheduler.GetRandom().Uint64()
	return backup.Create(c.t.Context(), options)
}

// requireBackup returns a new backup that can be loaded.
func (c *chainTest) requireBackup(options backup.CreateOptions) *backup.Manifest {
	c.t.Helper()
	c.submitCommands(1)
	manifest, err := c.tryBackup(options)
	require.NoError(c.t, err)
	require.NoError(c.t, c.loadBackup(manifest))
	return manifest
}

func (c *chainTest) openEmptyStore() *storage.Store {
	scheduler := simloop.NewScheduler(0)
	store, err := storage.Open(storage.Options{Disk: simdisk.New(scheduler), Runtime: scheduler.NewProcess(), Limits: storage.GetSmallLimits()})
	require.NoError(c.t, err)
	return store
}

// loadBackup requires that a backup which loads has the rows that its replicas have confirmed.
func (c *chainTest) loadBackup(manifest *backup.Manifest) error {
	store := c.openEmptyStore()
	for _, described := range manifest.Groups {
		state := store.OpenOfflineState(group.ID(described.Group))
		if _, err := backup.LoadGroup(c.t.Context(), c.store, manifest, group.ID(described.Group), state); err != nil {
			return err
		}
		snapshot, err := state.NewSnapshot()
		for isLast := false; !isLast && err == nil; {
			isLast, err = snapshot.SkipChunk(1 << 20)
		}
		require.NoError(c.t, err)
		require.Equal(c.t, *described.RowHash, snapshot.GetRowHash())
		snapshot.Close()
	}
	return nil
}

// listUsable requires that every listed backup can be loaded.
func (c *chainTest) listUsable() (names []string) {
	backups, _, err := backup.ListBackups(c.t.Context(), c.store)
	require.NoError(c.t, err)
	for _, listed := range backups {
		require.NoError(c.t, listed.Err)
		require.NoError(c.t, c.loadBackup(listed.Manifest))
		names = append(names, listed.Name)
	}
	return names
}

func (c *chainTest) pruneBackups(keep time.Duration) (deletedNames []string) {
	require.NoError(c.t, backup.Prune(c.t.Context(), c.store, backup.PruneOptions{
		CheckHistory: acceptHistory,
		Now:          time.Unix(0, c.GetUnixNanos()), Keep: keep, OnDelete: func(name string) { deletedNames = append(deletedNames, name) },
	}))
	return deletedNames
}

func (c *chainTest) wipeMachine(id group.NodeID) {
	m := c.machines[id]
	m.killProcess()
	m.disk = simdisk.New(c.scheduler)
	m.startProcess()
}

func (c *chainTest) waitUntilReady() {
	c.waitUntil(func() bool {
		return !slices.ContainsFunc(c.machines[1:], func(m *machine) bool { return !m.IsReady() })
	})
}

func TestNodesWriteIncrementalBackupsWithoutReadingAny(t *testing.T) {
	c := startChainTest(t)
	c.isWriteOnly = true
	full := c.requireBackup(backup.CreateOptions{})
	require.Empty(t, full.ParentName)
	// A backup through the command neither joins nor disturbs the chain.
	require.NoError(t, c.createBackup())
	incremental := c.requireBackup(backup.CreateOptions{})
	require.Equal(t, full.Name, incremental.ParentName)
	require.Less(t, incremental.GetGroup(0).ByteCount, full.GetGroup(0).ByteCount)
	for _, described := range incremental.Groups {
		require.NotNil(t, described.Base)
	}
	require.Empty(t, c.requireBackup(backup.CreateOptions{IsFull: true}).ParentName)
	c.backups.Schedule.FullInterval = config.Duration(time.Second)
	c.scheduler.RunFor(time.Second)
	require.Empty(t, c.requireBackup(backup.CreateOptions{}).ParentName)
}

func TestNodesContinueTheBackupThatBeganLast(t *testing.T) {
	c := startChainTest(t)
	c.requireBackup(backup.CreateOptions{})
	var full *backup.Manifest
	c.beforeStep = func(_ group.NodeID, request *backuppb.ExportRequest) error {
		if request.Step == backuppb.ExportRequest_STEP_STORE_PART {
			c.beforeStep = nil
			full = c.requireBackup(backup.CreateOptions{IsFull: true})
		}
		return nil
	}
	c.requireBackup(backup.CreateOptions{})
	require.Equal(t, full.Name, c.requireBackup(backup.CreateOptions{}).ParentName)
}

func TestChainSurvivesAnInterruptionAtEveryStep(t *testing.T) {
	c := startChainTest(t)
	c.requireBackup(backup.CreateOptions{})
	for stepCount, isInterrupted := 0, true; isInterrupted; stepCount++ {
		remainingCount := stepCount
		c.beforeStep = func(_ group.NodeID, request *backuppb.ExportRequest) error {
			if request.Step == backuppb.ExportRequest_STEP_CLOSE {
				return nil
			}
			if remainingCount--; remainingCount < 0 {
				return errors.New("interrupted")
			}
			return nil
		}
		_, _ = c.tryBackup(backup.CreateOptions{}) // The steps after the manifest cannot fail it.
		c.beforeStep, isInterrupted = nil, remainingCount < 0
		require.NotEmpty(t, c.requireBackup(backup.CreateOptions{}).ParentName, "after %d steps", stepCount)
	}
	c.listUsable()
}

func TestBackupSurvivesALeaderChangeAndARebuild(t *testing.T) {
	c := startChainTest(t)
	c.requireBackup(backup.CreateOptions{})
	for _, step := range []backuppb.ExportRequest_Step{
		backuppb.ExportRequest_STEP_OPEN, backuppb.ExportRequest_STEP_GET_COMMIT_POSITION, backuppb.ExportRequest_STEP_STORE_PART,
	} {
		for _, wipesLeader := range []bool{true, false} {
			c.beforeStep = func(node group.NodeID, request *backuppb.ExportRequest) error {
				if request.Step == step && request.Group == 0 {
					if c.beforeStep = nil; wipesLeader {
						node = c.machines[5].GetLeader(0)
					}
					c.wipeMachine(node)
				}
				return nil
			}
			_, _ = c.tryBackup(backup.CreateOptions{}) // It may fail, but must not list a wrong backup.
			require.Nil(t, c.beforeStep)
			c.waitUntilReady()
			c.scheduler.RunFor(5 * time.Second)
			require.NotNil(t, c.requireBackup(backup.CreateOptions{}).GetGroup(0).Base, "another replica has the changes")
		}
	}
	// Once every replica of partition 0 is new, only that group needs a full image.
	for _, id := range c.config.PartitionReplicas[0] {
		c.wipeMachine(id)
		c.waitUntilReady()
		c.scheduler.RunFor(5 * time.Second)
	}
	require.NotNil(t, c.requireBackup(backup.CreateOptions{}).GetGroup(1).Base)
	c.listUsable()
}

func TestDamageAnywhereInAChainIsFound(t *testing.T) {
	c, ctx := startChainTest(t), t.Context()
	full := c.requireBackup(backup.CreateOptions{})
	c.requireBackup(backup.CreateOptions{})
	last := c.requireBackup(backup.CreateOptions{})
	names, err := c.store.List(ctx, "backups/")
	require.NoError(t, err)
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return name == export.IdentityName || name == export.ManifestPrefix+last.Name }) {
		content, err := c.store.ReadEncoded(ctx, name)
		require.NoError(t, err)
		flipped := slices.Clone(content)
		flipped[len(flipped)-1] ^= 1
		for _, damaged := range [][]byte{flipped, content[:len(content)/2]} {
			require.NoError(t, c.store.WriteEncoded(ctx, name, damaged))
			require.ErrorIs(t, c.loadBackup(last), blobstore.ErrDamaged, name)
		}
		require.NoError(t, c.store.Delete(ctx, name))
		require.ErrorIs(t, c.loadBackup(last), blobstore.ErrNotFound, name)
		backups, _, err := backup.ListBackups(ctx, c.store)
		require.NoError(t, err)
		require.Error(t, backups[len(backups)-1].Err, name)
		require.NoError(t, c.store.WriteEncoded(ctx, name, content))
	}

	*last.GetGroup(0).RowHash++
	require.ErrorContains(t, c.loadBackup(last), "has hash")
	*full.GetGroup(0).RowHash++
	require.ErrorContains(t, c.loadBackup(full), "have hash")

	require.ErrorContains(t, backup.Delete(ctx, c.store, full.Name), "continues")
	require.NoError(t, backup.Delete(ctx, c.store, last.Name))
	require.Empty(t, c.requireBackup(backup.CreateOptions{}).ParentName, "the nodes must notice that their last backup is gone")
}

func TestBackupNoticesAMissingMount(t *testing.T) {
	c := startChainTest(t)
	c.requireBackup(backup.CreateOptions{})
	c.losesParts = true
	_, err := c.tryBackup(backup.CreateOptions{})
	require.ErrorContains(t, err, "does not see what all nodes have written")
	require.Len(t, c.listUsable(), 1)

	names, err := c.store.List(t.Context(), "backups/")
	for _, name := range names {
		err = errors.Join(err, c.store.Delete(t.Context(), name))
	}
	require.NoError(t, err)
	c.losesParts = false
	_, err = c.tryBackup(backup.CreateOptions{})
	require.ErrorContains(t, err, "is now empty")
	require.Empty(t, c.requireBackup(backup.CreateOptions{IsNewLocation: true}).ParentName)
}

func TestRetentionKeepsWhatARunningRestoreReads(t *testing.T) {
	c := startChainTest(t)
	first, second := c.requireBackup(backup.CreateOptions{}), c.requireBackup(backup.CreateOptions{})
	c.scheduler.RunFor(time.Minute)
	require.Empty(t, c.pruneBackups(time.Second), "the newest chain always stays")

	chain, err := backup.ReadChain(t.Context(), c.store, second)
	require.NoError(t, err)
	startLoad := func() *backup.GroupLoader {
		loader := backup.NewGroupLoader(c.store, chain, 0, c.openEmptyStore().OpenOfflineState(0))
		isComplete, err := loader.LoadPart(t.Context())
		require.True(t, err == nil && !isComplete)
		return loader
	}
	timely, late := startLoad(), startLoad()
	third := c.requireBackup(backup.CreateOptions{IsFull: true})
	require.Empty(t, c.pruneBackups(30*time.Second))
	isComplete, err := timely.LoadPart(t.Context())
	require.True(t, err == nil && isComplete)

	c.scheduler.RunFor(time.Minute)
	partName := export.MakePartName(third.Name, 1, 0)
	part, err := c.store.ReadEncoded(t.Context(), partName)
	require.NoError(t, errors.Join(err, c.store.Delete(t.Context(), partName)))
	require.Empty(t, c.pruneBackups(30*time.Second), "a backup that cannot be restored replaces none")
	require.NoError(t, c.store.WriteEncoded(t.Context(), partName, part))

	require.Equal(t, []string{second.Name, first.Name}, c.pruneBackups(30*time.Second))
	_, err = late.LoadPart(t.Context())
	require.ErrorIs(t, err, blobstore.ErrNotFound)
	require.Equal(t, []string{third.Name}, c.listUsable())
}

func TestRetentionKeepsTheChainThatTheNodesContinue(t *testing.T) {
	c := startChainTest(t)
	c.isWriteOnly = true
	c.requireBackup(backup.CreateOptions{})
	direct := c.requireBackup(backup.CreateOptions{Store: c.store})
	c.requireBackup(backup.CreateOptions{Store: c.store})
	c.scheduler.RunFor(time.Minute)
	require.Equal(t, []string{direct.Name}, c.pruneBackups(time.Second))
	require.NotEmpty(t, c.requireBackup(backup.CreateOptions{}).ParentName)
}

func TestSchedulersOfSuccessiveLeadersKeepTheInterval(t *testing.T) {
	c := startChainTest(t)
	c.backups.Schedule.Interval = config.Duration(30 * time.Second)
	createScheduler := func() *backup.Scheduler {
		return &backup.Scheduler{
			Interval: c.backups.Schedule.GetInterval(), GetUnixNanos: c.GetUnixNanos, Logger: slog.New(slog.DiscardHandler),
			Create: func(context.Context) (*backup.Manifest, error) {
				return c.tryBackup(backup.CreateOptions{IsScheduled: true})
			},
		}
	}
	first, second := createScheduler(), createScheduler()
	c.beforeStep = func(_ group.NodeID, request *backuppb.ExportRequest) error {
		if request.Step == backuppb.ExportRequest_STEP_STORE_PART {
			c.beforeStep = nil
			second.RunIfDue(t.Context())
		}
		return nil
	}
	first.RunIfDue(t.Context())
	c.scheduler.RunFor(20 * time.Second)
	second.RunIfDue(t.Context())
	require.Len(t, c.listUsable(), 1)

	c.scheduler.RunFor(10 * time.Second)
	c.losesParts = true
	second.RunIfDue(t.Context())
	second.RunIfDue(t.Context())
	require.EqualValues(t, 1, second.FailureCount.Load())
	c.losesParts = false
	c.scheduler.RunFor(5 * time.Second)
	second.RunIfDue(t.Context())
	first.RunIfDue(t.Context())
	require.Len(t, c.listUsable(), 2)
	require.Zero(t, first.FailureCount.Load())
}
