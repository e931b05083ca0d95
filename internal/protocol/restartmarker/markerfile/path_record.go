package markerfile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/nivara-health/quorate/internal/library/config"
)

// RecordPath stores markerPath in the file recordPath, which must outlive the data directory. Call it before Open.
//
// A process leaves the markers in other directories valid for old copies of its data. So if the previous
// process had another path, RecordPath deletes its marker, and also the one at markerPath, which that
// process may have been unable to reach.
func RecordPath(recordPath, markerPath string) error {
	content, err := os.ReadFile(recordPath)
	previousPath := string(content)
	if previousPath == markerPath {
		return nil
	}
	if !errors.Is(err, fs.ErrNotExist) {
		if filepath.Base(previousPath) == filepath.Base(markerPath) {
			_ = os.Remove(previousPath) // Otherwise the next process with that path deletes it.
		}
		_ = os.Remove(markerPath) // Open refuses a directory in which this can fail.
	}
	return config.WriteFileAtomically(recordPath, []byte(markerPath))
}
