package replay

// A replay can begin at a backup instead of at a partition's first entry. The archive then vouches for the backup's audit
// tree, and only the backup's own hashes vouch for its rows: no leaf binds the whole state.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/process/ledger"
	"github.com/nivara-health/quorate/internal/protocol/storage"
)

// ErrUnsuitableBackup means that a backup is intact, but not from before the replayed part of the history.
var ErrUnsuitableBackup = errors.New("the replay cannot begin there")

// Backup is a state at which a replay may begin.
type Backup struct {
	Name string
	// PartitionCount excludes the partitions that were added later. Their replay begins at their first entry.
	PartitionCount int
	// LoadPartition verifies a partition's rows, replaces an offline state with them, and returns their log index.
	LoadPartition func(ctx context.Context, partition group.ID, state *storage.State) (logIndex uint64, _ error)
}

// openStart returns the machine at the first suitable backup or, if none is given, before the first entry.
func (r *replayer) openStart(ctx context.Context, state *storage.State, lineage *ledger.Lineage, report *Report) (*core.Machine, error) {
	config := core.Config{Partition: report.Partition, Placement: &lineage.Placement, Store: state, Loader: r.Loader}
	if len(r.Backups) == 0 {
		return core.Open(config, 0)
	}
	var failure error
	for _, backup := range r.Backups {
		if int(report.Partition) >= backup.PartitionCount {
			// An unsuitable backup may have been loaded.
			state.Wipe(nil)
			return core.Open(config, 0)
		}
		var machine *core.Machine
		logIndex, err := backup.LoadPartition(ctx, report.Partition, state)
		if err == nil {
			machine, err = core.Open(config, logIndex)
		}
		if err == nil {
			err = r.checkStart(machine, lineage, logIndex)
		}
		if err == nil {
			report.BackupName = backup.Name
			return machine, nil
		}
		if failure = fmt.Errorf("backup %s: %w", backup.Name, err); !errors.Is(err, ErrUnsuitableBackup) {
			break
		}
	}
	return nil, failure
}

func (r *replayer) checkStart(machine *core.Machine, lineage *ledger.Lineage, logIndex uint64) error {
	epochID, logTime := machine.GetLineage().GetEpoch(), time.Unix(0, machine.GetLogUnixNanos()).UTC()
	switch {
	case !lineage.ContainsEpoch(ledger.KeptEpoch{Epoch: epochID, LastLogIndex: logIndex}):
		return fmt.Errorf("%w: the replayed history lacks log index %d of epoch %d", ErrUnsuitableBackup, logIndex, epochID)
	case !r.Since.IsZero() && !logTime.Before(r.Since), !r.Until.IsZero() && logTime.After(r.Until):
		return fmt.Errorf("%w: its state is of %s, expected one from before the period", ErrUnsuitableBackup, logTime.Format(time.RFC3339Nano))
	}
	return nil
}

// compareBackupRoot takes an archived entry that the backup in machine has applied already.
func compareBackupRoot(machine *core.Machine, entry *ledger.Entry) error {
	if entry.AuditRoot == nil {
		return nil
	}
	tree := machine.GetTree()
	root, err := tree.ReadRoot(min(entry.TreeSize, tree.GetSize()))
	if err == nil && !bytes.Equal(root, entry.AuditRoot) {
		return &Difference{entry.Index, entry.TreeSize - 1, fmt.Sprintf("the backup has root %x, archived %x", root, entry.AuditRoot)}
	}
	return err
}

// readEntryTime returns the stamp of entry.
func readEntryTime(entry *ledger.Entry) (time.Time, error) {
	if entry.Epoch != nil {
		return time.Unix(0, entry.Epoch.UnixNanos), nil
	}
	decoded := &corepb.Entry{}
	if err := decoded.UnmarshalVTUnsafe(entry.Data); err != nil {
		return time.Time{}, fmt.Errorf("decode entry %d: %w", entry.Index, err)
	}
	return time.Unix(0, decoded.UnixNanos), nil
}
