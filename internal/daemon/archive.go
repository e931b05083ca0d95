package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"github.com/nivara-health/quorate/internal/blobstore"
	"github.com/nivara-health/quorate/internal/config"
	"github.com/nivara-health/quorate/internal/ledger"
	"github.com/nivara-health/quorate/internal/partition"
)

// The archive and its key file in a cluster's directory, unless others are given.
const (
	defaultArchiveName     = "archive"
	defaultArchiveKeysName = "archive-keys"
)

const (
	defaultLocalLeafCount  = 32_768
	defaultMaxBacklogBytes = 4 << 30
)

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

// openArchive returns the node's archive, and a function that cancels its requests and closes it.
func openArchive(configuration config.Archive) (archive *partition.Archive, closeArchive func(), err error) {
	ctx, cancel := context.WithCancel(context.Background())
	store, err := blobstore.Open(ctx, configuration.BlobStore)
	if err != nil {
		cancel()
		return nil, nil, fmt.Errorf("open the archive: %w", err)
	}
	archive = &partition.Archive{
		Client: ledger.NewArchive(store),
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
