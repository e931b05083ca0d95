package feedfile

// Two cursor files can begin on one empty output, and their records can look alike. So a file beside the output names
// the cursor file that opened it last, and no other may truncate it. Outputs of earlier releases have no such file.

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/jsonfile"
)

type outputOwner struct {
	CursorPath string `json:"cursor_path"`
}

func getOwnerFilePath(outputPath string) (string, error) {
	targetPath, err := config.ResolveLinkTarget(outputPath)
	return filepath.Join(filepath.Dir(targetPath), "."+filepath.Base(targetPath)+".owner"), err
}

// recordOutputOwner requires the lock on outputPath, and precedes the first write to it.
func (f *cursorFile) recordOutputOwner(outputPath string) error {
	ownerFilePath, err := getOwnerFilePath(outputPath)
	if err != nil {
		return err
	}
	return config.WriteJSONFile(ownerFilePath, outputOwner{CursorPath: f.path})
}

// checkOutputOwner accepts f.OwnerPath, since the files may have moved, and f.path, since a run may end before its first save.
func (f *cursorFile) checkOutputOwner(outputPath string) error {
	ownerFilePath, err := getOwnerFilePath(outputPath)
	if err != nil {
		return err
	}
	var owner outputOwner
	switch err := jsonfile.Load(ownerFilePath, &owner, func() error { return nil }); {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case owner.CursorPath != f.OwnerPath && owner.CursorPath != f.path:
		return fmt.Errorf("%s records that the cursor file %q wrote %s: %w", ownerFilePath, owner.CursorPath, outputPath, errOtherWriter)
	}
	return nil
}
