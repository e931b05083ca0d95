package sim

import (
	"bytes"
	"context"
	"errors"
	"time"

	"gocloud.dev/blob/memblob"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/kv/kvtest"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/core/auditlog"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/process/ledger"
	"github.com/nivara-health/quorate/internal/process/replay"
	"github.com/nivara-health/quorate/internal/protocol/partition/checkpoint"
)

const maxArchiveLatency = 40 * time.Millisecond

var errArchiveOutage = errors.New("simulated outage of the archive")

// archiveMount is a location that, like an endpoint, cannot be pinned. While dropped, it shows an empty bucket.
type archiveMount struct {
	blobstore.Backend
	mounted, mountPoint blobstore.Backend
	// writeCountUntilDrop, if positive, counts down to the write before which the mount drops.
	writeCountUntilDrop int
	// beforeWrite, if set, runs between a writer's checks and its write.
	beforeWrite func()
	// isRepairing exempts the writes of a repair from both.
	isRepairing bool
}

func (m *archiveMount) Pin(context.Context) (blobstore.Backend, error) { return m, nil }

func (*archiveMount) Close() error { return nil }

func (m *archiveMount) Write(ctx context.Context, name string, content []byte) error {
	m.beginWrite()
	return m.Backend.Write(ctx, name, content)
}

// beginWrite precedes a node's write to any location.
func (m *archiveMount) beginWrite() {
	if m.isRepairing {
		return
	}
	if m.beforeWrite != nil {
		m.beforeWrite()
	}
	if m.writeCountUntilDrop > 0 {
		if m.writeCountUntilDrop--; m.writeCountUntilDrop == 0 {
			m.Backend = m.mountPoint
		}
	}
}

// archive is the production ledger.Archive over a bucket in memory, with faults.
type archive struct {
	// clients holds those of all processes that have started.
	clients []*checkpoint.Archive
	// Archive has only the faults of single locations. The nodes use nodeView, which is behind mount.
	*ledger.Archive
	nodeView   *ledger.Archive
	mount      *archiveMount
	locations  *archiveLocations
	simulation *simulation
	// During an outage every call fails, although a write may still take effect.
	outageCount int
	// A call that begins during a slowdown may take effect long after its caller has ended.
	slowdownCount  int
	localLeafCount uint64
}

func createEmptyBackend() blobstore.Backend {
	return blobstore.NewBucketBackend(memblob.OpenBucket(nil))
}

func (s *simulation) createArchive() {
	locations := newArchiveLocations(s, isLocationSeed(s.seed))
	mounted := locations.backends[0]
	mount := &archiveMount{Backend: mounted, mounted: mounted}
	mount.mountPoint = createEmptyBackend()
	s.archive = &archive{
		Archive: locations.openView(nil), nodeView: locations.openView(mount), mount: mount, locations: locations,
		simulation: s, localLeafCount: drawElement[uint64](s.random, 20, 100, 10_000),
	}
	err := s.archive.Initialize(context.Background(), s.cluster)
	s.require(err == nil, "initialize the archive: %v", err)
}

func (m *archiveMount) isDropped() bool { return m.Backend != m.mounted }

func (a *archive) newClient() *checkpoint.Archive {
	client := &checkpoint.Archive{
		Client: a, RunTask: a.runTask, LocalLeafCount: a.localLeafCount, MaxBacklogBytes: 64 << 20,
	}
	a.clients = append(a.clients, client)
	return client
}

func (a *archive) runTask(_ time.Duration, task func(context.Context)) {
	latency := maxArchiveLatency
	if a.slowdownCount > 0 {
		latency = maxFaultDuration
	}
	a.simulation.Schedule(a.simulation.drawDuration(latency), func() { task(context.Background()) })
}

// WriteSegment implements checkpoint.ArchiveClient.
func (a *archive) WriteSegment(ctx context.Context, segment *auditlog.Segment, cluster *config.Cluster) error {
	a.simulation.release.requireCommitted("an archive segment", segment.Partition, segment.Mark.LastIndex)
	a.simulation.operator.requireAcceptedLoss(segment)
	a.simulation.outputs.probeBeforeWrite()
	if a.outageCount == 0 || a.simulation.drawChance(0.3) {
		err := a.nodeView.WriteSegment(ctx, segment, cluster)
		if err != nil && a.mount.isDropped() || errors.Is(err, ledger.ErrSuperseded) && a.simulation.operator.isSealed(cluster.ID) {
			return err
		}
		a.simulation.require(err == nil, "P6: archive a segment of partition %d: %v", segment.Partition, err)
	}
	return a.getOutageError()
}

// FetchTree implements checkpoint.ArchiveClient.
func (a *archive) FetchTree(ctx context.Context, id group.ID, epochs []*corepb.Epoch, archived *audit.Archived) error {
	err := a.nodeView.FetchTree(ctx, id, epochs, archived)
	a.simulation.require(err == nil || a.mount.isDropped(),
		"P6: partition %d has deleted leaves that the archive lacks: %v", id, err)
	return errors.Join(err, a.getOutageError())
}

func (a *archive) getOutageError() error {
	if a.outageCount > 0 {
		return errArchiveOutage
	}
	return nil
}

func (n *nemesis) interruptArchive(*machine) bool {
	counter := drawElement(n.random, &n.archive.outageCount, &n.archive.slowdownCount)
	*counter++
	n.scheduleRepair(func() { *counter-- })
	return true
}

// dropArchiveMount takes effect at once, or after a writer's check: before its segment, or before its lineage.
func (n *nemesis) dropArchiveMount(*machine) bool {
	mount := n.archive.mount
	if mount.isDropped() || mount.writeCountUntilDrop > 0 {
		return false
	}
	if mount.writeCountUntilDrop = drawElement(n.random, 0, 1, 2); mount.writeCountUntilDrop == 0 {
		mount.Backend = mount.mountPoint
	}
	n.scheduleRepair(func() {
		// What a writer left in the mount point is gone with it.
		mount.Backend, mount.writeCountUntilDrop = mount.mounted, 0
		mount.mountPoint = createEmptyBackend()
	})
	return true
}

// verifyArchive replays a partition from its first entry, from the archive alone, up to the root in status.
func (v *verifier) verifyArchive(status *wire.PartitionStatus) {
	id := group.ID(status.Partition)
	machine, err := core.Open(core.Config{Partition: id, Placement: &v.cluster.Placement, Store: kvtest.NewStore(), Loader: v.module}, 0)
	v.require(err == nil, "open an empty partition: %v", err)
	var position ledger.Position
	v.waitUntil("the archive to reach the last leaf", func() bool {
		for entry, err := range v.archive.ReadEntries(context.Background(), id, status.Epoch, position) {
			if errors.Is(err, blobstore.ErrNotFound) && position.Index == 0 {
				return false
			} else if err == nil {
				_, err = replay.Apply(machine, entry)
			}
			v.require(err == nil, "P6: replay partition %d: %v", id, err)
			if position = (ledger.Position{Index: entry.Index, TreeSize: entry.TreeSize}); position.TreeSize >= status.TreeSize {
				return true
			}
		}
		return false
	})
	v.require(bytes.Equal(machine.GetTree().GetRoot(), status.AuditRoot), "P6: the replay of partition %d ends with another root than its leader has", id)
}
