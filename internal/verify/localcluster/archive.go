package localcluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/provision"
	"github.com/nivara-health/quorate/internal/process/quorumstore"
)

// makeArchive returns the directories archive, archive-2 and so on, relative to the cluster's directory.
func makeArchive(locationCount int) (config.Archive, error) {
	if locationCount > 1 && locationCount != config.ReplicatedLocationCount {
		return config.Archive{}, fmt.Errorf("archive location count is %d, expected 1 or %d", locationCount, config.ReplicatedLocationCount)
	}
	names := []string{provision.DefaultArchiveName}
	for len(names) < locationCount {
		names = append(names, fmt.Sprintf("%s-%d", provision.DefaultArchiveName, len(names)+1))
	}
	return config.MakeArchive(names, ""), nil
}

// LoadArchive returns the archive in the config of the first node, with absolute paths.
func (c *Cluster) LoadArchive() (config.Archive, error) {
	node, err := config.LoadNode(c.Nodes[0].ConfigPath)
	if err != nil {
		return config.Archive{}, err
	}
	return node.Archive, nil
}

// ListArchiveFlags returns the flags that name archive in a restore or a replay.
func ListArchiveFlags(archive config.Archive) (flags []string) {
	for _, locationURL := range archive.ListURLs() {
		flags = append(flags, "--archive", locationURL)
	}
	return append(flags, "--archive-keys", archive.KeyFile)
}

// WaitUntilArchiveIsCurrent waits until every running node reports each location as current.
func (c *Cluster) WaitUntilArchiveIsCurrent(ctx context.Context) error {
	return c.waitUntil(ctx, "the archive's locations are current", func(ctx context.Context) error {
		for _, node := range c.Nodes {
			if !node.IsRunning() {
				continue
			}
			status, err := c.Client.GetLocalStatus(ctx, node.URL)
			if err == nil {
				err = CheckArchiveIsCurrent(status)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// CheckArchiveIsCurrent returns an error for the first location in status that is not current.
func CheckArchiveIsCurrent(status *client.Status) error {
	for _, location := range status.ArchiveLocations {
		if location.State != string(quorumstore.StateCurrent) {
			return fmt.Errorf("%s reports %s as %s: %s", status.Node, location.URL, location.State, location.Detail)
		}
	}
	return nil
}

// CheckRepairedSince returns nil once a comparison of all locations has ended in directory after start.
func CheckRepairedSince(directory string, start time.Time) error {
	info, err := os.Stat(filepath.Join(directory, quorumstore.CursorName))
	if err == nil && !info.ModTime().After(start) {
		err = fmt.Errorf("%s was last repaired at %s, expected after %s", directory, info.ModTime(), start)
	}
	return err
}

// CopyLocation copies a location file by file, while nodes write to it.
func CopyLocation(directory, destination string) error {
	return fs.WalkDir(os.DirFS(directory), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || strings.HasSuffix(name, ".tmp") {
			return err
		} else if entry.IsDir() {
			return os.Mkdir(filepath.Join(destination, name), 0o700)
		}
		// Objects are replaced by renaming, so a link is a copy.
		return os.Link(filepath.Join(directory, name), filepath.Join(destination, name))
	})
}

// ReplaceLocation deletes directory, if it exists, and moves replacement there, unless that is empty.
func ReplaceLocation(directory, replacement string) error {
	discardedPath := fmt.Sprintf("%s.discarded-%d", directory, time.Now().UnixNano())
	if err := os.Rename(directory, discardedPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	defer os.RemoveAll(discardedPath) // It fails if a node that has pinned the directory still writes to it.
	if replacement == "" {
		return nil
	}
	return os.Rename(replacement, directory)
}
