package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/delay"
	"github.com/nivara-health/quorate/internal/process/backup"
	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/process/ledger"
	"github.com/nivara-health/quorate/internal/protocol/partition/checkpoint"
)

// The archive and its key file in a cluster's directory, unless others are given.
const (
	defaultArchiveName     = "archive"
	defaultArchiveKeysName = "archive-keys"
)

const (
	defaultLocalLeafCount  = 32_768
	defaultMaxBacklogBytes = 4 << 30
	archiveRetryInterval   = time.Second
)

// applyArchiveDefaults returns archive with the default paths, relative to the directory of the config files.
func applyArchiveDefaults(archive config.Archive) config.Archive {
	archive.URL, archive.KeyFile = cmp.Or(archive.URL, defaultArchiveName), cmp.Or(archive.KeyFile, defaultArchiveKeysName)
	return archive
}

// createArchiveKey keeps an existing key file.
func createArchiveKey(directory string, archive config.Archive) error {
	if err := archive.ResolvePaths(directory); err != nil {
		return err
	}
	_, err := os.Stat(archive.KeyFile)
	if errors.Is(err, fs.ErrNotExist) {
		_, err = blobstore.AddKey(archive.KeyFile)
	}
	return err
}

// refuseUnusableArchive returns nil unless err shows that the location of a new cluster is in use, or cannot be an archive.
func refuseUnusableArchive(node *config.Node, err error) error {
	if errors.Is(err, ledger.ErrForeign) || errors.Is(err, blobstore.ErrUnknownKey) {
		return fmt.Errorf("archive.url is %s, expected an empty location for a new cluster: %w", node.Archive.URL, err)
	} else if errors.Is(err, blobstore.ErrStaleListing) {
		return fmt.Errorf("archive.url is %s: %w", node.Archive.URL, err)
	}
	return nil
}

// recordFounded returns once the archive has the record of the node's first start, or ctx ends.
func recordFounded(ctx context.Context, archive *ledger.Archive, node *config.Node) {
	for archive.RecordFounded(ctx, &node.Cluster, node.ID) != nil {
		if !delay.SleepFor(ctx, archiveRetryInterval) {
			return
		}
	}
}

// openArchive returns the node's archive, and a function that cancels its requests and closes it.
func (i *instance) openArchive() (archive *checkpoint.Archive, closeArchive func(), err error) {
	configuration := i.config.Archive
	ctx, cancel := context.WithCancel(context.Background())
	store, err := blobstore.Open(ctx, configuration.BlobStore)
	if err != nil {
		cancel()
		return nil, nil, fmt.Errorf("open the archive: %w", err)
	}
	closeArchive = func() {
		cancel()
		_ = store.Close() // The store buffers nothing.
	}
	client := ledger.NewArchive(store)
	i.ledgerArchive = client
	i.recordFounded = func() { recordFounded(ctx, client, i.config) }
	archive = &checkpoint.Archive{
		Client: servedArchive{client, i},
		RunTask: func(timeout time.Duration, task func(context.Context)) {
			go func() {
				ctx, cancel := context.WithTimeout(ctx, timeout)
				defer cancel()
				task(ctx)
			}()
		},
		LocalLeafCount:  cmp.Or(configuration.LocalLeafCount, defaultLocalLeafCount),
		MaxBacklogBytes: cmp.Or(configuration.MaxBacklogBytes, defaultMaxBacklogBytes),
	}
	return archive, closeArchive, nil
}

// continueArchive requires that the restored cluster can write to the archive. With
// options.NewArchive it records a gap for each partition whose history the location lacks.
func continueArchive(ctx context.Context, archive *ledger.Archive, options RestoreOptions, cut *backup.Cut) error {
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
