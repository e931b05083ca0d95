package bootstrap

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/delay"
	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/process/ledger"
	"github.com/nivara-health/quorate/internal/process/provision"
	"github.com/nivara-health/quorate/internal/process/quorumstore"
)

// RemoveRestoredMarker deletes a marker that its used copy or the archive shows to have been used before. With
// an empty disk, the node would otherwise found its groups again, and answer as if they had no history.
func RemoveRestoredMarker(
	ctx context.Context, configPath string, node *config.Node, logger *slog.Logger,
) error {
	if hasMarker, err := provision.HasBootstrapMarker(configPath, node); !hasMarker {
		return err
	}
	if isUsed, err := provision.HasUsedBootstrapMarker(configPath, node); err != nil {
		return err
	} else if isUsed {
		return discardRestoredMarker(configPath, provision.GetUsedMarkerPath(configPath), logger)
	}
	archive, err := ledger.OpenNodeArchive(ctx, node)
	if err != nil {
		return err
	}
	defer archive.Close()
	if hasFounded, err := waitForArchive(ctx, archive, node, logger); !hasFounded {
		return err
	}
	return discardRestoredMarker(configPath, node.Archive.URL, logger)
}

func discardRestoredMarker(configPath, evidenceLocation string, logger *slog.Logger) error {
	logger.Error("ignoring a restored bootstrap marker, because this node has run before",
		"path", provision.GetBootstrapMarkerPath(configPath), "evidence", evidenceLocation)
	return provision.RemoveBootstrapMarker(configPath)
}

// waitForArchive reports whether the node has run before, once its archive can be read.
func waitForArchive(
	ctx context.Context, archive *ledger.Archive, node *config.Node, logger *slog.Logger,
) (hasFounded bool, _ error) {
	for isFirstAttempt := true; ; isFirstAttempt = false {
		err := archive.Create(ctx)
		if err == nil {
			hasFounded, err = archive.HasFounded(ctx, &node.Cluster, node.ID)
		}
		if foreignErr := refuseUnusableArchive(node, err); err == nil || foreignErr != nil {
			return hasFounded, foreignErr
		}
		if isFirstAttempt {
			logger.Error("cannot read the archive; a start with a bootstrap marker waits until it can",
				"archive", node.Archive.URL, "error", err)
		}
		if !delay.SleepFor(ctx, ledger.RetryInterval) {
			return false, ctx.Err()
		}
	}
}

// refuseUnusableArchive returns nil unless err shows that the location of a new cluster is in use, or cannot be an archive.
func refuseUnusableArchive(node *config.Node, err error) error {
	if errors.Is(err, ledger.ErrForeign) || errors.Is(err, blobstore.ErrUnknownKey) {
		return fmt.Errorf("archive.url is %s, expected an empty location for a new cluster: %w", node.Archive.URL, err)
	} else if errors.Is(err, quorumstore.ErrStaleListing) {
		return fmt.Errorf("archive.url is %s: %w", node.Archive.URL, err)
	}
	return nil
}

// RecordFounded returns once the archive has the record of the node's first start, or ctx ends.
func RecordFounded(ctx context.Context, archive *ledger.Archive, node *config.Node) {
	for archive.RecordFounded(ctx, &node.Cluster, node.ID) != nil {
		if !delay.SleepFor(ctx, ledger.RetryInterval) {
			return
		}
	}
}
