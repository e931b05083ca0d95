package matching

import (
	"context"

	"github.com/nivara-health/quorate/internal/group"
)

// readPauses lets releaseHolds put a pause of the lost history in force again.
func (p *pass) readPauses(done func(error)) {
	readArchiveRecords(p, "operators' pauses", &p.pauseTimes, done, func(ctx context.Context, sinceUnixNanos int64) (map[group.ID]int64, error) {
		return p.Archive.Client.FindPauseTimes(ctx, p.ClusterConfig, p.gateway.Name, sinceUnixNanos)
	})
}
