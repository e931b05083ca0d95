package ledger

// A cold start can lose an operator's pause, and the archived entries end up to a segment early. A leader
// therefore records each pause and resume here as soon as it has committed.

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/nivara-health/quorate/internal/config"
	"github.com/nivara-health/quorate/internal/group"
)

const (
	pausePrefix = "ledger/pauses/"
	// pauseNameFormat takes the log time, the partition and the gateway.
	pauseNameFormat = pausePrefix + "%016x-%04x%x"

	pausedContent, resumedContent = "paused", "resumed"
)

// PauseChange is a pause or a resume of one outbox.
type PauseChange struct {
	Partition group.ID
	Gateway   string
	UnixNanos int64
	IsPaused  bool
}

func (c *PauseChange) formatName() string {
	return fmt.Sprintf(pauseNameFormat, c.UnixNanos, uint32(c.Partition), c.Gateway)
}

// RecordPauseChange returns once the archive of cluster durably has change. It is idempotent.
func (a *Archive) RecordPauseChange(ctx context.Context, cluster *config.Cluster, change PauseChange) error {
	content := resumedContent
	if change.IsPaused {
		content = pausedContent
	}
	return a.writeIfOwner(ctx, cluster, func(pinned *Archive) error {
		return pinned.store.Write(ctx, change.formatName(), []byte(content))
	})
}

// FindPauseTimes returns the time of each partition's last change for gateway, if that is a pause from sinceUnixNanos on.
// A record that cannot be decrypted counts as a pause.
func (a *Archive) FindPauseTimes(
	ctx context.Context, cluster *config.Cluster, gateway string, sinceUnixNanos int64,
) (unixNanosByPartition map[group.ID]int64, _ error) {
	unixNanosByPartition = map[group.ID]int64{}
	return unixNanosByPartition, a.usePinned(ctx, func(pinned *Archive) error {
		if err := pinned.CheckOwner(ctx, cluster); err != nil {
			return err
		}
		names, err := pinned.store.List(ctx, pausePrefix)
		if err != nil {
			return err
		}
		for _, name := range names {
			var change PauseChange
			_, err := fmt.Sscanf(name, pauseNameFormat, &change.UnixNanos, &change.Partition, &change.Gateway)
			if err == nil && IsArchiveName(name) && change.Gateway == gateway && change.UnixNanos >= sinceUnixNanos {
				unixNanosByPartition[change.Partition] = max(unixNanosByPartition[change.Partition], change.UnixNanos)
			}
		}
		for _, partition := range slices.Sorted(maps.Keys(unixNanosByPartition)) {
			last := PauseChange{Partition: partition, Gateway: gateway, UnixNanos: unixNanosByPartition[partition]}
			content, err := pinned.store.Read(ctx, last.formatName())
			if err != nil && !isUndecryptable(err) {
				return err
			}
			if string(content) == resumedContent {
				delete(unixNanosByPartition, partition)
			}
		}
		return nil
	})
}
