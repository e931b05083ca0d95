package localcluster

import (
	"context"
	"fmt"
	"os"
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

// DetachLocation makes a directory unreachable, and returns its new path. Renaming that back ends the fault.
func DetachLocation(directory string) (detachedPath string, _ error) {
	detachedPath = fmt.Sprintf("%s.detached-%d", directory, time.Now().UnixNano())
	return detachedPath, os.Rename(directory, detachedPath)
}
