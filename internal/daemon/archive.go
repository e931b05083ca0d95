package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"regexp"
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/internal/backup"
	"github.com/nivara-health/quorate/internal/blobstore"
	"github.com/nivara-health/quorate/internal/config"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/ledger"
	"github.com/nivara-health/quorate/internal/partition/checkpoint"
)

// The archive and its key file in a cluster's directory, unless others are given.
const (
	defaultArchiveName     = "archive"
	defaultArchiveKeysName = "archive-keys"
)

const (
	defaultLocalLeafCount  = 32_768
	defaultMaxBacklogBytes = 4 << 30
	// archiveInitializationTimeout bounds the delay of a first start while the archive is unreachable.
	archiveInitializationTimeout = 3 * time.Second
)

var restoreMarkerPattern = regexp.MustCompile(`^` + restoreMarkerPrefix + `(\w+-\d+)?$`)

// IsRestoreMarkerName reports whether name is that of a restore marker in the archive, or of their directory.
func IsRestoreMarkerName(name string) bool { return restoreMarkerPattern.MatchString(name) }

// applyArchiveDefaults returns archive with the default paths, relative to the directory of the config files.
func applyArchiveDefaults(archive config.Archive) config.Archive {
	archive.URL, archive.KeyFile = cmp.Or(archive.URL, defaultArchiveName), cmp.Or(archive.KeyFile, defaultArchiveKeysName)
	return archive
}

// createArchiveKey keeps an existing key file.
func createArchiveKey(directory string, archive config.Archive) error {
	archive.ResolvePaths(directory)
	_, err := os.Stat(archive.KeyFile)
	if errors.Is(err, fs.ErrNotExist) {
		_, err = blobstore.AddKey(archive.KeyFile)
	}
	return err
}

// newArchiveClient is the client of a node at the first start of its cluster, when no archive exists yet.
type newArchiveClient struct {
	*ledger.Archive
	// isInitialized is never reset: a location that is empty afterwards has lost its mount.
	isInitialized atomic.Bool
}

func (c *newArchiveClient) initializeOnce(ctx context.Context) error {
	if !c.isInitialized.Load() {
		if err := c.Initialize(ctx); err != nil {
			return err
		}
		c.isInitialized.Store(true)
	}
	return nil
}

// WriteSegment implements checkpoint.ArchiveClient.
func (c *newArchiveClient) WriteSegment(ctx context.Context, segment *core.Segment, cluster *config.Cluster) error {
	if segment.Mark.AfterIndex == 0 {
		if err := c.initializeOnce(ctx); err != nil {
			return err
		}
	}
	return c.Archive.WriteSegment(ctx, segment, cluster)
}

// openArchive returns the node's archive, and a function that cancels its requests and closes it.
func (i *instance) openArchive() (archive *checkpoint.Archive, closeArchive func(), err error) {
	configuration := i.config.Archive
	isFirstStart, err := hasBootstrapMarker(i.configPath, i.config)
	if err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	store, err := blobstore.Open(ctx, configuration.BlobStore)
	if err != nil {
		cancel()
		return nil, nil, fmt.Errorf("open the archive: %w", err)
	}
	var client checkpoint.ArchiveClient = ledger.NewArchive(store)
	if isFirstStart {
		newClient := &newArchiveClient{Archive: ledger.NewArchive(store)}
		startContext, cancelStart := context.WithTimeout(ctx, archiveInitializationTimeout)
		_ = newClient.initializeOnce(startContext) // A first segment tries again, and logs the error.
		cancelStart()
		client = newClient
	}
	archive = &checkpoint.Archive{
		Client: client,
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
	return archive, func() {
		cancel()
		_ = store.Close() // The store buffers nothing.
	}, nil
}

// continueArchive requires that the restored cluster can write to the archive. With
// options.NewArchive it records a gap for each partition whose history the location lacks.
func continueArchive(ctx context.Context, store *blobstore.Store, options RestoreOptions, cut *backup.Cut) error {
	archive := ledger.NewArchive(store)
	if options.NewArchive {
		if err := archive.Initialize(ctx); err != nil {
			return fmt.Errorf("create the archive: %w", err)
		}
	}
	for _, end := range cut.ArchiveEnds {
		err := archive.CheckEnd(ctx, end)
		if options.NewArchive && errors.Is(err, ledger.ErrNotContinued) {
			err = archive.AcceptGap(ctx, end.Partition, end.Index)
		}
		if err != nil {
			return fmt.Errorf("continue the archive (if it is lost for good, add --new-archive): %w", err)
		}
	}
	return nil
}
