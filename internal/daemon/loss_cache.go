package daemon

import (
	"context"
	"fmt"
	"os"
	"path/filepath"

	"github.com/nivara-health/quorate/internal/config"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/group"
	"github.com/nivara-health/quorate/internal/ledger"
)

// lossCachingArchive keeps the answers of FindDiscardingEpoch, which never change for
// an epoch, so that a restart during a later outage of the archive holds no payment.
type lossCachingArchive struct {
	*ledger.Archive
	dataDirectory string
}

// FindDiscardingEpoch implements checkpoint.ArchiveClient.
func (a lossCachingArchive) FindDiscardingEpoch(
	ctx context.Context, partition group.ID, epochs []*corepb.Epoch, cluster *config.Cluster,
) (discardingID uint64, err error) {
	path := filepath.Join(a.dataDirectory, fmt.Sprintf("LOSS-CHECK-%d", partition))
	format := fmt.Sprintf("epoch %d, discarding epoch %%d", epochs[len(epochs)-1].Id)
	content, _ := os.ReadFile(path) // Without a valid file, the archive is asked.
	if _, err := fmt.Sscanf(string(content), format, &discardingID); err == nil &&
		string(content) == encodeIdentity(fmt.Sprintf(format, discardingID)) {
		return discardingID, nil
	}
	if discardingID, err = a.Archive.FindDiscardingEpoch(ctx, partition, epochs, cluster); err == nil {
		_ = config.WriteFileAtomically(path, []byte(encodeIdentity(fmt.Sprintf(format, discardingID)))) // As above.
	}
	return discardingID, err
}
