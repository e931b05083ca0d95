package successor

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/delay"
	"github.com/nivara-health/quorate/internal/process/ledger"
	"github.com/nivara-health/quorate/internal/process/predecessor"
)

const predecessorPollInterval = time.Second

// RestoredFile is the content of the file restoredFileName.
type RestoredFile struct {
	ledger.Restore
	PredecessorURLs []string `json:"predecessor_urls"`
	RestoreFence
}

// RestoreFence is what a first start verifies. An older release has written neither field.
type RestoreFence struct {
	// Nonce tells apart two restores that have chosen the same cluster ID.
	Nonce       string              `json:"nonce"`
	Observation *ledger.Observation `json:"observation"`
}

// GetRestoredFilePath returns the path of node's RestoredFile.
func GetRestoredFilePath(node *config.Node) string {
	return filepath.Join(node.DataDirectory, restoredFileName)
}

// fencePredecessors returns at once unless this is the first start of a restored data directory.
func (w *Watch) fencePredecessors(ctx context.Context) error {
	path := GetRestoredFilePath(w.node)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var restored RestoredFile
	if err := cmp.Or(err, json.Unmarshal(content, &restored)); err != nil {
		return fmt.Errorf("read %s, which another node's copy can replace: %w", path, err)
	}
	err = w.retryRecord(ctx, func() error {
		if err := w.archive.ClaimRestoreID(ctx, &w.node.Cluster, restored.Nonce); err != nil {
			return err
		}
		return w.archive.RecordRestore(ctx, &w.node.Cluster, restored.Restore)
	})
	if err != nil {
		return err
	}
	w.logger.Info("recorded the restore; waiting for the old cluster to stop", "duration", config.PredecessorStopTime)
	err = w.waitForPredecessors(ctx, func() map[string]string {
		return predecessor.FindRunning(ctx, restored.PredecessorURLs, w.node.Cluster.ID)
	})
	if err == nil {
		err = w.retryRecord(ctx, func() error { return w.archive.VerifyRestore(ctx, &w.node.Cluster, restored.Observation) })
	}
	if err != nil {
		return err
	}
	if err := os.Remove(path); err != nil {
		return err
	}
	return config.SyncDirectory(w.node.DataDirectory)
}

// waitForPredecessors returns once findRunning has named no other cluster for config.PredecessorStopTime.
// That period outlasts the restart of a process.
func (w *Watch) waitForPredecessors(ctx context.Context, findRunning func() map[string]string) error {
	deadline := w.getUptime() + config.PredecessorStopTime
	for nextLogTime := deadline; ; {
		clusterIDByURL := findRunning()
		now := w.getUptime()
		maps.DeleteFunc(clusterIDByURL, func(_, clusterID string) bool { return clusterID == w.node.Cluster.ID })
		if len(clusterIDByURL) > 0 {
			if deadline = now + config.PredecessorStopTime; now >= nextLogTime {
				nextLogTime = deadline
				w.logger.Error("the old cluster still runs; this node waits until its nodes are stopped",
					"urls", slices.Sorted(maps.Keys(clusterIDByURL)))
			}
		}
		if now >= deadline || !delay.SleepFor(ctx, min(predecessorPollInterval, deadline-now)) {
			return ctx.Err()
		}
	}
}
