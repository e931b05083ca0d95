package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/backup"
	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/process/provision"
	"github.com/nivara-health/quorate/internal/process/restore"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

// restoredArchiveFlags name the archive that a restore reads. They ignore QUORATE_CLUSTER, whose files may be lost.
type restoredArchiveFlags struct {
	Archive     []string `xor:"archive" sep:"none" placeholder:"URL" help:"The old cluster's archive. Repeat it for each location; of three, one may be lost."`
	Config      string   `xor:"archive" type:"existingfile" placeholder:"FILE" help:"Instead of --archive, a node's config: its locations, with their own credentials, and its key file."`
	ArchiveKeys string   `placeholder:"FILE" help:"Encryption keys of the archive."`
}

func (f restoredArchiveFlags) loadArchive() (config.Archive, error) {
	archive, err := archiveFlags{f.Archive, f.ArchiveKeys}.getArchive()
	if err != nil || archive.URL != "" && archive.KeyFile != "" {
		return archive, err
	} else if f.Config == "" {
		return archive, newUsageError("expected --config, or both --archive and --archive-keys")
	}
	node, err := config.LoadNode(f.Config)
	if err != nil {
		return archive, err
	}
	node.Archive.KeyFile = cmp.Or(archive.KeyFile, node.Archive.KeyFile)
	return node.Archive, nil
}

type backupRestoreCommand struct {
	Directory string `arg:"" help:"New directory that receives the configs and data directories."`
	backupLocationFlags
	Name string `placeholder:"NAME" help:"The backup; by default the newest complete one."`
	restoredArchiveFlags
	Until             time.Time `xor:"end" placeholder:"TIME" help:"Roll forward only to this RFC 3339 time."`
	NoRollForward     bool      `xor:"end" help:"Restore the backup alone, and discard what the archive has after it."`
	NewArchive        bool      `help:"With --no-roll-forward: the old archive is lost for good, and --archive names a new one."`
	AuditAuthorityKey string    `xor:"authority" placeholder:"FILE" help:"The old cluster's audit-authority-key, so that its trust root also verifies new proofs."`
	NewAuditAuthority bool      `xor:"authority" help:"If that key is lost, sign under a new trust root. Proofs that auditors hold stay valid under the old one."`
	KeepTokens        bool      `help:"Keep the backup's client tokens, except those that the archive records as withdrawn since."`
	KeepIssuer        string    `placeholder:"URL" help:"With --keep-tokens, keep the backup's oidc section, whose issuer this must be. Check that it has not been withdrawn."`
	OldNodeURL        []string  `placeholder:"URL" help:"URLs of the old nodes, if they differ from those at the time of the backup."`

	GatewayListURL map[string]string `mapsep:"none" placeholder:"NAME=URL" help:"Set the list_url of a gateway, so that its payments are matched unaided."`

	NodeURL       []string `xor:"target" placeholder:"URL" help:"URLs of the new nodes n1, n2 and so on."`
	OnNodes       bool     `help:"Each new node restores its own data directory, with 'backup restore-node'. Repeat the command to continue after an interruption."`
	NodeZone      []string `placeholder:"ZONE" help:"Zone of each node, in the order of --node-url."`
	DevGatewayDir string   `xor:"target" placeholder:"DIR" help:"Write a directory for 'quorate dev' whose gateway stub continues the old stub's DIR."`
	DryRun        bool     `xor:"target" help:"Verify the backup, roll it forward and print the report, but write no cluster."`
	Replicas      *int     `placeholder:"${replicas}" help:"Replicas of each partition; by default at most the number of nodes."`
	Nodes         int      `default:"${nodes}" help:"With --dev-gateway-dir, the number of nodes."`
	BasePort      int      `default:"${base_port}" help:"With --dev-gateway-dir, the port of n1."`

	// rehearsalReportPath is set by 'backup rehearse'.
	rehearsalReportPath string
}

func (c *backupRestoreCommand) Run(ctx context.Context) error {
	if len(c.NodeURL) == 0 && c.DevGatewayDir == "" && !c.DryRun {
		return newUsageError("expected one of --node-url, --dev-gateway-dir and --dry-run")
	}
	if c.OnNodes && len(c.NodeURL) == 0 {
		return newUsageError("--on-nodes requires --node-url")
	}
	if c.KeepIssuer != "" && !c.KeepTokens {
		return newUsageError("--keep-issuer requires --keep-tokens")
	}
	if c.NewArchive && !c.NoRollForward {
		return newUsageError("--new-archive requires --no-roll-forward")
	}
	for _, nodeURL := range c.OldNodeURL {
		if err := (config.Peer{URL: nodeURL}).ValidateURL(); err != nil {
			return newUsageError("--old-node-url: %s", err)
		}
	}
	var authorityKey []byte
	if c.AuditAuthorityKey != "" {
		var err error
		if authorityKey, err = os.ReadFile(c.AuditAuthorityKey); err != nil || len(authorityKey) == 0 {
			return errors.Join(errors.New("--audit-authority-key does not name a file with a key"), err)
		}
	} else if !c.NewAuditAuthority && !c.DryRun {
		return newUsageError("expected --audit-authority-key or, if that key is lost, --new-audit-authority")
	}
	archive, err := c.loadArchive()
	if err != nil {
		return err
	}
	location, err := c.loadBackupLocation()
	if err != nil {
		return err
	}
	return c.useStore(ctx, func(store *blobstore.Store) error {
		manifest, err := backup.ReadManifest(ctx, store, c.Name)
		if err != nil {
			return err
		}
		options := restore.Options{
			Cut:     backup.CutOptions{Manifest: manifest, Until: c.Until, KeepTokens: c.KeepTokens},
			Backups: store, BackupLocation: location, OnNodes: c.OnNodes,
			Cluster: provision.ClusterOptions{Directory: c.Directory, NodeURLs: c.NodeURL, NodeZones: c.NodeZone, Gateways: manifest.Cluster.Gateways, AuditAuthorityKey: string(authorityKey)},
			Archive: archive, OnUnusedLocations: printUnusedLocations, RollForward: !c.NoRollForward, DryRun: c.DryRun,
			NewArchive: c.NewArchive, KeptIssuer: c.KeepIssuer, PredecessorURLs: c.OldNodeURL, ListURLByGateway: c.GatewayListURL,
		}
		if !c.DryRun {
			if options.Schedule, err = backup.FindSchedule(ctx, store, manifest); err != nil {
				return err
			}
		}
		return c.addRemedy(c.restoreCluster(ctx, options))
	})
}

// loadBackupLocation adds the credentials with which the nodes of --config have written there. The command does not use them.
func (c *backupRestoreCommand) loadBackupLocation() (config.BlobStore, error) {
	paths, err := archiveFlags{[]string{c.URL}, c.KeyFile}.getArchive()
	location := paths.BlobStore
	if err != nil || c.Config == "" {
		return location, err
	}
	node, err := config.LoadNode(c.Config)
	if err == nil && node.Backup.URL == location.URL {
		location.AccessKeyID, location.SecretAccessKey = node.Backup.AccessKeyID, node.Backup.SecretAccessKey
	}
	return location, err
}

func (c *backupRestoreCommand) addRemedy(err error) error {
	switch {
	case errors.Is(err, backup.ErrDiscardedBackup):
		return fmt.Errorf("%w; check --archive, or choose an earlier backup with --name", err)
	case errors.Is(err, backup.ErrArchive) && c.NoRollForward:
		return fmt.Errorf("%w; check --archive or, if it is lost for good, add --new-archive", err)
	case errors.Is(err, backup.ErrArchive) || errors.Is(err, backup.ErrNoConsistentCut):
		return fmt.Errorf("%w; repeat the command, since a read may fail once; if the error stays, check --archive, or restore less history with --until or --no-roll-forward", err)
	}
	return err
}

func (c *backupRestoreCommand) restoreCluster(ctx context.Context, options restore.Options) error {
	dev := localcluster.Restoration{NodeCount: c.Nodes, BasePort: c.BasePort, GatewayDirectory: c.DevGatewayDir}
	if c.DevGatewayDir != "" {
		if err := dev.ConfigureCluster(&options.Cluster); err != nil {
			return err
		}
	}
	if err := copyPositive("replicas", c.Replicas, &options.Cluster.ReplicaCount); err != nil {
		return err
	}
	options.Cluster.ReplicaCount = cmp.Or(options.Cluster.ReplicaCount, min(len(options.Cluster.NodeURLs), localcluster.DefaultReplicaCount))
	monitor := startRestoreMonitor()
	options.Cut.Meter = &monitor.meter
	options.WriteFiles = func(stagingPath string, created *provision.CreatedCluster, report *backup.Report) error {
		if err := config.WriteJSONFile(filepath.Join(stagingPath, backup.ReportFileName), report); err != nil {
			return err
		} else if c.DevGatewayDir != "" {
			return dev.WriteFiles(stagingPath, created.Token)
		}
		return saveClusterFile(stagingPath, created, "")
	}
	created, report, err := restore.CreateFromBackup(ctx, options)
	timing := monitor.stopMonitor()
	if errors.Is(err, restore.ErrUnknownGateway) {
		return newUsageError("--gateway-list-url: %v", err)
	} else if err != nil {
		return err
	}
	if err := printRestoreReport(report); err != nil {
		return err
	}
	if timing.printDurations(); c.DryRun {
		return c.reportRehearsal(report, timing)
	}
	reportPath := filepath.Join(c.Directory, backup.ReportFileName)
	fmt.Printf("Wrote %s. Payments are held until they are matched; 'quorate effects lost' says if that needs you.\n", reportPath)
	if location, found := options.FindScheduleLocation(); found {
		fmt.Printf("The nodes continue the backups at %s, with the key file %s beside their configs.\n", location.URL, provision.DefaultBackupKeysName)
	} else {
		fmt.Println("The nodes write no backups until their configs have a backup section.")
	}
	if oidc := options.Cut.Manifest.Cluster.OIDC; oidc.Issuer != "" && c.KeepIssuer == "" {
		fmt.Printf("The nodes refuse OIDC tokens until their configs have an oidc section. The backup's issuer was %q.\n", oidc.Issuer)
	}
	if c.DevGatewayDir == "" {
		return printStartCommands(c.Directory, created)
	}
	fmt.Printf("Start the cluster with: quorate dev --data-dir %s\n", c.Directory)
	return nil
}

func printRestoreReport(report *backup.Report) error {
	fmt.Printf("Backup %s of cluster %s\n", report.Backup, report.ClusterID)
	rows := newTable("PARTITION", "EPOCH", "LAST INDEX", "TREE SIZE", "ROLLED FORWARD", "DISCARDED", "IN FLIGHT", "LOST AFTER")
	for _, kept := range report.Partitions {
		rows.addRow(kept.Partition, kept.Epoch, kept.LogIndex, kept.TreeSize, kept.RolledForwardLeafCount, kept.DiscardedLeafCount,
			kept.PendingAttemptCount, kept.LostAfter.Format(time.RFC3339Nano))
	}
	err := rows.Flush()
	if slices.ContainsFunc(report.Partitions, func(kept *backup.PartitionReport) bool { return kept.DiscardedIsIncomplete }) {
		fmt.Println("The discarded commands are too many to list, or the archive after the cut cannot be read.")
	}
	if len(report.HoldCauses) > 0 {
		fmt.Printf("The history may lack commands that have paid %v. Nothing is sent until 'quorate effects release'.\n", report.HoldCauses)
	}
	fmt.Printf("Receipts with a log_index above their partition's last index are void. None was issued before %s.\n", report.LostAfter.Format(time.RFC3339Nano))
	return err
}
