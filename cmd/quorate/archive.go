package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/backup"
	"github.com/nivara-health/quorate/internal/process/backup/export"
	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/process/ledger"
	"github.com/nivara-health/quorate/internal/process/quorumstore"
)

// clusterStatusTimeout is short, because the commands that read an archive also serve a cluster that is down.
const clusterStatusTimeout = 3 * time.Second

type archiveCommand struct {
	AddKey    archiveAddKeyCommand    `cmd:"" help:"Add a new key to a key file, and make it the one that encrypts."`
	Rekey     archiveRekeyCommand     `cmd:"" help:"Put every object under the newest key, so that older keys can be removed."`
	Repair    archiveRepairCommand    `cmd:"" help:"Read every object in all three locations, and replace each missing or damaged copy."`
	Pack      archivePackCommand      `cmd:"" help:"Replace old segments by few large objects. It needs credentials that may delete."`
	AcceptGap archiveAcceptGapCommand `cmd:"" help:"Let a partition continue an archive that has lost entries for good."`
}

// archiveFlags name an archive.
type archiveFlags struct {
	Archive     []string `sep:"none" placeholder:"URL" help:"Archive of the audit ledger: a directory, or s3://BUCKET/PREFIX?region=R&endpoint=URL. Repeat it for each location."`
	ArchiveKeys string   `placeholder:"FILE" help:"File of the archive's encryption keys."`
}

// getArchive returns the flags' values with absolute paths. An omitted flag stays empty.
func (f archiveFlags) getArchive() (config.Archive, error) {
	if len(f.Archive) > config.ReplicatedLocationCount {
		return config.Archive{}, newUsageError("--archive is given %d times, expected at most %d", len(f.Archive), config.ReplicatedLocationCount)
	}
	paths := append(slices.Clone(f.Archive), f.ArchiveKeys)
	for index, path := range paths {
		if path != "" && !strings.Contains(path, "://") {
			var err error
			if paths[index], err = config.MakeAbsolutePath(path); err != nil {
				return config.Archive{}, err
			}
		}
	}
	return config.MakeArchive(paths[:len(f.Archive)], paths[len(f.Archive)]), nil
}

// countHosts counts all loopback addresses as one host, and ignores malformed URLs.
func countHosts(nodeURLs []string) int {
	hosts := map[string]bool{}
	for _, nodeURL := range nodeURLs {
		if parsed, err := url.Parse(nodeURL); err == nil && net.ParseIP(parsed.Hostname()).IsLoopback() {
			hosts["localhost"] = true
		} else if err == nil {
			hosts[parsed.Hostname()] = true
		}
	}
	return len(hosts)
}

// archiveSourceFlags find an existing archive.
type archiveSourceFlags struct {
	Cluster string `type:"existingfile" env:"QUORATE_CLUSTER" placeholder:"FILE" help:"Use the archive in the node configs beside this cluster file. The cluster need not run."`
	Config  string `type:"existingfile" placeholder:"FILE" help:"Use the archive in this node config."`
	archiveFlags
}

// useStore gives use the archive's locations. A sole one is pinned for the whole command.
func (f archiveSourceFlags) useStore(ctx context.Context, use func(*quorumstore.Store) error) error {
	archive, err := f.getArchive()
	if err != nil {
		return err
	}
	options := quorumstore.Options{IsReadOnly: true}
	if archive.URL == "" || archive.KeyFile == "" {
		if f.Config == "" && f.Cluster == "" {
			return newUsageError("expected --cluster, --config, or both --archive and --archive-keys")
		}
		node, err := f.loadNodeConfig()
		if err != nil {
			return err
		}
		if archive.KeyFile = cmp.Or(archive.KeyFile, node.Archive.KeyFile); archive.URL == "" {
			node.Archive.KeyFile = archive.KeyFile
			archive, options.ClusterID = node.Archive, node.Cluster.ID
		}
	}
	if len(archive.OtherLocations) == 0 {
		return usePinnedStore(ctx, archive.BlobStore, false, func(location *blobstore.Store) error {
			return use(quorumstore.New([]quorumstore.Location{{URL: archive.URL, Store: location}}, options))
		})
	}
	store, err := quorumstore.Open(ctx, archive.ListLocations(), options)
	if err != nil {
		return fmt.Errorf("open the archive: %w", err)
	}
	defer store.Close()
	defer func() { printUnusedLocations(store.DescribeUnusedLocations()) }()
	return use(store)
}

func printUnusedLocations(descriptions []string) {
	for _, description := range descriptions {
		fmt.Fprintln(os.Stderr, "Warning: an archive location was not used:", description)
	}
}

// loadNodeConfig returns the given config, or else that of the first node of the cluster file that has one beside it.
func (f archiveSourceFlags) loadNodeConfig() (*config.Node, error) {
	if f.Config != "" {
		return config.LoadNode(f.Config)
	}
	file, err := client.LoadClusterFile(f.Cluster)
	if err != nil {
		return nil, err
	}
	for _, node := range file.Nodes {
		path := filepath.Join(filepath.Dir(f.Cluster), node.ID+".json")
		if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
			return config.LoadNode(path)
		}
	}
	return nil, newUsageError("no node's config is beside %s, expected --config, or --archive and --archive-keys",
		f.Cluster)
}

// fetchArchivedEnds returns how far each partition says it has archived, or nothing if no cluster answers.
func (f archiveSourceFlags) fetchArchivedEnds(ctx context.Context) map[group.ID]ledger.RequiredEnd {
	ends := map[group.ID]ledger.RequiredEnd{}
	if f.Cluster == "" {
		return ends
	}
	ctx, cancel := context.WithTimeout(ctx, clusterStatusTimeout)
	defer cancel()
	err := (&clientFlags{Cluster: f.Cluster, Timeout: clusterStatusTimeout}).useClient(func(c *client.Client) error {
		status, err := c.GetStatus(ctx)
		if err != nil {
			return err
		}
		for _, partition := range status.Partitions {
			ends[group.ID(partition.ID)] = ledger.RequiredEnd{EpochID: partition.ArchivedEpoch, Index: partition.ArchivedIndex}
		}
		return nil
	})
	if err != nil {
		fmt.Fprintln(os.Stderr, "The cluster does not answer, so the archive's end is not compared with it.")
	}
	return ends
}

// usePinnedStore gives use one view of location for the whole command. Only mayCreate permits a missing directory.
func usePinnedStore(
	ctx context.Context, location blobstore.Config, mayCreate bool, use func(*blobstore.Store) error,
) error {
	store, err := blobstore.Open(ctx, location)
	if err != nil {
		return fmt.Errorf("open %s: %w", location.URL, err)
	}
	defer store.Close()
	if mayCreate {
		if err := store.Create(ctx); err != nil {
			return err
		}
	}
	return store.UsePinned(ctx, use)
}

type archiveAddKeyCommand struct {
	File string `arg:"" help:"An existing key file."`
}

func (c *archiveAddKeyCommand) Run() error {
	// A file with only the new key, copied to the nodes, would replace the keys that decrypt the archive.
	if _, err := blobstore.ReadKeys(c.File); err != nil {
		return err
	}
	keyID, err := blobstore.AddKey(c.File)
	if err == nil {
		fmt.Printf("Key %s now encrypts. Copy %s to every node, and keep a copy apart from the archive.\n", keyID, c.File)
	}
	return err
}

type archiveRekeyCommand struct {
	archiveSourceFlags
	UseRetiredKeys bool   `help:"Also rewrite objects that a late write has left under a deleted key. Whoever has that key could have forged them."`
	BackupKeys     string `type:"existingfile" placeholder:"FILE" help:"The key file with which backups in the archive's location are written; by default that of the config."`
	ClusterIsGone  bool   `help:"Retire the older keys although nodes that may not list their backups have written the last one with such a key."`
}

func (c *archiveRekeyCommand) Run(ctx context.Context) error {
	return c.useStore(ctx, func(store *quorumstore.Store) (err error) {
		locations := slices.Clone(store.GetLocations())
		for index := 0; index < len(locations) && c.UseRetiredKeys; index++ {
			for _, prefix := range []string{blobstore.RetiredKeyPrefix, export.RetiredKeyPrefix} {
				if locations[index].Store, err = locations[index].Store.AddRetiredKeysUnder(ctx, prefix); err != nil {
					return err
				}
			}
		}
		if len(c.Archive) == 1 && findForeignKind(ctx, locations[0].Store) == kindArchive {
			return c.rekeyBackupsBesideArchive(ctx, locations[0])
		}
		if err := requireAllLocations(ctx, store); err != nil {
			return err
		}
		if err := c.checkBackupKeyFile(ctx, locations); err != nil {
			return err
		}
		store = quorumstore.New(locations, quorumstore.Options{IsReadOnly: true})
		if err = rekeyLocations(ctx, locations); err == nil {
			err = ledger.NewArchive(store).AdvanceLineages(ctx)
		}
		if err == nil {
			err = c.checkComplete(ctx, store)
		}
		if err == nil {
			err = requireAllLocations(ctx, store) // One that began to join meanwhile may have copies under an older key.
		}
		for index := 0; index < len(locations) && err == nil; index++ {
			if err = c.checkBackups(ctx, locations[index].Store); err == nil {
				err = locations[index].Store.SaveRetiredKeys(ctx)
			}
		}
		if err != nil {
			return fmt.Errorf("keep the older keys: %w", err)
		}
		return nil
	})
}

func requireAllLocations(ctx context.Context, store *quorumstore.Store) error {
	if err := store.RequireAllMembers(ctx); err != nil {
		return err
	}
	return store.RequireNoJoin(ctx)
}

func (c *archiveRekeyCommand) rekeyBackupsBesideArchive(ctx context.Context, location quorumstore.Location) error {
	err := location.Store.RequireCurrentKeyUnder(ctx, export.RetiredKeyPrefix)
	if err == nil {
		err = cmp.Or(rekeyLocations(ctx, []quorumstore.Location{location}), c.checkBackups(ctx, location.Store))
	}
	if err != nil {
		return err
	}
	return location.Store.SaveRetiredKeysUnder(ctx, export.RetiredKeyPrefix)
}

// checkBackupKeyFile requires that both key files begin with the same key, if a location has an archive and backups that
// one of them decrypts. The objects do not show whether the other file is the same, or a copy that lacks the new key.
func (c *archiveRekeyCommand) checkBackupKeyFile(ctx context.Context, locations []quorumstore.Location) error {
	index := slices.IndexFunc(locations, func(location quorumstore.Location) bool {
		// A key check that fails for another reason than the key must not skip this one.
		return !errors.Is(backup.CheckLocation(ctx, location.Store), backup.ErrNoLocation) &&
			!errors.Is(ledger.CheckKey(ctx, location.Store), blobstore.ErrNotFound) && findForeignKind(ctx, location.Store) == kindNone
	})
	if index < 0 {
		return nil
	}
	archiveKeyFile, backupKeyFile := c.ArchiveKeys, c.BackupKeys
	if len(c.Archive) == 0 || archiveKeyFile == "" {
		node, err := c.loadNodeConfig()
		if err != nil {
			return err
		}
		archiveKeyFile, backupKeyFile = cmp.Or(archiveKeyFile, node.Archive.KeyFile), cmp.Or(backupKeyFile, node.Backup.KeyFile)
	}
	if backupKeyFile == "" {
		return newUsageError("%s has an archive and backups, which would both move to the first key of %s; "+
			"expected the archive's key file there, and that of the backups as --backup-keys", locations[index].URL, archiveKeyFile)
	}
	archiveKeys, archiveErr := blobstore.ReadKeys(archiveKeyFile)
	backupKeys, backupErr := blobstore.ReadKeys(backupKeyFile)
	if err := cmp.Or(archiveErr, backupErr); err != nil || archiveKeys[0] == backupKeys[0] {
		return err
	}
	return fmt.Errorf("the backups in %s would move to key %s, the first of %s, but %s begins with key %s; put that line first there too, on every node",
		locations[index].URL, archiveKeys[0].GetID(), archiveKeyFile, backupKeyFile, backupKeys[0].GetID())
}

func rekeyLocations(ctx context.Context, locations []quorumstore.Location) error {
	var totalCount, totalRewrittenCount int64
	defer func() { fmt.Printf("Rewrote %d of %d objects.\n", totalRewrittenCount, totalCount) }()
	for _, location := range locations {
		archive, foreignKind := ledger.NewArchive(quorumstore.NewUnchecked(location.Store)), findForeignKind(ctx, location.Store)
		objectCount, rewrittenCount, err := location.Store.RekeyAll(ctx, func(name string) bool {
			if name == export.RetiredKeyPrefix || name == export.DeletionPrefix {
				return false
			}
			if isBackup := backup.IsObjectName(name); foreignKind == kindBackups && isBackup || foreignKind == kindArchive && !isBackup {
				fmt.Fprintf(os.Stderr, "Skipping %s, which is under another key file.\n", name)
				return false
			}
			isOwned := ledger.IsArchiveName(name) || backup.IsObjectName(name) || ledger.IsRestoreMarkerName(name)
			if !isOwned && !slices.Contains([]string{ledger.FounderPrefix, ledger.PackTimePrefix, blobstore.RetiredKeyPrefix}, name) && !quorumstore.IsOwnDirectory(name) {
				fmt.Fprintf(os.Stderr, "Skipping %s, which is not part of an archive or a backup.\n", name)
			}
			return isOwned && !archive.IsUnreadableObsoleteRecord(ctx, name)
		}, archive.IsSegmentPacked)
		totalCount, totalRewrittenCount = totalCount+objectCount, totalRewrittenCount+rewrittenCount
		if errors.Is(err, blobstore.ErrNotFound) {
			return fmt.Errorf("%s: %w; it was listed, so 'quorate archive pack' or 'quorate backup prune' may have deleted it; run this command again", location.URL, err)
		}
		if err != nil && len(locations) > 1 {
			return fmt.Errorf("%s: %w; 'quorate archive repair' replaces a copy that only this location cannot read", location.URL, err)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// checkComplete requires that the listings, from which the objects were taken, lack nothing that is known to exist.
func (c *archiveRekeyCommand) checkComplete(ctx context.Context, store *quorumstore.Store) error {
	err := ledger.NewArchive(store).CheckComplete(ctx, c.fetchArchivedEnds(ctx))
	// With --archive, the location may hold only backups.
	if errors.Is(err, ledger.ErrEmpty) && len(c.Archive) == 1 && backup.CheckLocation(ctx, store.GetLocations()[0].Store) == nil {
		return nil
	}
	return err
}

// objectKind tells the two users of one location apart. Each may have a key file of its own.
type objectKind int

const (
	kindNone objectKind = iota
	kindArchive
	kindBackups
)

// findForeignKind returns the kind whose key the key file lacks, if that has the key of the other.
func findForeignKind(ctx context.Context, store *blobstore.Store) objectKind {
	isForeign := func(err error) bool {
		return errors.Is(err, blobstore.ErrUnknownKey) && !errors.Is(err, blobstore.ErrRetiredKey)
	}
	archiveErr, backupErr := ledger.CheckKey(ctx, store), backup.CheckKey(ctx, store)
	switch {
	case isForeign(archiveErr) && backupErr == nil:
		return kindArchive
	case isForeign(backupErr) && archiveErr == nil:
		return kindBackups
	}
	return kindNone
}

func (c *archiveRekeyCommand) checkBackups(ctx context.Context, store *blobstore.Store) error {
	if findForeignKind(ctx, store) == kindBackups {
		return nil
	}
	backups, _, err := backup.ListBackups(ctx, store)
	for _, listed := range backups {
		if listed.Err != nil && !errors.Is(listed.Err, backup.ErrNoParent) {
			err = cmp.Or(err, listed.Err)
		}
	}
	if err != nil || c.ClusterIsGone {
		return err
	}
	keyIDs, err := store.ListKeyIDs()
	if err != nil {
		return err
	}
	return backup.RequireWriterKey(backups, keyIDs[0])
}

type archiveRepairCommand struct{ archiveSourceFlags }

func (c *archiveRepairCommand) Run(ctx context.Context) error {
	return c.useStore(ctx, func(store *quorumstore.Store) error {
		maintainer := ledger.NewArchive(store).NewMaintainer(nil, "")
		err := maintainer.RepairAll(ctx)
		fmt.Printf("Wrote %d missing or damaged copies.\n", maintainer.GetCopiedCount())
		return err
	})
}

type archiveAcceptGapCommand struct {
	archiveSourceFlags
	Partition group.ID `required:"" placeholder:"N" help:"The partition whose entries are lost."`
	LogIndex  uint64   `required:"" placeholder:"INDEX" help:"The last lost entry, as the error names it."`
}

func (c *archiveAcceptGapCommand) Run(ctx context.Context) error {
	return c.useStore(ctx, func(store *quorumstore.Store) error {
		archive := ledger.NewArchive(store)
		if err := archive.AcceptGap(ctx, c.Partition, c.LogIndex); err != nil {
			return err
		}
		fmt.Printf("Partition %d continues after log index %d. Create a backup now: none rolls forward across a gap.\n",
			c.Partition, c.LogIndex)
		return nil
	})
}
