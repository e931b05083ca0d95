package daemon

import (
	"context"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/access"
)

// accessCheckInterval separates the comparisons of unchanged credentials with the archive, which may have been replaced.
const accessCheckInterval = time.Minute

// accessRecorder keeps the archive's ledger.AccessRecords up to date. The node that has served a request records
// its result before it answers. The control group's leader adds the issuer, and whatever that node could not record.
type accessRecorder struct {
	instance *instance
	registry *access.Registry
	// recorded is the set that recordIfLeading has last recorded in this period of leadership, or nil.
	recorded   []*wire.Credential
	recordTime time.Time
}

// ArchiveCredential implements server.Host.
func (h *host) ArchiveCredential(ctx context.Context, credential *wire.Credential) error {
	i := h.access.instance
	return i.ledgerArchive.RecordAccess(ctx, &i.config.Cluster, []*wire.Credential{credential}, false)
}

func (r *accessRecorder) recordIfLeading(ctx context.Context) (err error) {
	i, credentials := r.instance, r.registry.GetSet()
	if i.node.GetLeader(group.ControlID) != i.config.ID || !i.successors.HasServingRecord() {
		r.recorded = nil
	} else if !slices.Equal(credentials, r.recorded) || time.Since(r.recordTime) >= accessCheckInterval {
		if err = i.ledgerArchive.RecordAccess(ctx, &i.config.Cluster, credentials, true); err == nil {
			r.recorded, r.recordTime = credentials, time.Now()
		}
	}
	return err
}
