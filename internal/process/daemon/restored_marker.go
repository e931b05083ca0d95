package daemon

import (
	"context"
	"fmt"
	"log/slog"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/delay"
	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/process/ledger"
)

// removeRestoredBootstrapMarker deletes a marker that the archive shows to have been used before. With
// an empty disk, the node would otherwise found its groups again, and answer as if they had no history.
func removeRestoredBootstrapMarker(
	ctx context.Context, configPath string, node *config.Node, logger *slog.Logger,
) error {
	if hasMarker, err := hasBootstrapMarker(configPath, node); !hasMarker {
		return err
	}
	store, err := blobstore.Open(ctx, node.Archive.BlobStore)
	if err != nil {
		return fmt.Errorf("open the archive: %w", err)
	}
	defer store.Close()
	if hasFounded, err := waitForArchive(ctx, store, node, logger); !hasFounded {
		return err
	}
	return discardRestoredMarker(configPath, logger)
}

func discardRestoredMarker(configPath string, logger *slog.Logger) error {
	logger.Error("ignoring a restored bootstrap marker, because the archive shows that this node has run before",
		"path", getBootstrapMarkerPath(configPath))
	return removeBootstrapMarker(configPath)
}

// waitForArchive reports whether the node has run before, once its archive can be read.
func waitForArchive(
	ctx context.Context, store *blobstore.Store, node *config.Node, logger *slog.Logger,
) (hasFounded bool, _ error) {
	for isFirstAttempt := true; ; isFirstAttempt = false {
		err := store.Create(ctx)
		if err == nil {
			hasFounded, err = ledger.NewArchive(store).HasFounded(ctx, &node.Cluster, node.ID)
		}
		if foreignErr := refuseUnusableArchive(node, err); err == nil || foreignErr != nil {
			return hasFounded, foreignErr
		}
		if isFirstAttempt {
			logger.Error("cannot read the archive; a start with a bootstrap marker waits until it can",
				"archive", node.Archive.URL, "error", err)
		}
		if !delay.SleepFor(ctx, archiveRetryInterval) {
			return false, ctx.Err()
		}
	}
}
