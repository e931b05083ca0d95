package daemon

import (
	"cmp"
	"context"
	"sync"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/process/ledger"
)

// listArchivedEnds implements predecessor.EndsHandler.ListEnds.
func (i *instance) listArchivedEnds(ctx context.Context, execute executeFunc) []ledger.RequiredEnd {
	ends := make([]ledger.RequiredEnd, i.config.Cluster.Placement.GetPartitionCount())
	var requests sync.WaitGroup
	for partition := range ends {
		requests.Go(func() { ends[partition] = i.findArchivedEnd(ctx, execute, group.ID(partition)) })
	}
	requests.Wait()
	return ends
}

// findArchivedEnd asks the leader, or else the node's replica and its archive: a restarted replica has applied only part of its log.
func (i *instance) findArchivedEnd(ctx context.Context, execute executeFunc, partition group.ID) ledger.RequiredEnd {
	fetchEnd := func(isLocal bool) ledger.RequiredEnd {
		status := fetchPartitionStatus(ctx, execute, uint32(partition), &wire.PartitionStatusRequest{Local: isLocal})
		return ledger.RequiredEnd{EpochID: status.GetArchivedEpoch(), Index: status.GetArchivedIndex()}
	}
	localEnd := fetchEnd(true)
	if leaderEnd := fetchEnd(false); leaderEnd.Index > 0 {
		return leaderEnd
	}
	lineage, err := i.ledgerArchive.ReadLineage(ctx, partition, 0)
	if err == nil && cmp.Or(cmp.Compare(lineage.GetEpochID(), localEnd.EpochID), cmp.Compare(lineage.LastIndex, localEnd.Index)) > 0 {
		return ledger.RequiredEnd{EpochID: lineage.GetEpochID(), Index: lineage.LastIndex}
	}
	return localEnd
}

// executeFunc is host.execute.
type executeFunc func(context.Context, *wire.Request) (*wire.Response, error)

// fetchPartitionStatus returns nil if the partition does not answer.
func fetchPartitionStatus(
	ctx context.Context, execute executeFunc, partition uint32, request *wire.PartitionStatusRequest,
) *wire.PartitionStatus {
	operation := &wire.Request_PartitionStatus{PartitionStatus: request}
	response, _ := execute(ctx, &wire.Request{Group: partition, Operation: operation})
	return response.GetPartitionStatus()
}
