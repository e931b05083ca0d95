package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/core/corepb"
)

// maxParallelPartitionCount bounds the partitions whose names are read at once.
const maxParallelPartitionCount = 64

// ErrIncomplete means that CheckComplete has not found every segment.
var ErrIncomplete = errors.New("the archive is incomplete")

var archiveNamePattern = regexp.MustCompile(strings.ReplaceAll(
	`^ledger/(identity|(scopes|resolutions|pauses|versions)/(HEX-[0-9a-f]+)?|\d{5}/((epochs|gaps|losses|markers)/(HEX)?|`+
		`HEX/([0-9a-f]{13}/(HEX-HEX-HEX-HEX)?|packs/([0-9a-f]{13}-[0-9a-f]{13}-HEXHEX)?)?)?)?$|`+
		`^reads/(\d{8}/(\d{4}/(HEX(-[0-9a-f]{8}){3})?)?)?$`,
	"HEX", "[0-9a-f]{16}"))

// IsArchiveName reports whether name is that of an object of the ledger or of the log of reads or, ending with "/", of a directory of them.
func IsArchiveName(name string) bool { return archiveNamePattern.MatchString(name) }

// listPartitions returns the partitions that have a directory.
func (a *Archive) listPartitions(ctx context.Context) (partitions []group.ID, err error) {
	names, err := a.store.ListDirectories(ctx, "ledger/")
	for _, name := range names {
		if partition, err := strconv.ParseUint(path.Base(name), 10, 16); err == nil && IsArchiveName(name) {
			partitions = append(partitions, group.ID(partition))
		}
	}
	return partitions, err
}

// CountPartitions returns the number that follows the greatest ID of a partition with a directory.
func (a *Archive) CountPartitions(ctx context.Context) (partitionCount int, _ error) {
	partitions, err := a.listPartitions(ctx)
	for _, partition := range partitions {
		partitionCount = max(partitionCount, int(partition)+1)
	}
	return partitionCount, err
}

// ListBegunPartitions returns the partitions of the root table, and then each added one that has a lineage.
func (a *Archive) ListBegunPartitions(ctx context.Context) (partitions []group.ID, _ error) {
	first, err := a.ReadLineage(ctx, 0, 0)
	if err != nil {
		return nil, err
	}
	partitionCount, err := a.CountPartitions(ctx)
	for partition := 0; partition < max(partitionCount, first.Placement.RootPartitionCount) && err == nil; partition++ {
		var epochIDs []uint64
		if partition >= first.Placement.RootPartitionCount {
			if epochIDs, err = a.listNumbers(ctx, getLineagePrefix(group.ID(partition)), ""); len(epochIDs) == 0 {
				continue
			}
		}
		partitions = append(partitions, group.ID(partition))
	}
	return partitions, err
}

// readAnyLineage returns the newest lineage of the first partition that has one, or ErrEmpty.
func (a *Archive) readAnyLineage(ctx context.Context) (*Lineage, error) {
	partitions, err := a.listPartitions(ctx)
	if err != nil {
		return nil, err
	}
	for _, partition := range partitions {
		if lineage, err := a.ReadLineage(ctx, partition, 0); !errors.Is(err, ErrEmpty) {
			return lineage, err
		}
	}
	return nil, fmt.Errorf("%w of any partition", ErrEmpty)
}

// RequiredEnd is the last entry that a running partition has archived. A field that it does not report is 0.
type RequiredEnd struct {
	EpochID uint64 `json:"epoch,string"`
	Index   uint64 `json:"log_index"`
}

// CheckReached returns ErrGap unless a segment or an accepted gap of partition reaches end. It reads only names.
func (a *Archive) CheckReached(ctx context.Context, partition group.ID, end RequiredEnd) error {
	epochIDs, err := a.listNumbers(ctx, getPartitionPrefix(partition), "/")
	if err != nil {
		return err
	}
	for _, epochID := range slices.Backward(epochIDs) {
		if end.EpochID != 0 && epochID != end.EpochID {
			continue
		}
		if last, err := a.findLastSegment(ctx, getEpochPrefix(partition, epochID)); err != nil || last.lastIndex >= end.Index {
			return err
		}
	}
	if gapIndex, err := a.FindLastGap(ctx, partition); err != nil || gapIndex >= end.Index {
		return err
	}
	return fmt.Errorf("%w: expected partition %d up to log index %d", ErrGap, partition, end.Index)
}

// CheckEpoch returns ErrGap if l is from before the epoch of end. Log indexes
// cannot show that, because a restore or a cold start uses them again.
func (l *Lineage) CheckEpoch(end RequiredEnd) error {
	if end.EpochID == 0 || slices.Contains(l.SkippedEpochIDs, end.EpochID) ||
		slices.ContainsFunc(l.Epochs, func(epoch *corepb.Epoch) bool { return epoch.Id == end.EpochID }) {
		return nil
	}
	return fmt.Errorf("%w: its current history ends with epoch %d, and lacks epoch %d, which the cluster has archived",
		ErrGap, l.GetEpochID(), end.EpochID)
}

// CheckComplete requires of each partition that the names of its newest history's segments reach the recorded
// end, with no gap but those accepted. It reads no segment. It also requires each partition
// in requiredEnds to reach that end.
func (a *Archive) CheckComplete(ctx context.Context, requiredEnds map[group.ID]RequiredEnd) error {
	first, err := a.readAnyLineage(ctx)
	if err != nil {
		return err
	}
	partitionCount, err := a.CountPartitions(ctx)
	if err != nil {
		return err
	}
	rootCount := first.Placement.RootPartitionCount
	for partition := range requiredEnds {
		partitionCount = max(partitionCount, int(partition)+1)
	}
	return a.checkPartitions(ctx, max(partitionCount, rootCount), func(partition group.ID) error {
		reader := &entryReader{archive: a, partition: partition}
		lineage, err := a.ReadLineage(ctx, partition, 0)
		if errors.Is(err, ErrEmpty) && int(partition) >= rootCount && requiredEnds[partition].Index == 0 {
			return nil // Its addition may be unfinished.
		}
		if err == nil {
			err = lineage.CheckEpoch(requiredEnds[partition])
		}
		if err == nil {
			reader.acceptedGaps, err = a.listNumbers(ctx, getGapPrefix(partition), "")
		}
		if err == nil {
			lineage.LastIndex = max(lineage.LastIndex, requiredEnds[partition].Index)
			err = reader.readLineage(ctx, lineage)
		}
		if err != nil {
			// ErrEmpty is reserved for an archive without any partition.
			return fmt.Errorf("%w: %s", ErrIncomplete, err.Error())
		}
		return nil
	})
}

// checkPartitions calls check for several partitions at once, and returns the error of the first that has one.
func (a *Archive) checkPartitions(ctx context.Context, partitionCount int, check func(group.ID) error) error {
	failures := make([]error, partitionCount)
	err := a.store.RunTasks(ctx, partitionCount, maxParallelPartitionCount, func(_ context.Context, index int) error {
		failures[index] = check(group.ID(index))
		return failures[index]
	})
	return cmp.Or(cmp.Or(failures...), err)
}

// CheckBegun requires a lineage of each partition, or an accepted gap at index 0. Every partition archives its first
// entry within seconds, so a partition without a ledger has far more likely lost it.
func (a *Archive) CheckBegun(ctx context.Context, partitionCount int) error {
	return a.checkPartitions(ctx, partitionCount, func(partition group.ID) error {
		_, err := a.ReadLineage(ctx, partition, 0)
		if errors.Is(err, ErrEmpty) {
			if _, gapErr := a.store.OpenObject(ctx, getGapName(partition, 0)); gapErr == nil {
				return nil
			}
		}
		return err
	})
}
