package checker

// With faultArchiveLocation the archive has three locations. One at a time is unreachable, emptied or rolled back,
// beside the faults of the nodes, and each restore of faultRestoreLatest has lost one.

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

const faultArchiveLocation = "archive-location"

func (r *runner) getArchiveLocationCount() int {
	if slices.Contains(r.Faults, faultArchiveLocation) || r.hasRegions() {
		return config.ReplicatedLocationCount
	}
	return r.ArchiveLocationCount
}

func (i *injection) impairArchiveLocation(ctx context.Context) error {
	archive, err := i.cluster.LoadArchive()
	if err != nil {
		return err
	}
	directory, kind := archive.ListURLs()[i.random.IntN(config.ReplicatedLocationCount)], []string{"unreachable", "emptied", "rolled back"}[i.random.IntN(3)]
	i.addDetail("%s %s", filepath.Base(directory), kind)
	replacement := directory + ".replacement"
	switch kind {
	case "unreachable":
		err = os.Rename(directory, replacement)
	case "emptied":
		err = os.Mkdir(replacement, 0o700)
	default:
		err = localcluster.CopyLocation(directory, replacement)
	}
	if err != nil {
		return err
	}
	i.holdFault(ctx)
	if err := localcluster.ReplaceLocation(directory, replacement); err != nil {
		return err
	}
	return waitForRepair(ctx, directory)
}

// waitForRepair asks no node, since a node's status may be from before the fault.
func waitForRepair(ctx context.Context, directory string) error {
	start := time.Now()
	return retryUntilRecovered(ctx, func() error { return localcluster.CheckRepairedSince(directory, start) })
}

// loseArchiveLocation deletes a location for good. The result lets an empty one replace it.
func (r *restoreRun) loseArchiveLocation(round int) (replace func(context.Context) error, _ error) {
	directories := r.archive.ListURLs()
	if len(directories) == 1 {
		return func(context.Context) error { return nil }, nil
	}
	directory := directories[round%len(directories)]
	return func(ctx context.Context) error {
		return errors.Join(os.Mkdir(directory, 0o700), waitForRepair(ctx, directory))
	}, localcluster.ReplaceLocation(directory, "")
}
