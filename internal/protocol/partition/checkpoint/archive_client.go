package checkpoint

import (
	"context"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/core/auditlog"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/ledger"
)

// ArchiveClient is the blocking interface of ledger.Archive.
type ArchiveClient interface {
	WriteSegment(ctx context.Context, segment *auditlog.Segment, cluster *config.Cluster) error
	CountPartitions(ctx context.Context) (int, error)
	CompareEnd(ctx context.Context, end ledger.End, cluster *config.Cluster) (ledger.Comparison, error)
	RecordAcceptedLoss(ctx context.Context, partition group.ID, epochID uint64, cluster *config.Cluster) error
	FetchTree(ctx context.Context, partition group.ID, epochs []*corepb.Epoch, archived *audit.Archived) error
	FetchChanges(ctx context.Context, partition group.ID, epochs []*corepb.Epoch, leafIndex, endLeafIndex uint64) ([][]byte, error)
	FetchEntry(ctx context.Context, partition group.ID, epochs []*corepb.Epoch, position ledger.Position) ([]byte, error)
	AdvanceHomeScan(
		ctx context.Context, partition group.ID, epochs []*corepb.Epoch, scan ledger.HomeScan,
	) (ledger.HomeScan, error)
	ListLostDecisions(ctx context.Context, partition group.ID, epochID uint64, sinceUnixNanos int64) ([]ledger.LostDecision, error)
	FindDiscardingEpoch(
		ctx context.Context, partition group.ID, epochs []*corepb.Epoch, cluster *config.Cluster,
	) (uint64, error)
	FindLostTime(ctx context.Context, partition group.ID, epochs []*corepb.Epoch, cluster *config.Cluster) (int64, error)
}

// Archive is where a node's partitions keep their ledgers.
type Archive struct {
	Client ArchiveClient
	// RunTask returns at once, and runs task outside all loops with a context that ends after timeout.
	RunTask func(timeout time.Duration, task func(context.Context))
	// See config.Archive for these.
	LocalLeafCount, MaxBacklogBytes uint64

	// ReadsSegmentsAgain makes every write read its segment again, as for lack of memory. The simulator sets it, since its segments are small.
	ReadsSegmentsAgain bool

	memory segmentMemory
}
