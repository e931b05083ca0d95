// Package restore creates a new cluster from a backup and the archive.
package restore

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nivara-health/quorate/internal/contract/loop/systemloop"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/backup"
	"github.com/nivara-health/quorate/internal/process/ledger"
	"github.com/nivara-health/quorate/internal/process/provision"
	"github.com/nivara-health/quorate/internal/process/quorumstore"
	"github.com/nivara-health/quorate/internal/process/sandbox"
	"github.com/nivara-health/quorate/internal/process/successor"
	"github.com/nivara-health/quorate/internal/protocol/storage"
	"github.com/nivara-health/quorate/internal/protocol/storage/osdisk"
)

// maxInstallConcurrency bounds the stores that are written at a time, since each has its own caches.
const maxInstallConcurrency = 5

// Options is the argument of CreateFromBackup.
type Options struct {
	// Cut selects the history. CreateFromBackup sets all but its Store, Manifest, Until and KeepTokens.
	Cut backup.CutOptions
	// Cluster describes the new nodes. Its Directory must not exist.
	// The partitions and the dedup retention are those of the backup, and the gateways those of the cut.
	Cluster provision.ClusterOptions
	// ListURLByGateway replaces the ListURL of the gateways that it names.
	ListURLByGateway map[string]string
	// Archive is the old cluster's, which the new nodes continue. With RollForward it also extends the backup.
	// Its paths must be absolute.
	Archive     config.Archive
	RollForward bool
	// OnUnusedLocations, if set, receives a description of each location of Archive that was not read.
	OnUnusedLocations func([]string)
	// NewArchive permits an Archive that lacks the history before the backup.
	NewArchive bool
	// PredecessorURLs are those of the old nodes. If it is empty, they are taken from the backup and the archive.
	PredecessorURLs []string
	// DryRun ends once the cut is verified. It creates no cluster, and contacts none.
	DryRun bool

	fence successor.RestoreFence
}

// CreateFromBackup writes the files and the data directories of a new cluster that
// continues a backup. It creates Cluster.Directory only once the whole backup has
// been verified and rolled forward, in a temporary directory beside it.
// After a dry run the CreatedCluster is nil.
func CreateFromBackup(ctx context.Context, options Options) (*provision.CreatedCluster, *backup.Report, error) {
	original := options.Cut.Manifest.Cluster
	options.Cluster.Original = original
	options.Cluster.PartitionCount, options.Cluster.DedupRetention = original.Placement.PartitionCount, time.Duration(original.DedupRetention)
	options.Cluster.ReplaceAfter = time.Duration(original.ReplaceAfter)
	if err := checkAuditAuthority(options.Cluster.AuditAuthorityKey, original); err != nil {
		return nil, nil, err
	}
	directory, err := config.MakeAbsolutePath(options.Cluster.Directory)
	if err != nil {
		return nil, nil, err
	}
	archiveStore, err := quorumstore.Open(ctx, options.Archive.ListLocations(), quorumstore.Options{ClusterID: original.ID, IsReadOnly: true})
	if err != nil {
		return nil, nil, fmt.Errorf("open the archive: %w", err)
	}
	defer archiveStore.Close()
	if options.OnUnusedLocations != nil {
		defer func() { options.OnUnusedLocations(archiveStore.DescribeUnusedLocations()) }()
	}
	if !options.DryRun {
		if _, err := os.Lstat(directory); !errors.Is(err, fs.ErrNotExist) {
			return nil, nil, errors.Join(fmt.Errorf("%s exists or is not accessible, expected a new directory", directory), err)
		}
		if err := options.Cluster.Validate(); err != nil {
			return nil, nil, err
		}
	}
	archive := ledger.NewArchive(archiveStore)
	if options.RollForward {
		if err := archive.CheckBegun(ctx, original.Placement.PartitionCount); err != nil {
			return nil, nil, fmt.Errorf("%w: %w", backup.ErrArchive, err)
		}
	}
	if len(options.PredecessorURLs) == 0 {
		options.PredecessorURLs = listPredecessorURLs(ctx, archive, &options)
	}
	if !options.DryRun && !options.NewArchive {
		if err := checkArchiveIsCurrent(ctx, archive, &options); err != nil {
			return nil, nil, err
		}
	}
	// A location that cannot be listed yet has a better error below, or is a new archive.
	observation, observationErr := archive.ReadObservation(ctx, original)
	options.Cut.Archive, options.Cut.NoRollForward, options.Cut.NewArchive = archive, !options.RollForward, options.NewArchive
	scratchDirectory, err := os.MkdirTemp(filepath.Dir(directory), ".quorate-restore-")
	if err != nil {
		return nil, nil, fmt.Errorf("create the scratch directory: %w", err)
	}
	defer os.RemoveAll(scratchDirectory)
	loader := sandbox.NewLoader(sandbox.Options{CacheDirectory: filepath.Join(scratchDirectory, "cache"), Logger: slog.Default()})
	defer loader.Close()

	var (
		created *provision.CreatedCluster
		cut     *backup.Cut
	)
	err = useOfflineStore(scratchDirectory, osdisk.Options{IsScratch: true}, func(scratch *storage.Store) (err error) {
		options.Cut.Scratch, options.Cut.Loader, options.Cut.Concurrency = scratch, loader, runtime.GOMAXPROCS(0)
		if cut, err = backup.BuildCut(ctx, options.Cut); err != nil {
			return err
		}
		if err := recordUnloggedScopes(cut, &options); err != nil {
			return err
		}
		if options.Cluster.Gateways, err = configureGateways(cut.Gateways, &options); err != nil || options.DryRun {
			return err
		}
		if err := continueArchive(ctx, archive, options, cut); err != nil {
			return err
		}
		if observationErr != nil && !options.NewArchive {
			return fmt.Errorf("list the archive: %w", observationErr)
		}
		options.fence = successor.RestoreFence{Nonce: strings.ToLower(rand.Text()), Observation: observation}
		options.Cluster.HoldCauses = cut.Restore.HoldCauses
		lastRestoreTime, err := archive.ReadLastRestoreTime(ctx, original.ID)
		if err != nil {
			return fmt.Errorf("read the earlier restores: %w", err)
		}
		options.Cluster.RestoreTime = time.UnixMicro(max(time.Now().UnixMicro(), lastRestoreTime+1))
		if err := os.Mkdir(directory, 0o700); err != nil {
			return err
		}
		if created, err = installCluster(ctx, options, cut); err != nil {
			return errors.Join(err, os.RemoveAll(directory))
		}
		return nil
	})
	if err != nil {
		return nil, nil, err
	}
	return created, cut.Report, nil
}

// checkAuditAuthority accepts an empty key, which selects a new authority.
func checkAuditAuthority(authorityKey string, original *config.Cluster) error {
	if authorityKey == "" {
		return nil
	}
	authority, err := audit.NewSigner(authorityKey)
	if err != nil {
		return fmt.Errorf("audit authority key: %w", err)
	}
	if len(original.AuditMemberships) == 0 || !authority.HasCertified(original.AuditMemberships[0]) {
		return fmt.Errorf("the audit authority key is not that of cluster %s", original.ID)
	}
	return nil
}

func installCluster(ctx context.Context, options Options, cut *backup.Cut) (*provision.CreatedCluster, error) {
	archiveKeys, err := os.ReadFile(options.Archive.KeyFile)
	if err == nil {
		err = config.WriteFileAtomically(filepath.Join(options.Cluster.Directory, provision.DefaultArchiveKeysName), archiveKeys)
	}
	options.Cluster.Archive = config.MakeArchive(options.Archive.ListURLs(), "")
	if err != nil {
		return nil, err
	}
	// Each node keeps these scopes in a file of its own.
	options.Cluster.Gateways = slices.Clone(options.Cluster.Gateways)
	for index := range options.Cluster.Gateways {
		options.Cluster.Gateways[index].FirstProtocolScope = 0
	}
	options.Cluster.PredecessorRequestTimeout = cut.RequestTimeout
	created, err := provision.CreateCluster(options.Cluster)
	if err != nil {
		return nil, err
	}
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.SetLimit(maxInstallConcurrency)
	for _, node := range created.Nodes {
		tasks.Go(func() error {
			if err := installNode(ctx, node.ConfigPath, cut, &options); err != nil {
				return fmt.Errorf("write the data directory of %s: %w", node.ID, err)
			}
			return nil
		})
	}
	return created, tasks.Wait()
}

// installNode writes the identity last. Without it, a node sets the data aside.
func installNode(ctx context.Context, configPath string, cut *backup.Cut, options *Options) error {
	node, err := config.LoadNode(configPath)
	if err != nil {
		return err
	}
	if err := provision.WriteFirstScopes(configPath, node, options.Cluster.Original.Gateways); err != nil {
		return err
	}
	err = useOfflineStore(node.DataDirectory, osdisk.Options{}, func(store *storage.Store) error {
		store.SetNodeValue(provision.PlacementValueName, []byte(node.Cluster.Placement.ComputeDigest()), nil)
		return cut.Install(ctx, store, node.Cluster.ListHostedGroups(node.ID))
	})
	if err == nil {
		restored := successor.RestoredFile{Restore: cut.Restore, PredecessorURLs: options.PredecessorURLs, RestoreFence: options.fence}
		restored.NodeURLs = listNodeURLs(&node.Cluster)
		err = config.WriteJSONFile(successor.GetRestoredFilePath(node), restored)
	}
	if err != nil {
		return err
	}
	return provision.WriteIdentity(node)
}

// useOfflineStore opens the store in dataDirectory for action, and then makes it durable.
func useOfflineStore(dataDirectory string, options osdisk.Options, action func(*storage.Store) error) error {
	options.Logger = slog.Default()
	disk, err := osdisk.Open(dataDirectory, options)
	if err != nil {
		return err
	}
	defer disk.Close()
	loops := systemloop.New()
	defer loops.Stop()
	store, err := storage.Open(storage.Options{Disk: disk, Runtime: loops, Logger: slog.Default()})
	if err != nil {
		return err
	}
	err = action(store)
	return errors.Join(err, store.Close(), store.Err())
}

// continueArchive requires that the restored cluster can write to the archive. With
// options.NewArchive it records a gap for each partition whose history the location lacks.
func continueArchive(ctx context.Context, archive *ledger.Archive, options Options, cut *backup.Cut) error {
	if options.NewArchive {
		if err := archive.Initialize(ctx, options.Cluster.Original); err != nil {
			return fmt.Errorf("create the archive: %w", err)
		}
	}
	ownerErr := archive.CheckOwner(ctx, options.Cluster.Original)
	for _, end := range cut.ArchiveEnds {
		err := cmp.Or(ownerErr, archive.CheckEnd(ctx, end))
		if options.NewArchive && errors.Is(err, ledger.ErrNotContinued) {
			err = archive.AcceptGap(ctx, end.Partition, end.Index)
		}
		if err != nil {
			return fmt.Errorf("continue the archive (if it is lost for good, add --new-archive): %w", err)
		}
	}
	return nil
}
