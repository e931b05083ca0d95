package ledger

// A cold start can lose an operator's pause, and the archived entries end up to a segment early. A leader
// therefore records each pause and resume here as soon as it has committed.

import (
	"context"
	"fmt"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/config"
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

// ListActivePauses returns the pauses from sinceUnixNanos on that no resume of their outbox has followed, newest first.
// A record that cannot be decrypted counts as a pause.
func (a *Archive) ListActivePauses(ctx context.Context, cluster *config.Cluster, sinceUnixNanos int64) (pauses []PauseChange, _ error) {
	err := a.usePinned(ctx, func(pinned *Archive) error {
		if err := pinned.CheckOwner(ctx, cluster); err != nil {
			return err
		}
		names, err := pinned.store.List(ctx, pausePrefix)
		if err != nil {
			return err
		}
		slices.Sort(names)
		isResumed := map[PauseChange]bool{}
		for _, name := range slices.Backward(names) {
			change := PauseChange{IsPaused: true}
			_, err := fmt.Sscanf(name, pauseNameFormat, &change.UnixNanos, &change.Partition, &change.Gateway)
			outbox := PauseChange{Partition: change.Partition, Gateway: change.Gateway}
			if err != nil || !IsArchiveName(name) || change.UnixNanos < sinceUnixNanos || isResumed[outbox] {
				continue
			}
			content, err := pinned.store.Read(ctx, name)
			if err != nil && !isUndecryptable(err) {
				return err
			}
			if isResumed[outbox] = string(content) == resumedContent; !isResumed[outbox] {
				pauses = append(pauses, change)
			}
		}
		return nil
	})
	return pauses, err
}
