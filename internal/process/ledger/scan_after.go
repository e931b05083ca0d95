package ledger

import (
	"cmp"
	"context"
	"errors"
	"iter"

	"github.com/nivara-health/quorate/internal/core/auditlog"
	"github.com/nivara-health/quorate/internal/process/blobstore"
)

// isUnreadable reports whether err is the fault of one object, and not of the storage.
func isUnreadable(err error) bool {
	return blobstore.IsUndecryptable(err) || errors.Is(err, blobstore.ErrColdStorage)
}

// getFirstOverlappingLeaf returns a leaf index at or before the beginning of each segment that has an entry after treeSize.
// A segment takes no further entry once it has MaxSegmentLeafCount leaves.
func getFirstOverlappingLeaf(treeSize uint64) uint64 {
	return treeSize - min(treeSize, auditlog.MaxSegmentLeafCount)
}

// scanSegmentsAfter yields each segment that reaches beyond after.Index and the previous one, and then at most one error.
// after.TreeSize may be that of an earlier entry. It stops at endIndex.
//
// An unreadable pack is an error only if the other segments do not continue each other. It cannot hide the end, because
// the packer leaves an epoch's last segment loose.
func (a *Archive) scanSegmentsAfter(ctx context.Context, epochPrefix string, after Position, endIndex uint64) iter.Seq2[segmentLocation, error] {
	return func(yield func(segmentLocation, error) bool) {
		var packErr error
		reachedIndex, isEndListed := after.Index, true
		for listing, err := range a.scanUnits(ctx, epochPrefix, getFirstOverlappingLeaf(after.TreeSize)) {
			if err != nil {
				yield(segmentLocation{}, err)
				return
			}
			packErr, isEndListed = cmp.Or(listing.packErr, packErr), len(listing.segments) > 0 || isEndListed && listing.packErr == nil
			for location := range listing.takeSegments {
				switch {
				case location.lastIndex <= reachedIndex:
					continue
				case location.afterIndex > reachedIndex && reachedIndex+1 < endIndex && packErr != nil:
					yield(segmentLocation{}, packErr)
					return
				case location.afterIndex+1 >= endIndex || !yield(location, nil):
					return
				}
				reachedIndex = location.lastIndex
			}
		}
		if !isEndListed {
			yield(segmentLocation{}, packErr)
		}
	}
}
