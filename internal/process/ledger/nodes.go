package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/transparency-dev/merkle/compact"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/audit"
)

const maxParallelReadCount = 8

// treeFetcher performs one FetchTree.
type treeFetcher struct {
	segmentFinder
	partition group.ID
	epochs    []*corepb.Epoch
	// mutex guards archived and the listings while they are read concurrently.
	mutex    sync.Mutex
	archived *audit.Archived
}

// FetchTree reads the leaves and nodes that archived marks as missing, from the history that epochs describes.
func (a *Archive) FetchTree(ctx context.Context, partition group.ID, epochs []*corepb.Epoch, archived *audit.Archived) error {
	return a.usePinned(ctx, func(pinned *Archive) error { return pinned.fetchMissingNodes(ctx, partition, epochs, archived) })
}

func (a *Archive) fetchMissingNodes(ctx context.Context, partition group.ID, epochs []*corepb.Epoch, archived *audit.Archived) error {
	var missing []compact.NodeID
	for id, hash := range archived.Nodes {
		if hash == nil {
			missing = append(missing, id)
		}
	}
	for index, leaf := range archived.Leaves {
		if leaf == nil {
			missing = append(missing, compact.NewNodeID(0, index))
		}
	}
	// A synchronous store gets the same requests in the same order in every run.
	slices.SortFunc(missing, func(a, b compact.NodeID) int {
		return cmp.Or(cmp.Compare(a.Index, b.Index), cmp.Compare(a.Level, b.Level))
	})
	f := &treeFetcher{partition: partition, epochs: epochs, archived: archived}
	f.segmentFinder = a.newSegmentFinder()
	if err := f.listDirectoriesOf(ctx, missing); err != nil {
		return err
	}
	var locations []segmentLocation
	idsBySegment := map[segmentLocation][]compact.NodeID{}
	for _, id := range missing {
		location, err := f.findSegment(ctx, getLastLeafIndex(id))
		if _, needsLeaf := archived.Leaves[id.Index]; errors.Is(err, ErrGap) && (id.Level > 0 || !needsLeaf) {
			location, err = f.findSegmentWithFrontier(ctx, id, err)
		}
		if err != nil {
			return err
		}
		if idsBySegment[location] == nil {
			locations = append(locations, location)
		}
		idsBySegment[location] = append(idsBySegment[location], id)
	}
	return a.store.RunTasks(ctx, len(locations), maxParallelReadCount, func(ctx context.Context, index int) error {
		return f.readNodes(ctx, locations[index], idsBySegment[locations[index]])
	})
}

func getLastLeafIndex(id compact.NodeID) uint64 {
	_, end := id.Coverage()
	return end - 1
}

// listDirectoriesOf lists at once the directories in which the searches for ids begin.
func (f *treeFetcher) listDirectoriesOf(ctx context.Context, ids []compact.NodeID) error {
	leafIndexes := map[string]uint64{}
	for _, id := range ids {
		leafIndex := getLastLeafIndex(id)
		leafIndexes[getDirectory(f.findLeafEpochPrefix(leafIndex), leafIndex)] = leafIndex
	}
	directories := slices.Sorted(maps.Keys(leafIndexes))
	return f.archive.store.RunTasks(ctx, len(directories), maxParallelReadCount, func(ctx context.Context, index int) error {
		leafIndex := leafIndexes[directories[index]]
		segments, err := f.archive.listSegments(ctx, f.findLeafEpochPrefix(leafIndex), leafIndex>>directoryLevel)
		if isUnreadable(err) {
			return nil // The search decides whether it needs that pack.
		}
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.listings[directories[index]] = segments
		return err
	})
}

// findLeafEpochPrefix returns the prefix of the epoch that has archived leafIndex.
func (f *treeFetcher) findLeafEpochPrefix(leafIndex uint64) string {
	epoch := f.epochs[0]
	for _, candidate := range f.epochs {
		if candidate.ArchivedTreeSize <= leafIndex {
			epoch = candidate
		}
	}
	return getEpochPrefix(f.partition, epoch.Id)
}

func (f *treeFetcher) findSegment(ctx context.Context, leafIndex uint64) (segmentLocation, error) {
	return f.searchSegments(ctx, f.findLeafEpochPrefix(leafIndex), leafIndex, func(r segmentLocation) bool {
		return r.beginLeaf <= leafIndex && leafIndex < r.endLeaf
	})
}

// findSegmentWithFrontier returns the first segment after the gap in which id ends, if its frontier has id, or else
// gapErr. That frontier has every node in the gap that the proof of a later leaf needs.
func (f *treeFetcher) findSegmentWithFrontier(ctx context.Context, id compact.NodeID, gapErr error) (segmentLocation, error) {
	leafIndex := getLastLeafIndex(id)
	for index, epoch := range f.epochs {
		epochPrefix := getEpochPrefix(f.partition, epoch.Id)
		for extent, err := range f.archive.scanSegments(ctx, epochPrefix, leafIndex) {
			if err != nil {
				return segmentLocation{}, err
			}
			// What an epoch has archived beyond its successor's ArchivedTreeSize may have been discarded.
			if index+1 < len(f.epochs) && extent.beginLeaf > f.epochs[index+1].ArchivedTreeSize {
				break
			}
			if slices.Contains(compact.RangeNodes(0, extent.beginLeaf, nil), id) {
				return extent, nil
			} else if extent.beginLeaf > leafIndex {
				return segmentLocation{}, gapErr
			}
		}
	}
	return segmentLocation{}, gapErr
}

// readNodes fetches the nodes with ids, which all end in one segment or are in its frontier.
func (f *treeFetcher) readNodes(ctx context.Context, location segmentLocation, ids []compact.NodeID) error {
	segment, err := f.archive.openSegment(ctx, f.archive.store.OpenObject, location)
	if err != nil {
		return err
	}
	hashes, leaves := map[compact.NodeID][]byte{}, map[uint64][]byte{}
	if frontier := compact.RangeNodes(0, segment.beginLeaf, nil); len(frontier) == len(segment.header.Frontier) {
		for index, id := range frontier {
			hashes[id] = segment.header.Frontier[index]
		}
	}
	for _, node := range segment.header.Nodes {
		hashes[compact.NewNodeID(uint(node.Level), node.Index)] = node.Hash
	}
	for _, id := range ids {
		if _, isInHeader := hashes[id]; !isInHeader {
			hashes[id] = nil
		}
	}
	for _, id := range ids {
		if hashes[id] == nil && getLastLeafIndex(id) >= segment.beginLeaf {
			if err := segment.hashLeafBlock(ctx, getLastLeafIndex(id), hashes, leaves); err != nil {
				return err
			}
		}
		if hashes[id] == nil {
			return fmt.Errorf("%s lacks the node at level %d, index %d", segment.name, id.Level, id.Index)
		}
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, id := range ids {
		if f.archived.Nodes[id] = hashes[id]; id.Level == 0 && leaves[id.Index] != nil {
			f.archived.Leaves[id.Index] = leaves[id.Index]
		}
	}
	return nil
}

// hashLeafBlock fills in the nodes that are keys of hashes, and their leaves, if they end in the block of leafIndex.
func (s *segmentReader) hashLeafBlock(ctx context.Context, leafIndex uint64, hashes map[compact.NodeID][]byte, leaves map[uint64][]byte) error {
	block, err := s.readLeafBlock(ctx, leafIndex)
	if err != nil {
		return err
	}
	begin, _ := s.getBlockRange(leafIndex)
	var frontier [][]byte
	if begin == s.beginLeaf {
		frontier = s.header.Frontier
	}
	_, err = audit.HashLeaves(begin, frontier, block, func(id compact.NodeID, hash []byte) {
		if _, isRequested := hashes[id]; isRequested {
			if hashes[id] = hash; id.Level == 0 {
				leaves[id.Index] = block[id.Index-begin]
			}
		}
	})
	return err
}
