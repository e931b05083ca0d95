package ledger

// A repair reads only what is new. Each segment begins where another ends, and that leaf index names its directory, so
// the repair follows the chain from the last segment that it has seen. It never lists an epoch's directories, whose
// number grows with the history, unless the chain is broken or a location has lost that last segment.

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/process/ledger/ledgerpb"
	"github.com/nivara-health/quorate/internal/process/quorumstore"
)

// NewMaintainer returns the Maintainer of the archive's locations. cluster and voter are needed only to add locations.
func (a *Archive) NewMaintainer(cluster *config.Cluster, voter string) *quorumstore.Maintainer {
	return quorumstore.NewMaintainer(a.store, repairedContent{a, cluster}, voter)
}

// repairedContent implements quorumstore.Content.
type repairedContent struct {
	archive *Archive
	cluster *config.Cluster
}

func (c repairedContent) CheckCurrent(ctx context.Context) error {
	return c.archive.ConfirmCurrent(ctx, c.cluster)
}

func (c repairedContent) RefuseForeign(ctx context.Context, location *blobstore.Store) error {
	candidate := NewArchive(quorumstore.NewUnchecked(location))
	if _, err := candidate.refuseForeign(ctx, c.cluster, true); err != nil {
		return err
	}
	return c.archive.refuseOtherHistory(ctx, candidate)
}

// refuseOtherHistory returns an error if candidate has a restore, an epoch or an accepted loss that a lacks, as does a copy
// on which a restore was rehearsed. It has the same identity, and its records would stop the cluster and outrank its history.
func (a *Archive) refuseOtherHistory(ctx context.Context, candidate *Archive) error {
	partitions, err := candidate.listPartitions(ctx)
	if err != nil {
		return err
	}
	prefixes := []string{restoreMarkerPrefix}
	for _, partition := range partitions {
		prefixes = append(prefixes, getPartitionPrefix(partition), getGapPrefix(partition), getLossPrefix(partition))
	}
	for _, prefix := range prefixes {
		names, err := candidate.store.ListDirectories(ctx, prefix)
		var ownNames []string
		if err == nil && len(names) > 0 {
			ownNames, err = a.store.ListDirectories(ctx, prefix)
		}
		if err != nil {
			return err
		}
		for _, name := range names {
			if (IsArchiveName(name) || IsRestoreMarkerName(name)) && !slices.Contains(ownNames, name) {
				return fmt.Errorf("it has %s, which the archive lacks; expected an empty location, or a copy that no cluster has used", name)
			}
		}
	}
	return nil
}

// epochProgress says that every location has an epoch's segments up to Last, and all that reach LastIndex.
type epochProgress struct {
	// Last is the name of the segment that reaches furthest, or empty.
	Last string `json:"last"`
	// LastIndex is that of the lineage, which exceeds Last's if no location has the epoch's end.
	LastIndex uint64 `json:"last_index"`
}

// repair is one CopyMissing.
type repair struct {
	*quorumstore.Mirror
	archive *Archive
	// previous is keyed by the epoch's prefix.
	previous map[string]epochProgress
}

func (c repairedContent) CopyMissing(ctx context.Context, mirror *quorumstore.Mirror, progress []byte) ([]byte, error) {
	r := &repair{Mirror: mirror, archive: c.archive}
	if json.Unmarshal(progress, &r.previous) != nil {
		r.previous = nil
	}
	for _, prefix := range []string{restoreMarkerPrefix, FounderPrefix} {
		isOwned := func(name string) bool { return !strings.HasPrefix(name, probePrefix) }
		if err := r.copyTree(ctx, quorumstore.Directory{Prefix: prefix, IsOwned: isOwned, HasUnreadContent: prefix == FounderPrefix}); err != nil {
			return nil, err
		}
	}
	entries, err := r.CopyDirectory(ctx, quorumstore.Directory{Prefix: "ledger/", IsOwned: IsArchiveName})
	if err != nil {
		return nil, err
	}
	results := make([]map[string]epochProgress, len(entries))
	err = r.RunTasks(ctx, len(entries), func(ctx context.Context, index int) (err error) {
		if strings.HasSuffix(entries[index].Name, "/") {
			results[index], err = r.copyPartition(ctx, entries[index].Name)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	next := map[string]epochProgress{}
	for _, result := range results {
		maps.Copy(next, result)
	}
	if next[ReadsPrefix], err = r.copyReads(ctx); err != nil {
		return nil, err
	}
	return json.Marshal(next)
}

func (r *repair) copyTree(ctx context.Context, directory quorumstore.Directory) error {
	entries, err := r.CopyDirectory(ctx, directory)
	for index := 0; index < len(entries) && err == nil; index++ {
		if directory.Prefix = entries[index].Name; strings.HasSuffix(directory.Prefix, "/") {
			err = r.copyTree(ctx, directory)
		}
	}
	return err
}

// getLineageVersion orders the copies of a lineage.
func getLineageVersion(encoded []byte) uint64 {
	record := &ledgerpb.Lineage{}
	if record.UnmarshalVT(encoded) != nil {
		return 0
	}
	return record.LastIndex
}

// copyPartition also takes a directory of obsolete records.
func (r *repair) copyPartition(ctx context.Context, prefix string) (map[string]epochProgress, error) {
	entries, err := r.CopyDirectory(ctx, quorumstore.Directory{
		Prefix: prefix, IsOwned: IsArchiveName, HasUnreadContent: obsoleteRecordPattern.MatchString(prefix),
	})
	progress := map[string]epochProgress{}
	for index := 0; index < len(entries) && err == nil; index++ {
		directory := quorumstore.Directory{Prefix: entries[index].Name, IsOwned: IsArchiveName}
		switch base := path.Base(directory.Prefix); {
		case !strings.HasSuffix(directory.Prefix, "/"):
		case len(base) == epochIDDigitCount:
			progress[directory.Prefix], err = r.copyEpoch(ctx, directory.Prefix, prefix+"epochs/"+base)
		case base == "epochs":
			directory.GetVersion = getLineageVersion
			fallthrough
		default:
			_, err = r.CopyDirectory(ctx, directory)
		}
	}
	return progress, err
}

func (r *repair) copyEpoch(ctx context.Context, epochPrefix, lineageName string) (epochProgress, error) {
	// The lineage is read first, since it is written last.
	lastIndex, err := r.ReadMaxVersion(ctx, lineageName, getLineageVersion)
	if err != nil {
		return epochProgress{}, err
	}
	previous := r.previous[epochPrefix]
	last, parseErr := parseSegmentName(epochPrefix, previous.Last)
	isComplete := false
	if parseErr == nil {
		last, isComplete, err = r.followChain(ctx, epochPrefix, last)
	}
	if err == nil && (!isComplete || lastIndex > max(last.lastIndex, previous.LastIndex)) {
		last, err = r.copyAllSegments(ctx, epochPrefix)
	}
	return epochProgress{last.formatName(epochPrefix), lastIndex}, err
}

// followChain returns the last segment that continues start. hasStart is false if a location lacks start itself.
func (r *repair) followChain(ctx context.Context, epochPrefix string, start segmentRange) (last segmentRange, hasStart bool, _ error) {
	last = start
	// A new leader can write another segment from the same mark, so every directory in which one ends is read.
	pending, visited := []uint64{start.getDirectoryNumber()}, map[uint64]bool{}
	for ; len(pending) > 0; pending = pending[1:] {
		if visited[pending[0]] {
			continue
		}
		visited[pending[0]] = true
		entries, err := r.copyLooseSegments(ctx, epochPrefix, pending[0])
		if err == nil {
			err = r.copyPacksOfDirectory(ctx, epochPrefix, pending[0])
		}
		if err != nil {
			return last, false, err
		}
		hasStart = hasStart || slices.Contains(entries, quorumstore.Entry{Name: start.formatName(epochPrefix), IsEverywhere: true})
		for _, entry := range entries {
			if extent, err := parseSegmentName(epochPrefix, entry.Name); err == nil {
				pending, last = append(pending, extent.endLeaf>>directoryLevel), chooseFurthest(last, extent)
			}
		}
	}
	return last, hasStart, nil
}

func chooseFurthest(a, b segmentRange) segmentRange {
	if b.lastIndex > a.lastIndex {
		return b
	}
	return a
}

func (r *repair) copyAllSegments(ctx context.Context, epochPrefix string) (last segmentRange, _ error) {
	directories, err := r.CopyDirectory(ctx, quorumstore.Directory{Prefix: epochPrefix, IsOwned: IsArchiveName})
	if err != nil {
		return last, err
	}
	var mutex sync.Mutex
	err = r.RunTasks(ctx, len(directories), func(ctx context.Context, index int) error {
		directory, isValid := parseDirectoryName(epochPrefix, directories[index].Name)
		if !isValid {
			return nil
		}
		entries, err := r.copyLooseSegments(ctx, epochPrefix, directory)
		mutex.Lock()
		defer mutex.Unlock()
		for _, entry := range entries {
			if extent, err := parseSegmentName(epochPrefix, entry.Name); err == nil {
				last = chooseFurthest(last, extent)
			}
		}
		return err
	})
	if err == nil {
		_, err = r.CopyDirectory(ctx, quorumstore.Directory{Prefix: getPackPrefix(epochPrefix), IsOwned: IsArchiveName})
	}
	return last, err
}

// copyLooseSegments returns the entries of a directory. It copies no segment that a pack has, since the packer would
// have to delete it again. So the caller must copy the directory's packs afterwards.
func (r *repair) copyLooseSegments(ctx context.Context, epochPrefix string, directory uint64) ([]quorumstore.Entry, error) {
	return r.CopyDirectory(ctx, r.describeLooseSegments(ctx, epochPrefix, directory))
}

func (r *repair) describeLooseSegments(ctx context.Context, epochPrefix string, directory uint64) quorumstore.Directory {
	return quorumstore.Directory{
		Prefix: getDirectory(epochPrefix, directory<<directoryLevel), IsOwned: IsArchiveName,
		ListReplaced: func() (map[string]bool, error) {
			packed, err := r.archive.findPackedSegments(ctx, epochPrefix, directory)
			if isUnreadable(err) {
				err = nil // An unreadable pack replaces nothing.
			}
			isReplaced := map[string]bool{}
			for _, location := range packed {
				isReplaced[location.formatName(epochPrefix)] = true
			}
			return isReplaced, err
		},
	}
}

func (r *repair) copyPacksOfDirectory(ctx context.Context, epochPrefix string, directory uint64) error {
	_, err := r.CopyDirectory(ctx, quorumstore.Directory{
		Prefix: getSpanPackPrefix(epochPrefix, directory),
		IsOwned: func(name string) bool {
			pack, isValid := parsePackName(name)
			return isValid && pack.coversDirectory(directory)
		},
	})
	return err
}
