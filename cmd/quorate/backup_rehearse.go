package main

import (
	"context"
	"fmt"
	"path/filepath"
	"time"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/backup"
	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/process/restore"
)

// workDirectoryFlags say where a command keeps the state that it loads.
type workDirectoryFlags struct {
	WorkDir string `default:"." placeholder:"DIR" help:"Receives a temporary, encrypted copy of the state."`
}

type backupRehearseCommand struct {
	backupLocationFlags
	Name string `placeholder:"NAME" help:"The backup; by default the newest complete one."`
	restoredArchiveFlags
	NodeURL  []string `placeholder:"URL" help:"Rehearse on the machines that run 'backup restore-node' at these URLs, instead of this one."`
	NodeZone []string `placeholder:"ZONE" help:"Zone of each node, in the order of --node-url."`
	Replicas *int     `placeholder:"${replicas}" help:"With --node-url, the replicas of each partition; by default at most the number of nodes."`
	Report   string   `placeholder:"FILE" help:"Also write the report as JSON."`
	workDirectoryFlags
}

func (c *backupRehearseCommand) Run(ctx context.Context) error {
	return (&backupRestoreCommand{
		// A dry run uses only the parent of its directory.
		Directory: filepath.Join(c.WorkDir, "rehearsal"), backupLocationFlags: c.backupLocationFlags, Name: c.Name,
		restoredArchiveFlags: c.restoredArchiveFlags, NodeURL: c.NodeURL, NodeZone: c.NodeZone, Replicas: c.Replicas,
		OnNodes: len(c.NodeURL) > 0, DryRun: true, rehearsalReportPath: c.Report,
	}).Run(ctx)
}

// rehearsalReport is the content of --report.
type rehearsalReport struct {
	*backup.Report
	restoreTiming
	// MaxLossSeconds is the period before ListTime in which a lost command may have been acknowledged.
	MaxLossSeconds float64 `json:"max_loss_seconds"`
}

func (c *backupRestoreCommand) reportRehearsal(report *backup.Report, timing restoreTiming) error {
	maxLoss := max(report.ListTime.Sub(report.LostAfter), 0)
	fmt.Printf("Had the cluster been lost when this command began, at most its last %s would be lost. An idle partition counts from its last entry.\n",
		maxLoss.Round(time.Millisecond))
	if c.rehearsalReportPath == "" {
		return nil
	}
	return config.WriteJSONFile(c.rehearsalReportPath, rehearsalReport{report, timing, maxLoss.Seconds()})
}

type backupVerifyCommand struct {
	Name      string `arg:"" optional:"" help:"The backup; by default the newest complete one."`
	NoArchive bool   `help:"Check only the backup's own objects, and not whether a restore or an accepted loss has discarded its history."`
	backupLocationFlags
	archiveSourceFlags
	workDirectoryFlags
}

func (c *backupVerifyCommand) Run(ctx context.Context) error {
	verifyBackup := func(store *blobstore.Store, checkHistory backup.HistoryCheck) error {
		manifest, err := backup.ReadManifest(ctx, store, c.Name)
		if err != nil {
			return err
		}
		monitor := startRestoreMonitor()
		err = restore.VerifyBackup(ctx, c.WorkDir, backup.CutOptions{Store: store, Manifest: manifest, Meter: &monitor.meter})
		timing := monitor.stopMonitor()
		if err != nil {
			return err
		}
		if err := checkHistory(ctx, manifest); err != nil {
			return fmt.Errorf("the objects of backup %s are intact, but a restore may refuse it: %w", manifest.Name, err)
		}
		fmt.Printf("Backup %s is intact.\n", manifest.Name)
		timing.printDurations()
		return nil
	}
	switch {
	case c.NoArchive:
		return c.backupLocationFlags.useStore(ctx, func(store *blobstore.Store) error {
			return verifyBackup(store, func(context.Context, *backup.Manifest) error { return nil })
		})
	case c.Cluster == "" && c.Config == "" && len(c.Archive) == 0:
		return newUsageError("expected --cluster, --config or --archive, since only the archive shows whether the backup's history was discarded; or --no-archive")
	}
	return useHistoryCheck(ctx, c.backupLocationFlags, c.archiveSourceFlags, verifyBackup)
}
