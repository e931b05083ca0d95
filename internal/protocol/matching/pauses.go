package matching

import (
	"context"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/process/ledger"
)

// readPauses lets releaseHolds put a pause of the lost history in force again.
func (p *pass) readPauses(done func(error)) {
	var pauses []ledger.PauseChange
	selectPauses := func(err error) {
		p.pauseTimes = map[group.ID]int64{}
		for _, pause := range pauses {
			// The lost history may have moved an effect from this gateway to the paused one.
			if pause.Gateway == p.gateway.Name || p.isLostPause(pause) {
				p.pauseTimes[pause.Partition] = max(p.pauseTimes[pause.Partition], pause.UnixNanos)
			}
		}
		done(err)
	}
	readArchiveRecords(p, "operators' pauses", &pauses, selectPauses, func(ctx context.Context, sinceUnixNanos int64) ([]ledger.PauseChange, error) {
		return p.Archive.Client.ListActivePauses(ctx, p.ClusterConfig, sinceUnixNanos)
	})
}

// isLostPause reports whether pause is between the end of its partition's kept history and the cold start.
func (p *pass) isLostPause(pause ledger.PauseChange) bool {
	if int(pause.Partition) >= len(p.holds) {
		return false
	}
	hold := p.holds[pause.Partition]
	return hold != nil && !hold.IsForPeer && pause.UnixNanos > hold.SinceUnixNanos &&
		pause.UnixNanos <= hold.StatementUntilUnixNanos-int64(GetSettlingTime(p.gateway))
}
