package provision

import (
	"cmp"
	"errors"
	"io/fs"
	"os"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/blobstore"
)

const (
	// DefaultArchiveName is the archive in a cluster's directory, unless another is given.
	DefaultArchiveName = "archive"
	// DefaultArchiveKeysName is the archive's key file in a cluster's directory, unless another is given.
	DefaultArchiveKeysName = "archive-keys"
)

// applyArchiveDefaults returns archive with the default paths, relative to the directory of the config files.
func applyArchiveDefaults(archive config.Archive) config.Archive {
	archive.URL, archive.KeyFile = cmp.Or(archive.URL, DefaultArchiveName), cmp.Or(archive.KeyFile, DefaultArchiveKeysName)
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
