package daemon

import (
	"context"
	"fmt"
	"log/slog"

	"github.com/nivara-health/quorate/internal/blobstore"
	"github.com/nivara-health/quorate/internal/config"
	"github.com/nivara-health/quorate/internal/ledger"
)

// removeRestoredBootstrapMarker deletes a marker that the archive shows to have been used before. With
// an empty disk, the node would otherwise found its groups again, and answer as if they had no history.
func removeRestoredBootstrapMarker(
	ctx context.Context, configPath string, node *config.Node, logger *slog.Logger,
) error {
	if hasMarker, err := hasBootstrapMarker(configPath, node); !hasMarker {
		return err
	}
	// A stop during the check must not pass for an archive without a history.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), archiveInitializationTimeout)
	defer cancel()
	store, err := blobstore.Open(ctx, node.Archive.BlobStore)
	if err != nil {
		return fmt.Errorf("open the archive: %w", err)
	}
	defer store.Close()
	if !ledger.NewArchive(store).HasFounded(ctx, &node.Cluster, node.ID) {
		return nil
	}
	logger.Error("ignoring a restored bootstrap marker, because the archive shows that this node has run before",
		"path", getBootstrapMarkerPath(configPath))
	return removeBootstrapMarker(configPath)
}
