package backup

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/process/backup/backuppb"
	"github.com/nivara-health/quorate/internal/protocol/control"
	"github.com/nivara-health/quorate/internal/protocol/storage"
)

const controlChunkBytes = 4 << 20

// restoreControl brings the control group in the scratch store to the cut.
func restoreControl(entries []*backuppb.Entry, partitions []*restoredPartition, options *CutOptions) error {
	state := options.Scratch.OpenOfflineState(group.ControlID)
	restore := control.RestoreOptions{Store: state, UnixNanos: options.Manifest.CutUnixNanos, Until: options.Until, KeepTokens: options.KeepTokens}
	restore.RestrictCredential = options.AccessRecords.RestrictCredential
	for _, entry := range entries {
		restore.Entries = append(restore.Entries, convertEntry(entry))
	}
	for _, p := range partitions {
		restore.Partitions = append(restore.Partitions, &p.modules)
	}
	if err := control.RestoreState(restore); err != nil {
		return err
	}
	state.FinishEntry(convertPosition(options.Manifest.GetGroup(group.ControlID).End))
	return nil
}

// installer turns a cut into the stores of new nodes, whose replicas then begin a new epoch with a cold start.
// It is safe for concurrent use.
type installer struct {
	// mutex guards the states in scratch.
	mutex   sync.Mutex
	scratch *storage.Store
	// term is at least every term and epoch that was read, so that each group's next epoch is greater.
	term uint64
}

func (i *installer) useSnapshot(id group.ID, use func(*storage.Snapshot) error) error {
	i.mutex.Lock()
	snapshot, err := i.scratch.OpenOfflineState(id).NewSnapshot()
	i.mutex.Unlock()
	if err == nil {
		defer snapshot.Close()
		err = use(snapshot)
	}
	return describeGroupError(id, err)
}

// Install copies groups into the empty store of a new node, whose Close makes them durable.
// It requires that the scratch store was the only Target.
func (i *installer) Install(ctx context.Context, store *storage.Store, groups []group.ID) error {
	// A restored cluster has the newest protocol, so its dedup records go to segment files at once.
	if err := store.UpgradeFormatOffline(); err != nil {
		return err
	}
	return runForEach(ctx, 1, groups, func(ctx context.Context, id group.ID) error {
		return i.useSnapshot(id, func(snapshot *storage.Snapshot) error {
			err := store.OpenOfflineState(id).CopySnapshot(snapshot, storage.Position{Index: snapshot.Position.Index, Term: i.term})
			return errors.Join(err, ctx.Err())
		})
	})
}

// FinishTarget completes the store of a Target that is a new node. It sets step.Term.
func (i *installer) FinishTarget(ctx context.Context, target *Target, step *backuppb.FinishStep) error {
	if slices.Contains(target.Groups, group.ControlID) {
		if err := i.useSnapshot(group.ControlID, func(snapshot *storage.Snapshot) error { return sendControl(ctx, snapshot, target) }); err != nil {
			return err
		}
	}
	step.Term = i.term
	_, err := target.runStep(ctx, &backuppb.WorkerRequest{Step: &backuppb.WorkerRequest_Finish{Finish: step}})
	return err
}

func sendControl(ctx context.Context, snapshot *storage.Snapshot, target *Target) (err error) {
	for isLast := false; !isLast && err == nil; {
		step := &backuppb.InstallStep{Index: snapshot.Position.Index}
		if step.StateChunk, isLast, err = snapshot.ReadChunk(controlChunkBytes); err == nil {
			_, err = target.runStep(ctx, &backuppb.WorkerRequest{Group: uint32(group.ControlID), Step: &backuppb.WorkerRequest_Install{Install: step}})
		}
	}
	return err
}
