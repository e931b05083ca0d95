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
	"strings"
	"time"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/backup"
	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/process/ledger"
)

// clusterStatusTimeout is short, because the commands that read an archive also serve a cluster that is down.
const clusterStatusTimeout = 3 * time.Second

type archiveCommand struct {
	AddKey    archiveAddKeyCommand    `cmd:"" help:"Add a new key to a key file, and make it the one that encrypts."`
	Rekey     archiveRekeyCommand     `cmd:"" help:"Put every object under the newest key, so that older keys can be removed."`
	AcceptGap archiveAcceptGapCommand `cmd:"" help:"Let a partition continue an archive that has lost entries for good."`
}

// archiveFlags name an archive.
type archiveFlags struct {
	Archive     string `placeholder:"URL" help:"Archive of the audit ledger: a directory, or s3://BUCKET/PREFIX?region=R&endpoint=URL."`
	ArchiveKeys string `placeholder:"FILE" help:"File of the archive's encryption keys."`
}

// getBlobStore returns the flags' values with absolute paths. An omitted flag stays empty.
func (f archiveFlags) getBlobStore() (location config.BlobStore, err error) {
	location = config.BlobStore{URL: f.Archive, KeyFile: f.ArchiveKeys}
	for _, path := range []*string{&location.URL, &location.KeyFile} {
		if err == nil && *path != "" && !strings.Contains(*path, "://") {
			*path, err = config.MakeAbsolutePath(*path)
		}
	}
	return location, err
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

func (f archiveSourceFlags) useStore(ctx context.Context, use func(*blobstore.Store) error) error {
	location, err := f.getBlobStore()
	if err != nil {
		return err
	}
	if f.Archive == "" || f.ArchiveKeys == "" {
		if f.Config == "" && f.Cluster == "" {
			return newUsageError("expected --cluster, --config, or both --archive and --archive-keys")
		}
		node, err := f.loadNodeConfig()
		if err != nil {
			return err
		}
		if location.KeyFile = cmp.Or(location.KeyFile, node.Archive.KeyFile); f.Archive == "" {
			node.Archive.KeyFile = location.KeyFile
			location = node.Archive.BlobStore
		}
	}
	return usePinnedStore(ctx, location, false, use)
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
	UseRetiredKeys bool `help:"Also rewrite objects that a late write has left under a deleted key. Whoever has that key could have forged them."`
}

func (c *archiveRekeyCommand) Run(ctx context.Context) error {
	return c.useStore(ctx, func(store *blobstore.Store) (err error) {
		if c.UseRetiredKeys {
			if store, err = store.AddRetiredKeys(ctx); err != nil {
				return err
			}
		}
		objectCount, rewrittenCount, err := store.RekeyAll(ctx, func(name string) bool {
			isOwned := ledger.IsArchiveName(name) || backup.IsObjectName(name) || ledger.IsRestoreMarkerName(name)
			if !isOwned && name != ledger.FounderPrefix && name != blobstore.RetiredKeyPrefix {
				fmt.Fprintf(os.Stderr, "Skipping %s, which is not part of an archive or a backup.\n", name)
			}
			return isOwned && !ledger.NewArchive(store).IsUnreadableObsoleteRecord(ctx, name)
		})
		fmt.Printf("Rewrote %d of %d objects.\n", rewrittenCount, objectCount)
		if err == nil {
			err = ledger.NewArchive(store).AdvanceLineages(ctx)
		}
		if err == nil {
			err = c.checkComplete(ctx, store)
		}
		if err == nil {
			err = store.SaveRetiredKeys(ctx)
		}
		if err != nil {
			return fmt.Errorf("keep the older keys: %w", err)
		}
		return nil
	})
}

// checkComplete requires that the listings, from which the objects were taken, lack nothing that is known to exist.
func (c *archiveRekeyCommand) checkComplete(ctx context.Context, store *blobstore.Store) error {
	err := ledger.NewArchive(store).CheckComplete(ctx, c.fetchArchivedEnds(ctx))
	// With --archive, the location may hold only backups.
	if errors.Is(err, ledger.ErrEmpty) && c.Archive != "" && backup.CheckLocation(ctx, store) == nil {
		err = nil
	}
	if err != nil {
		return err
	}
	names, _, err := backup.ListNames(ctx, store)
	for index := 0; index < len(names) && err == nil; index++ {
		var manifest *backup.Manifest
		if manifest, err = backup.ReadManifest(ctx, store, names[index]); err == nil {
			err = manifest.CheckParts(ctx, store)
		}
	}
	return err
}

type archiveAcceptGapCommand struct {
	archiveSourceFlags
	Partition group.ID `required:"" placeholder:"N" help:"The partition whose entries are lost."`
	LogIndex  uint64   `required:"" placeholder:"INDEX" help:"The last lost entry, as the error names it."`
}

func (c *archiveAcceptGapCommand) Run(ctx context.Context) error {
	return c.useStore(ctx, func(store *blobstore.Store) error {
		archive := ledger.NewArchive(store)
		if err := archive.AcceptGap(ctx, c.Partition, c.LogIndex); err != nil {
			return err
		}
		fmt.Printf("Partition %d continues after log index %d. Create a backup now: none rolls forward across a gap.\n",
			c.Partition, c.LogIndex)
		return nil
	})
}
