// Package restore creates a new cluster from a backup and the archive.
package restore

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/backup"
	"github.com/nivara-health/quorate/internal/process/backup/backuppb"
	"github.com/nivara-health/quorate/internal/process/backup/export"
	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/process/ledger"
	"github.com/nivara-health/quorate/internal/process/provision"
	"github.com/nivara-health/quorate/internal/process/quorumstore"
	"github.com/nivara-health/quorate/internal/process/successor"
	"github.com/nivara-health/quorate/internal/protocol/storage"
	"github.com/nivara-health/quorate/internal/protocol/storage/osdisk"
)

// maxInstallConcurrency bounds the stores that are written at a time, since each has its own caches.
const maxInstallConcurrency = 5

var errLostRevocations = errors.New("the archive is new or has a gap, so it cannot show which tokens were revoked after the backup; omit --keep-tokens")

// Options is the argument of CreateFromBackup.
type Options struct {
	// Cut selects the history. CreateFromBackup sets all but its Manifest, Until, KeepTokens and Meter.
	Cut     backup.CutOptions
	Backups *blobstore.Store
	// BackupLocation is that of Backups, with absolute paths and the nodes' credentials. See FindScheduleLocation.
	BackupLocation config.BlobStore
	// Schedule is the result of backup.FindSchedule.
	Schedule []byte
	// OnNodes lets each new node restore its own data directory with ServeNode, at the address of its URL.
	OnNodes bool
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
	// KeptIssuer is the backup's OIDC issuer if the operator vouches for it, or "". It requires Cut.KeepTokens.
	// A config withdraws an issuer, so nothing waits for the archive's record of that.
	KeptIssuer string
	// PredecessorURLs are those of the old nodes. If it is empty, they are taken from the backup and the archive.
	PredecessorURLs []string
	// DryRun ends once the cut is verified. It creates no cluster, and contacts no old node.
	DryRun bool
	// WriteFiles adds the caller's files to stagingPath, which then becomes Cluster.Directory. created has the final paths.
	WriteFiles func(stagingPath string, created *provision.CreatedCluster, report *backup.Report) error
}

// FindScheduleLocation returns where the new nodes write backups, unless the old ones wrote none. A cluster with a new archive may
// be a copy beside the original, whose backups it would supersede and whose retention it would drive. It uses its own archive's location.
func (o *Options) FindScheduleLocation() (location config.BlobStore, found bool) {
	if location = o.BackupLocation; o.NewArchive {
		own := o.Archive.ListLocations()[0]
		location.URL, location.AccessKeyID, location.SecretAccessKey = own.URL, own.AccessKeyID, own.SecretAccessKey
	}
	// The new archive may be beside the original's backups.
	return location, len(o.Schedule) > 0 && (!o.NewArchive || location.URL != o.BackupLocation.URL)
}

// restoration is one call of CreateFromBackup.
type restoration struct {
	Options
	directory string
	archive   *ledger.Archive
	// observationErr is why fence has no Observation.
	fence          successor.RestoreFence
	observationErr error
	listTime       time.Time
	// nodes is nil without OnNodes.
	nodes newNodes

	cut     *backup.Cut
	created *provision.CreatedCluster
}

// CreateFromBackup writes the files and the data directories of a new cluster that
// continues a backup. It creates Cluster.Directory only once the whole backup has
// been verified and rolled forward, on the nodes or in a temporary directory beside it.
// After a dry run the CreatedCluster is nil.
func CreateFromBackup(ctx context.Context, options Options) (*provision.CreatedCluster, *backup.Report, error) {
	original := options.Cut.Manifest.Cluster
	options.Cluster.Original = original
	options.Cluster.PartitionCount, options.Cluster.DedupRetention = original.Placement.RootPartitionCount, time.Duration(original.DedupRetention)
	options.Cluster.ReplaceAfter = time.Duration(original.ReplaceAfter)
	if slices.Contains(options.Cluster.NodeZones, original.PreferredZone) {
		options.Cluster.PreferredZone = original.PreferredZone
	}
	if err := checkAuditAuthority(options.Cluster.AuditAuthorityKey, original); err != nil {
		return nil, nil, err
	}
	if options.KeptIssuer != "" && options.KeptIssuer != original.OIDC.Issuer {
		return nil, nil, fmt.Errorf("the issuer to keep is %q, but the backup's is %q", options.KeptIssuer, original.OIDC.Issuer)
	}
	directory, err := config.MakeAbsolutePath(options.Cluster.Directory)
	if err != nil {
		return nil, nil, err
	}
	archiveStore, err := openArchiveStore(ctx, options.Archive, original)
	if err != nil {
		return nil, nil, err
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
		if err := archive.CheckBegun(ctx, original.Placement.GetPartitionCount()); err != nil {
			return nil, nil, fmt.Errorf("%w: %w", backup.ErrArchive, err)
		}
	}
	if options.Cut.KeepTokens && options.NewArchive {
		return nil, nil, errLostRevocations
	}
	if options.Cut.KeepTokens {
		if options.Cut.AccessRecords, err = readWithdrawnAccess(ctx, archive, options.Cut.Manifest); err != nil {
			return nil, nil, err
		}
	}
	options.Cluster.KeepsOriginalOIDC = options.KeptIssuer != "" && !options.Cut.AccessRecords.IsIssuerReplaced(original.OIDC)
	if options.KeptIssuer != "" && !options.Cluster.KeepsOriginalOIDC {
		slog.Warn("the backup's OIDC issuer has been replaced since, so the restored configs have no oidc section", "issuer", original.OIDC.Issuer)
	}
	if len(options.PredecessorURLs) == 0 {
		options.PredecessorURLs = listPredecessorURLs(ctx, archive, &options)
	}
	if !options.DryRun && !options.NewArchive {
		if err := checkArchiveIsCurrent(ctx, archive, &options); err != nil {
			return nil, nil, err
		}
	}
	r := &restoration{Options: options, directory: directory, archive: archive}
	if err := r.restoreCluster(ctx); err != nil {
		return nil, nil, err
	}
	return r.created, r.cut.Report, nil
}

// readWithdrawnAccess fails if a token of manifest can have ended without a record.
func readWithdrawnAccess(ctx context.Context, archive *ledger.Archive, manifest *backup.Manifest) (ledger.AccessRecords, error) {
	records, listErr := archive.ReadAccessRecords(ctx, manifest.Cluster.ID)
	later, err := archive.FindRestoreWithoutTokens(ctx, manifest.Cluster.ID, manifest.CutUnixNanos)
	if err = cmp.Or(listErr, err); err != nil {
		return nil, fmt.Errorf("%w: list the revoked tokens: %w", backup.ErrArchive, err)
	} else if later.Time != 0 {
		return nil, fmt.Errorf("the restore at %s has not kept the tokens of backup %s, so they are void; omit --keep-tokens",
			time.UnixMicro(later.Time).UTC().Format(time.RFC3339), manifest.Name)
	}
	return records, nil
}

func openArchiveStore(ctx context.Context, archive config.Archive, original *config.Cluster) (*quorumstore.Store, error) {
	store, err := quorumstore.Open(ctx, archive.ListLocations(), quorumstore.Options{ClusterID: original.ID, IsReadOnly: true})
	if err != nil {
		return nil, fmt.Errorf("open the archive: %w", err)
	}
	return store, nil
}

func computeArchiveVersion(observation *ledger.Observation) []byte {
	encoded, _ := json.Marshal(observation) // It holds only numbers and strings.
	version := sha256.Sum256(encoded)
	return version[:]
}

func (r *restoration) restoreCluster(ctx context.Context) error {
	// A location that cannot be listed yet has a better error below, or is a new archive.
	r.fence.Observation, r.observationErr = r.archive.ReadObservation(ctx, r.Cluster.Original)
	r.Cut.Store, r.Cut.Archive, r.Cut.NoRollForward, r.Cut.NewArchive = r.Backups, r.archive, !r.RollForward, r.NewArchive
	r.Cut.ArchiveVersion, r.listTime = computeArchiveVersion(r.fence.Observation), time.Now()
	r.Cut.ArchiveKeyFile, r.Cut.PartitionCount = r.Archive.KeyFile, len(r.fence.Observation.EpochEnds)
	r.Cluster.AddedPartitionCount = len(r.Cut.ListPartitions()) - r.Cluster.PartitionCount
	if r.DryRun && r.observationErr == nil {
		r.Cut.RehearsedArchive = r.fence.Observation
	}
	if !r.OnNodes {
		return useScratch(filepath.Dir(r.directory), &r.Cut, func() error { return r.runAttempt(ctx, buildCutInScratch) })
	}
	// The nodes would take the incomplete listing for another restore, and delete what they have loaded.
	if r.observationErr != nil && !r.NewArchive {
		return fmt.Errorf("%w: list the archive: %w", backup.ErrArchive, r.observationErr)
	}
	planned, err := r.Cluster.PlanCluster()
	if err != nil {
		return err
	}
	r.nodes = listNewNodes(planned, r.Backups)
	r.Cut.Targets = r.nodes.listTargets()
	return useScratch(filepath.Dir(r.directory), &r.Cut, func() error {
		return r.nodes.runAttempts(ctx, func() error { return r.runAttempt(ctx, backup.BuildCut) })
	})
}

func (r *restoration) runAttempt(ctx context.Context, buildCut func(context.Context, backup.CutOptions) (*backup.Cut, error)) (err error) {
	if r.cut, err = buildCut(ctx, r.Cut); err != nil {
		return err
	}
	if r.cut.Report.ListTime = r.listTime; r.Cut.KeepTokens && slices.Contains(r.cut.Restore.HoldCauses, config.HoldCauseNewArchive) {
		return errLostRevocations
	}
	if err := recordUnloggedScopes(r.cut, &r.Options); err != nil {
		return err
	}
	if r.Cluster.Gateways, err = configureGateways(r.cut.Gateways, &r.Options); err == nil && !r.DryRun {
		err = r.continueArchive(ctx)
	}
	if err == nil && r.observationErr != nil && !r.NewArchive {
		err = fmt.Errorf("list the archive: %w", r.observationErr)
	}
	if err != nil || r.DryRun {
		return err
	}
	r.fence.Nonce, r.Cluster.HoldCauses = strings.ToLower(rand.Text()), r.cut.Restore.HoldCauses
	lastRestoreTime, err := r.archive.ReadLastRestoreTime(ctx, r.Cluster.Original.ID)
	if err != nil {
		return fmt.Errorf("read the earlier restores: %w", err)
	}
	r.Cluster.RestoreTime = time.UnixMicro(max(time.Now().UnixMicro(), lastRestoreTime+1))
	if err := r.recordRestore(ctx); err != nil {
		return err
	}
	return writeDirectoryAtomically(r.directory, func(stagingPath string) error {
		if err := r.installCluster(ctx, stagingPath); err != nil {
			return err
		}
		moveCreatedPaths(r.created, stagingPath, r.directory)
		return r.WriteFiles(stagingPath, r.created, r.cut.Report)
	})
}

// recordRestore accepts a location that it may only read, unless a prune could then leave only discarded backups.
// A restore with NewArchive discards nothing of the original's history.
func (r *restoration) recordRestore(ctx context.Context) error {
	recordErr := backup.RecordRestore(ctx, r.Backups, r.Cut.Manifest.Name, r.Cluster.RestoreTime)
	// A prune that has not seen the record has written its marker by now. Those of earlier releases remove it with the backup.
	deletionErr := backup.RequireNoDeletion(ctx, r.Backups, r.Cut.Manifest.Name)
	if _, err := backup.ReadManifest(ctx, r.Backups, r.Cut.Manifest.Name); err != nil {
		return fmt.Errorf("confirm that the backup was not deleted during the restore: %w", err)
	}
	// A marker may be that of a killed command, so it bars only a restore that would leave no later backup.
	if deletionErr != nil && !r.NewArchive {
		if err := backup.CheckLaterBackupsAreKept(ctx, r.Backups, r.cut.Report); err != nil {
			return fmt.Errorf("%w: %w; if no such command runs, remove the objects %s%s-* and repeat this",
				err, deletionErr, export.DeletionPrefix, r.Cut.Manifest.Name)
		}
	}
	if recordErr == nil {
		return nil
	}
	if !r.NewArchive {
		if err := backup.CheckLaterBackupsAreKept(ctx, r.Backups, r.cut.Report); err != nil {
			return fmt.Errorf("%w; let this command write to the backups' location, or restore from a writable copy: %w", err, recordErr)
		}
	}
	slog.Warn("the backups' location cannot record this restore; delete no backup until the restored cluster has one", "error", recordErr)
	return nil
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

func (r *restoration) installCluster(ctx context.Context, directory string) error {
	cluster := r.Cluster
	cluster.Directory = directory
	if err := copyKeyFile(r.Archive.KeyFile, filepath.Join(cluster.Directory, provision.DefaultArchiveKeysName)); err != nil {
		return err
	}
	cluster.Archive, cluster.Archive.KeyFile = r.Archive, ""
	if location, found := r.FindScheduleLocation(); found {
		err := json.Unmarshal(r.Schedule, &cluster.Backup)
		if err = errors.Join(err, copyKeyFile(r.BackupLocation.KeyFile, filepath.Join(cluster.Directory, provision.DefaultBackupKeysName))); err != nil {
			return fmt.Errorf("continue the schedule of backups: %w", err)
		}
		cluster.Backup.BlobStore, cluster.Backup.KeyFile = location, ""
	}
	cluster.PredecessorRequestTimeout = r.cut.RequestTimeout
	var err error
	if r.created, err = provision.CreateCluster(cluster); err != nil {
		return err
	}
	tasks, ctx := errgroup.WithContext(ctx)
	if !r.OnNodes {
		tasks.SetLimit(maxInstallConcurrency)
	}
	for _, node := range r.created.Nodes {
		tasks.Go(func() error {
			if err := r.installNode(ctx, node.ConfigPath); err != nil {
				return fmt.Errorf("write the data directory of %s: %w", node.ID, err)
			}
			return nil
		})
	}
	return tasks.Wait()
}

func copyKeyFile(sourcePath, targetPath string) error {
	keys, err := os.ReadFile(sourcePath)
	if err != nil {
		return err
	}
	return config.WriteFileAtomically(targetPath, keys)
}

func (r *restoration) installNode(ctx context.Context, configPath string) error {
	node, err := config.LoadNode(configPath)
	if err != nil {
		return err
	}
	restored := successor.RestoredFile{Restore: r.cut.Restore, PredecessorURLs: r.PredecessorURLs, RestoreFence: r.fence}
	if restored.NodeURLs = listNodeURLs(&node.Cluster); r.Cut.KeepTokens {
		restored.KeptTokensUnixNanos = r.Cut.Manifest.CutUnixNanos
	}
	step := &backuppb.FinishStep{Node: uint32(node.ID), ClusterId: node.Cluster.ID, PlacementDigest: node.Cluster.Placement.ComputeDigest()}
	if step.RestoredFile, err = json.MarshalIndent(restored, "", "  "); err != nil {
		return err
	}
	if r.OnNodes {
		return r.nodes.finishNode(ctx, node, r.cut, step)
	}
	err = useOfflineStore(node.DataDirectory, osdisk.Options{}, func(store *storage.Store) error {
		store.SetNodeValue(provision.PlacementValueName, []byte(step.PlacementDigest), nil)
		return r.cut.Install(ctx, store, node.Cluster.ListHostedGroups(node.ID))
	})
	if err != nil {
		return err
	}
	return writeNodeFiles(node.DataDirectory, step)
}

// continueArchive requires that the restored cluster can write to the archive. With
// NewArchive it records a gap for each partition whose history the location lacks.
func (r *restoration) continueArchive(ctx context.Context) error {
	if r.NewArchive {
		if err := r.archive.Initialize(ctx, r.Cluster.Original); err != nil {
			return fmt.Errorf("create the archive: %w", err)
		}
	}
	ownerErr := r.archive.CheckOwner(ctx, r.Cluster.Original)
	var checks errgroup.Group
	checks.SetLimit(requestConcurrency)
	for _, end := range r.cut.ArchiveEnds {
		checks.Go(func() error {
			err := cmp.Or(ownerErr, r.archive.CheckEnd(ctx, end))
			if r.NewArchive && errors.Is(err, ledger.ErrNotContinued) {
				return r.archive.AcceptGap(ctx, end.Partition, end.Index)
			}
			return err
		})
	}
	if err := checks.Wait(); err != nil {
		return fmt.Errorf("continue the archive (if it is lost for good, add --new-archive): %w", err)
	}
	return nil
}
