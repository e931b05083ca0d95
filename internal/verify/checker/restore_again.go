package checker

// After the other restores, the first cluster returns without its archive and then
// finds it. The current cluster is lost before its first backup, and is restored from its predecessor's.

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/delay"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

// archiveWaitDuration exceeds the time that a cold start takes with its archive.
const archiveWaitDuration = 5 * time.Second

func (r *restoreRun) restoreAgain(ctx context.Context) (detail string, err error) {
	if err := r.restartOriginal(ctx); err != nil {
		return "", err
	}
	archivedTime, err := r.archiveAndLoseCluster(ctx)
	if err != nil {
		return "", err
	}
	report, err := r.restoreCluster(ctx, r.getPath("restored-again"), true)
	if err == nil {
		err = r.startNodes(ctx)
	}
	if err != nil {
		return "", err
	}
	lostCount, err := r.verifyRetries(ctx, report, archivedTime)
	if err == nil {
		err = r.resubmitClaims(ctx)
	}
	if err == nil {
		err = r.verifyPayouts(ctx)
	}
	return fmt.Sprintf("after the original returned; %d of %d claims lost their receipt", lostCount, len(r.claims.list)), err
}

// restartOriginal lets the original begin later epochs than the current cluster's, and then requires it to stop.
func (r *restoreRun) restartOriginal(ctx context.Context) error {
	// The first node already knows that it is superseded.
	nodes, mountPath := r.original.Nodes[1:], r.getPath("mount")
	defer localcluster.KillNodes(nodes...)
	for _, node := range nodes {
		nodeConfig, err := config.ReadNode(node.ConfigPath)
		if err != nil {
			return err
		}
		nodeConfig.Archive.URL = mountPath
		node.Kill() // This deletes its restart marker, as a reboot does.
		if err := errors.Join(nodeConfig.Save(node.ConfigPath), node.Start()); err != nil {
			return err
		}
	}
	oldClient, err := localcluster.NewClient(r.original.GetClusterFile(), auxiliaryOverloadTimeout)
	if err != nil {
		return err
	}
	defer oldClient.Close()
	if err := retryUntilRecovered(ctx, func() error { return checkAwaitsArchive(ctx, oldClient) }); err != nil {
		return fmt.Errorf("start the original without its archive: %w", err)
	}
	// No partition serves in the first seconds of any cold start, so the refusal must outlast them.
	for deadline := time.Now().Add(archiveWaitDuration); time.Now().Before(deadline) && delay.SleepFor(ctx, pollInterval); {
		if status, err := oldClient.GetStatus(ctx); err == nil && slices.ContainsFunc(status.Partitions, func(p client.PartitionStatus) bool { return p.Serving }) {
			return errors.New("a partition of the original serves after a cold start without its archive")
		}
	}
	err = os.Symlink(r.archive.URL, mountPath)
	for index := 0; index < len(nodes) && err == nil; index++ {
		err = waitUntilSuperseded(ctx, nodes[index].Process)
	}
	return err
}

// checkAwaitsArchive requires that every partition has a leader, and so has had its cold start, and that none serves.
func checkAwaitsArchive(ctx context.Context, target *client.Client) error {
	status, err := target.GetStatus(ctx)
	if err != nil {
		return err
	}
	for _, partition := range status.Partitions {
		if partition.Leader == "" || partition.Error != "" || partition.Serving {
			return fmt.Errorf("partition %d has leader %q and serving %t, expected a leader that waits for the archive",
				partition.ID, partition.Leader, partition.Serving)
		}
	}
	return nil
}

// archiveAndLoseCluster kills every node under load, once the archive has what was acknowledged before archivedTime.
func (r *restoreRun) archiveAndLoseCluster(ctx context.Context) (archivedTime time.Time, _ error) {
	defer r.startLoad(ctx)()
	defer r.killNodes()
	archivedTime, requiredIndexes := time.Now(), map[int]uint64{}
	return archivedTime, retryUntilRecovered(ctx, func() error {
		status, err := r.client.GetStatus(ctx)
		if err != nil {
			return err
		}
		for _, partition := range status.Partitions {
			if requiredIndexes[partition.ID] == 0 && partition.Serving {
				requiredIndexes[partition.ID] = partition.AppliedIndex
			}
			if required := requiredIndexes[partition.ID]; required == 0 || partition.ArchivedIndex < required {
				err = fmt.Errorf("partition %d has archived index %d, expected %d", partition.ID, partition.ArchivedIndex, required)
			}
		}
		return err
	})
}
