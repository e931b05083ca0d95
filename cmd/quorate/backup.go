package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/nivara-health/quorate/internal/backup"
	"github.com/nivara-health/quorate/internal/blobstore"
)

const (
	bytesPerMiB          = 1 << 20
	maxBackupConcurrency = 64
)

type backupCommand struct {
	Create  backupCreateCommand  `cmd:"" help:"Back up a running cluster."`
	Restore backupRestoreCommand `cmd:"" help:"Write a new cluster from a backup and the archive."`
	List    backupListCommand    `cmd:"" help:"List the backups."`
	Delete  backupDeleteCommand  `cmd:"" help:"Delete a backup."`
}

// backupLocationFlags say where backups are stored.
type backupLocationFlags struct {
	URL     string `required:"" env:"QUORATE_BACKUP_URL" placeholder:"URL" help:"A directory, or s3://BUCKET/PREFIX with the optional parameters region and endpoint."`
	KeyFile string `required:"" env:"QUORATE_BACKUP_KEY_FILE" placeholder:"FILE" help:"Encryption keys of the backups. Keep a copy away from the cluster."`
}

func (f *backupLocationFlags) useStore(ctx context.Context, action func(*blobstore.Store) error) error {
	store, err := blobstore.Open(ctx, blobstore.Config{URL: f.URL, KeyFile: f.KeyFile})
	if err != nil {
		return fmt.Errorf("open the backup location: %w", err)
	}
	defer store.Close()
	return action(store)
}

type backupCreateCommand struct {
	backupLocationFlags
	Cluster     string `required:"" env:"QUORATE_CLUSTER" placeholder:"FILE" help:"A cluster.json with an admin token."`
	NewKey      bool   `help:"First add a new key to the key file, creating the file if necessary. Older backups stay readable."`
	Concurrency int    `default:"4" help:"Groups that are read at a time."`
	MaxRate     uint32 `name:"max-mib-per-second" default:"100" help:"Limit of the reads from all nodes together; 0 is no limit."`
}

func (c *backupCreateCommand) Run(ctx context.Context) error {
	if c.Concurrency < 1 || c.Concurrency > maxBackupConcurrency {
		return newUsageError("--concurrency is %d, expected 1 to %d", c.Concurrency, maxBackupConcurrency)
	}
	file, err := (&clientFlags{Cluster: c.Cluster}).loadClusterFile()
	if err != nil {
		return err
	}
	if c.NewKey {
		if _, err := blobstore.AddKey(c.KeyFile); err != nil {
			return err
		}
	}
	return c.useStore(ctx, func(store *blobstore.Store) error {
		start := time.Now()
		options := backup.CreateOptions{Store: store, Concurrency: c.Concurrency, MaxBytesPerSecond: int64(c.MaxRate) * bytesPerMiB}
		manifest, err := backup.CreateFromCluster(ctx, file, options, func(err error) { fmt.Fprintf(os.Stderr, "Starting again: %v\n", err) })
		if err != nil {
			return err
		}
		fmt.Println(manifest.Name)
		fmt.Fprintf(os.Stderr, "Read %.1f MiB in %.1f s. The backup holds every command acknowledged before %s.\n",
			float64(manifest.GetByteCount())/bytesPerMiB, time.Since(start).Seconds(), manifest.GetCutTime().Format(time.RFC3339Nano))
		return nil
	})
}

type backupListCommand struct {
	backupLocationFlags
}

func (c *backupListCommand) Run(ctx context.Context) error {
	return c.useStore(ctx, func(store *blobstore.Store) error {
		complete, incomplete, err := backup.ListNames(ctx, store)
		if err != nil {
			return err
		}
		rows := newTable("NAME", "CLUSTER", "MIB", "STATE")
		for _, name := range complete {
			if manifest, err := backup.ReadManifest(ctx, store, name); err != nil {
				rows.addRow(name, "-", "-", err)
			} else {
				rows.addRow(name, manifest.Cluster.ID, fmt.Sprintf("%.1f", float64(manifest.GetByteCount())/bytesPerMiB), "complete")
			}
		}
		for _, name := range incomplete {
			rows.addRow(name, "-", "-", "incomplete")
		}
		return rows.Flush()
	})
}

type backupDeleteCommand struct {
	Name string `arg:"" help:"The backup, as 'backup list' names it."`
	backupLocationFlags
}

func (c *backupDeleteCommand) Run(ctx context.Context) error {
	return c.useStore(ctx, func(store *blobstore.Store) error { return backup.Delete(ctx, store, c.Name) })
}
