package sim

import (
	"bytes"
	"context"
	"errors"
	"time"

	"gocloud.dev/blob/memblob"

	"github.com/nivara-health/quorate/internal/audit"
	"github.com/nivara-health/quorate/internal/blobstore"
	"github.com/nivara-health/quorate/internal/config"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/group"
	"github.com/nivara-health/quorate/internal/kv/kvtest"
	"github.com/nivara-health/quorate/internal/ledger"
	"github.com/nivara-health/quorate/internal/partition"
	"github.com/nivara-health/quorate/internal/replay"
	"github.com/nivara-health/quorate/internal/wire"
)

const maxArchiveLatency = 40 * time.Millisecond

var errArchiveOutage = errors.New("simulated outage of the archive")

// archive is the production ledger.Archive over a bucket in memory, with faults.
type archive struct {
	*ledger.Archive
	simulation *simulation
	// During an outage every call fails, although a write may still take effect.
	outageCount int
	// A call that begins during a slowdown may take effect long after its caller has ended.
	slowdownCount  int
	localLeafCount uint64
}

func (s *simulation) createArchive() {
	store := blobstore.New(memblob.OpenBucket(nil), func() ([]blobstore.Key, error) { return []blobstore.Key{{}}, nil })
	s.archive = &archive{Archive: ledger.NewArchive(store), simulation: s, localLeafCount: drawElement[uint64](s, 20, 100, 10_000)}
}

func (a *archive) newClient() *partition.Archive {
	return &partition.Archive{Client: a, RunTask: a.runTask, LocalLeafCount: a.localLeafCount, MaxBacklogBytes: 64 << 20}
}

func (a *archive) runTask(_ time.Duration, task func(context.Context)) {
	latency := maxArchiveLatency
	if a.slowdownCount > 0 {
		latency = maxFaultDuration
	}
	a.simulation.Schedule(a.simulation.drawDuration(latency), func() { task(context.Background()) })
}

// WriteSegment implements partition.ArchiveClient.
func (a *archive) WriteSegment(ctx context.Context, segment *core.Segment, cluster *config.Cluster) error {
	if a.outageCount == 0 || a.simulation.drawChance(0.3) {
		err := a.Archive.WriteSegment(ctx, segment, cluster)
		a.simulation.require(err == nil, "P6: archive a segment of partition %d: %v", segment.Partition, err)
	}
	return a.getOutageError()
}

// FetchTree implements partition.ArchiveClient.
func (a *archive) FetchTree(ctx context.Context, id group.ID, epochs []*corepb.Epoch, archived *audit.Archived) error {
	err := a.Archive.FetchTree(ctx, id, epochs, archived)
	a.simulation.require(err == nil, "P6: partition %d has deleted leaves that the archive lacks: %v", id, err)
	return a.getOutageError()
}

func (a *archive) getOutageError() error {
	if a.outageCount > 0 {
		return errArchiveOutage
	}
	return nil
}

func (s *simulation) interruptArchive(*machine) bool {
	counter := drawElement(s, &s.archive.outageCount, &s.archive.slowdownCount)
	*counter++
	s.scheduleRepair(func() { *counter-- })
	return true
}

// verifyArchive replays a partition from its first entry, from the archive alone, up to the root in status.
func (s *simulation) verifyArchive(status *wire.PartitionStatus) {
	id := group.ID(status.Partition)
	machine, err := core.Open(core.Config{Partition: id, Placement: &s.cluster.Placement, Store: kvtest.NewStore(), Loader: s.module}, 0)
	s.require(err == nil, "open an empty partition: %v", err)
	var position ledger.Position
	s.waitUntil("the archive to reach the last leaf", func() bool {
		for entry, err := range s.archive.ReadEntries(context.Background(), id, status.Epoch, position) {
			if errors.Is(err, blobstore.ErrNotFound) && position.Index == 0 {
				return false
			} else if err == nil {
				_, err = replay.Apply(machine, entry)
			}
			s.require(err == nil, "P6: replay partition %d: %v", id, err)
			if position = (ledger.Position{Index: entry.Index, TreeSize: entry.TreeSize}); position.TreeSize >= status.TreeSize {
				return true
			}
		}
		return false
	})
	s.require(bytes.Equal(machine.GetTree().GetRoot(), status.AuditRoot), "P6: the replay of partition %d ends with another root than its leader has", id)
}
