package daemon

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/access"
)

const (
	// accessCheckInterval separates the comparisons of unchanged credentials with the archive, which may have been replaced.
	accessCheckInterval = time.Minute
	// splitReadInterval separates a node's reads of the records while the cluster may be split.
	splitReadInterval = 10 * time.Second
)

// accessRecorder keeps the archive's ledger.AccessRecords up to date. The node that has served a request records
// its result before it answers. The control group's leader adds the issuer, and whatever that node could not record.
type accessRecorder struct {
	instance *instance
	registry *access.Registry
	// recorded is the set that recordIfLeading has last recorded in this period of leadership, or nil.
	recorded   []*wire.Credential
	recordTime time.Time
	// recordedRemovalCount counts the removed nodes at recordTime.
	recordedRemovalCount int
	// readTime belongs to applyRecordsIfSplit.
	readTime time.Time
}

// ArchiveCredential implements server.Host.
func (h *host) ArchiveCredential(ctx context.Context, credential *wire.Credential) error {
	i := h.access.instance
	return i.ledgerArchive.RecordAccess(ctx, &i.config.Cluster, []*wire.Credential{credential}, false)
}

func (r *accessRecorder) recordIfLeading(ctx context.Context) error {
	i, credentials := r.instance, r.registry.GetSet()
	if i.node.GetLeader(group.ControlID) != i.config.ID || !i.successors.HasServingRecord() {
		r.recorded = nil
		return nil
	}
	removedIDs := listRemovedIDs(i.getTopology())
	if slices.Equal(credentials, r.recorded) && len(removedIDs) == r.recordedRemovalCount &&
		(r.recorded == nil || time.Since(r.recordTime) < accessCheckInterval) {
		return nil
	}
	err := errors.Join(i.ledgerArchive.RecordAccess(ctx, &i.config.Cluster, credentials, true),
		i.ledgerArchive.RecordRemovedNodes(ctx, &i.config.Cluster, removedIDs))
	if err == nil {
		r.recorded, r.recordedRemovalCount, r.recordTime = credentials, len(removedIDs), time.Now()
	}
	return err
}

// mayBeSplit reports whether a node that this one does not hear, directly or through the control group, could revoke a token.
func (r *accessRecorder) mayBeSplit() bool {
	i := r.instance
	leader, isUpByNode := i.node.GetLeader(group.ControlID), i.node.GetLiveness()
	if leader != i.config.ID {
		return !isUpByNode[leader]
	}
	return slices.Contains(slices.Collect(maps.Values(isUpByNode)), false)
}

// applyRecordsIfSplit learns of the other side's revocations. Half of the nodes keep their token lease without the control group.
func (r *accessRecorder) applyRecordsIfSplit(ctx context.Context) error {
	if !r.registry.IsLoaded() || time.Since(r.readTime) < splitReadInterval || !r.mayBeSplit() {
		return nil
	}
	startTime := time.Now()
	records, err := r.instance.ledgerArchive.ReadAccessRecords(ctx, r.instance.config.Cluster.ID)
	if err != nil {
		return err
	}
	var updates []*wire.Credential
	for _, credential := range r.registry.GetSet() {
		restricted := access.Clone(credential)
		if records.RestrictCredential(restricted); restricted.Revoked != credential.Revoked || restricted.ExpiresUnixNanos != credential.ExpiresUnixNanos {
			updates = append(updates, restricted)
		}
	}
	r.registry.Merge(updates)
	r.readTime = startTime
	return nil
}
