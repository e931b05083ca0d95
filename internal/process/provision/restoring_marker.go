package provision

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/nivara-health/quorate/internal/library/config"
)

// RestoringFileName names the file that lets a restore continue or replace the content of a data directory.
// It is written before any data, and a node's first start removes it.
const RestoringFileName = "RESTORING"

// endRestore refuses a data directory whose restore is unfinished. It would otherwise count as corrupt, and be set aside.
func endRestore(dataDirectory string, hasIdentity bool) error {
	path := filepath.Join(dataDirectory, RestoringFileName)
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if !hasIdentity {
		return fmt.Errorf("the restore of data directory %s is unfinished: run 'quorate backup restore-node' again, or delete the directory", dataDirectory)
	}
	if err := os.Remove(path); err != nil {
		return err
	}
	return config.SyncDirectory(dataDirectory)
}
