package restore

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/provision"
)

// writeDirectoryAtomically lets write fill a directory beside path, and then renames that to path. Its name depends only
// on path, so a repeated call deletes what a killed one has left.
func writeDirectoryAtomically(path string, write func(stagingPath string) error) error {
	stagingPath := filepath.Join(filepath.Dir(path), ".quorate-unfinished-"+filepath.Base(path))
	if err := os.MkdirAll(stagingPath, 0o700); err != nil {
		return err
	}
	staging, err := os.Open(stagingPath)
	if err != nil {
		return err
	}
	defer staging.Close()
	if err := syscall.Flock(int(staging.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return fmt.Errorf("another restore is writing %s: %w", path, err)
	}
	entries, err := os.ReadDir(stagingPath)
	for _, entry := range entries {
		err = errors.Join(err, os.RemoveAll(filepath.Join(stagingPath, entry.Name())))
	}
	if err == nil {
		err = write(stagingPath)
	}
	if err == nil {
		err = os.Rename(stagingPath, path)
	}
	if err != nil {
		return errors.Join(err, os.RemoveAll(stagingPath))
	}
	return config.SyncDirectory(filepath.Dir(path))
}

// moveCreatedPaths replaces stagingPath by directory in created. The configs have only relative paths.
func moveCreatedPaths(created *provision.CreatedCluster, stagingPath, directory string) {
	paths := []*string{&created.TrustRootPath, &created.AuthorityPath}
	for index := range created.Nodes {
		paths = append(paths, &created.Nodes[index].ConfigPath, &created.Nodes[index].DataDirectory)
	}
	for _, path := range paths {
		if relativePath, isInside := strings.CutPrefix(*path, stagingPath); isInside {
			*path = directory + relativePath
		}
	}
}
