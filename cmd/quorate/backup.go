package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/backup"
	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/process/ledger"
	"github.com/nivara-health/quorate/internal/process/quorumstore"
)

const (
	bytesPerMiB              = 1 << 20
	defaultBackupConcurrency = 4
	maxBackupConcurrency     = 64
)

type backupCommand struct {
	Create      backupCreateCommand      `cmd:"" help:"Back up a running cluster."`
	Restore     backupRestoreCommand     `cmd:"" help:"Write a new cluster from a backup and the archive."`
	RestoreNode backupRestoreNodeCommand `cmd:"" help:"Restore one new node's replicas, for 'backup restore --on-nodes'."`
	Rehearse    backupRehearseCommand    `cmd:"" help:"Restore without writing a cluster, and report the duration and the loss."`
	Verify      backupVerifyCommand      `cmd:"" help:"Load a backup, and check its rows and entries."`
	List        backupListCommand        `cmd:"" help:"List the backups."`
	Delete      backupDeleteCommand      `cmd:"" help:"Delete a backup of a cluster that is gone."`
	Prune       backupPruneCommand       `cmd:"" help:"Delete the backups that a period does not need."`
}

// backupLocationFlags say where backups are stored.
type backupLocationFlags struct {
	URL     string `required:"" env:"QUORATE_BACKUP_URL" placeholder:"URL" help:"A directory, or s3://BUCKET/PREFIX with the optional parameters region and endpoint."`
	KeyFile string `required:"" env:"QUORATE_BACKUP_KEY_FILE" placeholder:"FILE" help:"Encryption keys of the backups. Keep a copy away from the cluster."`
}

// useStore refuses a location that has never held a backup.
func (f *backupLocationFlags) useStore(ctx context.Context, action func(*blobstore.Store) error) error {
	return usePinnedStore(ctx, f.getLocation(), false, func(store *blobstore.Store) error {
		if err := backup.CheckLocation(ctx, store); err != nil {
			return fmt.Errorf("%s: %w", f.URL, err)
		}
		return action(store)
	})
}

func (f *backupLocationFlags) getLocation() blobstore.Config {
	return blobstore.Config{URL: f.URL, KeyFile: f.KeyFile}
}

type backupCreateCommand struct {
	URL         string  `env:"QUORATE_BACKUP_URL" placeholder:"URL" help:"A directory, or s3://BUCKET/PREFIX with the optional parameters region and endpoint."`
	KeyFile     string  `env:"QUORATE_BACKUP_KEY_FILE" placeholder:"FILE" help:"Encryption keys of the backups. Keep a copy away from the cluster."`
	Cluster     string  `required:"" env:"QUORATE_CLUSTER" placeholder:"FILE" help:"A cluster.json with an admin token."`
	OnNodes     bool    `xor:"key,concurrency,rate" help:"The nodes write an incremental backup to the location in their configs, instead of --url."`
	Full        bool    `help:"With --on-nodes, begin a new chain. Every other backup is a full one."`
	NewKey      bool    `xor:"key" help:"First add a new key to the key file, creating the file if necessary. Older backups stay readable."`
	NewLocation bool    `help:"Accept an empty location, although it has held backups."`
	Concurrency *int    `xor:"concurrency" placeholder:"4" help:"Groups that are read at a time."`
	MaxRate     *uint32 `xor:"rate" name:"max-mib-per-second" placeholder:"100" help:"Limit of the reads from all nodes together; 0 is no limit."`
}

func (c *backupCreateCommand) Run(ctx context.Context) error {
	options := backup.CreateOptions{
		Concurrency: *cmp.Or(c.Concurrency, new(defaultBackupConcurrency)), IsFull: c.Full, IsNewLocation: c.NewLocation,
		MaxBytesPerSecond: int64(*cmp.Or(c.MaxRate, new(uint32(config.DefaultBackupMiBPerSecond)))) * bytesPerMiB,
	}
	if options.Concurrency < 1 || options.Concurrency > maxBackupConcurrency {
		return newUsageError("--concurrency is %d, expected 1 to %d", options.Concurrency, maxBackupConcurrency)
	}
	if !c.OnNodes && (c.URL == "" || c.KeyFile == "") {
		return newUsageError("expected --url and --key-file, or --on-nodes")
	}
	file, err := (&clientFlags{Cluster: c.Cluster}).loadClusterFile()
	if err != nil {
		return err
	}
	if c.OnNodes {
		return createBackup(ctx, file, options)
	}
	if c.NewKey {
		if _, err := blobstore.AddKey(c.KeyFile); err != nil {
			return err
		}
	}
	return c.useWritableStore(ctx, func(store *blobstore.Store) error {
		options.Store = backup.CurrentKeyStore{Store: store}
		return createBackup(ctx, file, options)
	})
}

func createBackup(ctx context.Context, file *client.ClusterFile, options backup.CreateOptions) error {
	start, meter := time.Now(), &backup.CreateMeter{}
	options.Meter = meter
	stopPrinting := printPeriodically(func() string {
		return fmt.Sprintf("Stored %d of %d groups, and %d MiB.", meter.StoredGroupCount.Load(), meter.GroupCount.Load(), meter.ByteCount.Load()/bytesPerMiB)
	})
	manifest, err := backup.CreateFromCluster(ctx, file, options, func(err error) { fmt.Fprintf(os.Stderr, "Starting again: %v\n", err) })
	if stopPrinting(); err != nil {
		return err
	}
	fmt.Println(manifest.Name)
	fmt.Fprintf(os.Stderr, "Read %.1f MiB in %.1f s. The backup holds every command acknowledged before %s.\n",
		float64(manifest.GetByteCount())/bytesPerMiB, time.Since(start).Seconds(), manifest.GetCutTime().Format(time.RFC3339Nano))
	if manifest.ParentName != "" {
		fmt.Fprintf(os.Stderr, "It continues %s.\n", manifest.ParentName)
	}
	return nil
}

// isSameLocation resolves links only if the last names are equal, because another location's mount may not answer.
func isSameLocation(firstURL, secondURL string) bool {
	return firstURL == secondURL || filepath.IsAbs(firstURL) && filepath.Base(firstURL) == filepath.Base(secondURL) &&
		resolveExistingLinks(filepath.Clean(firstURL)) == resolveExistingLinks(filepath.Clean(secondURL))
}

// resolveExistingLinks is filepath.EvalSymlinks for the longest prefix of path that exists.
func resolveExistingLinks(path string) string {
	resolvedPath, err := filepath.EvalSymlinks(path)
	if err == nil || filepath.Dir(path) == path {
		return resolvedPath
	}
	return filepath.Join(resolveExistingLinks(filepath.Dir(path)), filepath.Base(path))
}

// useWritableStore initializes an empty location, unless a file beside the key file records that it has held backups.
func (c *backupCreateCommand) useWritableStore(ctx context.Context, action func(*blobstore.Store) error) error {
	paths, err := archiveFlags{[]string{c.URL}, c.KeyFile}.getArchive()
	location := paths.BlobStore
	if err != nil {
		return err
	}
	recordPath := c.KeyFile + ".locations"
	record, err := os.ReadFile(recordPath)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	isKnown := slices.ContainsFunc(strings.Split(string(record), "\n"), func(knownURL string) bool {
		return isSameLocation(knownURL, location.URL)
	})
	mayBeEmpty := c.NewLocation || !isKnown
	return usePinnedStore(ctx, location, mayBeEmpty, func(store *blobstore.Store) error {
		if err := backup.CheckLocation(ctx, store); errors.Is(err, backup.ErrNoLocation) && !mayBeEmpty {
			return fmt.Errorf("%s has held backups and is now empty: mount it, or add --new-location", c.URL)
		} else if err != nil && !errors.Is(err, backup.ErrNoLocation) {
			return err
		}
		if err := backup.InitializeLocation(ctx, backup.CurrentKeyStore{Store: store}); err != nil {
			return err
		}
		if !isKnown {
			// A key file on a read-only volume must not prevent a backup.
			if err := config.WriteFileAtomically(recordPath, append(record, location.URL+"\n"...)); err != nil {
				fmt.Fprintf(os.Stderr, "A missing mount of %s will go unnoticed: %v\n", c.URL, err)
			}
		}
		return action(store)
	})
}

type backupListCommand struct {
	backupLocationFlags
	archiveSourceFlags
}

func (c *backupListCommand) Run(ctx context.Context) error {
	return c.backupLocationFlags.useStore(ctx, func(store *blobstore.Store) error {
		backups, incomplete, err := backup.ListBackups(ctx, store)
		if err != nil {
			return err
		}
		// The objects can be listed without the archive, which may be lost.
		historyByName := map[string]string{}
		if err := c.readHistories(ctx, store, backups, historyByName); err != nil {
			fmt.Fprintf(os.Stderr, "Only the archive shows whether a backup's history was discarded, and it was not read: %v\n", err)
		}
		return printBackups(backups, incomplete, historyByName)
	})
}

// The values of the column HISTORY.
const (
	historyCurrent   = "current"
	historyDiscarded = "discarded"
	historyUnchecked = "unchecked"
)

// readHistories goes on after a backup that it cannot check, such as one of another cluster, and returns the first such error.
func (c *backupListCommand) readHistories(ctx context.Context, store *blobstore.Store, backups []*backup.Listed, historyByName map[string]string) error {
	return c.archiveSourceFlags.useStore(ctx, func(archiveStore *quorumstore.Store) (firstErr error) {
		checkHistory, isFailing := backup.NewHistoryCheck(ledger.NewArchive(archiveStore), store), map[string]bool{}
		for _, listed := range backups {
			if listed.Err != nil || isFailing[listed.Manifest.Cluster.ID] {
				continue
			}
			switch err := checkHistory(ctx, listed.Manifest); {
			case err == nil:
				historyByName[listed.Name] = historyCurrent
			case errors.Is(err, backup.ErrNotArchived):
			case errors.Is(err, backup.ErrNotInHistory):
				historyByName[listed.Name] = historyDiscarded
			default:
				isFailing[listed.Manifest.Cluster.ID], firstErr = true, cmp.Or(firstErr, err)
			}
		}
		return firstErr
	})
}

// printBackups returns an error if a backup's manifest cannot be read, it lacks a part or an ancestor, or the newest is discarded.
func printBackups(backups []*backup.Listed, incomplete []string, historyByName map[string]string) error {
	rows, unusableCount := newTable("NAME", "CLUSTER", "MIB", "STATE", "PARENT", "HISTORY"), 0
	for _, listed := range backups {
		if manifest := listed.Manifest; listed.Err == nil {
			size := fmt.Sprintf("%.1f", float64(manifest.GetByteCount())/bytesPerMiB)
			rows.addRow(listed.Name, manifest.Cluster.ID, size, "complete", cmp.Or(manifest.ParentName, "-"), cmp.Or(historyByName[listed.Name], historyUnchecked))
		} else {
			unusableCount++
			rows.addRow(listed.Name, "-", "-", listed.Err)
		}
	}
	for _, name := range incomplete {
		rows.addRow(name, "-", "-", "incomplete", "-", "-")
	}
	switch err := rows.Flush(); {
	case err != nil:
		return err
	case unusableCount > 0:
		return fmt.Errorf("%d of %d backups cannot be read", unusableCount, len(backups))
	case len(backups) > 0 && historyByName[backups[len(backups)-1].Name] == historyDiscarded:
		return errors.New("a restore or an accepted loss has discarded the history of the newest backup; create another")
	}
	return nil
}

// useHistoryCheck gives action the backups, and the check of one against the archive.
func useHistoryCheck(
	ctx context.Context, backups backupLocationFlags, archive archiveSourceFlags, action func(*blobstore.Store, backup.HistoryCheck) error,
) error {
	return backups.useStore(ctx, func(store *blobstore.Store) error {
		return archive.useStore(ctx, func(archiveStore *quorumstore.Store) error {
			return action(store, backup.NewHistoryCheck(ledger.NewArchive(archiveStore), store))
		})
	})
}

type backupPruneCommand struct {
	backupLocationFlags
	archiveSourceFlags
	Keep   time.Duration `required:"" placeholder:"DURATION" help:"A restore to any time of this period stays possible, such as 720h."`
	DryRun bool          `help:"Only print the backups that would be deleted."`
}

func (c *backupPruneCommand) Run(ctx context.Context) error {
	if c.Keep <= 0 {
		return newUsageError("--keep is %s, expected a positive duration", c.Keep)
	}
	return useHistoryCheck(ctx, c.backupLocationFlags, c.archiveSourceFlags, func(store *blobstore.Store, checkHistory backup.HistoryCheck) error {
		return backup.Prune(ctx, store, backup.PruneOptions{
			Now: time.Now(), Keep: c.Keep, DryRun: c.DryRun, CheckHistory: checkHistory, OnDelete: func(name string) { fmt.Println(name) },
			OnSkip: func(name string, err error) {
				fmt.Fprintf(os.Stderr, "Backup %s replaces no earlier one: %v\n", name, err)
			},
		})
	})
}

type backupDeleteCommand struct {
	Name          string `arg:"" help:"The backup, as 'backup list' names it."`
	ClusterIsGone bool   `help:"Required: state that no cluster needs this backup. Nothing checks that another can be restored."`
	backupLocationFlags
}

func (c *backupDeleteCommand) Run(ctx context.Context) error {
	if !c.ClusterIsGone {
		return newUsageError("only 'quorate backup prune' keeps a cluster restorable; if no cluster needs this backup, add --cluster-is-gone")
	}
	return c.useStore(ctx, func(store *blobstore.Store) error { return backup.Delete(ctx, store, c.Name) })
}
