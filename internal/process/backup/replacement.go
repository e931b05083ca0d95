package backup

// A backup replaces another only if a restore accepts it. Its own objects do not show that: only the archive says
// which history a restore or an accepted loss has discarded. See journal/backup-retention.md.

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/backup/backuppb"
	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/process/ledger"
	"github.com/nivara-health/quorate/internal/protocol/replica/recovery"
)

// maxPartReadCount bounds the parts that readChainParts holds in memory.
const maxPartReadCount = 8

// ErrNotInHistory means that a backup ends in discarded history, or in an epoch that has archived nothing.
var ErrNotInHistory = errors.New("the archive's current history does not contain it")

// HistoryCheck returns nil if replacement is part of the current history and, if replaced is not nil, rolls forward to that.
type HistoryCheck func(ctx context.Context, replacement, replaced *Manifest) error

// NewHistoryCheck returns the HistoryCheck that reads archive.
func NewHistoryCheck(archive *ledger.Archive) HistoryCheck {
	return func(ctx context.Context, replacement, replaced *Manifest) error {
		if err := archive.CheckOwner(ctx, replacement.Cluster); err != nil {
			return fmt.Errorf("read the archive: %w", err)
		}
		return runForEach(ctx, maxPartReadCount, replacement.ListPartitions(), func(ctx context.Context, id group.ID) error {
			return describeGroupError(id, checkPartitionHistory(ctx, archive, id, replacement, replaced))
		})
	}
}

// checkPartitionHistory is stricter than selectLineage: it also refuses a backup of which only the entries after the
// snapshot are discarded, and an epoch that has not passed its comparison with the archive.
func checkPartitionHistory(ctx context.Context, archive Archive, id group.ID, replacement, replaced *Manifest) error {
	p := &restoredPartition{History: History{History: &backuppb.History{}, Partition: id}}
	lineage, err := p.readCurrentLineage(ctx, &CutOptions{Archive: archive, Manifest: replacement})
	if errors.Is(err, ledger.ErrEmpty) {
		return fmt.Errorf("%w: %w", ErrNotInHistory, err)
	} else if err != nil {
		return fmt.Errorf("read the archive: %w", err)
	}
	isInHistory := func(manifest *Manifest) bool {
		end := manifest.GetGroup(id).End
		epochID := recovery.GetEpochID(end.Term)
		return lineage.ContainsEpoch(ledger.KeptEpoch{Epoch: epochID, LastLogIndex: end.Index}) && p.wasKept(epochID, end.Index)
	}
	end := replacement.GetGroup(id).End
	if !isInHistory(replacement) {
		return fmt.Errorf("%w: it ends at log index %d of epoch %d", ErrNotInHistory, end.Index, recovery.GetEpochID(end.Term))
	}
	if replaced == nil {
		return nil
	}
	replacedEnd, treeSize := replaced.GetGroup(id).GetEnd(), end.TreeSize
	// A restore accepts such a backup, as selectLineage does.
	_, restoreTime := config.SplitClusterID(replaced.Cluster.ID)
	if epochID := recovery.GetEpochID(replacedEnd.GetTerm()); epochID > lineage.GetEpochID() && restoreTime >= lineage.RestoreTime &&
		!slices.Contains(lineage.SkippedEpochIDs, epochID) {
		return fmt.Errorf("backup %s ends in epoch %d, which has archived nothing; repeat this once the archive has its leaves", replaced.Name, epochID)
	} else if replacedEnd.GetIndex() <= end.Index {
		return nil
	}
	for entry, err := range archive.ReadEntries(ctx, id, lineage.GetEpochID(), ledger.Position{Index: end.Index, TreeSize: end.TreeSize}) {
		if err != nil {
			return fmt.Errorf("%w: %w", ErrArchive, err)
		} else if treeSize = entry.TreeSize; entry.Index >= replacedEnd.Index {
			return nil
		}
	}
	// Leaves are compared, because an idle partition never archives its last entries without output.
	if treeSize < replacedEnd.TreeSize && isInHistory(replaced) {
		return fmt.Errorf("the archive ends at leaf count %d, and backup %s at %d; repeat this once the archive has those leaves",
			treeSize, replaced.Name, replacedEnd.TreeSize)
	}
	return nil
}

// checkReplacement runs checkHistory, and then reads all that a restore of replacement loads.
func checkReplacement(ctx context.Context, store ObjectStore, checkHistory HistoryCheck, replacement, replaced *Manifest) error {
	if err := checkHistory(ctx, replacement, replaced); err != nil {
		return err
	} else if err := RequireNoDeletion(ctx, store, replacement.Name); err != nil {
		return err
	}
	return readChainParts(ctx, store, replacement)
}

// isSkippable reports whether an error of checkReplacement excludes an intact backup, so that another may be tried.
func isSkippable(err error) bool {
	return errors.Is(err, ErrNotInHistory) || errors.Is(err, ErrDeletionBegun)
}

// readChainParts compares each part that a restore of manifest reads with its hash.
func readChainParts(ctx context.Context, store ObjectStore, manifest *Manifest) error {
	chain, err := ReadChain(ctx, store, manifest)
	if err != nil {
		return err
	}
	var parts []partReference
	for _, described := range manifest.Groups {
		parts = append(parts, chain.listParts(group.ID(described.Group))...)
	}
	return runForEach(ctx, min(getConcurrency(store), maxPartReadCount), parts, func(ctx context.Context, part partReference) error {
		_, err := part.readPart(ctx, store)
		return err
	})
}

// findReplacement returns another backup of the same original cluster that can be restored in place of the one called name, or an error.
func findReplacement(ctx context.Context, store ObjectStore, name string, checkHistory HistoryCheck) (replacementName string, _ error) {
	backups, _, err := ListBackups(ctx, store)
	index := slices.IndexFunc(backups, func(listed *Listed) bool { return listed.Name == name })
	if err != nil {
		return "", err
	} else if index < 0 {
		return "", fmt.Errorf("the listing lacks the manifest of backup %s; nothing is deleted", name)
	}
	replaced := backups[index].Manifest
	refusal := fmt.Errorf("no other backup can be restored in place of %s; create one first or, if that cluster is gone, add --cluster-is-gone", name)
	var lastErr error
	for _, listed := range slices.Backward(backups) {
		if listed.Name == name || listed.Err != nil || replaced != nil && !haveSameOriginal(listed.Manifest, replaced) {
			continue
		}
		if err = checkReplacement(ctx, store, checkHistory, listed.Manifest, replaced); err == nil {
			return listed.Name, nil
		}
		if lastErr = fmt.Errorf("backup %s: %w", listed.Name, err); !isSkippable(err) && !blobstore.IsUndecryptable(err) {
			break
		}
	}
	return "", errors.Join(refusal, lastErr)
}

func haveSameOriginal(first, second *Manifest) bool {
	firstID, _ := config.SplitClusterID(first.Cluster.ID)
	secondID, _ := config.SplitClusterID(second.Cluster.ID)
	return firstID == secondID
}
