package checkpoint

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/session"
)

// Frontier is a node's knowledge of how far the archive holds each partition. Its positions only advance,
// and nodes exchange them by gossip. After a restart, it has what FrontierSaver has stored, and each replica
// publishes what its log has marked as archived. A Frontier is safe for concurrent use.
type Frontier struct {
	// servingCount is the partition count of the placement table. The slices grow with the positions of spares.
	servingCount int
	mutex        sync.RWMutex
	// positions and isChanged are indexed by partition. Indexes are unpacked, and epoch 0 is an unknown position.
	positions []session.Position
	isChanged []bool
	// publishedEntryCount is the sum of the positions' advances within their epochs.
	publishedEntryCount atomic.Uint64
	suspensionCount     atomic.Uint64
}

// NewFrontier returns a Frontier in which every position is unknown. Every sample waits for servingCount partitions.
func NewFrontier(servingCount int) *Frontier {
	return &Frontier{servingCount: servingCount, positions: make([]session.Position, servingCount), isChanged: make([]bool, servingCount)}
}

// getPosition returns an unknown position for a partition beyond positions.
func getPosition(positions []session.Position, partition group.ID) session.Position {
	if int(partition) < len(positions) {
		return positions[partition]
	}
	return session.Position{}
}

// isCovered lets a later epoch cover all of an earlier one. An epoch is published only once
// the archive has all that it has kept, and every peer has confirmed that it depends on nothing else.
func isCovered(position, published session.Position) bool {
	_, index := session.UnpackIndex(position.Index)
	return published.Epoch > position.Epoch || published.Epoch == position.Epoch && published.Index >= index
}

// PublishPositions merges positions, whose indexes must be unpacked.
func (f *Frontier) PublishPositions(positions ...session.Position) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, position := range positions {
		if id := position.Partition; id < config.MaxTotalPartitionCount && !isCovered(position, getPosition(f.positions, id)) {
			for int(id) >= len(f.positions) {
				f.positions, f.isChanged = append(f.positions, session.Position{}), append(f.isChanged, false)
			}
			if previous := f.positions[id]; previous.Epoch == position.Epoch {
				f.publishedEntryCount.Add(position.Index - previous.Index)
			}
			f.positions[id], f.isChanged[id] = position, true
		}
	}
}

// SuspendDeferral makes this node's leaders write their next two segments without deferral. It follows an event
// after which intents that have waited already need a new sample: a change of any leader, or the end of a payment hold.
func (f *Frontier) SuspendDeferral() { f.suspensionCount.Add(1) }

func (f *Frontier) countPublishedEntries() uint64 { return f.publishedEntryCount.Load() }

func (f *Frontier) countPartitions() int { return f.servingCount }

// CoversPosition reports whether the archive is known to hold the ledger up to position, whose index may be packed.
func (f *Frontier) CoversPosition(position session.Position) bool {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	return isCovered(position, getPosition(f.positions, position.Partition))
}

// deleteCovered is slices.DeleteFunc with CoversPosition.
func (f *Frontier) deleteCovered(positions []session.Position) []session.Position {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	return slices.DeleteFunc(positions, func(position session.Position) bool {
		return isCovered(position, getPosition(f.positions, position.Partition))
	})
}

// TakeChanges returns the partitions whose position has advanced since the last call.
func (f *Frontier) TakeChanges() (partitions []group.ID) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for index, isChanged := range f.isChanged {
		if isChanged {
			partitions = append(partitions, group.ID(index))
		}
	}
	clear(f.isChanged)
	return partitions
}

// ListPositions returns the known positions of the partitions for which isListed is true.
func (f *Frontier) ListPositions(isListed func(group.ID) bool) (positions session.Vector) {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	for _, position := range f.positions {
		if position.Epoch != 0 && isListed(position.Partition) {
			positions = append(positions, position)
		}
	}
	return positions
}
