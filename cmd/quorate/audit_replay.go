package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/command/modulebuild"
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/process/backup"
	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/process/ledger"
	"github.com/nivara-health/quorate/internal/process/quorumstore"
	"github.com/nivara-health/quorate/internal/process/replay"
	"github.com/nivara-health/quorate/internal/process/sandbox"
	"github.com/nivara-health/quorate/internal/protocol/storage"
)

// maxTriedBackupCount bounds the backups that a partition loads to find one of its history from before the period.
const maxTriedBackupCount = 3

// minBackupAge exceeds the archive's usual lag. A backup has entries that are in no segment yet, and a replay reports those as a gap.
const minBackupAge = time.Minute

type auditReplayCommand struct {
	archiveSourceFlags
	Partition     []group.ID `placeholder:"N" help:"Partitions to replay. The default is all."`
	Epoch         uint64     `placeholder:"ID" help:"Replay the history of one partition that ends with this epoch, as a receipt names it. The default is the newest."`
	TrustRoot     string     `type:"existingfile" placeholder:"FILE" help:"Also require that a majority under this trust root has signed the replayed tree."`
	Module        string     `type:"existingdir" placeholder:"DIR" help:"Also run this module's source over the recorded commands, and print one JSON line for each outcome that it would change."`
	Since         time.Time  `placeholder:"TIME" help:"Count, and give to --module, only the commands from this RFC 3339 time on. With --backup-url, skip the history before the last backup that precedes it."`
	Until         time.Time  `placeholder:"TIME" help:"Stop at this RFC 3339 time."`
	BackupURL     string     `and:"backup" placeholder:"URL" help:"Begin at a backup in this location, instead of at the first entry."`
	BackupKeyFile string     `and:"backup" placeholder:"FILE" help:"Encryption keys of the backups."`
	Backup        string     `placeholder:"NAME" help:"With --backup-url, the backup. The default is the newest from before the period."`
	WorkDir       string     `type:"existingdir" placeholder:"DIR" help:"Directory for the replayed state, which is encrypted and is removed at the end. The default is the system's temporary directory."`
}

func (c *auditReplayCommand) Run(ctx context.Context) (err error) {
	slices.Sort(c.Partition)
	options := replay.Options{Partitions: slices.Compact(c.Partition), EpochID: c.Epoch, WorkDirectory: c.WorkDir, Since: c.Since, Until: c.Until}
	if c.Epoch != 0 && len(options.Partitions) != 1 {
		return newUsageError("--epoch requires exactly one --partition")
	}
	if c.Backup != "" && c.BackupURL == "" {
		return newUsageError("--backup requires --backup-url")
	} else if !c.Until.IsZero() && c.Until.Before(c.Since) {
		return newUsageError("--until is before --since")
	}
	if c.TrustRoot != "" {
		content, err := os.ReadFile(c.TrustRoot)
		if err == nil {
			options.TrustRoot, err = audit.ParseTrustRoot(string(content))
		}
		if err != nil {
			return fmt.Errorf("--trust-root: %w", err)
		}
	}
	summaryOutput := os.Stdout
	var outputErr error
	if c.Module != "" {
		if options.Candidate, err = modulebuild.Build(ctx, c.Module); err != nil {
			return err
		}
		summaryOutput = os.Stderr
		options.OnChange = func(change *replay.Change) {
			if outputErr == nil {
				outputErr = printJSON(change)
			}
		}
	}
	run := func(store *quorumstore.Store) error {
		loader := sandbox.NewLoader(sandbox.Options{})
		defer loader.Close()
		options.Archive, options.Loader = ledger.NewArchive(store), loader
		if c.Epoch == 0 {
			options.RequiredEnds = c.fetchArchivedEnds(ctx)
		}
		start := time.Now()
		reports, err := replay.Run(ctx, options)
		if err != nil {
			return err
		}
		return errors.Join(outputErr, c.printReports(summaryOutput, reports, time.Since(start)))
	}
	if c.BackupURL == "" {
		return c.useStore(ctx, run)
	}
	location := backupLocationFlags{URL: c.BackupURL, KeyFile: c.BackupKeyFile}
	return location.useStore(ctx, func(backups *blobstore.Store) (err error) {
		if options.Backups, err = c.listBackups(ctx, backups, time.Now()); err != nil {
			return err
		}
		return c.useStore(ctx, run)
	})
}

// listBackups returns the backups at which the replay may begin, newest first.
func (c *auditReplayCommand) listBackups(ctx context.Context, store *blobstore.Store, now time.Time) (backups []replay.Backup, err error) {
	names := []string{c.Backup}
	if c.Backup == "" {
		if names, _, err = backup.ListNames(ctx, store); err != nil {
			return nil, err
		}
	}
	periodStart := cmp.Or(c.Since, c.Until)
	for index, name := range slices.Backward(names) {
		manifest, err := backup.ReadManifest(ctx, store, name)
		if err != nil {
			return nil, err
		} else if c.Backup == "" && !periodStart.IsZero() && manifest.GetCutTime().After(periodStart) {
			continue
		}
		if index > 0 && now.Sub(manifest.GetCutTime()) < minBackupAge {
			continue
		}
		backups = append(backups, replay.Backup{
			Name: name, PartitionCount: manifest.CountPartitions(),
			LoadPartition: func(ctx context.Context, id group.ID, state *storage.State) (uint64, error) {
				position, err := backup.LoadGroup(ctx, store, manifest, id, state)
				return position.GetIndex(), err
			},
		})
		if len(backups) == maxTriedBackupCount {
			break
		}
	}
	if len(backups) == 0 {
		return nil, fmt.Errorf("%s holds no complete backup from before the period; omit --backup-url to begin at the first entry", c.BackupURL)
	}
	return backups, nil
}

func (c *auditReplayCommand) printReports(output *os.File, reports []replay.Report, elapsed time.Duration) error {
	var total replay.Report
	for _, report := range reports {
		if report.BackupName != "" {
			fmt.Fprintf(output, "Partition %d: begins at backup %s\n", report.Partition, report.BackupName)
		}
		fmt.Fprintf(output, "Partition %d: matches the archive up to log index %d, tree size %d, root %x\n", report.Partition, report.LogIndex, report.TreeSize, report.AuditRoot)
		fmt.Fprintf(output, "Partition %d: %s\n", report.Partition, describeCheckpoint(report))
		if report.Err == nil && !report.HasRecordedEnd {
			fmt.Fprintf(output,
				"Partition %d: the archive records no end; compare the tree size with a recent receipt\n",
				report.Partition)
		}
		if report.Err != nil {
			total.Err = errors.Join(total.Err, fmt.Errorf("partition %d: %w", report.Partition, report.Err))
		}
		total.LeafCount += report.LeafCount
		total.ComparedCount += report.ComparedCount
		total.ChangedCount += report.ChangedCount
		total.UndeterminedCount += report.UndeterminedCount
	}
	for _, use := range replay.SumVersions(reports) {
		fmt.Fprintf(output, "Module %s, code hash %x: %d commands and effect results\n",
			use.Module, use.CodeHash, use.RunCount)
	}
	fmt.Fprintf(output, "Replayed %d leaves in %.1f s.\n", total.LeafCount, elapsed.Seconds())
	if c.Module != "" {
		fmt.Fprintf(output, "The candidate would change %d of %d outcomes; %d are undetermined.\n", total.ChangedCount, total.ComparedCount, total.UndeterminedCount)
	}
	return total.Err
}

func describeCheckpoint(report replay.Report) string {
	switch {
	case report.SignedTreeSize > 0:
		return fmt.Sprintf("a majority has signed the first %d leaves; %d follow that checkpoint",
			report.SignedTreeSize, report.TreeSize-report.SignedTreeSize)
	case report.CheckpointTreeSize > 0:
		return fmt.Sprintf("checked up to the signed checkpoint of %d leaves, without a trust root; %d follow it",
			report.CheckpointTreeSize, report.TreeSize-report.CheckpointTreeSize)
	default:
		return "no signed checkpoint was checked"
	}
}
