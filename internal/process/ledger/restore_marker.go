package ledger

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path"
	"regexp"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/quorumstore"
)

const restoreMarkerPrefix = "restores/"

// ErrSuperseded means that a cluster has been restored on other nodes.
var ErrSuperseded = errors.New("a restored cluster has replaced this one")

// ErrNoMarker means that the archive does not record the restore of a restored cluster.
var ErrNoMarker = errors.New("the archive does not record this restore: no node has started on its restored data directory")

var restoreMarkerPattern = regexp.MustCompile(`^` + restoreMarkerPrefix + `(\w+-\d+)?$`)

// IsRestoreMarkerName reports whether name is that of a restore marker in the archive, or of their directory.
func IsRestoreMarkerName(name string) bool { return restoreMarkerPattern.MatchString(name) }

// listRestoreTimes returns the restore times of the clusters whose IDs begin with idPrefix and that have started.
func (a *Archive) listRestoreTimes(ctx context.Context, idPrefix string) (restoreTimes []int64, _ error) {
	names, err := a.store.List(ctx, restoreMarkerPrefix+idPrefix)
	for _, name := range names {
		_, restoreTime := config.SplitClusterID(path.Base(name))
		restoreTimes = append(restoreTimes, restoreTime)
	}
	return restoreTimes, err
}

// ReadLastRestoreTime returns the greatest restore time, in microseconds, that is recorded
// for the original of clusterID and its successors, or 0.
func (a *Archive) ReadLastRestoreTime(ctx context.Context, clusterID string) (int64, error) {
	originalID, _ := config.SplitClusterID(clusterID)
	restoreTimes, err := a.listRestoreTimes(ctx, originalID+"-")
	return slices.Max(append(restoreTimes, 0)), err
}

// CheckCurrent returns ErrSuperseded if the archive records a later restore than that of clusterID.
// isRecorded is false if clusterID is of a restored cluster whose own marker is missing.
func (a *Archive) CheckCurrent(ctx context.Context, clusterID string) (isRecorded bool, _ error) {
	_, ownTime := config.SplitClusterID(clusterID)
	lastTime, err := a.ReadLastRestoreTime(ctx, clusterID)
	if lastTime > ownTime {
		return false, describeSuccessor(lastTime)
	}
	return lastTime == ownTime, err
}

func describeSuccessor(restoreTime int64) error {
	return fmt.Errorf("%w: the archive records a restore at %s", ErrSuperseded, time.UnixMicro(restoreTime).UTC().Format(time.RFC3339))
}

// ConfirmCurrent returns nil only if the location is the archive of cluster, and records no later restore.
// An empty mount point records none either.
func (a *Archive) ConfirmCurrent(ctx context.Context, cluster *config.Cluster) error {
	err := a.usePinned(ctx, func(pinned *Archive) error {
		if isRecorded, err := pinned.CheckCurrent(ctx, cluster.ID); err != nil {
			return err
		} else if !isRecorded {
			return ErrNoMarker
		}
		return pinned.CheckOwner(ctx, cluster)
	})
	if !errors.Is(err, quorumstore.ErrNoQuorum) {
		return err
	}
	// A successor that has added or replaced locations can leave its original without a quorum for good.
	originalID, ownTime := config.SplitClusterID(cluster.ID)
	for _, name := range a.store.ListWithoutQuorum(ctx, restoreMarkerPrefix+originalID+"-") {
		if _, restoreTime := config.SplitClusterID(path.Base(name)); restoreTime > ownTime {
			return describeSuccessor(restoreTime)
		}
	}
	return err
}

// KeptEpoch says that a restore has kept the entries of Epoch up to LastLogIndex.
type KeptEpoch struct {
	Epoch        uint64 `json:"epoch"`
	LastLogIndex uint64 `json:"last_log_index"`
}

// Restore is the content of a marker. It defines a partition's history until the restored cluster has archived that.
type Restore struct {
	// KeptEpochs is indexed by partition, and begins with the oldest. It is empty if the cut is unknown.
	KeptEpochs [][]KeptEpoch `json:"kept_epochs"`
	// NodeURLs are those of the restored cluster's founders.
	NodeURLs []string `json:"node_urls,omitempty"`
	// HoldCauses are those of the restored cluster. A later restore inherits them unless its cut has their release.
	HoldCauses []config.HoldCause `json:"hold_causes,omitempty"`
	// KeptTokensUnixNanos is the cut time of the backup whose client tokens the restored cluster has, or 0 if it has none.
	KeptTokensUnixNanos int64 `json:"kept_tokens_unix_nanos,omitempty"`
	// Time is in the marker's name.
	Time int64 `json:"-"`
}

func getServingName(clusterID string) string { return FounderPrefix + clusterID + "/serving" }

// RecordServing precedes the first answer and the first segment of a restored cluster, and makes its cut final.
func (a *Archive) RecordServing(ctx context.Context, cluster *config.Cluster) error {
	// The first check keeps an abandoned restore from making a later one stale.
	_, err := a.CheckCurrent(ctx, cluster.ID)
	if err == nil {
		err = a.writeOwned(ctx, cluster, getServingName(cluster.ID))
	}
	if err == nil {
		_, err = a.CheckCurrent(ctx, cluster.ID)
	}
	return err
}

// HasServed reports whether RecordServing was called for clusterID.
func (a *Archive) HasServed(ctx context.Context, clusterID string) (bool, error) {
	names, err := a.store.List(ctx, getServingName(clusterID))
	return slices.Contains(names, getServingName(clusterID)), err
}

// ReadLastRestore returns the newest marker of clusterID's original whose cluster has served, or a zero
// Restore. A restore that was abandoned has stopped its predecessor, but has discarded nothing.
// Older releases recorded no cut, so only their lineages count.
func (a *Archive) ReadLastRestore(ctx context.Context, clusterID string) (Restore, error) {
	servedIDs, err := a.listServedClusters(ctx, clusterID)
	if err != nil || len(servedIDs) == 0 {
		return Restore{}, err
	}
	return a.readRestore(ctx, servedIDs[len(servedIDs)-1])
}

// FindRestoreWithoutTokens returns the first served restore after that of clusterID whose cluster may lack a token of clusterID's
// backup with cutUnixNanos, or a zero Restore. Such a token cannot be revoked there, so no access record names it.
func (a *Archive) FindRestoreWithoutTokens(ctx context.Context, clusterID string, cutUnixNanos int64) (Restore, error) {
	_, ownTime := config.SplitClusterID(clusterID)
	servedIDs, err := a.listServedClusters(ctx, clusterID)
	for _, restoredID := range servedIDs {
		if _, restoreTime := config.SplitClusterID(restoredID); restoreTime > ownTime {
			if restore, err := a.readRestore(ctx, restoredID); err != nil || restore.KeptTokensUnixNanos < cutUnixNanos {
				return restore, err
			}
		}
	}
	return Restore{}, err
}

func (a *Archive) readRestore(ctx context.Context, restoredID string) (restore Restore, _ error) {
	content, err := a.store.Read(ctx, restoreMarkerPrefix+restoredID)
	if _, restore.Time = config.SplitClusterID(restoredID); err == nil {
		err = json.Unmarshal(content, &restore)
	}
	return restore, err
}

// RecordRestore supersedes the predecessors of cluster. It writes nothing to a location that fails CheckOwner.
func (a *Archive) RecordRestore(ctx context.Context, cluster *config.Cluster, restore Restore) error {
	restore.HoldCauses = cluster.HoldCauses
	content, err := json.Marshal(restore)
	if err != nil {
		return err
	}
	return a.usePinned(ctx, func(pinned *Archive) error {
		if err := pinned.CheckOwner(ctx, cluster); err != nil {
			return err
		}
		if isRecorded, err := pinned.CheckCurrent(ctx, cluster.ID); isRecorded || err != nil {
			return err
		}
		if err := pinned.store.Write(ctx, restoreMarkerPrefix+cluster.ID, content); err != nil {
			return err
		}
		// An endpoint cannot be pinned.
		return pinned.CheckOwner(ctx, cluster)
	})
}
