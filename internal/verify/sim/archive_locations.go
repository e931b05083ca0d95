package sim

// An archive that grows to three locations while the cluster runs. One location at a time is then down, emptied or
// rolled back, on a schedule of its own, so that those faults overlap every other fault, restore and cold start.

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/process/blobstore/faultstore"
	"github.com/nivara-health/quorate/internal/process/ledger"
	"github.com/nivara-health/quorate/internal/process/quorumstore"
)

const (
	// From firstLocationSeed on, one seed in locationSeedInterval has three locations.
	firstLocationSeed    = 4_000_002
	locationSeedInterval = 3

	maxRepairGap      = 3 * time.Second
	maxLocationOutage = 12 * time.Second

	counterLocationsAdded         = "outcome.archive_locations_added"
	counterLocationDown           = "fault.archive_location_down"
	counterLocationEmptied        = "fault.archive_location_emptied"
	counterLocationRolledBack     = "fault.archive_location_rolled_back"
	counterObjectRepaired         = "outcome.archive_object_repaired"
	counterRestoreWithoutLocation = "outcome.restore_with_faulty_location"
)

var locationCounterNames = []string{
	counterLocationsAdded, counterLocationDown, counterLocationEmptied, counterLocationRolledBack,
	counterObjectRepaired, counterRestoreWithoutLocation, counterSegmentPacked, counterPackerCrashed,
}

func isLocationSeed(seed uint64) bool {
	return seed >= firstLocationSeed && seed%locationSeedInterval == 0 || isRegionSeed(seed)
}

// otherLocation is a location beside the first, as the nodes behind mount reach it.
type otherLocation struct {
	*faultstore.Backend
	mount *archiveMount
}

func (o otherLocation) Pin(context.Context) (blobstore.Backend, error) {
	if o.mount.isDropped() {
		return nil, errArchiveOutage
	}
	return o, nil
}

func (o otherLocation) Write(ctx context.Context, name string, content []byte) error {
	if o.mount.beginWrite(); o.mount.isDropped() {
		return errArchiveOutage
	}
	return o.Backend.Write(ctx, name, content)
}

// archiveLocations injects the faults of the locations, and does the work of package daemon for them.
type archiveLocations struct {
	*simulation
	// backends has one element unless isLocationSeed.
	backends []*faultstore.Backend
	// copies holds earlier contents of each location.
	copies [][]map[string][]byte
	// downIndex is the location that is down, or -1. isDamaged is true from a rollback or an emptying until its repair.
	downIndex int
	isDamaged bool
	// growthTime is when the nodes get the other locations, and isReplicated whether those have joined.
	growthTime   time.Duration
	isReplicated bool
	isStopped    bool
	// maintainer belongs to maintainedCluster.
	maintainer        *quorumstore.Maintainer
	maintainedCluster *config.Cluster
	idCount           int
}

func newArchiveLocations(s *simulation, isReplicated bool) *archiveLocations {
	l := &archiveLocations{simulation: s, backends: []*faultstore.Backend{faultstore.New()}, downIndex: -1}
	if isReplicated {
		l.backends = append(l.backends, faultstore.New(), faultstore.New())
		l.copies = make([][]map[string][]byte, len(l.backends))
		if !isRegionSeed(s.seed) {
			l.growthTime = s.drawDuration(drawElement(s.random, 0, faultPeriod/2))
		}
		s.Schedule(l.growthTime, l.advanceLocations)
	}
	if isPackSeed(s.seed) {
		l.schedulePacking(rand.New(rand.NewPCG(s.seed, 0)))
	}
	return l
}

// openView returns the archive as a new process sees it: through mount or, if that is nil, directly.
func (l *archiveLocations) openView(mount *archiveMount) *ledger.Archive {
	var backends []blobstore.Backend
	for index, backend := range l.backends {
		switch {
		case mount == nil:
			backends = append(backends, backend)
		case index == 0:
			backends = append(backends, mount)
		default:
			backends = append(backends, otherLocation{backend, mount})
		}
	}
	return l.openBackends(backends, false)
}

// openRestoreView returns the archive as `quorate backup restore` sees it, which may not be given a location that is down.
func (l *archiveLocations) openRestoreView() *ledger.Archive {
	var backends []blobstore.Backend
	for index, backend := range l.backends {
		if index != l.downIndex || l.drawChance(0.5) {
			backends = append(backends, backend)
		}
	}
	return l.openBackends(backends, true)
}

func (l *archiveLocations) openBackends(backends []blobstore.Backend, isReadOnly bool) *ledger.Archive {
	var locations []quorumstore.Location
	for index, backend := range backends {
		locations = append(locations, quorumstore.Location{URL: fmt.Sprint("location ", index), Store: blobstore.NewWithBackend(backend, faultstore.GetKeys)})
	}
	return ledger.NewArchive(quorumstore.New(locations, quorumstore.Options{
		ClusterID: l.cluster.ID, IsReadOnly: isReadOnly,
		GetTime: func() time.Time { return time.Unix(0, l.GetUnixNanos()) },
		GenerateID: func() string {
			l.idCount++
			return fmt.Sprint(l.idCount)
		},
	}))
}

func (l *archiveLocations) hasFault() bool { return l.downIndex >= 0 || l.isDamaged }

// advanceLocations repairs while a node runs, and injects the next fault once the last has ended.
func (l *archiveLocations) advanceLocations() {
	l.Schedule(l.drawDuration(maxRepairGap), l.advanceLocations)
	running := slices.IndexFunc(l.machines, func(m *machine) bool { return m.node != nil })
	if running >= 0 && l.archive.outageCount == 0 {
		l.repairLocations(version.ArchiveLocations.AppliesAt(l.machines[running].node.GetRecordedProtocolVersion()))
	}
	for index, backend := range l.backends {
		if l.drawChance(0.3) {
			l.copies[index] = append(l.copies[index], backend.CopyObjects())
		}
	}
	l.injectFault()
}

// repairLocations requires that the repair replaces no object but its cursor.
func (l *archiveLocations) repairLocations(mayGrow bool) {
	ctx, voters := context.Background(), quorumstore.Voters{All: []string{"n1"}, MayGrow: mayGrow}
	if l.maintainedCluster != l.cluster || l.drawChance(0.1) {
		l.maintainer, l.maintainedCluster = l.archive.nodeView.NewMaintainer(l.cluster, voters.All[0]), l.cluster
	}
	var before []map[string][]byte
	for _, backend := range l.backends {
		before = append(before, backend.CopyObjects())
	}
	mount, copiedCount := l.archive.mount, l.maintainer.GetCopiedCount()
	mount.isRepairing = true
	err := l.maintainer.Repair(ctx, voters)
	mount.isRepairing = false
	l.require(err == nil || mount.isDropped() || l.operator.isSealed(l.cluster.ID), "repair the archive's locations: %v", err)
	l.counts[counterObjectRepaired] += l.maintainer.GetCopiedCount() - copiedCount
	for index, backend := range l.backends {
		after := backend.CopyObjects()
		for _, name := range slices.Sorted(maps.Keys(before[index])) {
			l.require(slices.Equal(before[index][name], after[name]) || strings.HasPrefix(name, "repair/"), "a repair has changed %s in location %d", name, index)
		}
	}
	if err == nil && l.areAllCurrent() {
		if l.isDamaged = false; !l.isReplicated {
			l.isReplicated = true
			l.counts[counterLocationsAdded]++
		}
		l.requireEqualLocations()
	}
}

func (l *archiveLocations) areAllCurrent() bool {
	return !slices.ContainsFunc(l.maintainer.ListStatuses(), func(status quorumstore.Status) bool { return status.State != quorumstore.StateCurrent })
}

func (l *archiveLocations) requireEqualLocations() {
	var expected []string
	for index, backend := range l.backends {
		names := slices.DeleteFunc(slices.Sorted(maps.Keys(backend.CopyObjects())), func(name string) bool {
			return !ledger.IsArchiveName(name) && !ledger.IsRestoreMarkerName(name) || strings.Contains(name, "/packs/")
		})
		// A location may have a segment, its pack, or both.
		location := ledger.NewArchive(quorumstore.NewUnchecked(blobstore.NewWithBackend(backend, faultstore.GetKeys)))
		for partition := range l.getPartitionLimit() {
			segmentNames, err := location.ListSegmentNames(context.Background(), partition)
			l.require(err == nil, "list the segments of location %d: %v", index, err)
			names = append(names, segmentNames...)
		}
		slices.Sort(names)
		names = slices.Compact(names)
		if index == 0 {
			expected = names
		}
		l.require(slices.Equal(names, expected), "P6: location %d is reported as current with %d objects, and location 0 has %d", index, len(names), len(expected))
	}
}

// injectFault may follow an outage before the repair of what that location has missed.
func (l *archiveLocations) injectFault() {
	// In regions, most faults of a location are those of its region.
	if l.regions != nil && l.drawChance(0.9) || !l.mayFail() {
		return
	}
	index := l.random.IntN(len(l.backends))
	backend, counterName := l.backends[index], drawElement(l.random, counterLocationDown, counterLocationDown, counterLocationEmptied, counterLocationRolledBack)
	l.logger.Info("fault", "name", counterName, "location", index)
	l.counts[counterName]++
	switch counterName {
	case counterLocationDown:
		l.downIndex = index
		backend.SetFaults(faultstore.Faults{IsDown: true})
		l.Schedule(l.drawDuration(maxLocationOutage), func() {
			if l.bringUp(); l.drawChance(0.7) {
				l.injectFault()
			}
		})
	case counterLocationRolledBack:
		l.isDamaged = true
		backend.ReplaceObjects(drawElement(l.random, append(l.copies[index], backend.CopyObjects())...))
	default:
		l.isDamaged = true
		backend.ReplaceObjects(nil)
	}
}

// waitForRepair ends the faults. The checks that follow read the archive without one of its locations.
func (l *archiveLocations) waitForRepair() {
	if l.isStopped = true; l.isReplicated {
		l.waitUntil("the repair of the archive's locations", func() bool { return !l.hasFault() && l.areAllCurrent() })
		l.downIndex = l.random.IntN(len(l.backends))
		l.backends[l.downIndex].SetFaults(faultstore.Faults{IsDown: true})
	}
}
