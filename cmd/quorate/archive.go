package main

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/url"
	"os"
	"path/filepath"

	"github.com/nivara-health/quorate/internal/blobstore"
	"github.com/nivara-health/quorate/internal/config"
)

type archiveCommand struct {
	AddKey archiveAddKeyCommand `cmd:"" help:"Add a new key to a key file, and make it the one that encrypts."`
	Rekey  archiveRekeyCommand  `cmd:"" help:"Put every object under the newest key, so that older keys can be removed."`
}

// archiveFlags name an archive.
type archiveFlags struct {
	Archive     string `placeholder:"URL" help:"Archive of the audit ledger: a directory, or s3://BUCKET/PREFIX?region=R&endpoint=URL."`
	ArchiveKeys string `placeholder:"FILE" help:"File of the archive's encryption keys."`
}

// getBlobStore returns the flags' values with absolute paths. An omitted flag stays empty.
func (f archiveFlags) getBlobStore() (config.BlobStore, error) {
	location := config.BlobStore{URL: f.Archive, KeyFile: f.ArchiveKeys}
	directory, err := os.Getwd()
	location.ResolvePaths(directory)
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
	Cluster string `type:"existingfile" env:"QUORATE_CLUSTER" placeholder:"FILE" help:"Use the archive in the config of node n1, which is beside this cluster file. The cluster need not run."`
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
		node, err := config.LoadNode(cmp.Or(f.Config, filepath.Join(filepath.Dir(f.Cluster), "n1.json")))
		if err != nil {
			return err
		}
		if location.KeyFile = cmp.Or(location.KeyFile, node.Archive.KeyFile); f.Archive == "" {
			node.Archive.KeyFile = location.KeyFile
			location = node.Archive.BlobStore
		}
	}
	store, err := blobstore.OpenExisting(ctx, location)
	if err != nil {
		return err
	}
	defer store.Close()
	return use(store)
}

type archiveAddKeyCommand struct {
	File string `arg:"" help:"Key file. It is created if it does not exist."`
}

func (c *archiveAddKeyCommand) Run() error {
	keyID, err := blobstore.AddKey(c.File)
	if err == nil {
		fmt.Printf("Key %s now encrypts. Copy %s to every node, and keep a copy apart from the archive.\n", keyID, c.File)
	}
	return err
}

type archiveRekeyCommand struct{ archiveSourceFlags }

func (c *archiveRekeyCommand) Run(ctx context.Context) error {
	return c.useStore(ctx, func(store *blobstore.Store) error {
		objectCount, rewrittenCount, err := store.RekeyAll(ctx)
		fmt.Printf("Rewrote %d of %d objects.\n", rewrittenCount, objectCount)
		return err
	})
}
