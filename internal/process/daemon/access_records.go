package daemon

import (
	"context"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/access"
)

// tokenRequestPrefix begins the Request of each action that can revoke a token or shorten its life.
const tokenRequestPrefix = "POST /v1/tokens"

// accessRecorder keeps the archive's ledger.AccessRecords up to date. The node that has served a request records
// its result before it answers. The control group's leader adds the issuer, and whatever that node could not record.
type accessRecorder struct {
	instance *instance
	registry *access.Registry
	// recorded is the set that recordIfLeading has last recorded in this period of leadership, or nil.
	recorded []*wire.Credential
}

func (r *accessRecorder) recordTokens(ctx context.Context) error {
	credentials := r.registry.GetSet()
	if !slices.ContainsFunc(credentials, func(credential *wire.Credential) bool { return credential.Revoked || credential.ExpiresUnixNanos != 0 }) {
		return nil
	}
	return r.instance.ledgerArchive.RecordAccess(ctx, &r.instance.config.Cluster, credentials, false)
}

func (r *accessRecorder) recordIfLeading(ctx context.Context) (err error) {
	i, credentials := r.instance, r.registry.GetSet()
	if i.node.GetLeader(group.ControlID) != i.config.ID || !i.successors.HasServingRecord() {
		r.recorded = nil
	} else if !slices.Equal(credentials, r.recorded) {
		if err = i.ledgerArchive.RecordAccess(ctx, &i.config.Cluster, credentials, true); err == nil {
			r.recorded = credentials
		}
	}
	return err
}
