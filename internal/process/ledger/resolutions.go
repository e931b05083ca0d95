package ledger

// The gateway does not know that an operator has resolved an intent, so no look-up or listing shows a resolution
// that a cold start has lost. A leader therefore records each one here before it proposes it.

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/config"
)

const (
	resolutionPrefix     = "ledger/resolutions/"
	maxRecordReaderCount = 32
)

// Resolution says that an operator may have resolved an intent as applied or declined, or discarded sends.
type Resolution struct {
	Partition group.ID `json:"partition"`
	// Gateway and Key are empty if the archive has lost earlier records, so that any intent may have been resolved.
	Gateway string `json:"gateway,omitempty"`
	Key     string `json:"key,omitempty"`
	// AppliedBody is the intent's payload as JSON if the outcome is applied, and otherwise empty.
	AppliedBody string `json:"applied_body,omitempty"`
	// DiscardID is set if an operation with that hexadecimal ID discards the sends to the target Key.
	DiscardID string `json:"discard_id,omitempty"`
	// PreviousDiscardUnixNanos is the time of the target's last discard when this one was recorded, or 0.
	PreviousDiscardUnixNanos int64 `json:"previous_discard_unix_nanos,omitempty"`
	// DiscardEpoch is the partition's epoch when the discard was recorded.
	DiscardEpoch uint64 `json:"discard_epoch,omitempty"`
}

func getResolutionTimePrefix(unixNanos int64) string {
	return fmt.Sprintf("%s%016x-", resolutionPrefix, max(unixNanos, 0))
}

func (a *Archive) writeResolution(ctx context.Context, resolution Resolution, unixNanos int64, id []byte) error {
	encoded, err := json.Marshal(resolution)
	if err != nil {
		return err
	}
	return a.store.Write(ctx, fmt.Sprintf("%s%04x%x", getResolutionTimePrefix(unixNanos), uint32(resolution.Partition), id), encoded)
}

// RecordResolution returns once the archive of cluster durably has resolution, which the operation operationID requests.
func (a *Archive) RecordResolution(
	ctx context.Context, cluster *config.Cluster, resolution Resolution, unixNanos int64, operationID []byte,
) error {
	return a.writeIfOwner(ctx, cluster, func(pinned *Archive) error {
		return pinned.writeResolution(ctx, resolution, unixNanos, operationID)
	})
}

// writeIfOwner succeeds only if write has reached the archive of cluster.
func (a *Archive) writeIfOwner(ctx context.Context, cluster *config.Cluster, write func(pinned *Archive) error) error {
	return a.usePinned(ctx, func(pinned *Archive) error {
		if err := pinned.CheckOwner(ctx, cluster); err != nil {
			return err
		}
		if err := write(pinned); err != nil {
			return err
		}
		return pinned.CheckOwner(ctx, cluster) // An endpoint cannot be pinned, and may have changed.
	})
}

// RecordUnknownResolutions records that the archive may lack resolutions of partition from before unixNanos.
func (a *Archive) RecordUnknownResolutions(ctx context.Context, partition group.ID, unixNanos int64) error {
	return a.writeResolution(ctx, Resolution{Partition: partition}, unixNanos, nil)
}

// ListResolutions returns the records from sinceUnixNanos on. One that cannot be decrypted stands for
// unknown resolutions on every partition.
func (a *Archive) ListResolutions(ctx context.Context, cluster *config.Cluster, sinceUnixNanos int64) ([]Resolution, error) {
	var records [][]Resolution
	err := a.usePinned(ctx, func(pinned *Archive) error {
		if err := pinned.CheckOwner(ctx, cluster); err != nil {
			return err
		}
		names, err := pinned.store.List(ctx, resolutionPrefix)
		if err != nil {
			return err
		}
		firstName := getResolutionTimePrefix(sinceUnixNanos)
		names = slices.DeleteFunc(names, func(name string) bool { return name < firstName || !IsArchiveName(name) })
		records, err = readConcurrently(ctx, names, func(ctx context.Context, name string) ([]Resolution, error) {
			return pinned.readResolution(ctx, name, cluster.Placement.PartitionCount)
		})
		return err
	})
	return slices.Concat(records...), err
}

func (a *Archive) readResolution(ctx context.Context, name string, partitionCount int) (resolutions []Resolution, _ error) {
	encoded, err := a.store.Read(ctx, name)
	if isUndecryptable(err) {
		for partition := range group.ID(partitionCount) {
			resolutions = append(resolutions, Resolution{Partition: partition})
		}
		return resolutions, nil
	}
	var resolution Resolution
	if err == nil {
		err = json.Unmarshal(encoded, &resolution)
	}
	return []Resolution{resolution}, err
}

// readConcurrently returns the record of each name, in the order of names.
func readConcurrently[Name, Record any](ctx context.Context, names []Name, read func(context.Context, Name) (Record, error)) ([]Record, error) {
	records := make([]Record, len(names))
	readers, readContext := errgroup.WithContext(ctx)
	readers.SetLimit(maxRecordReaderCount)
	for index, name := range names {
		readers.Go(func() (err error) {
			records[index], err = read(readContext, name)
			return err
		})
	}
	return records, readers.Wait()
}
